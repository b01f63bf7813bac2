"""The GPU's copies of pages, in the layout that attention.py gives."""

from typing import Any

import torch
from numpy.typing import NDArray

from shoal.model.format import Architecture
from shoal.model.trunk.gpu.device import Device
from shoal.model.trunk.kv_cache import PAGE_TOKENS


class PageCopies:
    def __init__(self, device: Device, shape: Architecture, capacity: int) -> None:
        """It has one spare place besides."""
        assert shape.latent is not None
        self.capacity, self.uploads = capacity, 0
        self._device, self._widths = device, [shape.latent.rank, shape.head_dim]
        places = shape.cached_layers, capacity + 1
        self.keys = device.zeros(torch.int8, *places, PAGE_TOKENS, sum(self._widths))
        self.scales = device.zeros(torch.float32, *places, 2, PAGE_TOKENS)
        self.sums = device.zeros(torch.int32, *self.scales.shape)

    def upload(self, stretches: NDArray[Any], place: int) -> None:
        """`stretches` has one for each layer."""
        pairs = self._device.upload(stretches["keys"]).transpose(2, 3).contiguous()
        self.keys[:, place] = keys = pairs.view(torch.int8).flatten(1, 2)
        self.scales[:, place] = self._device.upload(stretches["scales"])
        for index, part in enumerate(keys.split(self._widths, dim=2)):
            self.sums[:, place, index] = part.sum(dim=2, dtype=torch.int32)
        self.uploads += 1
