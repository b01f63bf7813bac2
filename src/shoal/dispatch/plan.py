"""The planning kernels: in C if they were built, and otherwise in Python, which is far slower."""

from importlib.util import find_spec
from typing import TYPE_CHECKING

from shoal.dispatch.plan_python import Lineup, Share

if TYPE_CHECKING or find_spec("shoal.dispatch._plan_kernels") is None:
    from shoal.dispatch.plan_python import cover, encode, fill, first_free
else:
    from shoal.dispatch._plan_kernels import cover, encode, fill, first_free

__all__ = ["Lineup", "Share", "cover", "encode", "fill", "first_free"]
