/* Attention for one row and one key head, with the queries that share it. See kv_cache.py for the layout. */
#pragma once
#include "trunk_floats.h"

#define QUERY_BITS 12
#define ATTENTION_BITS 22
#define HALF_BITS 11 /* an attention weight is multiplied in two halves, each an int16 */
#define CACHE_LINE 64

typedef struct {
    int8_t *keys, *values;
    float *key_scales, *value_scales;
} HeadCache;

/* For `group` queries, over `span` positions or head_dim values, whichever is more. */
typedef struct {
    double *sums;    /* [2 * group, span] */
    int16_t *inputs; /* [2 * group, span] */
    float *scores;   /* [span] */
    float *scales, *totals; /* [group] */
} AttentionScratch;

KERNEL HeadCache head_cache(const Trunk *trunk, const Row *row, size_t head) {
    int8_t *keys = row->cache + head * head_bytes(trunk, row->slots);
    const size_t size = row->slots * trunk->head_dim;
    float *scales = (float *)(keys + 2 * size);
    return (HeadCache){keys, keys + size, scales, scales + row->slots};
}

KERNEL void prefetch(const void *start, size_t bytes) {
    for (size_t at = 0; at < bytes; at += CACHE_LINE) __builtin_prefetch((const char *)start + at, 0, 2);
}

KERNEL void prefetch_head(const Trunk *trunk, const Row *row, size_t head) {
    const HeadCache cache = head_cache(trunk, row, head);
    const size_t span = whole_panels(row->position + 1);
    prefetch(cache.keys, span * trunk->head_dim);
    prefetch(cache.key_scales, span * sizeof(float));
    prefetch(cache.value_scales, span * sizeof(float));
    prefetch(cache.values, span * trunk->head_dim);
}

KERNEL void store_head(HeadCache cache, size_t position, const float *key, const float *value, size_t width) {
    int8_t whole[MAX_HEAD_DIM];
    cache.key_scales[position] = shoal_quant_i8(key, whole, width);
    int8_t *keys = cache.keys + position / PANEL * PANEL * width + position % PANEL * 2;
    for (size_t i = 0; i < width; i += 2) memcpy(keys + i * PANEL, whole + i, 2);

    cache.value_scales[position] = shoal_quant_i8(value, whole, width);
    int8_t *values = cache.values + position / 2 * 2 * width + position % 2;
    for (size_t i = 0; i < width; i++) values[2 * i] = whole[i];
}

/* Turns the row's queries in place, and stores its keys and values. */
KERNEL void place_heads(const Trunk *trunk, const Layer *layer, const Row *row, float *qkv, size_t width) {
    for (size_t head = 0; head < trunk->heads + trunk->kv_heads; head++) {
        float *x = qkv + head * width;
        const float *norm = head < trunk->heads ? layer->query_norm : layer->key_norm;
        if (trunk->qk_norm) rms_norm(x, norm, trunk->norm_epsilon, x, width);
        rope(x, trunk->rope + row->position * width, width);
        shoal_rot(x, x, width);
    }
    const float *keys = qkv + trunk->heads * width, *values = keys + trunk->kv_heads * width;
    for (size_t head = 0; head < trunk->kv_heads; head++) {
        const HeadCache cache = head_cache(trunk, row, head);
        store_head(cache, row->position, keys + head * width, values + head * width, width);
    }
}

/* From one query's products with the keys to the two halves of its weights for the values. */
KERNEL void weigh_values(const Trunk *trunk, HeadCache cache, AttentionScratch s, size_t query, size_t end) {
    const size_t span = whole_panels(end);
    const double *products = s.sums + query * span;
    const float query_scale = s.scales[query] * trunk->attention_factor;
    float *restrict scores = s.scores;
    for (uint32_t i = 0; i < (uint32_t)span; i++) {
        const float score = (float)products[i] * cache.key_scales[i] * query_scale;
        scores[i] = i < (uint32_t)end ? score : -__builtin_inff();
    }
    s.totals[query] = softmax_weights(trunk->exp, scores, span);
    for (size_t i = 0; i < span; i++) scores[i] *= cache.value_scales[i];

    const int k = shoal_ex(scores, span) - ATTENTION_BITS;
    const float down = shoal_pow2(-k);
    s.scales[query] = shoal_pow2(k);
    int16_t *restrict high = s.inputs + 2 * query * span, *restrict low = high + span;
    for (size_t i = 0; i < span; i++) {
        const int32_t whole = shoal_rint(scores[i] * down);
        high[i] = (int16_t)(whole >> HALF_BITS);
        low[i] = (int16_t)(whole & ((1 << HALF_BITS) - 1));
    }
}

/* Replaces the queries by what they attend to. */
KERNEL void attend(const Trunk *trunk, const Row *row, size_t head, float *qkv, AttentionScratch s,
                   size_t width) {
    const HeadCache cache = head_cache(trunk, row, head);
    const size_t group = trunk->heads / trunk->kv_heads, end = row->position + 1, span = whole_panels(end);
    float *queries = qkv + head * group * width;
    for (size_t query = 0; query < group; query++) {
        s.scales[query] =
            shoal_quant_i16(queries + query * width, s.inputs + query * width, width, QUERY_BITS);
    }
    multiply((Product){.weights = cache.keys, .panels = span / PANEL, .panel_step = PANEL * width,
                       .pairs = width / 2, .pair_step = 2 * PANEL,
                       .inputs = s.inputs, .rows = group, .input_step = width,
                       .sums = s.sums, .sums_step = span});
    for (size_t query = 0; query < group; query++) weigh_values(trunk, cache, s, query, end);
    multiply((Product){.weights = cache.values, .panels = width / PANEL, .panel_step = 2 * PANEL,
                       .pairs = (end + 1) / 2, .pair_step = 2 * width,
                       .inputs = s.inputs, .rows = 2 * group, .input_step = span,
                       .sums = s.sums, .sums_step = width});
    for (size_t query = 0; query < group; query++) {
        const double *high = s.sums + 2 * query * width, *low = high + width;
        const float up = s.scales[query], total = s.totals[query];
        for (size_t i = 0; i < width; i++) {
            queries[query * width + i] = (float)(high[i] * (1 << HALF_BITS) + low[i]) * up / total;
        }
    }
}
