/* Attention's two products over a sequence's pages. See kv_cache.py for the layout. */
#pragma once
#include "trunk_batch.h"

#define ATTENTION_BITS 22
#define HALF_BITS 11   /* an attention weight is multiplied in two halves, each an int16 */
#define EXACT_PAGES 64 /* the products of so many pages' halves and values fit int32 */

/* One layer's and head's part of the first `end` positions of a sequence. */
typedef struct {
    int8_t *const *pages;
    size_t offset, scales_offset, end;
} Stretches;

KERNEL Stretches stretches_of(const Batch *batch, const Row *row, size_t head) {
    const Trunk *trunk = batch->trunk;
    const size_t size = stretch_bytes(trunk), layer = (size_t)(batch->layer - trunk->layers);
    const size_t offset = (layer * trunk->kv_heads + head) * size;
    return (Stretches){row->pages, offset, offset + size - 2 * PAGE_TOKENS * sizeof(float), row->position + 1};
}

/* These take the position at which a page starts. */
KERNEL int8_t *keys_at(Stretches s, size_t start) { return s.pages[start / PAGE_TOKENS] + s.offset; }

KERNEL float *scales_at(Stretches s, size_t start) {
    return (float *)(s.pages[start / PAGE_TOKENS] + s.scales_offset);
}

KERNEL size_t slots_at(Stretches s, size_t start) { return whole_panels(smaller(PAGE_TOKENS, s.end - start)); }

KERNEL ptrdiff_t to_next_page(Stretches s, size_t start) {
    const size_t next = smaller(start + PAGE_TOKENS, s.end - 1);
    return (ptrdiff_t)((uintptr_t)keys_at(s, next) - (uintptr_t)keys_at(s, start));
}

/* Stores the key of the last position, and its two scales. */
KERNEL void store_key(Stretches s, const int8_t *key, size_t width, float scale, float other_scale) {
    const size_t slot = (s.end - 1) % PAGE_TOKENS;
    int8_t *keys = keys_at(s, s.end - 1) + slot / PANEL * PANEL * width + slot % PANEL * 2;
    for (size_t i = 0; i < width; i += 2) memcpy(keys + i * PANEL, key + i, 2);
    scales_at(s, s.end - 1)[slot] = scale;
    scales_at(s, s.end - 1)[PAGE_TOKENS + slot] = other_scale;
}

/* products[query][slot], of `count` of the values of a page's keys, from `first` on. */
KERNEL void multiply_keys(Stretches s, size_t start, size_t width, size_t first, size_t count,
                          const int16_t *queries, size_t rows, int32_t *products) {
    multiply(&(Product){.weights = keys_at(s, start) + first * PANEL,
                        .panels = slots_at(s, start) / PANEL, .panel_step = PANEL * width,
                        .pairs = count / 2, .pair_step = 2 * PANEL, .ahead = to_next_page(s, start),
                        .inputs = queries + first, .rows = rows, .input_step = width,
                        .sums = products, .sums_step = PAGE_TOKENS});
}

/* Adds a page's values, [slots / 2, width, 2], to each query's sums. Their weights are rint(score * scale). */
KERNEL void sum_values(Stretches s, size_t start, const int8_t *values, ptrdiff_t ahead, size_t width,
                       const AttentionScratch *scratch, size_t queries, size_t span) {
    const size_t slots = slots_at(s, start), page = start / PAGE_TOKENS;
    for (size_t query = 0; query < queries; query++) {
        const float *weights = scratch->scores + query * span + start, scale = scratch->scales[query];
        int16_t *restrict high = scratch->inputs + 2 * query * PAGE_TOKENS, *restrict low = high + PAGE_TOKENS;
        for (size_t i = 0; i < slots; i++) {
            const int32_t whole = shoal_rint(weights[i] * scale);
            high[i] = (int16_t)(whole >> HALF_BITS);
            low[i] = (int16_t)(whole & ((1 << HALF_BITS) - 1));
        }
    }
    multiply(&(Product){.weights = values, .panels = width / PANEL, .panel_step = 2 * PANEL,
                        .pairs = slots / 2, .pair_step = 2 * width, .ahead = ahead,
                        .inputs = scratch->inputs, .rows = 2 * queries, .input_step = PAGE_TOKENS,
                        .sums = scratch->parts, .sums_step = width, .adds = page % EXACT_PAGES});
    if ((page + 1) % EXACT_PAGES && start + PAGE_TOKENS < s.end) return;
    for (size_t query = 0; query < queries; query++) {
        const int32_t *high = scratch->parts + 2 * query * width, *low = high + width;
        double *sums = scratch->sums + query * width;
        for (size_t i = 0; i < width; i++) {
            sums[i] = (page < EXACT_PAGES ? 0 : sums[i]) + (double)high[i] * (1 << HALF_BITS) + low[i];
        }
    }
}

/* What attention costs a batch, in products of a projection. */
KERNEL size_t attention_products(const Batch *batch) {
    size_t positions = 0;
    for (size_t row = 0; row < batch->count; row++) positions += batch->rows[row].position + 1;
    return positions * products_a_position(batch->trunk);
}
