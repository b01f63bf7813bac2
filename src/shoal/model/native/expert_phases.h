/* The phases of a call, compiled for each path: see expert_path.h. */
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

/* `weights` begins at lines.start. Prefetching runs on into `next_weights`, which will be read after them. */
TARGET static void multiply(const int8_t *weights, const int8_t *next_weights, size_t width, Span lines,
                            const ShoalOperand *operands, size_t count) {
    const size_t tile_bytes = SHOAL_TILE_LINES * width, size = (lines.end - lines.start) * width;
    const size_t lead = tile_bytes > PREFETCH_BYTES ? tile_bytes
                        : size < PREFETCH_BYTES     ? size
                                                    : PREFETCH_BYTES;
    for (size_t line = lines.start, at = 0; line < lines.end; line += SHOAL_TILE_LINES, at += tile_bytes) {
        const int8_t *ahead = at + lead < size ? weights + at + lead : next_weights + (at + lead - size);
        size_t i = 0;
        for (; i + TILE_OPERANDS <= count; i += TILE_OPERANDS) {
            multiply_tile(weights + at, width, operands + i, TILE_OPERANDS, line, (uintptr_t)ahead);
        }
        if (TILE_OPERANDS > 2 && i + 2 <= count) {
            multiply_tile(weights + at, width, operands + i, 2, line, (uintptr_t)ahead);
            i += 2;
        }
        if (i < count) multiply_tile(weights + at, width, operands + i, 1, line, (uintptr_t)ahead);
    }
}

SHOAL_INLINE const int8_t *matrix_at(const ShoalCall *call, bool down, size_t place) {
    const ShoalPiece *piece = &call->pieces[piece_at(call, place)];
    const int8_t *matrices = down ? piece->holder->down : piece->holder->gate_up;
    return matrices + piece->offset * (down ? 1 : 2) * call->hidden * call->intermediate;
}

/* Adds some lines of every piece's product. The pieces of one expert share a pass over its weights. */
TARGET static void multiply_all(const ShoalCall *call, ShoalPhase phase, Span lines) {
    const bool down = phase == SHOAL_DOWN;
    const size_t width = down ? call->intermediate : call->hidden, skipped = lines.start * width;
    const ShoalOperand *operands = down ? call->activations : call->inputs;
    for (size_t start = 0, end = 0; start < call->piece_count; start = end) {
        const uint32_t expert = call->order[start] >> 16;
        while (end < call->piece_count && end - start < MAX_BATCH && call->order[end] >> 16 == expert) end++;
        const int8_t *weights = matrix_at(call, down, start) + skipped;
        const int8_t *next = end < call->piece_count ? matrix_at(call, down, end) + skipped : weights;
        multiply(weights, next, width, lines, operands + start, end - start);
    }
}

SHOAL_INLINE void clear(int64_t *vectors, size_t count, size_t length, Span lines) {
    for (size_t i = 0; i < count; i++) {
        shoal_fill(vectors + i * length + lines.start, 0, (lines.end - lines.start) * sizeof *vectors);
    }
}

/* Copies the rows' values to where they are aligned. */
TARGET static void prepare_inputs(const ShoalCall *call) {
    const size_t hidden = call->hidden;
    for (size_t i = 0; i < call->piece_count; i++) {
        const ShoalPiece *piece = &call->pieces[i];
        shoal_prefetch_scales(piece);
        if (i && piece->row == piece[-1].row) continue;
        shoal_copy(call->input_values + piece->row * hidden, piece->values, hidden);
        call->input_totals[piece->row] = total_of(piece->values, hidden);
    }
    for (size_t place = 0; place < call->piece_count; place++) {
        const size_t index = piece_at(call, place), row = call->pieces[index].row;
        call->inputs[place] = (ShoalOperand){
            .values = call->input_values + row * hidden,
            .total = call->input_totals[row],
            .product = call->proofs + index * 2 * call->intermediate,
        };
    }
}

TARGET static void activate(const ShoalCall *call, Span places, uint8_t *room) {
    const size_t intermediate = call->intermediate;
    for (size_t place = places.start; place < places.end; place++) {
        const ShoalPiece *piece = &call->pieces[piece_at(call, place)];
        int64_t *accumulators = call->inputs[place].product;
        if (call->wants & SHOAL_WANTS_SUMS) {
            int8_t *values = call->activation_values + place * intermediate;
            const unsigned rounding = shoal_rounding_shift(piece);
            const int shift =
                shoal_activate(piece, accumulators, rounding, call->floor, (float *)room, values);
            call->activations[place] = (ShoalOperand){
                .values = values,
                .total = total_of(values, intermediate),
                .shift = shift,
                .product = call->sums + piece->row * call->hidden,
            };
        }
        pack(accumulators, 2 * intermediate, room);
    }
}

TARGET static void run(const ShoalCall *call, ShoalPhase phase, size_t part, size_t parts) {
    const size_t hidden = call->hidden, accumulators = 2 * call->intermediate;
    uint8_t *room = call->rooms + part * shoal_call_room_bytes(call);
    if (phase == SHOAL_INPUTS) {
        if (part == 0) prepare_inputs(call);
    } else if (phase == SHOAL_GATE_UP) {
        const Span lines = share(accumulators, SHOAL_WIDTH_STEP, part, parts);
        clear(call->proofs, call->piece_count, accumulators, lines);
        multiply_all(call, phase, lines);
    } else if (phase == SHOAL_ACTIVATE) {
        activate(call, share(call->piece_count, 1, part, parts), room);
    } else if (!(call->wants & SHOAL_WANTS_SUMS)) {
        return;
    } else if (phase == SHOAL_DOWN) {
        /* A part has its own lines of every sum, so no two parts add to the same place. */
        const Span lines = share(hidden, SHOAL_WIDTH_STEP, part, parts);
        clear(call->sums, call->rows, hidden, lines);
        multiply_all(call, phase, lines);
    } else {
        const Span rows = share(call->rows, 1, part, parts);
        for (size_t row = rows.start; row < rows.end; row++) pack(call->sums + row * hidden, hidden, room);
    }
}
