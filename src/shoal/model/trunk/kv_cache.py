"""What attention remembers of a sequence, in pages that sequences can share.

A token takes 80 bytes a layer in a toy, 1,088 in Granite and 584 in DeepSeek-V3.
"""

import functools
import itertools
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
    scales: Floats  # The key's and the value's; the latent's and the RoPE key's; or an indexer's and 0.


class LayerCache(NamedTuple):
    """What one layer remembers of a token: for each head, so many bytes of key and value, and two scales."""

    heads: int
    key_width: int
    value_width: int
    panel: int = PANEL  # So many tokens' keys are interleaved. Sparse attention reads single tokens, so 1.

    @property
    def stretch(self) -> np.dtype[Any]:
        """One head's part of a page, in which both of attention's products read panels.

        For the keys a panel's outputs are tokens, and for the values its inputs are. An int16 is two keys.
        """
        keys = "keys", "<i2", (PAGE_TOKENS // self.panel, self.key_width // 2, self.panel)
        values = "values", "i1", (PAGE_TOKENS // 2, self.value_width, 2)
        return np.dtype([keys, values, ("scales", "<f4", (2, PAGE_TOKENS))])


def layer_caches(shape: Architecture) -> list[LayerCache]:
    """The layout of pages and exports follows from these alone.

    Attention has one for each layer, the multi-token module's last. Then each indexer has one.
    """
    rank = shape.latent.rank if shape.latent else 0
    each = LayerCache(shape.kv_heads, rank + shape.head_dim, 0 if rank else shape.head_dim)
    if not shape.indexer:
        return [each] * shape.cached_layers
    index = LayerCache(1, shape.indexer.key_dim, 0)
    return [each._replace(panel=1)] * shape.cached_layers + [index] * len(index_caches(shape))


@functools.cache
def index_caches(shape: Architecture) -> dict[int, int]:
    """For each layer with an indexer, which of `layer_caches` is that one's."""
    indexed = filter(shape.indexer_at, range(shape.cached_layers))
    return {layer: number for number, layer in enumerate(indexed, shape.cached_layers)}


class _Layout(NamedTuple):
    """Both types have a field for each run of like layers."""

    page: np.dtype[Any]
    token: np.dtype[Any]
    places: list[tuple[str, int]]  # By layer: its field, and its index there.
    offsets: list[int]  # By layer, in a page.


@functools.cache
def _layout(shape: Architecture) -> _Layout:
    page, token, places, sizes = [], [], [], []
    for number, (cache, run) in enumerate(itertools.groupby(layer_caches(shape))):
        name, layers = str(number), len(list(run))
        heads = layers, cache.heads
        keys, values = (
            ("keys", "<i2", (*heads, cache.key_width // 2)),
            ("values", "i1", (*heads, cache.value_width)),
        )
        page.append((name, cache.stretch, heads))
        token.append((name, [keys, values, ("scales", "<f4", (*heads, 2))]))
        places += [(name, index) for index in range(layers)]
        sizes += [cache.heads * cache.stretch.itemsize] * layers
    return _Layout(np.dtype(page), np.dtype(token), places, [0, *itertools.accumulate(sizes)])


def kv_bytes_per_token(shape: Architecture) -> int:
    return _layout(shape).token.itemsize


def cache_offsets(shape: Architecture) -> list[int]:
    """Where each layer's part of a page starts, and then the page's size."""
    return _layout(shape).offsets


def page_type(shape: Architecture) -> np.dtype[Any]:
    """[layers, kv_heads] stretches, for a model whose layers are all alike."""
    page = _layout(shape).page
    (name,) = page.names or ()
    return page[name]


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
        for name in self._layout.page.names or ():
            own = records[name]
            for page, at, part in self._spans(name, start, end):
                panel, lane = np.divmod(at, page["keys"].shape[-1])
                own["keys"][part] = page["keys"][:, :, panel, :, lane]
                own["values"][part] = page["values"][:, :, at // 2, :, at % 2]
                own["scales"][part] = page["scales"].transpose(3, 0, 1, 2)[at]
        return records.tobytes()

    def load(self, start: int, data: bytes | memoryview) -> None:
        if len(data) % self._layout.token.itemsize:
            raise BadInput("exported keys and values must be a whole number of tokens")
        records = np.frombuffer(data, self._layout.token)
        for name in self._layout.page.names or ():
            own = records[name]
            self._store(name, slice(None), start, Entries(own["keys"], own["values"], own["scales"]))

    def write(self, layer: int, start: int, entries: Entries) -> None:
        (name, index), (keys, values, scales) = self._layout.places[layer], entries
        paired = Entries(keys[:, None].view("<i2"), values[:, None], scales[:, None])
        self._store(name, slice(index, index + 1), start, paired)

    def read(self, layer: int, end: int) -> Entries:
        own, needed = slice(*self._layout.offsets[layer : layer + 2]), self.pages[: -(-end // PAGE_TOKENS)]
        joined = b"".join(memoryview(self._bytes_of(page))[own] for page in needed)
        stretch = self._layout.page[self._layout.places[layer][0]].base
        pages = np.frombuffer(joined, stretch).reshape(len(needed), -1)
        by_slot: list[NDArray[Any]] = [
            np.ascontiguousarray(pages["keys"].transpose(0, 2, 4, 1, 3)).view(np.int8),
            pages["values"].transpose(0, 2, 4, 1, 3),
            pages["scales"].transpose(0, 3, 1, 2),
        ]
        return Entries(*(part.reshape(len(pages) * PAGE_TOKENS, *part.shape[-2:])[:end] for part in by_slot))

    def _store(self, name: str, layers: slice, start: int, entries: Entries) -> None:
        """Here they are [tokens, layers, kv_heads, ...], with the keys in pairs."""
        keys, values, scales = entries
        for page, at, part in self._spans(name, start, start + len(keys)):
            panel, lane = np.divmod(at, page["keys"].shape[-1])
            page["keys"][layers, :, panel, :, lane] = keys[part]
            page["values"][layers, :, at // 2, :, at % 2] = values[part]
            page["scales"][layers].transpose(3, 0, 1, 2)[at] = scales[part]

    def _spans(
        self, name: str, start: int, end: int
    ) -> Iterator[tuple[NDArray[Any], NDArray[np.intp], slice]]:
        """That field of each page that the positions touch, their places in it, and which they are."""
        if not 0 <= start <= end <= self.capacity:
            raise BadInput(f"positions {start} to {end} do not fit a cache of {self.capacity}")
        for base in range(start - start % PAGE_TOKENS, end, PAGE_TOKENS):
            first, last = max(start, base), min(end, base + PAGE_TOKENS)
            page = np.ndarray((), self._layout.page, self._bytes_of(self.pages[base // PAGE_TOKENS]))[name]
            yield page, np.arange(first - base, last - base), slice(first - start, last - start)

    def _bytes_of(self, page: Page) -> Any:
        return page
