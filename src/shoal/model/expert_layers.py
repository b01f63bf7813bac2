"""All of a model's experts on one machine, which may have less memory than they take."""

from collections.abc import Callable, Iterator

import psutil

from shoal.model.experts.slices import Slice
from shoal.model.format import Model

MEMORY_SHARE = 0.5


class ExpertLayers:
    """Yields each layer's slices, verified. The layers that do not fit in memory are read on every pass."""

    def __init__(self, model: Model, read_slice: Callable[[bytes], Slice] = Slice.from_bytes) -> None:
        self._model, self._read_slice = model, read_slice
        self._kept: dict[int, tuple[Slice, ...]] = {}
        room_bytes = MEMORY_SHARE * psutil.virtual_memory().available
        for layer, infos in enumerate(model.manifest.slices[: model.manifest.architecture.layers]):
            room_bytes -= sum(info.size_bytes for info in infos)
            if room_bytes >= 0:
                self._kept[layer] = self._read(layer)

    def __iter__(self) -> Iterator[tuple[Slice, ...]]:
        for layer in range(self._model.manifest.architecture.layers):
            yield self._kept.get(layer) or self._read(layer)

    def _read(self, layer: int) -> tuple[Slice, ...]:
        return tuple(
            self._read_slice(self._model.read(info.hash)) for info in self._model.manifest.slices[layer]
        )
