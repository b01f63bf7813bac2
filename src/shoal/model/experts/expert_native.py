"""The experts' C kernels, if they were built. An install without a compiler runs on NumPy."""

from importlib.util import find_spec

BUILT = find_spec("shoal.model._expert_kernels") is not None

if BUILT:
    from shoal.model import _expert_kernels as kernels

__all__ = ["BUILT", "kernels"]
