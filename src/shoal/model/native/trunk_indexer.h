/* Sparse attention's indexer, as in indexer.py. A row's choice of positions follows its hidden state. */
#pragma once
#include "trunk_pages.h"

#define KEY_NORM_EPSILON 1e-6f
#define SCORED_TOKENS 1024 /* of one row are scored by one thread at a time, */
#define SCORING_HEADS 32   /* for so many heads at once */

KERNEL float *choice_of(const Trunk *trunk, const Row *row) { return row->hidden + trunk->hidden; }

KERNEL bool has_to_choose(const Trunk *trunk, const Row *row) { return row->position >= trunk->chosen; }

KERNEL Stretches index_of(const Batch *batch, const Row *row) {
    const size_t offset = batch->layer->index_offset;
    return (Stretches){row->pages, offset, offset + PAGE_TOKENS * batch->trunk->index_dim, row->position + 1};
}

KERNEL void turn_for_index(const Trunk *trunk, const Row *row, float *x) {
    rope(x, trunk->rope + row->position * trunk->rope_dim, trunk->rope_dim);
    shoal_rot(x, x, trunk->index_dim);
}

/* Stores the row's key, and keeps its heads' weights. */
TARGET static void place_index_key(Batch *batch, size_t index, float *vector) {
    const Trunk *trunk = batch->trunk;
    const size_t width = trunk->index_dim;
    float *key = outputs_of(batch, index);
    int8_t whole[MAX_HEAD_DIM];
    memcpy(batch->head_weights + index * trunk->index_heads, key + width, trunk->index_heads * sizeof(float));
    rms_norm(key, batch->layer->index_norm, KEY_NORM_EPSILON, key, width);
    for (size_t i = 0; i < width; i++) key[i] += batch->layer->index_bias[i];
    turn_for_index(trunk, &batch->rows[index], key);
    const float scale = shoal_quant_i8(key, whole, width);
    store_key(index_of(batch, &batch->rows[index]), whole, width, scale, 0);
}

/* Makes whole numbers of the row's queries, and of its heads' weights. */
TARGET static void place_index_queries(Batch *batch, size_t index, float *vector) {
    const Trunk *trunk = batch->trunk;
    const size_t heads = trunk->index_heads, width = trunk->index_dim;
    float *weights = batch->head_weights + index * heads;
    int16_t whole[MAX_HEADS];
    if (!has_to_choose(trunk, &batch->rows[index])) return;
    for (size_t head = 0; head < heads; head++) {
        float *query = outputs_of(batch, index) + head * width;
        turn_for_index(trunk, &batch->rows[index], query);
        weights[head] *= shoal_quant_i16(query, batch->index_queries + (index * heads + head) * width, width, 8);
    }
    shoal_quant_i16(weights, whole, heads, 16);
    for (size_t head = 0; head < heads; head++) weights[head] = whole[head];
}

/* The rows take turns at each stretch of positions, so that a prompt's keys stay in the CPU's cache. */
TARGET static void score_positions(const void *task, size_t part, size_t thread) {
    const Batch *batch = task;
    const Trunk *trunk = batch->trunk;
    const size_t row = part % batch->count, first = part / batch->count * SCORED_TOKENS;
    const size_t heads = trunk->index_heads, width = trunk->index_dim;
    const Stretches s = index_of(batch, &batch->rows[row]);
    _Alignas(CACHE_LINE) int32_t products[SCORING_HEADS * PAGE_TOKENS];
    if (!has_to_choose(trunk, &batch->rows[row])) return;
    for (size_t start = first; start < smaller(s.end, first + SCORED_TOKENS); start += PAGE_TOKENS) {
        const size_t slots = slots_at(s, start);
        double sums[PAGE_TOKENS] = {0}; /* each holds its sum exactly */
        prefetch_next_scales(s, start);
        if (slots < PAGE_TOKENS) memset(products, 0, sizeof products);
        for (size_t head = 0; head < heads; head += SCORING_HEADS) {
            const size_t count = smaller(SCORING_HEADS, heads - head), at = row * heads + head;
            multiply_keys(s, start, width, 0, width, batch->index_queries + at * width, count, products);
            for (size_t query = 0; query < count; query++) {
                const int32_t *own = products + query * PAGE_TOKENS;
                const double weight = batch->head_weights[at + query];
                for (size_t i = 0; i < PAGE_TOKENS; i++) sums[i] += (own[i] > 0 ? own[i] : 0) * weight;
            }
        }
        const float *scales = scales_at(s, start);
        int32_t *restrict orders = batch->index_orders + row * batch->span + start;
        for (size_t i = 0; i < slots; i++) orders[i] = order_of((float)sums[i] * scales[i]);
    }
}

KERNEL size_t count_from(const int32_t *orders, size_t n, int32_t least) {
    uint32_t count = 0;
    for (size_t i = 0; i < n; i++) count += orders[i] >= least;
    return count;
}

/* Finds the lowest chosen score by bisection. It chooses exactly so many, whatever the scores are. */
TARGET static void choose_row(Batch *batch, size_t index, float *vector) {
    const Trunk *trunk = batch->trunk;
    const Row *row = &batch->rows[index];
    const int32_t *orders = batch->index_orders + index * batch->span;
    const size_t end = row->position + 1;
    if (!has_to_choose(trunk, row)) return;
    int64_t lowest = INT32_MIN;
    size_t above = 0;
    for (int64_t step = 1ll << 31; step; step /= 2) {
        const size_t count = count_from(orders, end, (int32_t)(lowest + step));
        if (count >= trunk->chosen) lowest += step;
        else above = count;
    }
    float *choice = choice_of(trunk, row);
    for (size_t i = 0, taken = 0, ties = trunk->chosen - above; taken < trunk->chosen; i++) {
        const bool is_tie = orders[i] == lowest && ties;
        choice[taken] = (float)(int32_t)i;
        taken += orders[i] > lowest || is_tie;
        ties -= is_tie;
    }
}

/* From the rows' inputs. */
TARGET static void index_rows(Batch *batch) {
    project(batch, &batch->layer->index_key);
    for_each_row(batch, place_index_key);
}

/* From the rows' compressed queries, which are the inputs by now. */
TARGET static void choose_positions(Batch *batch) {
    const Trunk *trunk = batch->trunk;
    size_t positions = 0;
    for (const Row *row = batch->rows; row < batch->rows + batch->count; row++) {
        positions += has_to_choose(trunk, row) ? row->position : 0;
    }
    if (!positions) return;
    project(batch, &batch->layer->index_queries);
    for_each_row(batch, place_index_queries);
    trunk_spread(trunk, score_positions, batch, batch->count * whole_parts(batch->span, SCORED_TOKENS),
                 positions * trunk->index_heads * trunk->index_dim);
    for_each_row(batch, choose_row);
}

/* ---- The chosen positions. Pages hold each token's key in one piece, so that no other's is read. ---- */

KERNEL int8_t *whole_key_at(Stretches s, size_t position, size_t width) {
    return keys_at(s, position) + position % PAGE_TOKENS * width;
}

KERNEL void store_whole_key(Stretches s, const int8_t *key, size_t width, float scale, float other_scale) {
    memcpy(whole_key_at(s, s.end - 1, width), key, width);
    store_scales(s, scale, other_scale);
}

/* The last, beyond their end. The state of an abandoned pass may hold anything. */
KERNEL size_t chosen_position(const Trunk *trunk, const Row *row, size_t rank) {
    if (!has_to_choose(trunk, row)) return smaller(rank, row->position);
    const float position = choice_of(trunk, row)[smaller(rank, trunk->chosen - 1)];
    return position >= 0 && position <= (float)row->position ? (size_t)position : 0;
}

KERNEL void lay_out_as_panel(const int8_t *const *keys, size_t width, int8_t *restrict panel) {
#pragma GCC ivdep
    for (size_t pair = 0; pair < width / 2; pair++) {
        UNROLLED for (size_t i = 0; i < PANEL; i++) {
            int16_t both;
            memcpy(&both, keys[i] + 2 * pair, sizeof both);
            memcpy(panel + (pair * PANEL + i) * sizeof both, &both, sizeof both);
        }
    }
}

/* Copies what the row attends to into the thread's own pages, laid out as dense attention has them. */
TARGET static Stretches gather_chosen(const Batch *batch, const Row *row, const AttentionScratch *scratch) {
    const Trunk *trunk = batch->trunk;
    const size_t width = key_width(trunk);
    const Stretches from = stretches_of(batch, row, 0);
    const Stretches to = {scratch->pages, 0, PAGE_TOKENS * width, attended(trunk, from.end)};
    for (size_t start = 0; start < to.end; start += PAGE_TOKENS) {
        scratch->pages[start / PAGE_TOKENS] = scratch->gathered + start / PAGE_TOKENS * stretch_bytes(trunk);
    }
    for (size_t start = 0; start < to.end; start += PANEL) {
        const int8_t *keys[PANEL];
        float *scales = scales_at(to, start) + start % PAGE_TOKENS;
        for (size_t i = 0; i < PANEL; i++) {
            const size_t position = chosen_position(trunk, row, start + i);
            prefetch(whole_key_at(from, chosen_position(trunk, row, start + PANEL + i), width), width);
            keys[i] = whole_key_at(from, position, width);
            scales[i] = scales_at(from, position)[position % PAGE_TOKENS];
            scales[PAGE_TOKENS + i] = scales_at(from, position)[PAGE_TOKENS + position % PAGE_TOKENS];
        }
        lay_out_as_panel(keys, width, keys_at(to, start) + start % PAGE_TOKENS * width);
    }
    return to;
}
