"""Whether an import has a checkpoint's weights, as this importer would convert them. A layer at a time."""

from collections.abc import Iterator, Mapping
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray
from tqdm import tqdm

from shoal.importing.checkpoint import Checkpoint
from shoal.importing.convert_experts import convert_slice, output_scales
from shoal.importing.convert_trunk import LayerConverter, convert_ends
from shoal.model.arithmetic import pow2
from shoal.model.experts.slices import view_tensors
from shoal.model.format import Model
from shoal.model.trunk.weights import load_draft_layer, load_ends, load_layer, named_tensors
from shoal.system.cores import usable_cores

_ROUNDING = 1e-4  # Of a tensor's largest float. Earlier releases' last bits depended on the processor.

_Tensors = Mapping[str, NDArray[Any]]


def has_weights_of(model: Model, checkpoint: Checkpoint) -> bool:
    """Their shapes must agree."""
    with ThreadPoolExecutor(usable_cores()) as pool:
        return all(_are_alike(*pair) for pair in _pairs(model, checkpoint, pool))


def _pairs(model: Model, checkpoint: Checkpoint, pool: Executor) -> Iterator[tuple[_Tensors, _Tensors]]:
    """What each file has, and what it should have."""
    manifest, shape = model.manifest, model.manifest.architecture
    checkpoint.open(0)
    ends = load_ends(model.path(manifest.ends.hash), shape)
    yield named_tensors(ends), named_tensors(convert_ends(checkpoint, pool))
    for index, file in enumerate(tqdm([*manifest.layers, *manifest.draft_layers], "Checking", unit="layer")):
        checkpoint.open(index + 1)
        scales, sparse = None, index - shape.dense_layers
        if sparse >= 0:
            scales = output_scales(checkpoint, index, pool)
            for info in manifest.slices[sparse]:
                experts = range(info.first_expert, info.first_expert + info.experts)
                right = convert_slice(checkpoint, index, experts, scales, pool)
                yield view_tensors(model.read(info.hash)), view_tensors(right)
            scales = scales * pow2(manifest.floors[sparse])
        converter, path = LayerConverter(checkpoint, index, pool), model.path(file.hash)
        layer = converter.convert(scales)
        if index < shape.depth:
            yield named_tensors(load_layer(path, shape, index)), named_tensors(layer)
        else:
            yield named_tensors(load_draft_layer(path, shape)), named_tensors(converter.convert_module(layer))


def _are_alike(found: _Tensors, right: _Tensors) -> bool:
    """A slice's layout also names its arithmetic, which may be an earlier one."""
    return all(_is_near(found[name], right[name]) for name in right.keys() - {"layout"})


def _is_near(found: NDArray[Any], right: NDArray[Any]) -> bool:
    if right.dtype == np.int8:
        return bool(np.abs(found.astype(np.int16) - right).max() <= 1)
    return bool(np.abs(found - right).max() <= _ROUNDING * np.abs(right).max())
