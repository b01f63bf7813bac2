"""Converts a checkpoint a layer at a time, so memory does not grow with the number of layers."""

import contextlib
import datetime
import fcntl
import math
import os
import shutil
from collections.abc import Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits
from tokenizers import Tokenizer
from tqdm import tqdm

from shoal.errors import BadInput
from shoal.importing.calibration import Calibration
from shoal.importing.chat import read_chat, read_tokenizer
from shoal.importing.checkpoint import Checkpoint
from shoal.importing.convert_experts import convert_slice, output_scales
from shoal.importing.convert_trunk import LayerConverter, convert_ends
from shoal.importing.generation import read_generation
from shoal.importing.progress import PROGRESS_FOLDER, ImportedPart, Progress
from shoal.importing.source import FolderSource, HubSource
from shoal.model.arithmetic import Floats
from shoal.model.experts.slices import Slice
from shoal.model.format import (
    ARITHMETIC_LEVEL,
    MANIFEST_NAME,
    Architecture,
    FolderWriter,
    Manifest,
    Model,
    SliceInfo,
)
from shoal.model.picks import write_picks
from shoal.model.slice_store import SliceStoreAway
from shoal.model.trunk.weights import encode_weights, load_ends
from shoal.model.uploading import Uploader
from shoal.system.cores import usable_cores

# Raise it with any fix to how a checkpoint is read. Earlier imports are then checked before they are reused.
IMPORTER_GENERATION = 1
_DEFAULT_EXPERTS_PER_SLICE = 16
_PHONE_SLICE_MB = 800
_SLICE_OVERHEAD_BYTES = 34_000  # The header and the sigmoid table.
_DISK_MARGIN = 1.02  # For scales, tables and the record of progress.


def import_model(
    source: str | Path,
    out: str | Path,
    *,
    slice_mb: float | None = None,
    name: str | None = None,
    date: datetime.date | None = None,
    upload: str | None = None,
) -> Model:
    """`source` is a folder, or a name on Hugging Face. `date` is the chat template's "today", for good.

    With `upload`, the slices go to that slice store, and at most one layer of them is ever in `out`.
    """
    out, uploader = Path(out), Uploader(upload) if upload else None
    _check_vacant(out)
    origin = (
        FolderSource(Path(source)) if Path(source).is_dir() else HubSource(str(source), out / PROGRESS_FOLDER)
    )
    stamp = origin.stamp()
    checkpoint = Checkpoint(origin)
    shape = checkpoint.config.architecture
    tokenizer, tokenizer_file = read_tokenizer(origin.folder, shape.vocab)
    chat = read_chat(origin.folder, date or datetime.date.today(), checkpoint.config.template)
    generation = read_generation(origin.folder, tokenizer, chat)
    per_slice = _experts_per_slice(shape, slice_mb)

    writer = FolderWriter(out)
    progress = Progress(out, f"{stamp} {per_slice} {ARITHMETIC_LEVEL} {IMPORTER_GENERATION}", uploader)
    with _alone_in(out):
        try:
            # Each thread has its own products, so BLAS needs no more.
            with ThreadPoolExecutor(usable_cores()) as pool, threadpool_limits(1, "blas"):
                progress.resume(writer, pool)
                _check_disk(checkpoint, out, len(progress.parts), keeps_slices=not upload)
                _Conversion(checkpoint, writer, pool, per_slice).run(progress, tokenizer)
        except (OSError, SliceStoreAway) as error:
            raise BadInput(f"the import stopped, and the same command will resume it: {error}") from None
        if origin.stamp() != stamp:
            raise BadInput(f"{source} changed during the import: run it again")
        ends, *layers = progress.parts
        own, modules = layers[: shape.depth], layers[shape.depth :]
        write_picks(out, [layer.picks or [0] * shape.experts for layer in own if layer.slices])
        model = writer.finish(
            Manifest(
                name=name or origin.name,
                arithmetic=ARITHMETIC_LEVEL,
                architecture=shape,
                slices=[layer.slices for layer in layers if layer.slices],
                floors=[layer.floor for layer in layers if layer.floor is not None],
                layers=[layer.trunk for layer in own],
                draft_layers=[layer.trunk for layer in modules],
                ends=ends.trunk,
                tokenizer=writer.add(tokenizer_file),
                chat=chat,
                stop_tokens=generation.stop_tokens,
                default_max_tokens=generation.max_tokens,
                sampling_defaults=generation.sampling,
            ),
            with_slices=not upload,
        )
        progress.finish()
    return model


def _check_vacant(out: Path) -> None:
    if (out / MANIFEST_NAME).exists():
        raise BadInput(f"{out} already holds a model: remove it, or choose another folder")


@contextlib.contextmanager
def _alone_in(out: Path) -> Iterator[None]:
    """An import removes the files of any other that it finds unfinished."""
    descriptor = os.open(out, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInput(f"another import into {out} is running") from None
        _check_vacant(out)
        yield
    finally:
        os.close(descriptor)


class _Conversion:
    def __init__(self, checkpoint: Checkpoint, writer: FolderWriter, pool: Executor, per_slice: int) -> None:
        self._checkpoint = checkpoint
        self._shape = checkpoint.config.architecture
        self._writer = writer
        self._pool = pool
        self._per_slice = per_slice

    def run(self, progress: Progress, tokenizer: Tokenizer) -> None:
        if not progress.parts:
            self._checkpoint.open(0)
            progress.add(
                ImportedPart(self._writer.add(encode_weights(convert_ends(self._checkpoint, self._pool))))
            )
        ends = load_ends(self._writer.path(progress.parts[0].trunk.hash), self._shape)
        calibration = Calibration(self._shape, ends, tokenizer, self._pool, usable_cores())
        done, depth = len(progress.parts) - 1, self._shape.cached_layers
        if done:
            calibration.hidden.ravel()[:] = np.frombuffer(progress.parts[-1].hidden, np.float32)
        for index in tqdm(range(done, depth), "Converting", total=depth, initial=done, unit="layer"):
            self._checkpoint.open(index + 1)
            progress.add(self._convert_layer(index, calibration))

    def _convert_layer(self, index: int, calibration: Calibration) -> ImportedPart:
        converter = LayerConverter(self._checkpoint, index, self._pool)
        if index < self._shape.dense_layers:
            layer = converter.convert(None)
            calibration.pass_dense(layer)
            return ImportedPart(self._writer.add(encode_weights(layer)), hidden=calibration.hidden.tobytes())
        column_scales = output_scales(self._checkpoint, index, self._pool)
        slices = self._write_slices(index, column_scales)
        written = tuple(Slice.load(self._writer.path(info.hash)) for info in slices)
        layer = converter.convert(column_scales)
        module = converter.convert_module(layer) if index == self._shape.depth else None
        if module:
            calibration.enter(module)
        layer, floor, picks = calibration.fit(layer, written)
        trunk = self._writer.add(encode_weights(module._replace(layer=layer) if module else layer))
        return ImportedPart(trunk, slices, floor, calibration.hidden.tobytes(), picks)

    def _write_slices(self, index: int, column_scales: Floats) -> list[SliceInfo]:
        experts = range(self._shape.experts)

        def write(first: int) -> SliceInfo:
            part = experts[first : first + self._per_slice]
            data = convert_slice(self._checkpoint, index, part, column_scales, self._pool)
            return self._writer.add_slice(data, index - self._shape.dense_layers, first, len(part))

        # Enough slices to keep every core busy with experts, while one more is hashed and written.
        with ThreadPoolExecutor(math.ceil(usable_cores() / self._per_slice) + 1) as writers:
            return list(writers.map(write, experts[:: self._per_slice]))


def _expert_bytes(shape: Architecture) -> int:
    return shape.intermediate * (3 * shape.hidden + 8) + 4


def _experts_per_slice(shape: Architecture, slice_mb: float | None) -> int:
    """The fewest slices that keep within the size, made as equal as they can be."""
    if not shape.experts:
        return 0
    limit_mb = _PHONE_SLICE_MB if slice_mb is None else slice_mb
    fitting = min((limit_mb * 1e6 - _SLICE_OVERHEAD_BYTES) / _expert_bytes(shape), shape.experts)
    if not fitting >= 1:
        least_mb = (_expert_bytes(shape) + _SLICE_OVERHEAD_BYTES) / 1e6
        raise BadInput(f"a slice of {limit_mb:g} MB can't hold one expert, which needs {least_mb:.3f} MB")
    most = min(int(fitting), _DEFAULT_EXPERTS_PER_SLICE) if slice_mb is None else int(fitting)
    slices = -(-shape.experts // most)
    return -(-shape.experts // slices)


def _check_disk(checkpoint: Checkpoint, out: Path, parts_done: int, *, keeps_slices: bool) -> None:
    """A weight takes a byte, and one of the embedding takes four."""
    shape = checkpoint.config.architecture
    parts = range(parts_done, shape.cached_layers + 1)
    model_bytes = sum(map(checkpoint.trunk_weights, parts))
    layers = sum(part > shape.dense_layers for part in parts)
    model_bytes += (layers if keeps_slices else min(layers, 1)) * shape.experts * _expert_bytes(shape)
    if not parts_done:
        model_bytes += 3 * shape.vocab * shape.hidden + 4 * shape.context * shape.rope_dim
    needed_bytes = model_bytes * _DISK_MARGIN + checkpoint.download_room_bytes
    if needed_bytes > (free_bytes := shutil.disk_usage(out).free):
        raise BadInput(
            f"the import needs {needed_bytes / 1e9:,.2f} GB at {out}, and {free_bytes / 1e9:,.2f} GB are free"
        )
