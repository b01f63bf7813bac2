"""The GPU's copies of pages. The host's are the true ones, so any copy may be dropped between batches."""

import itertools
from collections import OrderedDict
from typing import Self

import numpy as np
import torch

from shoal.model.format import Architecture
from shoal.model.trunk.gpu.device import Device
from shoal.model.trunk.kv_cache import PAGE_TOKENS, KVCache, page_type

SPARE_SLOT = 0  # For the rows that fill up a batch.

_stamps = itertools.count()


class StampedPage(bytearray):
    __slots__ = ("stamp",)

    def __init__(self, source: int | bytearray) -> None:
        super().__init__(source)
        self.stamp = next(_stamps)  # Names its copy. It changes whenever any but the GPU writes the page.

    def copy(self) -> Self:
        return type(self)(self)


class StampedCache(KVCache):
    """All its pages are stamped."""

    __slots__ = ()

    def new_page(self) -> StampedPage:
        return StampedPage(self._layout.page.itemsize)

    def load(self, start: int, data: bytes | memoryview) -> None:
        super().load(start, data)
        end = start + len(data) // self._layout.token.itemsize
        for page in self.pages[start // PAGE_TOKENS : -(-end // PAGE_TOKENS)]:
            assert isinstance(page, StampedPage)
            page.stamp = next(_stamps)


class PagePool:
    """Holds the pages that were used last, in the layout that attention.py gives."""

    def __init__(self, device: Device, shape: Architecture, size_bytes: int) -> None:
        """It always has room for one whole context."""
        assert shape.latent is not None
        self._device, self._type = device, page_type(shape)
        self._widths = [shape.latent.rank, shape.head_dim]
        slot_bytes = shape.depth * PAGE_TOKENS * (sum(self._widths) + 16)
        self.capacity = max(size_bytes // slot_bytes, -(-shape.context // PAGE_TOKENS))
        self.keys = device.zeros(torch.int8, shape.depth, self.capacity + 1, PAGE_TOKENS, sum(self._widths))
        self.scales = device.zeros(torch.float32, shape.depth, self.capacity + 1, 2, PAGE_TOKENS)
        self.sums = device.zeros(torch.int32, *self.scales.shape)
        self.uploads = 0
        self._slots: OrderedDict[int, int] = OrderedDict()  # By stamp. The least recently used is first.

    def slot_of(self, page: StampedPage) -> int:
        stamp, slots = page.stamp, self._slots
        if stamp in slots:
            slots.move_to_end(stamp)
        else:
            slots[stamp] = len(slots) + 1 if len(slots) < self.capacity else slots.popitem(last=False)[1]
            self._upload(page, slots[stamp])
        return slots[stamp]

    def _upload(self, page: StampedPage, slot: int) -> None:
        stretches = np.ndarray((), self._type, page)[: len(self.keys), 0]  # Not a multi-token module's.
        pairs = self._device.upload(stretches["keys"]).transpose(2, 3).contiguous()
        self.keys[:, slot] = keys = pairs.view(torch.int8).flatten(1, 2)
        self.scales[:, slot] = self._device.upload(stretches["scales"])
        for index, part in enumerate(keys.split(self._widths, dim=2)):
            self.sums[:, slot, index] = part.sum(dim=2, dtype=torch.int32)
        self.uploads += 1
