"""A model's trunk on the GPU, as a backend."""

from collections.abc import Hashable
from typing import Any

import numpy as np

from shoal.model.format import Model
from shoal.model.trunk.arena import Arena
from shoal.model.trunk.backend import Backend, StepBackend
from shoal.model.trunk.forward import Trunk
from shoal.model.trunk.gpu.backend import GpuTrunk
from shoal.model.trunk.gpu.device import open_device
from shoal.model.trunk.gpu.known_rows import CheckedTrunk
from shoal.model.trunk.gpu.pages import StampedCache
from shoal.model.trunk.gpu.shapes import MAX_ROWS
from shoal.model.trunk.spec import Kernels
from shoal.model.trunk.weights import Weights


class TrunkOnGpu(Trunk):
    _cache_type = StampedCache

    def __init__(self, model: Model, threads: int, cache_bytes: int) -> None:
        """The threads compute the known rows. A missing GPU is noticed before any weight is read."""
        self._device, self._cache_bytes = open_device(), cache_bytes
        super().__init__(model, threads)

    def _open(self, weights: Weights, threads: int) -> Kernels:
        gpu = GpuTrunk(self._device, weights, self._cache_bytes)
        self.capacity = gpu.pool.capacity  # In pages.
        checked = CheckedTrunk(gpu, super()._open(weights, threads), weights)
        checked.check_known_answers()
        return checked


class _ArenaPage(np.ndarray[Any, Any]):
    stamp: Hashable


class GpuBackend(StepBackend):
    most_rows = MAX_ROWS

    def _page(self, number: int, arena: Arena, page: int) -> _ArenaPage:
        view: _ArenaPage = arena.pages[page].view(_ArenaPage)
        view.stamp = number, int(arena.stamps[page])
        return view


def on_gpu(model: Model, threads: int, cache_bytes: int) -> Backend:
    trunk = TrunkOnGpu(model, threads, cache_bytes)
    backend = GpuBackend(trunk, threads)
    backend.most_pages = trunk.capacity
    return backend
