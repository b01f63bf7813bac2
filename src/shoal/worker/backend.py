"""Chooses what computes the experts. Nothing is used before it has passed its known-answer test."""

from collections.abc import Callable
from functools import partial

from shoal.model import expert
from shoal.model.expert import Slice

Compute = Callable[[tuple[Slice, ...], bytes], tuple[bytes, bytes]]


def choose_backend(device: str, cores: int) -> Compute:
    expert.self_test()
    return partial(expert.compute, threads=cores)
