/* proof_numpy.py in C, compiled for each path: see expert_path.h. */
#include "expert_activation.h"
#include "expert_unpacking.h"

#define P ((UINT64_C(1) << 61) - 1)
#define WIDE_TERMS 256 /* so many products of a residue and a sum stay below 2^124 */
#define PIECES_AHEAD 2

typedef __int128 Wide;

/* value mod P, for |value| < 2^125. It rests on 2^61 = 1 mod P. */
SHOAL_INLINE uint64_t reduce(Wide value) {
    const unsigned __int128 positive = (unsigned __int128)(value + ((Wide)P << 65));
    const uint64_t folded =
        ((uint64_t)positive & P) + ((uint64_t)(positive >> 61) & P) + (uint64_t)(positive >> 122);
    const uint64_t near = (folded & P) + (folded >> 61);
    return near >= P ? near - P : near;
}

SHOAL_INLINE uint64_t dot_wide(const uint64_t *residues, const int64_t *vector, size_t length) {
    uint64_t residue = 0;
    for (size_t start = 0; start < length; start += WIDE_TERMS) {
        const size_t end = start + WIDE_TERMS < length ? start + WIDE_TERMS : length;
        Wide even = residue, odd = 0;
        for (size_t i = start; i < end; i += 2) {
            even += (Wide)(int64_t)residues[i] * vector[i];
            odd += (Wide)(int64_t)residues[i + 1] * vector[i + 1];
        }
        residue = reduce(even + odd);
    }
    return residue;
}

/* With bytes, each half of a residue can be summed in 64 bits, which vectorises. */
SHOAL_INLINE int64_t low_half(uint64_t residue) { return (int32_t)(residue & INT32_MAX); }
SHOAL_INLINE int64_t high_half(uint64_t residue) { return (int32_t)(residue >> 31); }
SHOAL_INLINE uint64_t join_halves(int64_t low, int64_t high) {
    return reduce(low + (Wide)high * (INT64_C(1) << 31));
}

SHOAL_INLINE uint64_t dot_bytes(const uint64_t *residues, const int8_t *values, size_t length) {
    int64_t low = 0, high = 0;
    for (size_t i = 0; i < length; i++) {
        low += low_half(residues[i]) * values[i];
        high += high_half(residues[i]) * values[i];
    }
    return join_halves(low, high);
}

/* For values of 32 bits. A product with a third of a residue has 53, so 1,024 of them can be summed. */
SHOAL_INLINE uint64_t dot_narrow(const uint64_t *residues, const int64_t *vector, size_t length) {
    uint64_t residue = 0;
    for (size_t start = 0; start < length; start += 1024) {
        const size_t end = start + 1024 < length ? start + 1024 : length;
        int64_t low = 0, middle = 0, high = 0;
        for (size_t i = start; i < end; i++) {
            low += (int64_t)(residues[i] & 0x1fffff) * vector[i];
            middle += (int64_t)(residues[i] >> 21 & 0x1fffff) * vector[i];
            high += (int64_t)(residues[i] >> 42) * vector[i];
        }
        residue = reduce((Wide)residue + low + (Wide)middle * (1 << 21) + (Wide)high * (INT64_C(1) << 42));
    }
    return residue;
}

#ifdef MULTIPLIES_WIDE_LANES
#define DOT_PROOF dot_narrow
#else
#define DOT_PROOF dot_wide
#endif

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

TARGET static bool terms(const ShoalCall *call, const uint64_t *r1, const uint8_t *proofs, size_t size,
                         ShoalCheckScratch scratch, uint64_t *out) {
    const size_t hidden = call->hidden, intermediate = call->intermediate;
    for (size_t i = 0; i < call->piece_count && i < PIECES_AHEAD; i++) prefetch_keys(call, call->pieces + i);
    for (size_t i = 0; i < call->piece_count; i++) {
        const ShoalPiece *piece = &call->pieces[i];
        if (i + PIECES_AHEAD < call->piece_count) prefetch_keys(call, piece + PIECES_AHEAD);
        const size_t used = unpack(proofs, size, 2 * intermediate, SHOAL_PROOF_BITS, scratch.vector);
        if (!used) return false;
        proofs += used;
        size -= used;
        const uint64_t expected =
            dot_bytes(key_of(piece->holder->gate_up, piece, hidden), piece->values, hidden);
        if (DOT_PROOF(r1, scratch.vector, 2 * intermediate) != expected) return false;
        const int shift = shoal_activate(piece, scratch.vector, call->floor, scratch.floats, scratch.values);
        const uint64_t *down_key = key_of(piece->holder->down, piece, intermediate);
        out[i] = reduce((Wide)dot_bytes(down_key, scratch.values, intermediate) << shift);
    }
    return size == 0;
}

TARGET static size_t unpack_sum(const uint8_t *data, size_t size, size_t hidden, int64_t *vector) {
    return unpack(data, size, hidden, SHOAL_SUM_BITS, vector);
}

TARGET static size_t read_sum(const uint64_t *r2, size_t hidden, const uint8_t *data, size_t size,
                              int64_t *vector, uint64_t *residue) {
    const size_t used = unpack_sum(data, size, hidden, vector);
    if (used) *residue = dot_wide(r2, vector, hidden);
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
    __builtin_memset(halves, 0, 2 * width * sizeof *halves);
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
