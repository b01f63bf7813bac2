/* A call's sums and exact proofs. A path's file includes this, having defined TARGET and
 *
 *     multiply_tile(basis, folded, dots)   which sets the products of TILE_LINES lines */
#include "../../model/native/expert_activation.h"
#include "../../model/native/expert_packing.h"

#define LIMB_BITS 15

/* Widths are below 8,192, so the totals fit. */
TARGET static void fold_signed(const int8_t *signs, const int8_t *values, size_t length, int16_t *folded) {
    int16_t totals[RANK] = {0};
    for (size_t start = 0; start < length; start += RANK, signs += RANK, values += RANK) {
        for (size_t k = 0; k < RANK; k++) totals[k] = (int16_t)(totals[k] + signs[k] * values[k]);
    }
    shoal_copy(folded, totals, sizeof totals);
}

/* product = basis . folded, plus the product so far as the higher limb if `carries` */
TARGET SHOAL_INLINE void unfold(const int8_t *basis, const int16_t *folded, size_t lines, bool carries,
                                int64_t *restrict product) {
    for (size_t line = 0; line < lines; line += TILE_LINES, product += TILE_LINES) {
        int32_t dots[TILE_LINES];
        multiply_tile(basis + line * RANK, folded, dots);
        for (size_t i = 0; i < TILE_LINES; i++)
            product[i] = dots[i] + (carries ? product[i] * (1 << LIMB_BITS) : 0);
    }
}

/* The same for wide numbers, a limb at a time. It spoils them. */
TARGET static void unfold_wide(const int8_t *basis, int64_t *wide, size_t lines, int64_t *product) {
    const int64_t unit = 1 << LIMB_BITS;
    int16_t limbs[64 / LIMB_BITS + 1][RANK];
    size_t count = 0;
    for (bool more = true; more; count++) {
        more = false;
        for (size_t k = 0; k < RANK; k++) {
            limbs[count][k] = (int16_t)(wide[k] % unit);
            more |= (wide[k] /= unit) != 0;
        }
    }
    unfold(basis, limbs[--count], lines, false, product);
    while (count) unfold(basis, limbs[--count], lines, true, product);
}

TARGET static void multiply_gate_up(const ShoalPiece *piece, int64_t *accumulators) {
    const ShoalHolder *holder = piece->holder;
    int16_t folded[RANK];
    fold_signed((const int8_t *)holder->gate_up + piece->offset * holder->hidden, piece->values,
                holder->hidden, folded);
    unfold(((const FoldedHolder *)holder)->gate_up_basis, folded, 2 * holder->intermediate, false,
           accumulators);
}

TARGET static void append(uint8_t **next, int64_t *vector, size_t length, uint8_t *room) {
    const size_t size = pack(vector, length, room);
    shoal_copy(*next, vector, size);
    *next += size;
}

/* All experts have the same bases, so a row's outputs are added up while they are still folded. */
TARGET static void compute(const ShoalCall *call, void *scratch, FoldedResult *result) {
    const size_t hidden = call->hidden, intermediate = call->intermediate;
    uintptr_t next = (uintptr_t)scratch;
    int64_t *vector = shoal_carve(&next, shoal_call_room_bytes(call));
    uint8_t *room = shoal_carve(&next, shoal_call_room_bytes(call));
    int8_t *values = shoal_carve(&next, intermediate);
    const bool wants_sums = call->wants & SHOAL_WANTS_SUMS;
    const ShoalPiece *piece = call->pieces, *end = piece + call->piece_count;
    for (size_t row = 0; row < call->rows; row++) {
        int64_t total[RANK] = {0};
        for (; piece < end && piece->row == row; piece++) {
            multiply_gate_up(piece, vector);
            if (wants_sums) {
                const unsigned rounding = shoal_rounding_shift(piece);
                const int shift = shoal_activate(piece, vector, rounding, call->floor, (float *)room, values);
                int16_t folded[RANK];
                fold_signed((const int8_t *)piece->holder->down + piece->offset * intermediate, values,
                            intermediate, folded);
                for (size_t k = 0; k < RANK; k++) total[k] += folded[k] * (INT64_C(1) << shift);
            }
            if (result->proofs) append(&result->proofs, vector, 2 * intermediate, room);
        }
        if (wants_sums) {
            unfold_wide(((const FoldedHolder *)call->holders[0])->down_basis, total, hidden, vector);
            append(&result->sums, vector, hidden, room);
        }
    }
}
