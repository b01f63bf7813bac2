"""The shape of one version's layer, and the keys that check it."""

from collections.abc import Sequence

import numpy as np

from shoal.dispatch import limits
from shoal.model.experts import work
from shoal.model.experts.proof import Checker, SliceKeys
from shoal.model.format import Manifest
from shoal.wire.frames import MAX_FRAME_BYTES

PACKED_ACCUMULATOR_BYTES = 5  # At most.

PoolKey = tuple[int, str]  # A cell and a version.


class ServedLayer:
    def __init__(
        self,
        manifest: Manifest,
        index: int,
        checker: Checker,
        keys: list[SliceKeys],
        stored_keys: Sequence[bytes] = (),
    ) -> None:
        shape = manifest.architecture
        self.slices, self.floor = manifest.slices[index], manifest.floors[index]
        self.checker, self.keys, self.arithmetic = checker, keys, manifest.arithmetic
        self.stored_keys = stored_keys  # For carriers. `keys` are views of these.
        self.rounded = all(each.rounded for each in keys)
        self.hidden, self.top_k = shape.hidden, shape.top_k
        self.depth = len(manifest.slices)  # Of the model.
        self.proofs_a_sum = shape.hidden / (2 * shape.intermediate)  # In size.
        self.slice_of = np.arange(len(self.slices), dtype=np.uint16).repeat([s.experts for s in self.slices])
        self.slice_count, self.experts = len(self.slices), len(self.slice_of)
        self.input_bytes = work.input_bytes(shape.hidden)
        self.row_bytes = work.row_bytes(shape.hidden, shape.top_k)
        # So that the widest result, and a claim of it, fits a frame.
        piece_bytes = self.row_bytes + np.dtype(np.int64).itemsize * (shape.hidden + shape.intermediate)
        self.max_pieces = max(shape.top_k, min(limits.PIECES_A_CALL, MAX_FRAME_BYTES // piece_bytes - 1))
        proof_bytes = self.row_bytes + PACKED_ACCUMULATOR_BYTES * 2 * shape.intermediate
        self.max_proofs = max(self.max_pieces, min(limits.PIECES_A_CALL, MAX_FRAME_BYTES // proof_bytes - 1))
