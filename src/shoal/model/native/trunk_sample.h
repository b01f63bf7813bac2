/* sampling.py's `sample_numpy`. Compiled once for each instruction set. */
#pragma once
#include <stdlib.h>

#include "trunk_floats.h"

#define MIN_TEMPERATURE 1e-6

KERNEL uint64_t scramble(uint64_t counter) {
    uint64_t bits = counter + 0x9E3779B97F4A7C15u;
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9u;
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EBu;
    return bits ^ bits >> 31;
}

/* The first level at which the weights reach top_p of their total. `counts` is scratch. */
KERNEL int32_t last_level(const Draw *draw, const int32_t *levels, int32_t *counts) {
    memset(counts, 0, SHOAL_EXP_SIZE * sizeof *counts);
    int64_t total = 0, reached = 0;
    for (size_t i = 0; i < draw->vocab; i++) {
        const int32_t weight = (int32_t)draw->exp[levels[i]];
        if (weight) counts[levels[i]]++;
        total += weight;
    }
    for (int32_t level = 0; level < SHOAL_EXP_SIZE; level++) {
        reached += (int64_t)counts[level] * (int32_t)draw->exp[level];
        if ((double)reached >= draw->top_p * (double)total) return level;
    }
    return SHOAL_EXP_SIZE;
}

KERNEL size_t draw_token(const Draw *draw, int32_t *restrict weights, int32_t *counts) {
    const float *restrict logits = draw->logits, *restrict exp = draw->exp;
    const size_t vocab = draw->vocab;
    const float best = maximum(logits, vocab), steps = (float)(SHOAL_TABLE_STEPS / draw->temperature);
    for (size_t i = 0; i < vocab; i++) weights[i] = softmax_level(best, logits[i], steps);
    const int32_t last = draw->top_p < 1 ? last_level(draw, weights, counts) : SHOAL_EXP_SIZE;
    int64_t total = 0;
    for (size_t i = 0; i < vocab; i++) {
        weights[i] = (int32_t)exp[weights[i]] & -(weights[i] <= last);
        total += weights[i];
    }
    const uint64_t random = scramble(scramble(draw->seed) + draw->position);
    int64_t left = (int64_t)((unsigned __int128)random * (uint64_t)total >> 64);
    size_t token = 0;
    while (token + 1 < vocab && left >= weights[token]) left -= weights[token++];
    return token;
}

TARGET static bool sample(const Draw *draw, size_t *token) {
    if (draw->temperature < MIN_TEMPERATURE) {
        const float best = maximum(draw->logits, draw->vocab);
        size_t first = 0;
        while (first + 1 < draw->vocab && draw->logits[first] != best) first++;
        *token = first;
        return true;
    }
    int32_t *scratch = malloc((draw->vocab + SHOAL_EXP_SIZE) * sizeof *scratch);
    if (!scratch) return false;
    *token = draw_token(draw, scratch, scratch + draw->vocab);
    free(scratch);
    return true;
}
