"""A checkpoint's weights, as `transformers` would load them, read a few rows or one expert at a time."""

import math
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.importing import tensor_names
from shoal.model.importing.config import read_config
from shoal.model.importing.fp8 import SCALE_SUFFIXES, UNUSED_SCALE
from shoal.model.importing.shard import FLOAT_TYPES, FP8, StoredTensor, list_tensors
from shoal.model.importing.source import FolderSource, read_json
from shoal.model.importing.tensor_names import EMBEDDING, HEAD, NEWER_ROUTER, expert_name, in_layer

_ROPE_BUFFER = "rotary_emb.inv_freq"  # Older checkpoints hold it, and `transformers` computes it anew.


class Checkpoint:
    """Opening it checks that it has the tensors that its config calls for, and no others.

    It is read in parts: 0 is the ends, and each layer is the next. A part must be opened first.
    """

    def __init__(self, source: FolderSource) -> None:
        self._source = source
        self.config = read_config(_read_settings(source.folder))
        shards, index = source.weight_files(self.config.weights_file)
        self._stored: dict[str, StoredTensor] = {}
        self._shard_of = index.weight_map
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
            listed = list_tensors(self._source.path(shard))
            indexed = {name for name, its_shard in self._shard_of.items() if its_shard == shard}
            if {name for name in listed if not self._is_spare(name)} != indexed:
                raise BadInput(f"the checkpoint's {shard} has other tensors than its index says")
            self._stored |= listed
        self._check_sizes(self._parts[part])

    def size(self, name: str) -> list[int]:
        return self._stored[self._aliases.get(name, name)].shape

    def tensor(self, name: str, start: int = 0, end: int | None = None) -> Floats:
        """A range of its first axis."""
        name = self._aliases.get(name, name)
        stored = self._stored[name]
        end = stored.shape[0] if end is None else min(end, stored.shape[0])
        if self.config.fp8 and (scales := self._scales_name(name)):
            tensor = self.config.fp8.read(stored, self._stored[scales], start, end)
        else:
            tensor = stored.read(start, end)
        if not np.isfinite(tensor).all():
            raise BadInput(f"the checkpoint's tensor {name} has values that are not finite")
        return tensor

    def gate_up(self, index: int, expert: int) -> list[Floats]:
        """The gate's rows, then the others, in one or two arrays."""
        if self._stacks:
            return list(self.tensor(in_layer(index, self._stacks.gate_up), expert, expert + 1))
        names = (f"{expert_name(self.config, expert)}.{part}_proj.weight" for part in ("gate", "up"))
        return [self.tensor(in_layer(index, name)) for name in names]

    def down(self, index: int, expert: int) -> Floats:
        if self._stacks:
            return self.tensor(in_layer(index, self._stacks.down), expert, expert + 1).squeeze(axis=0)
        return self.tensor(in_layer(index, f"{expert_name(self.config, expert)}.down_proj.weight"))

    def _list_all(self, shards: list[str]) -> None:
        """The index only names the files. Of a tensor that two of them hold, the later file's counts."""
        self._shard_of = {}
        for shard in shards:
            listed = list_tensors(self._source.path(shard))
            self._stored |= listed
            self._shard_of |= dict.fromkeys(listed, shard)

    def _has_multi_token_module(self) -> bool:
        """A whole one. A fine-tune's config often names it, though its tensors were not saved."""
        sizes = tensor_names.layer_sizes(self.config, self.config.architecture.depth, self._stacks)
        return bool(self.config.spare_layers) and sizes.keys() <= self._shard_of.keys()

    def _is_spare(self, name: str) -> bool:
        shape, count = self.config.architecture, self.config.spare_layers
        spare = [in_layer(index) for index in range(shape.cached_layers, shape.depth + count)]
        spare += [in_layer(shape.depth, copied) for copied in tensor_names.COPIED_ENDS if count]
        is_unused_scale = bool(self.config.fp8 and UNUSED_SCALE.search(name))
        return name.startswith(tuple(spare)) or name.endswith(_ROPE_BUFFER) or is_unused_scale

    def _scales_name(self, name: str) -> str:
        """Empty if that tensor has none."""
        names = (name + suffix for suffix in SCALE_SUFFIXES if self.config.fp8)
        return next((each for each in names if each in self._shard_of), "")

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
        names = (
            each for part in parts for name in self._parts[part] for each in (name, self._scales_name(name))
        )
        return [name for name in names if name in self._shard_of]

    def _shards(self, parts: Iterable[int]) -> set[str]:
        return {self._shard_of[name] for name in self._names(parts)}

    def _check_names(self) -> None:
        known = set(self._names(range(len(self._parts))))
        for name in self._shard_of:
            if name not in known:
                raise BadInput(f"the checkpoint's tensor {name} is not supported")
        for name in (name for sizes in self._parts for name in sizes):
            if name not in known and name not in self._aliases:
                raise BadInput(f"the checkpoint has no tensor {name}")

    def _check_sizes(self, sizes: tensor_names.Sizes) -> None:
        for name, size in sizes.items():
            if name in self._aliases:
                continue
            if (shape := self._stored[name].shape) != size:
                raise BadInput(f"{name} must be floats of shape {size}, not {shape}")
            fp8, scales = self.config.fp8, self._scales_name(name)
            plain = scales or name
            if (dtype := self._stored[plain].dtype) not in FLOAT_TYPES.keys() - {FP8}:
                raise BadInput(
                    f"{plain} is {dtype}: it must be BF16, F16 or F32, or else {FP8} with its scales"
                )
            if fp8 and scales:
                if (dtype := self._stored[name].dtype) != FP8 or len(size) < 2:
                    raise BadInput(f"{name} is {dtype} and has scales, so it must be {FP8}, and a matrix")
                fp8.block_of(scales, size, self._stored[scales].shape)


def _read_settings(folder: Path) -> dict[str, Any]:
    """NVIDIA's older checkpoints have their quantization in a file of its own."""
    settings, apart = read_json(folder / "config.json", dict[str, Any]), folder / "hf_quant_config.json"
    if not settings.get("quantization_config") and apart.exists():
        settings["quantization_config"] = read_json(apart, dict[str, Any]).get("quantization")
    return settings
