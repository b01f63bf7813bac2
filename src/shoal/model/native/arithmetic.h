/* The primitives of arithmetic.py in C, with the same bits.
 *
 * Build with -ffp-contract=off and never with fast-math. Nothing here needs more of libc than memcpy,
 * and the loops are plain so that the compiler vectorises them for the function that inlines them.
 * Floats must be finite, and lengths are multiples of 16. */
#ifndef SHOAL_ARITHMETIC_H
#define SHOAL_ARITHMETIC_H

#include "compiler.h"

#define SHOAL_TINY 0x1p-40f
#define SHOAL_MAX_BLOCK 64
#define SHOAL_ROT_BITS 15
#define SHOAL_TABLE_STEPS 256
#define SHOAL_SIGMOID_MIDDLE 4096
#define SHOAL_SIGMOID_SIZE 8193
#define SHOAL_EXP_SIZE 8192

SHOAL_INLINE int32_t shoal_float_bits(float value) {
    int32_t bits;
    shoal_copy(&bits, &value, sizeof bits);
    return bits;
}

SHOAL_INLINE float shoal_bits_float(int32_t bits) {
    float value;
    shoal_copy(&value, &bits, sizeof value);
    return value;
}

/* 2^k, for k from -126 to 127. */
SHOAL_INLINE float shoal_pow2(int k) { return shoal_bits_float((k + 127) << 23); }

/* Rounds to the nearest integer, ties to even, for |value| <= 2^22. The sum has no bits left for a
 * fraction, so the addition rounds, and the integer is then in its low bits. */
SHOAL_INLINE int32_t shoal_rint(float value) {
    return shoal_float_bits(value + 0x1.8p23f) - shoal_float_bits(0x1.8p23f);
}

SHOAL_INLINE float shoal_clip(float value, float limit) {
    value = value < limit ? value : limit;
    return value > -limit ? value : -limit;
}

/* max(max|v|, TINY). Magnitudes order as their bits do, and an integer maximum vectorises. */
SHOAL_INLINE float shoal_peak(const float *v, size_t n) {
    int32_t peak = shoal_float_bits(SHOAL_TINY);
    for (size_t i = 0; i < n; i++) {
        int32_t magnitude = shoal_float_bits(v[i]) & INT32_MAX;
        peak = magnitude > peak ? magnitude : peak;
    }
    return shoal_bits_float(peak);
}

SHOAL_INLINE int shoal_ex(const float *v, size_t n) {
    return (shoal_float_bits(shoal_peak(v, n)) >> 23) - 126;
}

SHOAL_INLINE size_t shoal_hadamard_block(size_t n) {
    size_t lowest_bit = n & (~n + 1);
    return lowest_bit < SHOAL_MAX_BLOCK ? lowest_bit : SHOAL_MAX_BLOCK;
}

/* H . v in place, for one block. Every pass has the same shape, which vectorises: it pairs neighbours,
 * and puts their sums before their differences. */
#define SHOAL_DEFINE_BUTTERFLIES(name, type)                              \
    SHOAL_INLINE void name(type *v, size_t block) {                       \
        type next[SHOAL_MAX_BLOCK];                                       \
        SHOAL_UNROLL_SIX for (size_t span = 1; span < block; span *= 2) { \
            for (size_t i = 0; i < block / 2; i++) {                      \
                next[i] = v[2 * i] + v[2 * i + 1];                        \
                next[block / 2 + i] = v[2 * i] - v[2 * i + 1];            \
            }                                                             \
            shoal_copy(v, next, block * sizeof(type));                    \
        }                                                                 \
    }

SHOAL_DEFINE_BUTTERFLIES(shoal_butterflies_i32, int32_t)
SHOAL_DEFINE_BUTTERFLIES(shoal_butterflies_u64, uint64_t)

SHOAL_INLINE void shoal_rot_blocks(const float *v, float *out, size_t n, size_t block, int k) {
    const float down = shoal_pow2(-k), up = shoal_pow2(k);
    for (size_t start = 0; start < n; start += block) {
        int32_t sums[SHOAL_MAX_BLOCK];
        for (size_t i = 0; i < block; i++) sums[i] = shoal_rint(v[start + i] * down);
        shoal_butterflies_i32(sums, block);
        for (size_t i = 0; i < block; i++) out[start + i] = (float)sums[i] * up;
    }
}

/* out = rot(v). They may be the same array. */
SHOAL_INLINE void shoal_rot(const float *v, float *out, size_t n) {
    const int k = shoal_ex(v, n) - SHOAL_ROT_BITS;
    switch (shoal_hadamard_block(n)) { /* a constant block unrolls */
    case 64: shoal_rot_blocks(v, out, n, 64, k); break;
    case 32: shoal_rot_blocks(v, out, n, 32, k); break;
    default: shoal_rot_blocks(v, out, n, 16, k);
    }
}

/* quant(v, 8). Returns the scale. */
SHOAL_INLINE float shoal_quant_i8(const float *v, int8_t *out, size_t n) {
    const float scale = shoal_peak(v, n) / 127.0f;
    for (size_t i = 0; i < n; i++) out[i] = (int8_t)shoal_rint(v[i] / scale);
    return scale;
}

/* quant(v, bits), for up to 16 bits. Returns the scale. */
SHOAL_INLINE float shoal_quant_i16(const float *v, int16_t *out, size_t n, int bits) {
    const float scale = shoal_peak(v, n) / (float)((1 << (bits - 1)) - 1);
    for (size_t i = 0; i < n; i++) out[i] = (int16_t)shoal_rint(v[i] / scale);
    return scale;
}

#endif
