"""A checkpoint's weights, as `transformers` would load them, read a few rows or one expert at a time."""

import math
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.importing import tensor_names
from shoal.importing.config import read_config
from shoal.importing.encodings import Encoding, Plain
from shoal.importing.quantization import UNUSED_TENSOR
from shoal.importing.shard import StoredTensor, list_tensors
from shoal.importing.source import FolderSource, read_json
from shoal.importing.tensor_names import EMBEDDING, HEAD, INDEXER, NEWER_ROUTER, expert_names, in_layer
from shoal.model.arithmetic import Floats

_ROPE_BUFFER = "rotary_emb.inv_freq"  # Older checkpoints hold it, and `transformers` computes it anew.

_Value = TypeVar("_Value")


class Checkpoint:
    """Opening it checks that it has the tensors that its config calls for, and no others.

    It is read in parts: 0 is the ends, and each layer is the next. A part must be opened first.
    """

    def __init__(self, source: FolderSource) -> None:
        self._source = source
        self.config = read_config(_read_settings(source.folder))
        shards, index = source.weight_files(self.config.weights_file)
        self._stored: dict[str, StoredTensor] = {}
        self._shard_of = self._of_text(index.weight_map)
        self._shard_bytes = 0
        if all(map(source.is_here, shards)):
            self._list_all(shards)
        elif isinstance(total_bytes := index.metadata.get("total_size"), int):
            self._shard_bytes = total_bytes // len(shards)
        last = in_layer(self.config.architecture.depth - 1)
        stacks = tensor_names.possible_stacks(self.config)
        self._stacks = next(
            (each for each in stacks if any(last + name in self._shard_of for name in each)), None
        )
        if f"{last}block_sparse_moe.{NEWER_ROUTER}" in self._shard_of:
            self.config = self.config._replace(router_name=NEWER_ROUTER)
        if self._has_multi_token_module():
            self.config = self.config._replace(architecture=replace(self.config.architecture, draft_layers=1))
        self._shard_of = {name: shard for name, shard in self._shard_of.items() if not self._is_spare(name)}
        self._aliases = self._tie()
        self._parts = self._expected_parts()
        self._sizes = {name: size for sizes in self._parts for name, size in sizes.items()}
        self._check_names()
        if self._stored:
            for sizes in self._parts:
                self._check_sizes(sizes)

    @property
    def download_room_bytes(self) -> int:
        """For the shards that are here at once: those of one part, and those that wait for a later one."""
        needs = [self._shards([part]) for part in range(len(self._parts))]
        held = (set().union(*needs[: part + 1]) & set().union(*needs[part:]) for part in range(len(needs)))
        return self._shard_bytes * max(
            sum(not self._source.is_here(shard) for shard in each) for each in held
        )

    def trunk_weights(self, part: int) -> int:
        """How many weights a part has, less its experts'."""
        shape = self.config.architecture
        experts = 3 * shape.experts * shape.hidden * shape.intermediate if part > shape.dense_layers else 0
        return sum(map(math.prod, self._parts[part].values())) - experts

    def open(self, part: int) -> None:
        """Parts are opened in order. The shards that only earlier ones need may go."""
        later, needed = self._shards(range(part, len(self._parts))), self._shards([part])
        self._source.discard(self._shards(range(part)) - later)
        self._source.fetch(sorted(needed))
        for shard in {self._shard_of[name] for name in self._names([part]) if name not in self._stored}:
            listed = self._of_text(list_tensors(self._source.path(shard)))
            indexed = {name for name, its_shard in self._shard_of.items() if its_shard == shard}
            if {name for name in listed if not self._is_spare(name)} != indexed:
                raise BadInput(f"the checkpoint's {shard} has other tensors than its index says")
            self._stored |= listed
        self._check_sizes(self._parts[part])

    def size(self, name: str) -> list[int]:
        return self._sizes[name]

    def tensor(self, name: str, start: int = 0, end: int | None = None) -> Floats:
        """A range of its first axis."""
        name = self._aliases.get(name, name)
        encoding, rows = self._encoding(name), self._sizes[name][0]
        stored = [self._stored[name + suffix] for suffix in encoding.suffixes]
        tensor = encoding.read(stored, start, rows if end is None else min(end, rows))
        if not np.isfinite(tensor).all():
            raise BadInput(f"the checkpoint's tensor {name} has values that are not finite")
        return tensor

    def gate_up(self, index: int, expert: int) -> list[Floats]:
        """The gate's rows, then the others, in one or two arrays."""
        if self._stacks:
            return list(self.tensor(in_layer(index, self._stacks.gate_up), expert, expert + 1))
        return [self.tensor(in_layer(index, name)) for name in expert_names(self.config, expert)[:2]]

    def down(self, index: int, expert: int) -> Floats:
        if self._stacks:
            return self.tensor(in_layer(index, self._stacks.down), expert, expert + 1).squeeze(axis=0)
        return self.tensor(in_layer(index, expert_names(self.config, expert)[2]))

    def _list_all(self, shards: list[str]) -> None:
        """The index only names the files. Of a tensor that two of them hold, the later file's counts."""
        self._shard_of = {}
        for shard in shards:
            listed = self._of_text(list_tensors(self._source.path(shard)))
            self._stored |= listed
            self._shard_of |= dict.fromkeys(listed, shard)

    def _has_multi_token_module(self) -> bool:
        """A whole one. A fine-tune's config often names it, though its tensors were not saved."""
        sizes = tensor_names.layer_sizes(self.config, self.config.architecture.depth, self._stacks)
        return bool(self.config.spare_layers) and all(map(self._has, sizes))

    def _is_spare(self, name: str) -> bool:
        shape, count = self.config.architecture, self.config.spare_layers
        spare = [in_layer(index) for index in range(shape.cached_layers, shape.depth + count)]
        spare += [in_layer(shape.depth, copied) for copied in tensor_names.COPIED_ENDS if count]
        spare += [
            in_layer(index, INDEXER) for index in (shape.indexer.reusing_layers if shape.indexer else ())
        ]
        is_unused = bool(self.config.quantization and UNUSED_TENSOR.search(name))
        return name.startswith(tuple(spare)) or name.endswith(_ROPE_BUFFER) or is_unused

    def _of_text(self, by_name: dict[str, _Value]) -> dict[str, _Value]:
        """Named as in a model of text alone."""
        if not self.config.has_pictures:
            return by_name
        return {
            # `transformers` 5 saves the layers under the name of the encoder's.
            name.removeprefix("language_model.").replace("model.blocks.", "model.layers."): each
            for name, each in by_name.items()
            if not name.removeprefix("model.").startswith(("vision_tower.", "mm_projector."))
        }

    def _encoding(self, name: str) -> Encoding:
        for encoding in self.config.quantization or ():
            if all(name + suffix in self._shard_of for suffix in encoding.suffixes):
                return encoding
        return Plain()

    def _has(self, name: str) -> bool:
        return name + self._encoding(name).suffixes[0] in self._shard_of

    def _tie(self) -> dict[str, str]:
        """Either of a tied pair stands in for the other. If both are there, each keeps its own values."""
        pairs = ((HEAD, EMBEDDING), (EMBEDDING, HEAD)) if self.config.tied_embedding else ()
        return {
            name: other for name, other in pairs if name not in self._shard_of and other in self._shard_of
        }

    def _expected_parts(self) -> list[tensor_names.Sizes]:
        indexes = range(self.config.architecture.cached_layers)
        layers = [tensor_names.layer_sizes(self.config, index, self._stacks) for index in indexes]
        return [tensor_names.end_sizes(self.config), *layers]

    def _names(self, parts: Iterable[int]) -> list[str]:
        """Those of their tensors that are stored, with their scales."""
        weights = (name for part in parts for name in self._parts[part])
        names = (name + suffix for name in weights for suffix in self._encoding(name).suffixes)
        return [name for name in names if name in self._shard_of]

    def _shards(self, parts: Iterable[int]) -> set[str]:
        return {self._shard_of[name] for name in self._names(parts)}

    def _check_names(self) -> None:
        known = set(self._names(range(len(self._parts))))
        for name in self._shard_of:
            if name not in known:
                raise BadInput(f"the checkpoint's tensor {name} is not supported")
        for name in self._sizes:
            if not self._has(name) and name not in self._aliases:
                raise BadInput(f"the checkpoint has no tensor {name}")

    def _check_sizes(self, sizes: tensor_names.Sizes) -> None:
        for name, size in sizes.items():
            if name not in self._aliases:
                encoding = self._encoding(name)
                encoding.check({name + each: self._stored[name + each] for each in encoding.suffixes}, size)


def _read_settings(folder: Path) -> dict[str, Any]:
    """NVIDIA's older checkpoints have their quantization in a file of its own."""
    settings, apart = read_json(folder / "config.json", dict[str, Any]), folder / "hf_quant_config.json"
    if not settings.get("quantization_config") and apart.exists():
        settings["quantization_config"] = read_json(apart, dict[str, Any]).get("quantization")
    return settings
