"""The kernels of latent attention.

One layer's cache is `keys`, [slots, PAGE, RANK + ROPE], with `scales` and `sums`, [slots, 2, PAGE]: the
latents', then the RoPE keys'. A row's pages are in the slots `table[starts[row]:]`, and `scores` has
[HEADS, PAGE] for each entry of that table, and `digits` [3, HEADS, PAGE]. Exact weights need the best score
first, and several programs multiply by each weight. So there are three passes: `score`, `weigh` and `attend`.
"""

import triton
import triton.language as tl
from triton.language import constexpr, tensor

from shoal.model.arithmetic import EXP_SIZE
from shoal.model.trunk.attention import ATTENTION_BITS
from shoal.model.trunk.gpu.kernels import NEVER
from shoal.model.trunk.gpu.primitives import TABLE_STEPS, join_products, rint
from shoal.model.trunk.gpu.shapes import WEIGHT_BASE
from shoal.model.trunk.kv_cache import PAGE_TOKENS

PAGE = constexpr(PAGE_TOKENS)
SPLITS = constexpr(4)  # So many programs share out a row's pages, to score and weigh them.
BASE = constexpr(WEIGHT_BASE)
BELOW_ONE = constexpr(1 - 2.0**-ATTENTION_BITS)
LAST_LEVEL = constexpr(EXP_SIZE - 1.0)


@triton.jit
def remember(
    positions: tensor,
    starts: tensor,
    table: tensor,
    keys: tensor,
    scales: tensor,
    sums: tensor,
    new: tensor,
    new_scales: tensor,
    PART: constexpr,
    WIDTH: constexpr,
    RANK: constexpr,
    ROPE: constexpr,
    ROWS: constexpr,
) -> None:
    """Caches the rows' latents, if PART is 0, or else their RoPE keys."""
    row, at = tl.program_id(0) * ROWS + tl.arange(0, ROWS), tl.arange(0, WIDTH)[None, :]
    position = tl.load(positions + row)
    slot = tl.load(table + tl.load(starts + row) + position // PAGE).to(tl.int64)
    whole = tl.load(new + row[:, None] * WIDTH + at)
    tl.store(keys + (slot * PAGE + position % PAGE)[:, None] * (RANK + ROPE) + PART * RANK + at, whole)
    beside = (slot * 2 + PART) * PAGE + position % PAGE
    tl.store(scales + beside, tl.load(new_scales + row))
    tl.store(sums + beside, tl.sum(whole.to(tl.int32), axis=1))


@triton.jit
def _load_queries(queries: tensor, vector: tensor, WIDTH: constexpr) -> tuple[tensor, tensor]:
    high = queries + vector * 2 * WIDTH + tl.arange(0, WIDTH)[None, :]
    return tl.load(high), tl.load(high + WIDTH)


@triton.jit
def _products(high: tensor, low: tensor, keys: tensor, sums: tensor, WIDTH: constexpr) -> tensor:
    page = tl.load(keys + tl.arange(0, WIDTH)[:, None])
    highs, lows = tl.dot(high, page, out_dtype=tl.int32), tl.dot(low, page, out_dtype=tl.int32)
    return join_products(highs, lows, tl.load(sums), WIDTH)


@triton.jit
def score(
    count: tensor,
    positions: tensor,
    starts: tensor,
    table: tensor,
    keys: tensor,
    scales: tensor,
    sums: tensor,
    moved: tensor,
    moved_scales: tensor,
    turned: tensor,
    turned_scales: tensor,
    scores: tensor,
    best_scores: tensor,
    largest_scales: tensor,
    MOVED_FACTOR: constexpr,
    TURNED_FACTOR: constexpr,
    HEADS: constexpr,
    RANK: constexpr,
    ROPE: constexpr,
    BLOCK: constexpr,
) -> None:
    """A program takes BLOCK heads of one row through its share of the pages."""
    split, row = tl.program_id(1), tl.program_id(2)
    if row >= tl.load(count) or split * PAGE > tl.load(positions + row):
        return
    head, token = tl.program_id(0) * BLOCK + tl.arange(0, BLOCK)[:, None], tl.arange(0, PAGE)[None, :]
    position, start, vector = tl.load(positions + row), tl.load(starts + row), row * HEADS + head
    moved_high, moved_low = _load_queries(moved, vector, RANK)
    turned_high, turned_low = _load_queries(turned, vector, ROPE)
    moved_scale = tl.load(moved_scales + vector) * MOVED_FACTOR
    turned_scale = tl.load(turned_scales + vector) * TURNED_FACTOR
    best, largest = tl.full((BLOCK, PAGE), NEVER, tl.float32), tl.zeros((1, PAGE), tl.float32)
    for page in range(split, position // PAGE + 1, SPLITS):
        slot = tl.load(table + start + page).to(tl.int64)
        key, beside = keys + (slot * PAGE + token) * (RANK + ROPE), slot * 2 * PAGE + token
        is_past = page * PAGE + token <= position
        latent_scale = tl.load(scales + beside, is_past, 0.0)
        key_scale = tl.load(scales + beside + PAGE, is_past, 0.0)
        by_latent = _products(moved_high, moved_low, key, sums + beside, RANK)
        by_key = _products(turned_high, turned_low, key + RANK, sums + beside + PAGE, ROPE)
        both = by_latent * latent_scale * moved_scale + by_key * key_scale * turned_scale
        both = tl.where(is_past, both, NEVER)
        tl.store(scores + ((start + page) * HEADS + head) * PAGE + token, both)
        best, largest = tl.maximum(best, both), tl.maximum(largest, latent_scale)
    tl.store(best_scores + vector * SPLITS + split, tl.max(best, axis=1)[:, None])
    tl.store(largest_scales + row * SPLITS + split, tl.max(largest), tl.program_id(0) == 0)


@triton.jit
def _last_digit(number: tensor) -> tuple[tensor, tensor]:
    rest = (number + BASE // 2) // BASE
    return rest, (number - rest * BASE).to(tl.int8)


@triton.jit
def _weights_factor(largest_scales: tensor, row: tensor, position: tensor) -> tensor:
    had_pages = tl.minimum(tl.arange(0, SPLITS), position // PAGE)
    return tl.div_rn(BELOW_ONE, tl.max(tl.load(largest_scales + row * SPLITS + had_pages)))


@triton.jit
def weigh(
    count: tensor,
    positions: tensor,
    starts: tensor,
    table: tensor,
    scales: tensor,
    scores: tensor,
    best_scores: tensor,
    largest_scales: tensor,
    exp: tensor,
    digits: tensor,
    totals: tensor,
    HEADS: constexpr,
    BLOCK: constexpr,
) -> None:
    """Turns scores into weights. Its programs are those of `score`."""
    split, row = tl.program_id(1), tl.program_id(2)
    if row >= tl.load(count) or split * PAGE > tl.load(positions + row):
        return
    head, token = tl.program_id(0) * BLOCK + tl.arange(0, BLOCK)[:, None], tl.arange(0, PAGE)[None, :]
    position, start, vector = tl.load(positions + row), tl.load(starts + row), row * HEADS + head
    had_pages = tl.minimum(tl.arange(0, SPLITS), position // PAGE)[None, :]
    best = tl.max(tl.load(best_scores + vector * SPLITS + had_pages), axis=1)[:, None]
    f, total = _weights_factor(largest_scales, row, position), tl.zeros((BLOCK,), tl.int64)
    for page in range(split, position // PAGE + 1, SPLITS):
        slot = tl.load(table + start + page).to(tl.int64)
        levels = (best - tl.load(scores + ((start + page) * HEADS + head) * PAGE + token)) * TABLE_STEPS
        weights = tl.load(exp + rint(tl.where(levels < LAST_LEVEL, levels, LAST_LEVEL)))
        total += tl.sum(rint(weights), axis=1)
        latent_scale = tl.load(scales + slot * 2 * PAGE + token, page * PAGE + token <= position, 0.0)
        rest, low = _last_digit(rint(weights * (latent_scale * f)))
        high, middle = _last_digit(rest)
        lowest = digits + ((start + page) * 3 * HEADS + head) * PAGE + token
        tl.store(lowest, low)
        tl.store(lowest + HEADS * PAGE, middle)
        tl.store(lowest + 2 * HEADS * PAGE, high.to(tl.int8))
    tl.store(totals + vector * SPLITS + split, total[:, None])


@triton.jit
def attend(
    count: tensor,
    positions: tensor,
    starts: tensor,
    table: tensor,
    keys: tensor,
    largest_scales: tensor,
    digits: tensor,
    totals: tensor,
    target: tensor,
    HEADS: constexpr,
    RANK: constexpr,
    ROPE: constexpr,
    BLOCK: constexpr,
    VALUES: constexpr,
) -> None:
    """The weighted mean of the latents. A program makes VALUES of it, for BLOCK heads of one row."""
    row, token = tl.program_id(2), tl.arange(0, PAGE)
    if row >= tl.load(count):
        return
    head = tl.program_id(0) * BLOCK + tl.arange(0, BLOCK)[:, None]
    value = tl.program_id(1) * VALUES + tl.arange(0, VALUES)[None, :]
    position, start, vector = tl.load(positions + row), tl.load(starts + row), row * HEADS + head
    lows = tl.zeros((BLOCK, VALUES), tl.int32)
    middles, highs = lows, lows
    for page in range(position // PAGE + 1):
        slot = tl.load(table + start + page).to(tl.int64)
        latents = tl.load(keys + (slot * PAGE + token[:, None]) * (RANK + ROPE) + value)
        lowest = digits + ((start + page) * 3 * HEADS + head) * PAGE + token[None, :]
        lows = tl.dot(tl.load(lowest), latents, lows, out_dtype=tl.int32)
        middles = tl.dot(tl.load(lowest + HEADS * PAGE), latents, middles, out_dtype=tl.int32)
        highs = tl.dot(tl.load(lowest + 2 * HEADS * PAGE), latents, highs, out_dtype=tl.int32)
    split = tl.arange(0, SPLITS)[None, :]
    total = tl.sum(tl.load(totals + vector * SPLITS + split, split <= position // PAGE, 0), axis=1)
    divisor = _weights_factor(largest_scales, row, position) * total.to(tl.float32)
    weighted = ((highs.to(tl.int64) * BASE + middles) * BASE + lows).to(tl.float32)
    tl.store(target + vector * RANK + value, weighted * tl.div_rn(1.0, divisor)[:, None])
