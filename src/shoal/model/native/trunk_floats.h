/* The trunk's steps on one vector of floats. */
#pragma once
#include "trunk_product.h"

#define NORM_BITS 20

/* Flips between a float's bits and an integer that orders as the float does. */
KERNEL int32_t flip_order(int32_t bits) { return bits ^ ((bits >> 31) & INT32_MAX); }

KERNEL int32_t order_of(float value) { return flip_order(shoal_float_bits(value)); }

/* Through integers, since only their maximum vectorises. */
KERNEL float maximum(const float *v, size_t n) {
    int32_t best = INT32_MIN;
    for (size_t i = 0; i < n; i++) best = order_of(v[i]) > best ? order_of(v[i]) : best;
    return shoal_bits_float(flip_order(best));
}

/* The mask changes no level of finite scores. It keeps any other within the table. */
KERNEL int32_t softmax_level(float best, float score, float steps_per_unit) {
    const float gap = (best - score) * steps_per_unit;
    return shoal_rint(gap < SHOAL_EXP_SIZE - 1 ? gap : SHOAL_EXP_SIZE - 1) & (SHOAL_EXP_SIZE - 1);
}

/* Replaces the scores by their softmax weights, and returns the sum of those. n is a multiple of 16. */
KERNEL float softmax_weights(const float *restrict exp, float *restrict scores, size_t n) {
    enum { RUN = 256 }; /* so many weights add up within int32 */
    const float best = maximum(scores, n);
    int64_t total = 0;
    for (float *run = scores; run < scores + n; run += RUN) {
        const size_t count = smaller(RUN, (size_t)(scores + n - run)) / PANEL * PANEL;
        int32_t levels[PANEL], sum = 0;
        for (float *at = run; at < run + count; at += PANEL) {
#pragma GCC unroll 1
            for (size_t i = 0; i < PANEL; i++) levels[i] = softmax_level(best, at[i], SHOAL_TABLE_STEPS);
            look_up(exp, levels, at);
        }
        for (size_t i = 0; i < count; i++) sum += (int32_t)run[i];
        total += sum;
    }
    return (float)total;
}

/* The scores from `end` up to `span` get no weight. */
KERNEL float softmax_of_first(const float *exp, float *scores, size_t end, size_t span) {
    for (size_t i = end; i < span; i++) scores[i] = -__builtin_inff();
    return softmax_weights(exp, scores, span);
}

KERNEL float sigmoid(const float *table, float x) {
    return table[SHOAL_SIGMOID_MIDDLE + shoal_rint(shoal_clip(x * SHOAL_TABLE_STEPS, SHOAL_SIGMOID_MIDDLE))];
}

/* `x` and `out` may be the same array. */
KERNEL void rms_norm(const float *x, const float *weight, float epsilon, float *out, size_t n) {
    const int k = shoal_ex(x, n) - NORM_BITS;
    const float down = shoal_pow2(-k), up = shoal_pow2(k);
    int64_t squares = 0;
    for (size_t i = 0; i < n; i++) {
        const int64_t whole = shoal_rint(x[i] * down);
        squares += whole * whole;
    }
    const float rms = __builtin_sqrtf((float)squares * up * up / (float)n + epsilon);
    for (size_t i = 0; i < n; i++) out[i] = x[i] / rms * weight[i];
}

KERNEL void rope(float *restrict x, const float *restrict table, size_t n) {
    const size_t half = n / 2;
    for (size_t i = 0; i < half; i++) {
        const float first = x[i], second = x[half + i], cos = table[i], sin = table[half + i];
        x[i] = first * cos - second * sin;
        x[half + i] = second * cos + first * sin;
    }
}

/* The indexes of the best `count` scores, best first: distinct and below n, whatever the scores are.
 * Ties go to the lowest index. `orders` is scratch. */
KERNEL void top_k(const float *scores, int32_t *restrict orders, size_t n, uint16_t *best, size_t count) {
    for (size_t i = 0; i < n; i++) {
        const int32_t order = order_of(scores[i] + 0.0f); /* the sum makes -0 equal to 0 */
        orders[i] = order > INT32_MIN ? order : INT32_MIN + 1;
    }
    for (size_t rank = 0; rank < count; rank++) {
        int32_t highest = INT32_MIN;
        for (size_t i = 0; i < n; i++) highest = orders[i] > highest ? orders[i] : highest;
        uint32_t index = UINT32_MAX;
        for (uint32_t i = 0; i < (uint32_t)n; i++) {
            const uint32_t candidate = i | -(uint32_t)(orders[i] != highest);
            index = candidate < index ? candidate : index;
        }
        best[rank] = (uint16_t)index;
        orders[index] = INT32_MIN;
    }
}
