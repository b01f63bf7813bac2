/* Grouped attention, as in attention.py. */
#pragma once
#include "trunk_pages.h"

#define QUERY_BITS 12
#define MAX_PREFETCH_BYTES (128 << 10)
#define NARROW_HEAD 16 /* built in as a constant, since general loops crawl over so few values */

/* With many chats, each one's keys are far from the CPU. Fetches a short context during the projection. */
KERNEL void prefetch_context(const Batch *batch) {
    const Stretches s = stretches_of(batch, batch->rows, 0);
    const size_t bytes = batch->trunk->kv_heads * stretch_bytes(batch->trunk);
    if (batch->count > 1 || s.end / PAGE_TOKENS * bytes > MAX_PREFETCH_BYTES) return;
    for (size_t start = 0; start < s.end; start += PAGE_TOKENS) prefetch(keys_at(s, start), bytes);
}

KERNEL void store_head(Stretches s, const float *key, const float *value, size_t width) {
    int8_t whole[MAX_HEAD_DIM];
    const size_t slot = (s.end - 1) % PAGE_TOKENS;
    const float value_scale = shoal_quant_i8(value, whole, width);
    int8_t *values = keys_at(s, s.end - 1) + PAGE_TOKENS * width + slot / 2 * 2 * width + slot % 2;
    for (size_t i = 0; i < width; i++) values[2 * i] = whole[i];
    const float key_scale = shoal_quant_i8(key, whole, width);
    store_key(s, whole, width, key_scale, value_scale);
}

/* Turns the row's queries in place, and stores its keys and values. */
KERNEL void place_heads(const Batch *batch, size_t index, size_t width, size_t rope_dim) {
    const Trunk *trunk = batch->trunk;
    const Row *row = &batch->rows[index];
    float *qkv = outputs_of(batch, index);
    float *keys = qkv + trunk->heads * width, *values = keys + trunk->kv_heads * width;
    if (trunk->norm_spans_heads) {
        rms_norm(qkv, batch->layer->query_norm, trunk->norm_epsilon, qkv, trunk->heads * width);
        rms_norm(keys, batch->layer->key_norm, trunk->norm_epsilon, keys, trunk->kv_heads * width);
    }
    for (size_t head = 0; head < trunk->heads + trunk->kv_heads; head++) {
        float *x = qkv + head * width;
        const float *norm = head < trunk->heads ? batch->layer->query_norm : batch->layer->key_norm;
        if (trunk->qk_norm && !trunk->norm_spans_heads) rms_norm(x, norm, trunk->norm_epsilon, x, width);
        rope(x, trunk->rope + row->position * rope_dim, rope_dim);
        shoal_rot(x, x, width);
    }
    for (size_t head = 0; head < trunk->kv_heads; head++) {
        store_head(stretches_of(batch, row, head), keys + head * width, values + head * width, width);
    }
}

TARGET static void place_row(Batch *batch, size_t row, float *vector) {
    if (batch->trunk->head_dim == NARROW_HEAD && batch->trunk->rope_dim == NARROW_HEAD) {
        place_heads(batch, row, NARROW_HEAD, NARROW_HEAD);
    } else {
        place_heads(batch, row, batch->trunk->head_dim, batch->trunk->rope_dim);
    }
}

/* From the queries in `inputs` to their scores. The values' scales go to `page_scales`. */
KERNEL void score_keys(Stretches s, const AttentionScratch *scratch, size_t queries, size_t width) {
    const size_t span = whole_panels(s.end);
    for (size_t start = 0; start < s.end; start += PAGE_TOKENS) {
        const size_t slots = slots_at(s, start);
        const float *scales = scales_at(s, start);
        prefetch_next_scales(s, start);
        multiply_keys(s, start, width, 0, width, scratch->inputs, queries, scratch->parts);
        for (size_t query = 0; query < queries; query++) {
            const int32_t *products = scratch->parts + query * PAGE_TOKENS;
            const float query_scale = scratch->scales[query];
            float *restrict scores = scratch->scores + query * span + start;
            for (size_t i = 0; i < slots; i++) scores[i] = (float)products[i] * scales[i] * query_scale;
        }
        float *restrict value_scales = scratch->page_scales + start;
        for (size_t i = 0; i < slots; i++) value_scales[i] = scales[PAGE_TOKENS + i];
    }
}

/* Replaces the queries that share a key head, in a run of one step's rows, by what they attend to. */
KERNEL void attend_tile(const Batch *batch, size_t first, size_t rows, size_t head,
                        const AttentionScratch *scratch, size_t width) {
    const Trunk *trunk = batch->trunk;
    const Stretches s = stretches_of(batch, &batch->rows[first + rows - 1], head);
    const size_t group = trunk->heads / trunk->kv_heads, queries = rows * group, span = whole_panels(s.end);
    for (size_t row = 0, query = 0; row < rows; row++) {
        const float *x = outputs_of(batch, first + row) + head * group * width;
        for (; query < (row + 1) * group; query++, x += width) {
            const float scale = shoal_quant_i16(x, scratch->inputs + query * width, width, QUERY_BITS);
            scratch->scales[query] = scale * trunk->attention_factor;
        }
    }
    score_keys(s, scratch, queries, width);
    for (size_t row = 0, query = 0; row < rows; row++) {
        for (; query < (row + 1) * group; query++) {
            float *restrict weights = scratch->scores + query * span;
            scratch->totals[query] = softmax_of_first(trunk->exp, weights, s.end - rows + row + 1, span);
            for (size_t i = 0; i < span; i++) weights[i] *= scratch->page_scales[i];
            scratch->scales[query] = shoal_pow2(ATTENTION_BITS - shoal_ex(weights, span));
        }
    }
    for (size_t start = 0; start < s.end; start += PAGE_TOKENS) {
        const Values values = {.words = keys_at(s, start) + PAGE_TOKENS * width, .word_step = 2 * width,
                               .ahead = to_next_page(s, start), .tokens = PAGE_TOKENS, .width = width};
        sum_values(values, start, scratch, queries, span);
    }
    for (size_t row = 0, query = 0; row < rows; row++) {
        float *restrict out = outputs_of(batch, first + row) + head * group * width;
        for (; query < (row + 1) * group; query++, out += width) {
            const double *sums = scratch->sums + query * width;
            const float up = 1 / scratch->scales[query], total = scratch->totals[query];
            for (size_t i = 0; i < width; i++) out[i] = (float)sums[i] * up / total;
        }
    }
}

/* A head's tiles follow each other, so that a prompt's keys stay in the CPU's cache. */
TARGET static void attend_part(const void *task, size_t part, size_t thread) {
    const Batch *batch = task;
    const size_t *starts = batch->tile_starts + part % batch->tiles;
    const size_t rows = starts[1] - starts[0], head = part / batch->tiles;
    if (batch->trunk->head_dim == NARROW_HEAD) {
        attend_tile(batch, starts[0], rows, head, &batch->attention[thread], NARROW_HEAD);
    } else {
        attend_tile(batch, starts[0], rows, head, &batch->attention[thread], batch->trunk->head_dim);
    }
}

KERNEL void find_tiles(Batch *batch) {
    const size_t most = tile_rows(batch->trunk);
    batch->tiles = 0;
    for (size_t row = 0, start = 0; row < batch->count; row++) {
        if (row == 0 || row - start == most || batch->rows[row].pages != batch->rows[start].pages) {
            batch->tile_starts[batch->tiles++] = start = row;
        }
    }
    batch->tile_starts[batch->tiles] = batch->count;
}

/* From the rows' inputs to their heads' outputs. */
TARGET static void grouped_attention(Batch *batch) {
    const Trunk *trunk = batch->trunk;
    project(batch, &batch->layer->qkv);
    for_each_row(batch, place_row);
    find_tiles(batch);
    trunk_spread(trunk, attend_part, batch, batch->tiles * trunk->kv_heads, attention_products(batch));
}
