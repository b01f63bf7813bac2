"""What attention remembers of a sequence, in pages that sequences can share.

A token takes 80 bytes a layer in a toy, 1,088 in Granite and 584 in DeepSeek-V3.
"""

import functools
from collections.abc import Iterator
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.format import Architecture
from shoal.model.trunk.weights import PANEL

PAGE_TOKENS = 64

Page: TypeAlias = bytearray  # PAGE_TOKENS positions of every layer.


class Entries(NamedTuple):
    """One layer's part of some positions. Each is [tokens, kv_heads, ...]."""

    keys: NDArray[np.int8]
    values: NDArray[np.int8]  # Of width 0 in latent attention, whose keys serve as values too.
    scales: Floats  # The key's and the value's; or the latent's and the RoPE key's.


class _Layout(NamedTuple):
    page: np.dtype[Any]
    token: np.dtype[Any]


@functools.cache
def _layout(shape: Architecture) -> _Layout:
    """A page has one stretch for each layer and head, in which both of attention's products read panels.

    For the keys a panel's outputs are tokens, and for the values its inputs are. An int16 is a pair of keys.
    """
    heads = shape.cached_layers, shape.kv_heads
    key_pairs = (shape.head_dim + (shape.latent.rank if shape.latent else 0)) // 2
    value_width = 0 if shape.latent else shape.head_dim
    stretch = [
        ("keys", "<i2", (PAGE_TOKENS // PANEL, key_pairs, PANEL)),
        ("values", "i1", (PAGE_TOKENS // 2, value_width, 2)),
        ("scales", "<f4", (2, PAGE_TOKENS)),
    ]
    token = [
        ("keys", "<i2", (*heads, key_pairs)),
        ("values", "i1", (*heads, value_width)),
        ("scales", "<f4", (*heads, 2)),
    ]
    return _Layout(np.dtype((stretch, heads)), np.dtype(token))


def kv_bytes_per_token(shape: Architecture) -> int:
    return _layout(shape).token.itemsize


def page_type(shape: Architecture) -> np.dtype[Any]:
    return _layout(shape).page


class KVCache:
    """A list of pages, which its owner may extend, cut or share. It does not know how much of it is filled.

    A step writes its own positions and reads those before them. What lies beyond changes no bit.
    """

    __slots__ = ("_layout", "_shape", "pages")

    def __init__(self, shape: Architecture, tokens: int = 0) -> None:
        self._shape = shape
        self._layout = _layout(shape)
        self.pages: list[Page] = []
        self.reserve(tokens)

    @property
    def capacity(self) -> int:
        return len(self.pages) * PAGE_TOKENS

    def new_page(self) -> Page:
        return bytearray(self._layout.page.itemsize)

    def reserve(self, tokens: int) -> None:
        while self.capacity < tokens:
            self.pages.append(self.new_page())

    def export(self, start: int, end: int) -> bytes:
        """One record a token, so exports can be joined and cut."""
        records = np.empty(max(end - start, 0), self._layout.token)
        for page, at, part in self._spans(start, end):
            records["keys"][part] = page["keys"][:, :, at // PANEL, :, at % PANEL]
            records["values"][part] = page["values"][:, :, at // 2, :, at % 2]
            records["scales"][part] = page["scales"].transpose(3, 0, 1, 2)[at]
        return records.tobytes()

    def load(self, start: int, data: bytes | memoryview) -> None:
        if len(data) % self._layout.token.itemsize:
            raise BadInput("exported keys and values must be a whole number of tokens")
        records = np.frombuffer(data, self._layout.token)
        self._store(slice(None), start, records["keys"], records["values"], records["scales"])

    def write(self, layer: int, start: int, entries: Entries) -> None:
        keys, values, scales = entries
        self._store(
            slice(layer, layer + 1), start, keys[:, None].view("<i2"), values[:, None], scales[:, None]
        )

    def read(self, layer: int, end: int) -> Entries:
        size = self._layout.page.itemsize // self._shape.cached_layers
        needed = self.pages[: -(-end // PAGE_TOKENS)]
        joined = b"".join(
            memoryview(self._bytes_of(page))[layer * size : (layer + 1) * size] for page in needed
        )
        pages = np.frombuffer(joined, self._layout.page.base).reshape(len(needed), -1)
        by_slot: list[NDArray[Any]] = [
            np.ascontiguousarray(pages["keys"].transpose(0, 2, 4, 1, 3)).view(np.int8),
            pages["values"].transpose(0, 2, 4, 1, 3),
            pages["scales"].transpose(0, 3, 1, 2),
        ]
        return Entries(*(part.reshape(len(pages) * PAGE_TOKENS, *part.shape[-2:])[:end] for part in by_slot))

    def _store(
        self, layers: slice, start: int, keys: NDArray[Any], values: NDArray[np.int8], scales: Floats
    ) -> None:
        for page, at, part in self._spans(start, start + len(keys)):
            page["keys"][layers, :, at // PANEL, :, at % PANEL] = keys[part]
            page["values"][layers, :, at // 2, :, at % 2] = values[part]
            page["scales"][layers].transpose(3, 0, 1, 2)[at] = scales[part]

    def _spans(self, start: int, end: int) -> Iterator[tuple[NDArray[Any], NDArray[np.intp], slice]]:
        """Each page that the positions touch, their places in it, and which of them those are."""
        if not 0 <= start <= end <= self.capacity:
            raise BadInput(f"positions {start} to {end} do not fit a cache of {self.capacity}")
        for base in range(start - start % PAGE_TOKENS, end, PAGE_TOKENS):
            first, last = max(start, base), min(end, base + PAGE_TOKENS)
            page = self._view(self.pages[base // PAGE_TOKENS])
            yield page, np.arange(first - base, last - base), slice(first - start, last - start)

    def _view(self, page: Page) -> NDArray[Any]:
        """[layers, kv_heads] stretches."""
        return np.ndarray((), self._layout.page, self._bytes_of(page))

    def _bytes_of(self, page: Page) -> Any:
        return page
