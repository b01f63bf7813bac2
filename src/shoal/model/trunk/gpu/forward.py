"""A model's trunk on the GPU, as an engine uses it."""

from shoal.model.format import Model
from shoal.model.trunk.forward import Trunk
from shoal.model.trunk.gpu.backend import GpuTrunk
from shoal.model.trunk.gpu.device import open_device
from shoal.model.trunk.gpu.known_rows import CheckedTrunk
from shoal.model.trunk.gpu.pages import StampedCache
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
        checked = CheckedTrunk(gpu, super()._open(weights, threads), weights)
        checked.check_known_answers()
        return checked
