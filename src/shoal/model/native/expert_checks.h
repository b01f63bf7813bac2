/* proof_numpy.py in C, compiled for each path: see expert_path.h. */
#include "expert_activation.h"
#include "expert_residues.h"
#include "expert_unpacking.h"

#define PIECES_AHEAD 2

SHOAL_INLINE const uint64_t *key_of(const void *keys, const ShoalPiece *piece, size_t length) {
    return (const uint64_t *)keys + piece->offset * length;
}

/* A dispatcher has more keys than its cache holds. */
SHOAL_INLINE void prefetch_keys(const ShoalCall *call, const ShoalPiece *piece) {
    const size_t hidden = call->hidden, intermediate = call->intermediate;
    shoal_prefetch(key_of(piece->holder->gate_up, piece, hidden), hidden * sizeof(uint64_t));
    shoal_prefetch_scales(piece);
    shoal_prefetch(key_of(piece->holder->down, piece, intermediate), intermediate * sizeof(uint64_t));
}

/* r1 . accumulators, by the key. */
SHOAL_INLINE uint64_t true_residue(const ShoalCall *call, const ShoalPiece *piece) {
    return dot_bytes(key_of(piece->holder->gate_up, piece, call->hidden), piece->values, call->hidden);
}

/* r2 . output, from the accumulators in the scratch. */
SHOAL_INLINE uint64_t term_of(const ShoalCall *call, const ShoalPiece *piece, unsigned rounding_shift,
                              ShoalCheckScratch scratch) {
    const int shift =
        shoal_activate(piece, scratch.vector, rounding_shift, call->floor, scratch.floats, scratch.values);
    const uint64_t *down_key = key_of(piece->holder->down, piece, call->intermediate);
    return times_power_of_two(dot_bytes(down_key, scratch.values, call->intermediate), shift);
}

TARGET static bool terms(const ShoalCall *call, const uint64_t *r1, const uint8_t *proofs, size_t size,
                         ShoalCheckScratch scratch, uint64_t *out) {
    const size_t intermediate = call->intermediate;
    for (size_t i = 0; i < call->piece_count && i < PIECES_AHEAD; i++) prefetch_keys(call, call->pieces + i);
    for (size_t i = 0; i < call->piece_count; i++) {
        const ShoalPiece *piece = &call->pieces[i];
        if (i + PIECES_AHEAD < call->piece_count) prefetch_keys(call, piece + PIECES_AHEAD);
        const size_t used = unpack(proofs, size, 2 * intermediate, SHOAL_PROOF_BITS, scratch.vector);
        if (!used) return false;
        proofs += used;
        size -= used;
        if (dot_proof(r1, scratch.vector, 2 * intermediate) != true_residue(call, piece)) return false;
        out[i] = term_of(call, piece, shoal_rounding_shift(piece), scratch);
    }
    return size == 0;
}

TARGET static size_t unpack_sum(const uint8_t *data, size_t size, size_t hidden, int64_t *vector) {
    return unpack(data, size, hidden, SHOAL_SUM_BITS, vector);
}

TARGET static size_t read_sum(const uint64_t *r2, size_t hidden, const uint8_t *data, size_t size,
                              int64_t *vector, uint64_t *residue) {
    const size_t used = unpack_sum(data, size, hidden, vector);
    if (used) *residue = dot_sum(r2, vector, hidden);
    return used;
}

/* Only a total of lies, which are not checked yet, can wrap around. */
TARGET static void add(int64_t *restrict total, const int64_t *restrict vector, size_t hidden) {
    const int64_t half = INT64_C(1) << (SHOAL_SUM_BITS - 1);
    for (size_t i = 0; i < hidden; i++) total[i] = ((total[i] + vector[i] + half) & (2 * half - 1)) - half;
}

TARGET static void mix(int64_t *signed_total, size_t hidden, float *mixed) {
    uint64_t *total = (uint64_t *)signed_total;
    const size_t block = shoal_hadamard_block(hidden);
    for (size_t start = 0; start < hidden; start += block) {
        if (block == SHOAL_MAX_BLOCK) { /* a constant block unrolls */
            shoal_butterflies_u64(total + start, SHOAL_MAX_BLOCK);
        } else {
            shoal_butterflies_u64(total + start, block);
        }
    }
    for (size_t i = 0; i < hidden; i++) mixed[i] = (float)(int64_t)total[i];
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
