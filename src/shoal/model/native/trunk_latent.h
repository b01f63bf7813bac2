/* Latent attention, as in attention.py. A cached key is the latent, and then the RoPE key. */
#pragma once
#include "trunk_indexer.h"

#define LATENT_NORM_EPSILON 1e-6f
#define BELOW_ONE (1 - 0x1p-22f)
#define MOVED_ROWS 18 /* of one head are moved into the latent's space at once */

KERNEL int16_t *latents_of(const Batch *batch, size_t row, size_t head) {
    return batch->latents + row * latents_step(batch->trunk) + head * key_width(batch->trunk);
}

KERNEL float *latent_scales_of(const Batch *batch, size_t row, size_t head) {
    return batch->latent_scales + (row * batch->trunk->heads + head) * 2;
}

/* Stores the row's latent and RoPE key, and makes its compressed query the next input. */
TARGET static void place_latent(Batch *batch, size_t index, float *vector) {
    const Trunk *trunk = batch->trunk;
    const Row *row = &batch->rows[index];
    float *query = outputs_of(batch, index), *latent = query + trunk->query_rank, *key = latent + trunk->rank;
    int8_t whole[MAX_RANK + MAX_HEAD_DIM];
    rms_norm(latent, batch->layer->latent_norm, LATENT_NORM_EPSILON, latent, trunk->rank);
    shoal_rot(latent, latent, trunk->rank);
    const float latent_scale = shoal_quant_i8(latent, whole, trunk->rank);
    rope(key, trunk->rope + row->position * trunk->head_dim, trunk->head_dim);
    shoal_rot(key, key, trunk->head_dim);
    const float key_scale = shoal_quant_i8(key, whole + trunk->rank, trunk->head_dim);
    const Stretches s = stretches_of(batch, row, 0);
    if (trunk->chosen) store_whole_key(s, whole, key_width(trunk), latent_scale, key_scale);
    else store_key(s, whole, key_width(trunk), latent_scale, key_scale);
    if (trunk->query_rank) {
        rms_norm(query, batch->layer->query_norm, LATENT_NORM_EPSILON, query, trunk->query_rank);
        set_input(batch, index, query, trunk->query_rank);
    }
}

/* Makes one head's queries, of all rows, ready to meet the cached keys. */
TARGET static void move_queries(const void *task, size_t head, size_t thread) {
    const Batch *batch = task;
    const Trunk *trunk = batch->trunk;
    const size_t rank = trunk->rank, key_dim = trunk->key_dim, head_dim = trunk->head_dim;
    int16_t inputs[MOVED_ROWS * MAX_HEAD_DIM];
    float input_scales[MOVED_ROWS], moved[MOVED_ROWS * MAX_RANK];
    for (size_t first = 0; first < batch->count; first += MOVED_ROWS) {
        const size_t rows = smaller(MOVED_ROWS, batch->count - first);
        for (size_t i = 0, row = first; i < rows; i++, row++) {
            float *query = outputs_of(batch, row) + head * (key_dim + head_dim), *turned = query + key_dim;
            prefetch(turned + head_dim, (key_dim + head_dim) * sizeof(float)); /* the next head's */
            prefetch(latents_of(batch, row, head), rank * sizeof(int16_t));
            shoal_rot(query, query, key_dim);
            input_scales[i] = shoal_quant_i16(query, inputs + i * key_dim, key_dim, 16);
            rope(turned, trunk->rope + batch->rows[row].position * head_dim, head_dim);
            shoal_rot(turned, turned, head_dim);
            const float scale = shoal_quant_i16(turned, latents_of(batch, row, head) + rank, head_dim, 16);
            latent_scales_of(batch, row, head)[1] = scale * trunk->attention_factor;
        }
        project_range(&(Projection){&batch->layer->keys, rows, inputs, key_dim, input_scales, 1, moved, rank},
                      head * rank, rank);
        for (size_t i = 0, row = first; i < rows; i++, row++) {
            const float scale = shoal_quant_i16(moved + i * rank, latents_of(batch, row, head), rank, 16);
            latent_scales_of(batch, row, head)[0] = scale * trunk->attention_scale;
        }
    }
}

/* Each query has two scales. The latents' scales go to `page_scales`. */
KERNEL void score_latents(const Trunk *trunk, Stretches s, const int16_t *queries, const float *query_scales,
                          size_t count, const AttentionScratch *scratch) {
    const size_t width = key_width(trunk), span = whole_panels(s.end);
    int32_t *moved = scratch->parts, *turned = moved + count * PAGE_TOKENS;
    for (size_t start = 0; start < s.end; start += PAGE_TOKENS) {
        const size_t slots = slots_at(s, start);
        const float *latent_scales = scales_at(s, start), *key_scales = latent_scales + PAGE_TOKENS;
        prefetch_next_scales(s, start);
        multiply_keys(s, start, width, 0, trunk->rank, queries, count, moved);
        multiply_keys(s, start, width, trunk->rank, trunk->head_dim, queries, count, turned);
        for (size_t query = 0, at = 0; query < count; query++, at += PAGE_TOKENS) {
            const float moved_scale = query_scales[2 * query], turned_scale = query_scales[2 * query + 1];
            float *restrict scores = scratch->scores + query * span + start;
            for (size_t i = 0; i < slots; i++) {
                scores[i] = (float)moved[at + i] * latent_scales[i] * moved_scale +
                            (float)turned[at + i] * key_scales[i] * turned_scale;
            }
        }
        memcpy(scratch->page_scales + start, latent_scales, slots * sizeof(float));
    }
}

/* Two neighbouring values, of as many tokens as a word of weights has. */
#if HAS_BYTE_PRODUCTS
typedef uint64_t Block;
#else
typedef uint32_t Block;
#endif

/* From [tokens, 2] to [2, tokens]. */
KERNEL Block transposed(Block block) {
    const Block bytes = (block ^ block >> 8) & (Block)0x0000ff000000ff00;
    block ^= bytes | bytes << 8;
    const Block pairs = HAS_BYTE_PRODUCTS ? (block ^ block >> 16) & 0xffff0000 : 0;
    return block ^ (pairs | pairs << 16);
}

/* A page holds each latent once, laid out as keys. This takes one panel of them. */
KERNEL void lay_out_as_values(const int8_t *restrict keys, size_t rank, Block *restrict values) {
    enum { WORDS = 2 * PANEL / sizeof(Block) };
#pragma GCC ivdep
    for (size_t pair = 0; pair < rank / 2; pair++) {
        UNROLLED for (size_t word = 0; word < WORDS; word++) {
            Block block;
            memcpy(&block, keys + (pair * WORDS + word) * sizeof block, sizeof block);
            values[word * VALUES_STEP / sizeof block + pair] = transposed(block);
        }
    }
}

KERNEL void sum_latents(const Trunk *trunk, Stretches s, size_t count, const AttentionScratch *scratch) {
    const size_t span = whole_panels(s.end), word_tokens = sizeof(Block) / 2;
    const Values values = {.words = scratch->values, .word_step = VALUES_STEP, .tokens = RUN_TOKENS,
                           .width = trunk->rank, .meet_bytes = HAS_BYTE_PRODUCTS};
    for (size_t start = 0; start < span; start += RUN_TOKENS) {
        for (size_t at = start; at < smaller(start + RUN_TOKENS, span); at += PANEL) {
            void *words = (char *)scratch->values + (at - start) / word_tokens * VALUES_STEP;
            lay_out_as_values(keys_at(s, at) + at % PAGE_TOKENS * key_width(trunk), trunk->rank, words);
        }
        sum_values(values, start, scratch, count, span);
    }
}

/* Fewer than the most, if some threads would have nothing to do. */
KERNEL size_t tile_heads(const Batch *batch) {
    const size_t share = whole_parts(batch->count * batch->trunk->heads, batch->trunk->threads);
    return smaller(TILE_HEADS, larger(TILE_ROWS, share));
}

/* Replaces some of a row's queries by what they attend to, as inputs of a projection. */
KERNEL void attend_heads(const Batch *batch, size_t row, size_t first, size_t count, Stretches s,
                         const AttentionScratch *scratch) {
    const Trunk *trunk = batch->trunk;
    const size_t rank = trunk->rank, span = whole_panels(s.end);
    score_latents(trunk, s, latents_of(batch, row, first), latent_scales_of(batch, row, first), count, scratch);

    const float f = BELOW_ONE / maximum(scratch->page_scales, s.end);
    for (size_t i = 0; i < span; i++) scratch->page_scales[i] = i < s.end ? scratch->page_scales[i] * f : 0;
    for (size_t query = 0; query < count; query++) {
        float *restrict weights = scratch->scores + query * span;
        scratch->totals[query] = softmax_of_first(trunk->exp, weights, s.end, span);
        for (size_t i = 0; i < span; i++) weights[i] *= scratch->page_scales[i];
        scratch->scales[query] = 1;
    }
    sum_latents(trunk, s, count, scratch);
    for (size_t query = 0; query < count; query++) {
        const float down = 1 / (f * scratch->totals[query]);
        float mean[MAX_RANK];
        for (size_t i = 0; i < rank; i++) mean[i] = (float)scratch->sums[query * rank + i] * down;
        const float scale = shoal_quant_i16(mean, latents_of(batch, row, first + query), rank, 16);
        latent_scales_of(batch, row, first + query)[0] = scale;
    }
}

/* Each part of a row gathers its chosen positions anew, so there are just enough to share the work evenly. */
KERNEL size_t parts_of_a_row(const Batch *batch) {
    const size_t tiles = whole_parts(batch->trunk->heads, tile_heads(batch));
    return batch->trunk->chosen ? smaller(tiles, whole_parts(4 * batch->trunk->threads - 3, batch->count)) : tiles;
}

TARGET static void attend_to_latents(const void *task, size_t part, size_t thread) {
    const Batch *batch = task;
    const Trunk *trunk = batch->trunk;
    const AttentionScratch *scratch = &batch->attention[thread];
    const size_t most = tile_heads(batch), parts = parts_of_a_row(batch), row = part / parts;
    const Row *own = &batch->rows[row];
    const Stretches s = trunk->chosen ? gather_chosen(batch, own, scratch) : stretches_of(batch, own, 0);
    for (size_t first = part % parts * most; first < trunk->heads; first += parts * most) {
        attend_heads(batch, row, first, smaller(most, trunk->heads - first), s, scratch);
    }
}

TARGET static void expand_values(const void *task, size_t head, size_t thread) {
    const Batch *batch = task;
    const Trunk *trunk = batch->trunk;
    const Projection values = {&batch->layer->values, batch->count,
                               latents_of(batch, 0, head), latents_step(trunk),
                               latent_scales_of(batch, 0, head), trunk->heads * 2,
                               batch->outputs + head * trunk->value_dim, trunk->widest};
    for (size_t row = 0; row < batch->count; row++) prefetch(latents_of(batch, row, head), trunk->rank * sizeof(int16_t));
    project_range(&values, head * trunk->value_dim, trunk->value_dim);
}

/* From the rows' inputs to their heads' outputs. */
TARGET static void latent_attention(Batch *batch) {
    const Trunk *trunk = batch->trunk;
    const bool has_indexer = batch->layer->index_key.outputs;
    if (has_indexer) index_rows(batch);
    project(batch, &batch->layer->compress);
    for_each_row(batch, place_latent);
    if (has_indexer) choose_positions(batch);
    project(batch, &batch->layer->queries);
    trunk_spread(trunk, move_queries, batch, trunk->heads, projection_products(batch, &batch->layer->keys));
    trunk_spread(trunk, attend_to_latents, batch, batch->count * parts_of_a_row(batch), attention_products(batch));
    trunk_spread(trunk, expand_values, batch, trunk->heads, projection_products(batch, &batch->layer->values));
}
