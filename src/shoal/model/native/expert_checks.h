/* proof_numpy.py in C, compiled for each path: see expert_path.h. */
#include "expert_activation.h"
#include "expert_ahead.h"
#include "expert_residues.h"
#include "expert_unpacking.h"

#ifdef NARROW_HEADER
#include "expert_narrow.h"
#endif

#define PIECES_AHEAD 2

SHOAL_INLINE const uint64_t *key_of(const void *keys, const ShoalPiece *piece, size_t length) {
    return (const uint64_t *)keys + piece->offset * length;
}

/* Only their starts, which is all of a narrow expert's. */
SHOAL_INLINE void prefetch_keys(const ShoalCall *call, const ShoalPiece *piece) {
    const size_t hidden = call->hidden, intermediate = call->intermediate;
    shoal_prefetch(key_of(piece->holder->gate_up, piece, hidden), hidden * sizeof(uint64_t));
    shoal_prefetch_scales(piece);
    shoal_prefetch(key_of(piece->holder->down, piece, intermediate), intermediate * sizeof(uint64_t));
}

/* What a piece will read: its result, and its keys unless the piece before it has the same. */
typedef struct {
    ShoalBytes spans[5];
} Needs;

SHOAL_INLINE Needs needs_of(const ShoalCall *call, const ShoalPiece *piece, const ShoalPiece *before,
                            ShoalBytes result) {
    const ShoalHolder *holder = piece->holder;
    const size_t hidden = call->hidden, intermediate = call->intermediate, width = 2 * intermediate;
    if (before->holder == holder && before->offset == piece->offset) return (Needs){{result}};
    return (Needs){{
        result,
        {(const void *)(holder->gate_up_scales + piece->offset * width), width * sizeof(float)},
        {(const void *)key_of(holder->down, piece, intermediate), intermediate * sizeof(uint64_t)},
        {(const void *)key_of(holder->gate_up, piece, hidden), hidden * sizeof(uint64_t)},
    }};
}

TARGET SHOAL_INLINE uint64_t dot_key(const void *keys, const ShoalPiece *piece, const int8_t *values,
                                     size_t length, Ahead *ahead) {
#ifdef NARROW_HEADER
    return dot_narrow_bytes(key_of(keys, piece, length), values, length, ahead);
#else
    (void)ahead;
    return dot_bytes(key_of(keys, piece, length), values, length);
#endif
}

typedef struct {
    uint64_t shortfall; /* r1 . (the true accumulators - those that were read) */
    uint64_t term;      /* r2 . output */
} Reading;

/* Reads the vector that `data` begins with as a piece's accumulators >> raise. Returns as unpack does. */
TARGET static size_t read_piece(const ShoalCall *call, const ShoalPiece *piece, const uint64_t *r1,
                                ShoalBytes data, unsigned max_bits, unsigned raise, unsigned rounding_shift,
                                Ahead *ahead, ShoalCheckScratch scratch, Reading *reading) {
    const size_t width = 2 * call->intermediate;
    size_t used;
    uint64_t residue;
    int shift;
#ifdef NARROW_HEADER
    if (is_narrow(data.data, data.size, width)) {
        int32_t *vector = (int32_t *)scratch.vector;
        if (!(used = read_narrow(r1, data.data, data.size, width, max_bits, vector, &residue, ahead)))
            return 0;
        residue = times_power_of_two(residue, (int)raise);
        shift = activate_narrow(piece, vector, raise, rounding_shift, call->floor, scratch.floats,
                                scratch.values, ahead);
    } else
#endif
    {
        int64_t *vector = scratch.vector;
        if (!(used = unpack(data.data, data.size, width, max_bits, vector))) return 0;
        for (size_t i = 0; raise && i < width; i++) vector[i] = (int64_t)((uint64_t)vector[i] << raise);
        residue = dot_proof(r1, vector, width);
        shift = shoal_activate(piece, vector, rounding_shift, call->floor, scratch.floats, scratch.values);
    }
    reading->term = times_power_of_two(
        dot_key(piece->holder->down, piece, scratch.values, call->intermediate, ahead), shift);
    reading->shortfall =
        reduce(dot_key(piece->holder->gate_up, piece, piece->values, call->hidden, ahead) + P - residue);
    return used;
}

TARGET static bool terms(const ShoalCall *call, const uint64_t *r1, const uint8_t *proofs, size_t size,
                         ShoalCheckScratch scratch, uint64_t *out) {
    for (size_t i = 0; i < call->piece_count && i < PIECES_AHEAD; i++) prefetch_keys(call, call->pieces + i);
    for (size_t i = 0; i < call->piece_count; i++) {
        const ShoalPiece *piece = &call->pieces[i];
        if (i + PIECES_AHEAD < call->piece_count) prefetch_keys(call, piece + PIECES_AHEAD);
        const Needs needs =
            needs_of(call, i + 1 < call->piece_count ? piece + 1 : piece, piece, (ShoalBytes){proofs, 1});
        Reading reading;
        const size_t used = read_piece(call, piece, r1, (ShoalBytes){proofs, size}, SHOAL_PROOF_BITS, 0,
                                       shoal_rounding_shift(piece), &(Ahead){.later = needs.spans},
                                       scratch, &reading);
        if (!used || reading.shortfall) return false;
        proofs += used;
        size -= used;
        out[i] = reading.term;
    }
    return size == 0;
}

TARGET static size_t read_sum(const uint64_t *r2, size_t hidden, const uint8_t *data, size_t size,
                              int64_t *vector, uint64_t *residue) {
#ifdef NARROW_HEADER
    if (is_narrow(data, size, hidden))
        return read_narrow(r2, data, size, hidden, SHOAL_SUM_BITS, (int32_t *)vector, residue, &(Ahead){0});
#endif
    const size_t used = unpack(data, size, hidden, SHOAL_SUM_BITS, vector);
    if (used) *residue = dot_sum(r2, vector, hidden);
    return used;
}

/* Only a total of lies, which are not checked yet, can wrap around. */
TARGET static size_t add(const ShoalBytes *sums, size_t count, size_t hidden, int64_t *total) {
#ifdef NARROW_HEADER
    const size_t size = add_narrow(sums, count, hidden, (int32_t *)total);
    if (size) return size;
#endif
    const int64_t half = INT64_C(1) << (SHOAL_SUM_BITS - 1);
    int64_t *vector = total + hidden;
    shoal_fill(total, 0, hidden * sizeof *total);
    for (const ShoalBytes *sum = sums; sum < sums + count; sum++) {
        if (!sum->size || unpack(sum->data, sum->size, hidden, SHOAL_SUM_BITS, vector) != sum->size) return 0;
        for (size_t i = 0; i < hidden; i++)
            total[i] = ((total[i] + vector[i] + half) & (2 * half - 1)) - half;
    }
    return pack(total, hidden, (uint8_t *)vector);
}

TARGET static size_t mix(const uint8_t *data, size_t size, size_t hidden, int64_t *vector, float *mixed) {
    size_t used;
#ifdef NARROW_HEADER
    if (is_narrow(data, size, hidden)) {
        const Unpacked read =
            unpack_narrow(data, size, hidden, SHOAL_SUM_BITS, (int32_t *)vector, &(Ahead){0});
        if (!read.used) return 0;
        if (read.value_bits + BLOCK_BITS <= 32) return mix_narrow(vector, hidden, mixed), read.used;
    }
#endif
    if (!(used = unpack(data, size, hidden, SHOAL_SUM_BITS, vector))) return 0;
    uint64_t *total = (uint64_t *)vector;
    const size_t block = shoal_hadamard_block(hidden);
    for (size_t start = 0; start < hidden; start += block) {
        if (block == SHOAL_MAX_BLOCK) { /* a constant block unrolls */
            shoal_butterflies_u64(total + start, SHOAL_MAX_BLOCK);
        } else {
            shoal_butterflies_u64(total + start, block);
        }
    }
    for (size_t i = 0; i < hidden; i++) mixed[i] = (float)(int64_t)total[i];
    return used;
}

TARGET static void project(const uint64_t *restrict r, const int8_t *restrict weights, size_t lines,
                           size_t width, int64_t *restrict halves, uint64_t *restrict key) {
    shoal_fill(halves, 0, 2 * width * sizeof *halves);
    for (size_t start = 0; start < lines; start += SHOAL_TILE_LINES) {
        for (size_t column = 0; column < width; column++) {
            for (size_t line = start; line < start + SHOAL_TILE_LINES; line++) {
                halves[column] += low_half(r[line]) * weights[line * width + column];
                halves[width + column] += high_half(r[line]) * weights[line * width + column];
            }
        }
    }
    for (size_t column = 0; column < width; column++)
        key[column] = join_halves(halves[column], halves[width + column]);
}
