"""The shape of one version's layer, and the keys that check it."""

import struct

from shoal.model.experts import work
from shoal.model.experts.proof import Checker, SliceKeys
from shoal.model.format import Manifest
from shoal.wire.frames import MAX_FRAME_BYTES

MAX_PIECES_A_CALL = 256
WIDEST_VALUE_BYTES = 8

PoolKey = tuple[int, str]  # A cell and a version.


class ServedLayer:
    def __init__(self, manifest: Manifest, index: int, checker: Checker, keys: list[SliceKeys]) -> None:
        shape = manifest.architecture
        self.slices, self.floor = manifest.slices[index], manifest.floors[index]
        self.checker, self.keys = checker, keys
        self.hidden, self.top_k = shape.hidden, shape.top_k
        self.depth = len(manifest.slices)  # Of the model.
        self.proofs_a_sum = shape.hidden / (2 * shape.intermediate)  # In size.
        self.slice_of = [at for at, info in enumerate(self.slices) for _ in range(info.experts)]
        self.input_bytes = work.input_bytes(shape.hidden)
        self.picks_at = work.row_bytes(shape.hidden, 0)
        self.row_bytes = work.row_bytes(shape.hidden, shape.top_k)
        self.each_pick = [1 << at for at in range(shape.top_k)]
        self.all_picks = sum(self.each_pick)
        self.read_experts = struct.Struct(f"<{self.picks_at}x" + "H4x" * shape.top_k).unpack
        # So that the widest result, and a claim of it, fits a frame.
        piece_bytes = self.row_bytes + WIDEST_VALUE_BYTES * (shape.hidden + shape.intermediate)
        self.max_pieces = max(shape.top_k, min(MAX_PIECES_A_CALL, MAX_FRAME_BYTES // piece_bytes - 1))
