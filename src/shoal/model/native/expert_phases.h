/* The phases of a call. Each path includes this file, and so compiles it for its own instructions.
 * It first defines TARGET, RUN, TILE_OPERANDS, and
 *
 *     multiply_tile(weights, width, operands, count, line, ahead)
 *
 * which adds SHOAL_TILE_LINES lines' products, shifted, to `count` operands' products from `line` on. As it
 * goes, it may prefetch a tile's worth of bytes from `ahead`. */
#include "expert_activation.h"
#include "expert_packing.h"

#define PREFETCH_BYTES 4096
#define MAX_BATCH 32 /* operands for one pass over a matrix: they should stay in the cache */

typedef struct {
    size_t start, end;
} Span;

/* One part's share of `count` things, in whole steps. */
SHOAL_INLINE Span share(size_t count, size_t step, size_t part, size_t parts) {
    const size_t steps = count / step;
    return (Span){steps * part / parts * step, steps * (part + 1) / parts * step};
}

SHOAL_INLINE size_t piece_at(const ShoalCall *call, size_t place) { return call->order[place] & 0xffff; }

SHOAL_INLINE int32_t total_of(const int8_t *values, size_t length) {
    int32_t total = 0;
    for (size_t i = 0; i < length; i++) total += values[i];
    return total;
}

TARGET static void multiply(const int8_t *matrix, size_t width, Span lines, const ShoalOperand *operands,
                            size_t count) {
    const size_t tile_bytes = SHOAL_TILE_LINES * width;
    for (size_t line = lines.start; line < lines.end; line += SHOAL_TILE_LINES) {
        const int8_t *weights = matrix + line * width;
        const uintptr_t ahead = (uintptr_t)weights + (tile_bytes > PREFETCH_BYTES ? tile_bytes : PREFETCH_BYTES);
        size_t i = 0;
        for (; i + TILE_OPERANDS <= count; i += TILE_OPERANDS) {
            multiply_tile(weights, width, operands + i, TILE_OPERANDS, line, ahead);
        }
        if (TILE_OPERANDS > 2 && i + 2 <= count) {
            multiply_tile(weights, width, operands + i, 2, line, ahead);
            i += 2;
        }
        if (i < count) multiply_tile(weights, width, operands + i, 1, line, ahead);
    }
}

/* Adds some lines of every piece's product. The pieces of one expert share a pass over its weights. */
TARGET static void multiply_all(const ShoalCall *call, ShoalPhase phase, Span lines) {
    const bool down = phase == SHOAL_DOWN;
    const size_t matrix_bytes = (down ? 1 : 2) * call->hidden * call->intermediate;
    for (size_t start = 0, end = 0; start < call->piece_count; start = end) {
        const uint32_t expert = call->order[start] >> 16;
        while (end < call->piece_count && end - start < MAX_BATCH && call->order[end] >> 16 == expert) end++;
        const ShoalPiece *piece = &call->pieces[piece_at(call, start)];
        const int8_t *matrices = down ? piece->holder->down : piece->holder->gate_up;
        multiply(matrices + piece->offset * matrix_bytes, down ? call->intermediate : call->hidden, lines,
                 (down ? call->activations : call->inputs) + start, end - start);
    }
}

SHOAL_INLINE void clear(int64_t *slots, size_t count, size_t length, Span lines) {
    for (size_t i = 0; i < count; i++) {
        int64_t *vector = shoal_slot(slots, i, length) + SHOAL_SLOT_LEAD;
        __builtin_memset(vector + lines.start, 0, (lines.end - lines.start) * sizeof *vector);
    }
}

/* Copies the rows' values to where they are aligned. */
TARGET static void prepare_inputs(const ShoalCall *call) {
    const size_t hidden = call->hidden;
    for (size_t i = 0; i < call->piece_count; i++) {
        const ShoalPiece *piece = &call->pieces[i];
        if (i && piece->row == piece[-1].row) continue;
        __builtin_memcpy(call->input_values + piece->row * hidden, piece->values, hidden);
        call->input_totals[piece->row] = total_of(piece->values, hidden);
    }
    for (size_t place = 0; place < call->piece_count; place++) {
        const size_t index = piece_at(call, place), row = call->pieces[index].row;
        call->inputs[place] = (ShoalOperand){
            .values = call->input_values + row * hidden,
            .total = call->input_totals[row],
            .product = shoal_slot(call->proofs, index, 2 * call->intermediate) + SHOAL_SLOT_LEAD,
        };
    }
}

TARGET static void pack_slot(int64_t *slot, size_t length) {
    shoal_pack(slot + SHOAL_SLOT_LEAD, length, (uint8_t *)slot);
}

TARGET static void activate(const ShoalCall *call, Span places, float *floats) {
    const size_t intermediate = call->intermediate;
    for (size_t place = places.start; place < places.end; place++) {
        const ShoalPiece *piece = &call->pieces[piece_at(call, place)];
        int64_t *accumulators = call->inputs[place].product;
        if (call->wants & SHOAL_WANTS_SUMS) {
            int8_t *values = call->activation_values + place * intermediate;
            const int shift = shoal_activate(piece, accumulators, call->floor, floats, values);
            call->activations[place] = (ShoalOperand){
                .values = values,
                .total = total_of(values, intermediate),
                .shift = shift,
                .product = shoal_slot(call->sums, piece->row, call->hidden) + SHOAL_SLOT_LEAD,
            };
        }
        pack_slot(accumulators - SHOAL_SLOT_LEAD, 2 * intermediate);
    }
}

TARGET void RUN(const ShoalCall *call, ShoalPhase phase, size_t part, size_t parts) {
    const size_t hidden = call->hidden, accumulators = 2 * call->intermediate;
    if (phase == SHOAL_INPUTS) {
        if (part == 0) prepare_inputs(call);
    } else if (phase == SHOAL_GATE_UP) {
        const Span lines = share(accumulators, SHOAL_WIDTH_STEP, part, parts);
        clear(call->proofs, call->piece_count, accumulators, lines);
        multiply_all(call, phase, lines);
    } else if (phase == SHOAL_ACTIVATE) {
        activate(call, share(call->piece_count, 1, part, parts), call->floats + part * accumulators);
    } else if (!(call->wants & SHOAL_WANTS_SUMS)) {
        return;
    } else if (phase == SHOAL_DOWN) {
        /* A part has its own lines of every sum, so no two parts add to the same place. */
        const Span lines = share(hidden, SHOAL_WIDTH_STEP, part, parts);
        clear(call->sums, call->rows, hidden, lines);
        multiply_all(call, phase, lines);
    } else {
        const Span rows = share(call->rows, 1, part, parts);
        for (size_t row = rows.start; row < rows.end; row++) pack_slot(shoal_slot(call->sums, row, hidden), hidden);
    }
}
