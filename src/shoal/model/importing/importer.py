"""Converts a checkpoint a layer at a time, so memory does not grow with the number of layers."""

import datetime
from pathlib import Path

from threadpoolctl import threadpool_limits
from tqdm import tqdm

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.experts.slices import Slice
from shoal.model.format import (
    ARITHMETIC_REVISION,
    MANIFEST_NAME,
    Architecture,
    FolderWriter,
    Manifest,
    Model,
    SliceInfo,
)
from shoal.model.importing.calibration import Calibration
from shoal.model.importing.chat import read_chat, read_stop_tokens, read_tokenizer
from shoal.model.importing.checkpoint import Checkpoint, fetch
from shoal.model.importing.quantize import convert_ends, convert_layer, convert_slice, output_scales
from shoal.model.trunk.weights import encode_weights, load_ends

_DEFAULT_EXPERTS_PER_SLICE = 16
_PHONE_SLICE_MB = 800
_DEFAULT_MAX_TOKENS = 1024
_SLICE_OVERHEAD_BYTES = 34_000  # The header and the sigmoid table.


def import_model(
    source: str | Path,
    out: str | Path,
    *,
    slice_mb: float | None = None,
    name: str | None = None,
    date: datetime.date | None = None,
) -> Model:
    """`source` is a folder, or a name on Hugging Face. `date` is the chat template's "today", for good."""
    if (Path(out) / MANIFEST_NAME).exists():
        raise BadInput(f"{out} already holds a model: remove it, or choose another folder")
    folder = fetch(str(source))
    checkpoint = Checkpoint(folder)
    shape = checkpoint.config.architecture
    tokenizer, chat = read_tokenizer(folder, shape.vocab), read_chat(folder, date or datetime.date.today())
    stop_tokens = read_stop_tokens(folder, tokenizer, chat)
    per_slice = _experts_per_slice(shape, slice_mb)

    writer = FolderWriter(out)
    ends = writer.add(encode_weights(convert_ends(checkpoint)))
    calibration = Calibration(shape, load_ends(writer.path(ends.hash), shape), tokenizer)
    slices, floors, layers = [], [], []
    for index in tqdm(range(shape.layers), "Converting", unit="layer"):
        with threadpool_limits(1, "blas"):  # The products are too small to gain from more.
            column_scales = output_scales(checkpoint, index)
            slices.append(_write_slices(writer, checkpoint, index, per_slice, column_scales))
            written = tuple(Slice.load(writer.path(info.hash)) for info in slices[-1])
            layer, floor = calibration.fit(convert_layer(checkpoint, index, column_scales), written)
        layers.append(writer.add(encode_weights(layer)))
        floors.append(floor)
    return writer.finish(
        Manifest(
            name=name or (folder.resolve().name if Path(source).is_dir() else str(source)),
            arithmetic=ARITHMETIC_REVISION,
            architecture=shape,
            slices=slices,
            floors=floors,
            layers=layers,
            ends=ends,
            tokenizer=writer.add((folder / "tokenizer.json").read_bytes()),
            chat=chat,
            stop_tokens=stop_tokens,
            default_max_tokens=_DEFAULT_MAX_TOKENS,
        )
    )


def _experts_per_slice(shape: Architecture, slice_mb: float | None) -> int:
    """The fewest slices that keep within the size, made as equal as they can be."""
    expert_bytes = shape.intermediate * (3 * shape.hidden + 8) + 4
    limit_mb = _PHONE_SLICE_MB if slice_mb is None else slice_mb
    fitting = min((limit_mb * 1e6 - _SLICE_OVERHEAD_BYTES) / expert_bytes, shape.experts)
    if not fitting >= 1:
        least_mb = (expert_bytes + _SLICE_OVERHEAD_BYTES) / 1e6
        raise BadInput(f"a slice of {limit_mb:g} MB can't hold one expert, which needs {least_mb:.3f} MB")
    most = min(int(fitting), _DEFAULT_EXPERTS_PER_SLICE) if slice_mb is None else int(fitting)
    slices = -(-shape.experts // most)
    return -(-shape.experts // slices)


def _write_slices(
    writer: FolderWriter, checkpoint: Checkpoint, layer: int, per_slice: int, column_scales: Floats
) -> list[SliceInfo]:
    experts, written = range(checkpoint.config.architecture.experts), []
    for first in experts[::per_slice]:
        part = experts[first : first + per_slice]
        data = convert_slice(checkpoint, layer, part, column_scales)
        written.append(writer.add_slice(data, layer, first, len(part)))
    return written
