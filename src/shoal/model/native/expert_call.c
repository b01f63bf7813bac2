/* Reads a call's work, trusting none of it, and lays the call out in memory. */
#include <float.h>

#include "expert.h"

#define HEADER_BYTES 8
#define PICK_BYTES 6
#define MAX_FLOOR 100
#define MAX_FACTOR 0x1p16f
#define MAX_ROW_TERMS (1 << 17)
#define MAX_CALL_VALUES (1 << 26)

static size_t read_u16(const uint8_t *data) { return (size_t)data[0] | (size_t)data[1] << 8; }

static float read_f32(const uint8_t *data) {
    float value;
    shoal_copy(&value, data, sizeof value);
    return value;
}

/* A NaN is not. */
static bool is_within(float value, float limit) { return -limit <= value && value <= limit; }

ShoalStatus shoal_read_header(ShoalCall *call, const ShoalHolder *const *holders, size_t holder_count,
                              const uint8_t *work, size_t work_bytes) {
    if (!holder_count) return SHOAL_BAD_SHAPES;
    const size_t hidden = holders[0]->hidden, intermediate = holders[0]->intermediate;
    for (size_t i = 1; i < holder_count; i++) {
        if (holders[i]->hidden != hidden || holders[i]->intermediate != intermediate) return SHOAL_BAD_SHAPES;
    }
    if (work_bytes < HEADER_BYTES) return SHOAL_BAD_HEADER;
    *call = (ShoalCall){
        .holders = holders,
        .holder_count = holder_count,
        .hidden = hidden,
        .intermediate = intermediate,
        .rows_data = work + HEADER_BYTES,
        .rows = read_u16(work),
        .piece_count = read_u16(work + 2),
        .floor = (int16_t)read_u16(work + 4),
        .wants = work[6],
    };
    if (call->floor < -MAX_FLOOR || call->floor > MAX_FLOOR) return SHOAL_BAD_HEADER;
    if (call->wants < 1 || call->wants > 3 || work[7]) return SHOAL_BAD_HEADER;
    const uint64_t rows = call->rows, pieces = call->piece_count;
    if (HEADER_BYTES + rows * (hidden + 6) + pieces * PICK_BYTES != work_bytes) return SHOAL_BAD_ROWS;
    return rows * hidden + pieces * 2 * intermediate > MAX_CALL_VALUES ? SHOAL_TOO_LARGE : SHOAL_OK;
}

static bool find_expert(const ShoalCall *call, size_t expert, ShoalPiece *piece) {
    for (size_t i = 0; i < call->holder_count; i++) {
        piece->holder = call->holders[i];
        piece->offset = expert - piece->holder->first_expert;
        if (piece->offset < piece->holder->experts) return true;
    }
    return false;
}

ShoalStatus shoal_read_pieces(ShoalCall *call, ShoalPiece *pieces) {
    /* The length matches the header, so no read can overrun while the counts stay within the header's. */
    const uint8_t *next = call->rows_data;
    size_t pieces_left = call->piece_count;
    call->pieces = pieces;
    for (size_t row = 0; row < call->rows; row++) {
        ShoalPiece piece = {.row = row, .scale = read_f32(next), .values = (const int8_t *)next + 4};
        const size_t count = read_u16(next + 4 + call->hidden);
        next += call->hidden + 6;
        if (count > pieces_left) return SHOAL_BAD_ROWS;
        if (count * call->intermediate > MAX_ROW_TERMS) return SHOAL_TOO_LARGE;
        if (!is_within(piece.scale, FLT_MAX)) return SHOAL_BAD_FACTOR;
        pieces_left -= count;
        for (size_t i = 0; i < count; i++, next += PICK_BYTES) {
            piece.gate = read_f32(next + 2);
            if (!is_within(piece.gate, MAX_FACTOR)) return SHOAL_BAD_FACTOR;
            if (!find_expert(call, read_u16(next), &piece)) return SHOAL_NOT_HELD;
            *pieces++ = piece;
        }
    }
    return pieces_left ? SHOAL_BAD_ROWS : SHOAL_OK;
}

/* Places the call's arrays from `next` on, and returns their end. */
static uintptr_t lay_out(ShoalCall *call, uintptr_t next, size_t parts) {
    const size_t pieces = call->piece_count, accumulators = 2 * call->intermediate;
    call->pieces = shoal_carve(&next, pieces * sizeof(ShoalPiece));
    call->order = shoal_carve(&next, pieces * sizeof(uint32_t));
    call->inputs = shoal_carve(&next, pieces * sizeof(ShoalOperand));
    call->activations = shoal_carve(&next, pieces * sizeof(ShoalOperand));
    call->input_totals = shoal_carve(&next, call->rows * sizeof(int32_t));
    call->input_values = shoal_carve(&next, call->rows * call->hidden);
    call->activation_values = shoal_carve(&next, pieces * call->intermediate);
    call->proofs = shoal_carve(&next, pieces * accumulators * sizeof(int64_t));
    call->sums = shoal_carve(&next, call->rows * call->hidden * sizeof(int64_t));
    call->rooms = shoal_carve(&next, parts * shoal_call_room_bytes(call));
    return next;
}

size_t shoal_scratch_bytes(const ShoalCall *call, size_t parts) {
    ShoalCall copy = *call;
    return lay_out(&copy, 0, parts) + SHOAL_CACHE_LINE;
}

/* Shell's sort: short, in place, and quick for the few pieces of most calls. */
static void sort(uint32_t *keys, size_t count) {
    size_t gap = 1;
    while (gap < count / 9) gap = 3 * gap + 1;
    for (; gap; gap /= 3) {
        for (size_t i = gap; i < count; i++) {
            const uint32_t key = keys[i];
            size_t place = i;
            for (; place >= gap && keys[place - gap] > key; place -= gap) keys[place] = keys[place - gap];
            keys[place] = key;
        }
    }
}

void shoal_order_pieces(const ShoalCall *call, uint32_t *order) {
    for (size_t i = 0; i < call->piece_count; i++) {
        const ShoalPiece *piece = &call->pieces[i];
        order[i] = (uint32_t)((piece->holder->first_expert + piece->offset) << 16 | i);
    }
    sort(order, call->piece_count);
}

ShoalStatus shoal_plan(ShoalCall *call, void *scratch, size_t parts) {
    lay_out(call, (uintptr_t)scratch, parts);
    const ShoalStatus status = shoal_read_pieces(call, call->pieces);
    if (status == SHOAL_OK) shoal_order_pieces(call, call->order);
    return status;
}

size_t shoal_gather(const int64_t *vectors, size_t count, size_t length, uint8_t *out) {
    size_t size = 0;
    for (size_t i = 0; i < count; i++) {
        const uint8_t *packed = (const uint8_t *)(vectors + i * length);
        const size_t packed_bytes = shoal_packed_bytes(packed, length);
        if (out) shoal_copy(out + size, packed, packed_bytes);
        size += packed_bytes;
    }
    return size;
}
