"""The specification of an expert. Every other implementation must give these bits.

With the primitives of arithmetic.py, a row is `values, scale = quant(rot(x), 8)`. One expert for it is:

    acc  = gate_up . values                                  int32: this is the piece's proof
    q    = (acc + (2^s >> 1)) >> s                           s is the piece's shift: see `rounding_shift`
    g, u = clip(f32(q << s) * gate_up_scales * scale, +-2^40)
    h    = g * SIG[rint(clip(g * 256, +-4096)) + 4096] * u   SIG is the sigmoid's table, from the slice
    t    = rot(h) * down_scale * gate
    k    = clip(ex(t) - 7, floor, floor + 24)                floor is a constant of the layer
    y    = (down . rint(clip(t * 2^-k, +-127))) << (k - floor)

Every y of a layer is in units of 2^floor. A worker adds those of a row into one sum, the dispatcher adds the
workers' sums into a total, and the engine mixes that: f32(H . total).
"""

from collections.abc import Iterator, Sequence
from typing import Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.arithmetic import SIGMOID_MIDDLE, TABLE_STEPS, Floats, ex, matmul_int8, pow2, rot
from shoal.model.experts.packing import Vector, pack
from shoal.model.experts.slices import ExpertRange, Slice
from shoal.model.experts.work import SUMS, Work, read_work

MAX_SHIFT = 24
MAX_ROUNDING_SHIFT = 15
MAX_ACTIVATION = np.float32(2.0**40)  # far above any real one; it keeps every later step finite
MAX_ROW_TERMS = 2**17  # of a row's experts times `intermediate`: its sum then fits packing.SUM_BITS
MAX_CALL_VALUES = 2**26  # in the sums and proofs together: it bounds the memory that a call takes

Held = TypeVar("Held", bound=ExpertRange)


class ExpertPieces(NamedTuple, Generic[Held]):
    """The pieces of a call that go through one expert."""

    holder: Held
    offset: int  # of the expert in its holder
    pieces: list[int]
    rows: list[int]
    values: NDArray[np.int8]  # [pieces, hidden]
    scales: Floats  # [pieces, 1]
    gates: Floats  # [pieces, 1]


def common_shape(held: Sequence[ExpertRange]) -> tuple[int, int]:
    """(hidden, intermediate)"""
    shapes = {(holder.hidden, holder.intermediate) for holder in held}
    if len(shapes) != 1:
        raise BadInput("a call needs slices, all of one shape")
    return shapes.pop()


def find_expert(held: Sequence[Held], expert: int) -> tuple[Held, int]:
    """The first holder of the expert, and the expert's offset in it."""
    for holder in held:
        if 0 <= expert - holder.first_expert < holder.experts:
            return holder, expert - holder.first_expert
    raise BadInput(f"the work names an expert that is not held: {expert}")


def read_call(held: Sequence[ExpertRange], data: bytes) -> Work:
    hidden, intermediate = common_shape(held)
    work = read_work(data, hidden)
    terms = [len(row.picks) * intermediate for row in work.rows]
    if max(terms, default=0) > MAX_ROW_TERMS or len(terms) * hidden + 2 * sum(terms) > MAX_CALL_VALUES:
        raise BadInput("the work is too large for one call")
    return work


def batches(held: Sequence[Held], work: Work) -> Iterator[ExpertPieces[Held]]:
    picks = [(row, *pick) for row in range(len(work.rows)) for pick in work.rows[row].picks]
    by_expert: dict[int, list[int]] = {}
    for piece, (_, expert, _) in enumerate(picks):
        by_expert.setdefault(expert, []).append(piece)
    for expert, pieces in by_expert.items():
        holder, offset = find_expert(held, expert)
        rows = [picks[piece][0] for piece in pieces]
        values = np.array([work.rows[row].values for row in rows])
        scales = np.array([[work.rows[row].scale] for row in rows], np.float32)
        gates = np.array([[picks[piece][2]] for piece in pieces], np.float32)
        yield ExpertPieces(holder, offset, pieces, rows, values, scales, gates)


def squared_length(values: NDArray[np.int8]) -> float:
    wide = values.astype(np.float64)
    return float(wide @ wide)


def rounding_shift(holder: ExpertRange, squares: float, gate: float) -> int:
    """The largest s up to 15 with 2 * 4^s * gate^2 <= the row's squared length, or else 0.

    That leaves about six bits of an accumulator, and fewer where the gate is small. Both sides are exact in
    float64. Slices of the arithmetic's first level are not rounded.
    """
    shifts = range(MAX_ROUNDING_SHIFT, 0, -1) if holder.rounded else ()
    return next((shift for shift in shifts if 2 * 4**shift * gate * gate <= squares), 0)


def rounding_shifts(batch: ExpertPieces[Held]) -> Vector:
    """[pieces, 1]"""
    pieces = zip(map(squared_length, batch.values), batch.gates[:, 0].tolist(), strict=True)
    return np.array([[rounding_shift(batch.holder, squares, gate)] for squares, gate in pieces], np.int64)


def round_off(accumulators: Vector, shifts: Vector) -> Vector:
    """In steps of 2^shift. Ties round up."""
    return (accumulators + (1 << shifts >> 1)) >> shifts


def activate(batch: ExpertPieces[Held], accumulators: Vector, floor: int) -> tuple[NDArray[np.int8], Vector]:
    """From the gate and up products to the input of `down`, in units of 2^(floor + shift).

    accumulators: [pieces, 2 * intermediate] -> [pieces, intermediate], and shifts: [pieces, 1]
    """
    holder, shifts = batch.holder, rounding_shifts(batch)
    rounded = round_off(accumulators, shifts) << shifts
    with np.errstate(over="ignore"):  # each infinity is clipped at once
        scaled = rounded.astype(np.float32) * holder.gate_up_scales[batch.offset] * batch.scales
        scaled = scaled.clip(-MAX_ACTIVATION, MAX_ACTIVATION)
        gate, up = scaled[:, : holder.intermediate], scaled[:, holder.intermediate :]
        steps = np.rint((gate * np.float32(TABLE_STEPS)).clip(-SIGMOID_MIDDLE, SIGMOID_MIDDLE))
        active = gate * holder.sigmoid[steps.astype(np.int32) + SIGMOID_MIDDLE] * up
        weighted = rot(active) * holder.down_scales[batch.offset] * batch.gates
        k = (ex(weighted) - 7).clip(floor, floor + MAX_SHIFT)
        values = np.rint((weighted * pow2(-k)).clip(-127, 127))
    return values.astype(np.int8), (k - floor).astype(np.int64)


def evaluate(slices: Sequence[Slice], work: Work) -> tuple[Vector, Vector]:
    """The sums, [rows, hidden] in units of 2^floor, and the accumulators, [pieces, 2 * intermediate]."""
    hidden, intermediate = common_shape(slices)
    sums = np.zeros((len(work.rows), hidden), np.int64)
    accumulators = np.zeros((sum(len(row.picks) for row in work.rows), 2 * intermediate), np.int64)
    for batch in batches(slices, work):
        accumulators[batch.pieces] = matmul_int8(batch.values, batch.holder.gate_up[batch.offset])
        if work.wants & SUMS:
            values, shifts = activate(batch, accumulators[batch.pieces], work.floor)
            np.add.at(sums, batch.rows, matmul_int8(values, batch.holder.down[batch.offset]) << shifts)
    return sums, accumulators


def compute(slices: tuple[Slice, ...], data: bytes) -> tuple[bytes, bytes]:
    work = read_call(slices, data)
    sums, accumulators = evaluate(slices, work)
    packed_sums = b"".join(map(pack, sums)) if work.wants & SUMS else b""
    return packed_sums, b"".join(map(pack, accumulators))
