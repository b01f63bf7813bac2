/* A call's sums and exact proofs. A path's file includes this, having defined TARGET, and NARROW_HEADER if it
 * has AVX2. */
#include "../../model/native/expert_activation.h"
#include "folded_packing.h"

#ifdef NARROW_HEADER
#include "../../model/native/expert_unpacking.h"

#pragma GCC diagnostic ignored "-Wunused-function" /* only its activation is needed */
#include "../../model/native/expert_narrow.h"
#endif

#define LIMB_BITS 14
#define NARROW_FOLDED (1 << 19) /* RANK weights times less than this fit 32 bits */

TARGET static void fold_signed(const int8_t *signs, const int8_t *values, size_t length, int16_t *folded) {
    int16_t totals[RANK] = {0};
    for (size_t start = 0; start < length; start += RANK, signs += RANK, values += RANK) {
        for (size_t k = 0; k < RANK; k++) totals[k] = (int16_t)(totals[k] + signs[k] * values[k]);
    }
    shoal_copy(folded, totals, sizeof totals);
}

typedef int32_t Tile __attribute__((vector_size(4 * TILE_LINES), aligned(4), may_alias));

/* Adds the products of two of a tile's columns. */
TARGET SHOAL_INLINE void add_pair(Tile *total, const int16_t *columns, const int16_t *pair) {
#ifdef NARROW_HEADER
    const __m256i pairs = _mm256_broadcastd_epi32(_mm_loadu_si32(pair));
    *total += (Tile)_mm256_madd_epi16(_mm256_loadu_si256((const void *)columns), pairs);
#else
    for (size_t i = 0; i < TILE_LINES; i++) (*total)[i] += columns[2 * i] * pair[0] + columns[2 * i + 1] * pair[1];
#endif
}

/* product = basis . folded. The four quarters of the lines differ only in the signs of quarters of the columns. */
TARGET static void unfold(const int16_t *basis, const int16_t *restrict folded, size_t lines, int32_t *product) {
    const size_t tiles = lines / QUARTERS / TILE_LINES;
    for (Tile *out = (Tile *)product; out < (Tile *)product + tiles; out++) {
        Tile parts[QUARTERS] = {0};
        SHOAL_UNROLL_ALL for (size_t k = 0; k < RANK; k += 2, basis += 2 * TILE_LINES) {
            add_pair(&parts[k / (RANK / QUARTERS)], basis, folded + k);
        }
        const Tile a = parts[0] + parts[1], b = parts[0] - parts[1], c = parts[2] + parts[3], d = parts[2] - parts[3];
        out[0] = a + c, out[tiles] = b + d, out[2 * tiles] = a - c, out[3 * tiles] = b - d;
    }
}

TARGET static void multiply_gate_up(const ShoalPiece *piece, int32_t *accumulators) {
    const ShoalHolder *holder = piece->holder;
    int16_t folded[RANK];
    fold_signed((const int8_t *)holder->gate_up + piece->offset * holder->hidden, piece->values,
                holder->hidden, folded);
    unfold(((const FoldedHolder *)holder)->gate_up_basis, folded, 2 * holder->intermediate, accumulators);
}

/* `room` has twelve bytes for each accumulator. */
TARGET SHOAL_INLINE int activate(const ShoalPiece *piece, const int32_t *accumulators, int floor, void *room,
                                 int8_t *values) {
    const unsigned rounding = shoal_rounding_shift(piece);
#ifdef NARROW_HEADER
    return activate_narrow(piece, accumulators, 0, rounding, floor, room, values, &(Ahead){0});
#else
    const size_t width = 2 * piece->holder->intermediate;
    int64_t *wide = room;
    for (size_t i = 0; i < width; i++) wide[i] = accumulators[i];
    return shoal_activate(piece, wide, rounding, floor, (float *)(wide + width), values);
#endif
}

/* Unfolds a row's total a limb at a time, which spoils it, and packs that. Returns the end of what it wrote.
 */
TARGET static uint8_t *write_sum(const int16_t *basis, int64_t *total, size_t lines, int32_t *dots,
                                 void *room, uint8_t *packed) {
    const int64_t unit = 1 << LIMB_BITS;
    int16_t limbs[64 / LIMB_BITS + 1][RANK];
    size_t count = 0;
    bool is_wide = false;
    for (size_t k = 0; k < RANK; k++) is_wide |= total[k] <= -NARROW_FOLDED || total[k] >= NARROW_FOLDED;
    for (bool more = true; more; count++) {
        more = false;
        for (size_t k = 0; k < RANK; k++) {
            limbs[count][k] = (int16_t)(total[k] % unit);
            more |= (total[k] /= unit) != 0;
        }
    }
    unfold(basis, limbs[--count], lines, dots);
    if (!is_wide) {
        int32_t *lower = room;
        if (count) unfold(basis, limbs[0], lines, lower);
        for (size_t i = 0; count && i < lines; i++) dots[i] = dots[i] * (int32_t)unit + lower[i];
        return pack_ints(dots, lines, room, packed);
    }
    int64_t *wide = room;
    for (size_t i = 0; i < lines; i++) wide[i] = dots[i];
    while (count) {
        unfold(basis, limbs[--count], lines, dots);
        for (size_t i = 0; i < lines; i++) wide[i] = wide[i] * unit + dots[i];
    }
    const size_t size = pack(wide, lines, (uint8_t *)dots);
    shoal_copy(packed, wide, size);
    return packed + size;
}

/* All experts have the same bases, so a row's outputs are added up while they are still folded. */
TARGET static void compute(const ShoalCall *call, void *scratch, FoldedResult *result) {
    const size_t hidden = call->hidden, intermediate = call->intermediate;
    uintptr_t next = (uintptr_t)scratch;
    int32_t *vector = shoal_carve(&next, shoal_call_room_bytes(call));
    uint8_t *room = shoal_carve(&next, 2 * shoal_call_room_bytes(call));
    int8_t *values = shoal_carve(&next, intermediate);
    const int16_t *down_basis = ((const FoldedHolder *)call->holders[0])->down_basis;
    const bool wants_sums = call->wants & SHOAL_WANTS_SUMS;
    const ShoalPiece *piece = call->pieces, *end = piece + call->piece_count;
    for (size_t row = 0; row < call->rows; row++) {
        int64_t total[RANK] = {0};
        for (; piece < end && piece->row == row; piece++) {
            multiply_gate_up(piece, vector);
            if (wants_sums) {
                const int shift = activate(piece, vector, call->floor, room, values);
                int16_t folded[RANK];
                fold_signed((const int8_t *)piece->holder->down + piece->offset * intermediate, values,
                            intermediate, folded);
                for (size_t k = 0; k < RANK; k++) total[k] += folded[k] * (INT64_C(1) << shift);
            }
            if (result->proofs) result->proofs = pack_ints(vector, 2 * intermediate, room, result->proofs);
        }
        if (wants_sums) result->sums = write_sum(down_basis, total, hidden, vector, room, result->sums);
    }
}
