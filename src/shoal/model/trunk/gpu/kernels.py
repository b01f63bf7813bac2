"""The kernels around attention. A batch is `count` rows of one layer, filled up to a multiple of 16."""

import triton
import triton.language as tl
from triton.language import constexpr, tensor

from shoal.model.trunk import routing, spec
from shoal.model.trunk.gpu.primitives import clip, join_products, norm, quant, rot, sigmoid, split_bytes

MAX_HIDDEN = constexpr(spec.MAX_HIDDEN)
GATE_ONE = constexpr(float(routing.GATE_ONE))
ALL_WHOLE = constexpr(2.0**23)  # From here up, every float is a whole number.
NEVER = constexpr(float("-inf"))


@triton.jit
def _state(addresses: tensor, PADDED: constexpr) -> tensor:
    address = tl.load(addresses + tl.program_id(0)).to(tl.pointer_type(tl.float32))
    return address + tl.arange(0, PADDED)


@triton.jit
def recall(addresses: tensor, hidden: tensor, WIDTH: constexpr, PADDED: constexpr) -> None:
    """Fetches one row's state from its slot."""
    at = tl.arange(0, PADDED)
    tl.store(
        hidden + tl.program_id(0) * WIDTH + at, tl.load(_state(addresses, PADDED), at < WIDTH), at < WIDTH
    )


@triton.jit
def keep(addresses: tensor, hidden: tensor, checksums: tensor, WIDTH: constexpr, PADDED: constexpr) -> None:
    """Puts it back. The host sees only the sum of its bits."""
    at = tl.arange(0, PADDED)
    state = tl.load(hidden + tl.program_id(0) * WIDTH + at, at < WIDTH, 0.0)
    tl.store(_state(addresses, PADDED), state, at < WIDTH)
    tl.store(checksums + tl.program_id(0), tl.sum(tl.cast(state, tl.int32, bitcast=True).to(tl.int64)))


@triton.jit
def normalize(
    hidden: tensor, weight: tensor, EPSILON: constexpr, WIDTH: constexpr, PADDED: constexpr
) -> None:
    """One row, in place."""
    at = tl.arange(0, PADDED)[None, :]
    places, is_real = hidden + tl.program_id(0) * WIDTH + at, at < WIDTH
    tl.store(
        places,
        norm(tl.load(places, is_real, 0.0), tl.load(weight + at, is_real, 0.0), WIDTH, EPSILON),
        is_real,
    )


@triton.jit
def add_experts(
    hidden: tensor, expert_output: tensor, scales: tensor, WIDTH: constexpr, BLOCK: constexpr
) -> None:
    at = tl.program_id(0) * BLOCK + tl.arange(0, BLOCK)
    added = tl.load(hidden + at) + tl.load(expert_output + at) * tl.load(scales + at % WIDTH)
    tl.store(hidden + at, clip(added, MAX_HIDDEN))


@triton.jit
def quantize(
    source: tensor,
    target: tensor,
    scales: tensor,
    table: tensor,
    positions: tensor,
    FIRST: constexpr,
    EPSILON: constexpr,
    BITS: constexpr,
    HEADS: constexpr,
    STRIDE: constexpr,
    WIDTH: constexpr,
    PADDED: constexpr,
    VECTORS: constexpr,
) -> None:
    """quant(rot(FIRST(x)), BITS), for HEADS vectors a row. Without FIRST there is no rotation either.

    `table` is FIRST's: the norm's weights, the angles or the sigmoids. `target` is [vectors, bytes, WIDTH].
    """
    vector = tl.program_id(0) * VECTORS + tl.arange(0, VECTORS)[:, None]
    at = tl.arange(0, PADDED)[None, :]
    is_real = at < WIDTH
    start = source + vector * STRIDE
    x = tl.load(start + at, is_real, 0.0)
    if FIRST == "norm":
        x = norm(x, tl.load(table + at, is_real, 0.0), WIDTH, EPSILON)
    elif FIRST == "rope":
        angles = table + tl.load(positions + vector // HEADS) * WIDTH + at % (WIDTH // 2)
        own = x * tl.load(angles)
        partners = tl.load(start + (at ^ (WIDTH // 2))) * tl.load(angles + WIDTH // 2)
        x = tl.where(at < WIDTH // 2, own - partners, own + partners)
    elif FIRST == "swiglu":
        gate = clip(x, MAX_HIDDEN)
        x = gate * sigmoid(gate, table) * clip(tl.load(start + WIDTH + at, is_real, 0.0), MAX_HIDDEN)
    if FIRST != "":
        x = rot(x, WIDTH)
    whole, scale = quant(x, BITS)
    tl.store(scales + vector, scale)
    if BITS == 8:
        tl.store(target + vector * WIDTH + at, whole.to(tl.int8), is_real)
    else:
        high, low = split_bytes(whole)
        tl.store(target + vector * 2 * WIDTH + at, high, is_real)
        tl.store(target + vector * 2 * WIDTH + WIDTH + at, low, is_real)


@triton.jit
def project(
    inputs: tensor,
    input_scales: tensor,
    matrix: tensor,
    sums: tensor,
    scales: tensor,
    bias: tensor,
    target: tensor,
    ADDS: constexpr,
    HEADS: constexpr,
    INPUTS: constexpr,
    OUTPUTS: constexpr,
    ROWS: constexpr,
    LINES: constexpr,
    TERMS: constexpr,
) -> None:
    """`Projector.by_head`. A program takes ROWS rows through LINES of one head's OUTPUTS."""
    first_row, head = tl.program_id(0) * ROWS, tl.program_id(2)
    output = tl.program_id(1) * LINES + tl.arange(0, LINES)[:, None]
    line = head * OUTPUTS + output % OUTPUTS
    term, byte = tl.arange(0, TERMS), tl.arange(0, 2 * ROWS)[None, :]
    left = matrix + line.to(tl.int64) * INPUTS + term[None, :]
    right = inputs + (((first_row + byte // 2) * HEADS + head) * 2 + byte % 2) * INPUTS + term[:, None]
    products = tl.zeros((LINES, 2 * ROWS), tl.int32)
    for done in range(0, INPUTS, TERMS):
        products = tl.dot(tl.load(left + done), tl.load(right + done), products, out_dtype=tl.int32)
    high, low = tl.split(tl.reshape(products, (LINES, ROWS, 2)))
    vector = (first_row + tl.arange(0, ROWS)[None, :]) * HEADS + head
    result = join_products(high, low, tl.load(sums + line), INPUTS) * tl.load(scales + line)
    result = result * tl.load(input_scales + vector) + tl.load(bias + line)
    places = target + vector * OUTPUTS + output
    if ADDS:
        result += tl.load(places, output < OUTPUTS, 0.0)
    tl.store(places, result, output < OUTPUTS)


@triton.jit
def _first_best(scores: tensor, names: tensor) -> tensor:
    return tl.min(tl.where(scores == tl.max(scores), names, 1 << 30))


@triton.jit
def route(
    count: tensor,
    source: tensor,
    table: tensor,
    choice_bias: tensor,
    picks: tensor,
    gates: tensor,
    GROUPS: constexpr,
    SIZE: constexpr,
    TOP_GROUPS: constexpr,
    TOP_K: constexpr,
    RENORMALIZES: constexpr,
    PADDED_GROUPS: constexpr,
    PADDED_SIZE: constexpr,
    PADDED_K: constexpr,
) -> None:
    """`sigmoid_picks`, for one row."""
    row = tl.program_id(0)
    if row >= tl.load(count):
        return
    group, member = tl.arange(0, PADDED_GROUPS), tl.arange(0, PADDED_SIZE)[None, :]
    is_real = (group[:, None] < GROUPS) & (member < SIZE)
    expert = tl.where(is_real, group[:, None] * SIZE + member, GROUPS * SIZE)
    sigmoids = sigmoid(tl.load(source + row * GROUPS * SIZE + expert, is_real, 0.0), table)
    scores = tl.where(is_real, sigmoids + tl.load(choice_bias + expert, is_real, 0.0), NEVER)

    best, leader = tl.max(scores, axis=1, return_indices=True)
    merits = best + tl.max(tl.where(member == leader[:, None], NEVER, scores), axis=1)
    left = tl.full(scores.shape, NEVER, tl.float32)
    for _ in range(TOP_GROUPS):
        opens = group == _first_best(merits, group)
        left = tl.where(opens[:, None], scores, left)
        merits = tl.where(opens, NEVER, merits)

    ranks = tl.arange(0, PADDED_K)
    chosen = tl.zeros((PADDED_K,), tl.float32)
    for rank in range(TOP_K):
        pick = _first_best(left, expert)
        tl.store(picks + row * TOP_K + rank, pick)
        left = tl.where(expert == pick, NEVER, left)
        gate = tl.maximum(tl.max(tl.where(expert == pick, sigmoids, NEVER)) * GATE_ONE, 1.0)
        chosen = tl.where(ranks == rank, gate, chosen)
    chosen = tl.where(chosen < ALL_WHOLE, (chosen + ALL_WHOLE) - ALL_WHOLE, chosen)
    total = tl.full((), GATE_ONE, tl.float32)
    if RENORMALIZES:
        total = tl.sum(chosen.to(tl.int64)).to(tl.float32)
    tl.store(gates + row * TOP_K + ranks, tl.div_rn(chosen, total), ranks < TOP_K)
