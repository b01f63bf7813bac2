"""The planning kernels: in C if they were built, and otherwise in Python, which is far slower."""

from importlib.util import find_spec
from typing import TYPE_CHECKING

from shoal.dispatch.planning.kernels_python import ORDER, Lineup, Share

if TYPE_CHECKING or find_spec("shoal.dispatch._plan_kernels") is None:
    from shoal.dispatch.planning.kernels_python import add_terms, cover, encode, enqueue, fill, first_free
else:
    from shoal.dispatch._plan_kernels import add_terms, cover, encode, enqueue, fill, first_free

__all__ = ["ORDER", "Lineup", "Share", "add_terms", "cover", "encode", "enqueue", "fill", "first_free"]
