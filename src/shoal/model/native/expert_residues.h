/* Dot products modulo P = 2^61 - 1, compiled for each path: see expert_path.h. */
#ifndef SHOAL_EXPERT_RESIDUES_H
#define SHOAL_EXPERT_RESIDUES_H

#include "expert.h"

#define P ((UINT64_C(1) << 61) - 1)
#define NARROW_TERMS 1024 /* so many products of 21 and 32 bits stay below 2^63 */
#define WIDE_TERMS 256    /* so many products of a residue and a sum stay below 2^124 */

/* value mod P. It rests on 2^61 = 1 mod P. */
SHOAL_INLINE uint64_t reduce(uint64_t value) {
    const uint64_t folded = (value & P) + (value >> 61);
    return folded >= P ? folded - P : folded;
}

/* For the same reason, this is a rotation. */
SHOAL_INLINE uint64_t times_power_of_two(uint64_t residue, int exponent) {
    return (residue << exponent & P) | residue >> (61 - exponent);
}

/* value * 2^exponent mod P. A negative value's bits stand for 2^64 more, which is 8 mod P. */
SHOAL_INLINE uint64_t residue_of(int64_t value, int exponent) {
    return times_power_of_two(reduce((uint64_t)value - (value < 0 ? 8 : 0)), exponent);
}

/* With bytes, each half of a residue can be summed in 64 bits, which vectorises. */
SHOAL_INLINE int64_t low_half(uint64_t residue) { return (int32_t)(residue & INT32_MAX); }
SHOAL_INLINE int64_t high_half(uint64_t residue) { return (int32_t)(residue >> 31); }
SHOAL_INLINE uint64_t join_halves(int64_t low, int64_t high) {
    return reduce(residue_of(low, 0) + residue_of(high, 31));
}

SHOAL_INLINE uint64_t dot_bytes(const uint64_t *residues, const int8_t *values, size_t length) {
    int64_t low = 0, high = 0;
    for (size_t i = 0; i < length; i++) {
        low += low_half(residues[i]) * values[i];
        high += high_half(residues[i]) * values[i];
    }
    return join_halves(low, high);
}

/* With (vector >> skip & mask), whose values have 32 bits, by thirds of each residue. */
SHOAL_INLINE uint64_t dot_narrow(const uint64_t *residues, const int64_t *vector, size_t length, int skip,
                                 int64_t mask) {
    uint64_t total = 0;
    for (size_t start = 0; start < length; start += NARROW_TERMS) {
        const size_t end = start + NARROW_TERMS < length ? start + NARROW_TERMS : length;
        int64_t low = 0, middle = 0, high = 0;
        for (size_t i = start; i < end; i++) {
            const int64_t value = vector[i] >> skip & mask;
            low += (int64_t)(residues[i] & 0x1fffff) * value;
            middle += (int64_t)(residues[i] >> 21 & 0x1fffff) * value;
            high += (int64_t)(residues[i] >> 42) * value;
        }
        total = reduce(total + residue_of(low, 0) + residue_of(middle, 21) + residue_of(high, 42));
    }
    return total;
}

/* With values of up to 56 bits. */
SHOAL_INLINE uint64_t dot_sum(const uint64_t *residues, const int64_t *vector, size_t length) {
#if defined(SHOAL_GNU_C) && defined(__SIZEOF_INT128__)
    uint64_t total = 0;
    for (size_t start = 0; start < length; start += WIDE_TERMS) {
        const size_t end = start + WIDE_TERMS < length ? start + WIDE_TERMS : length;
        __int128 even = 0, odd = 0;
        for (size_t i = start; i < end; i += 2) {
            even += (__int128)(int64_t)residues[i] * vector[i];
            odd += (__int128)(int64_t)residues[i + 1] * vector[i + 1];
        }
        even += odd;
        total = reduce(total + reduce((uint64_t)even) + residue_of((int64_t)(even >> 64), 64 - 61));
    }
    return total;
#else
    const uint64_t low = dot_narrow(residues, vector, length, 0, INT32_MAX);
    return reduce(low + times_power_of_two(dot_narrow(residues, vector, length, 31, -1), 31));
#endif
}

/* With values of up to 32 bits. */
SHOAL_INLINE uint64_t dot_proof(const uint64_t *residues, const int64_t *vector, size_t length) {
#ifdef MULTIPLIES_WIDE_LANES
    return dot_narrow(residues, vector, length, 0, -1);
#else
    return dot_sum(residues, vector, length);
#endif
}

#endif
