/* Attention's two products over a sequence's pages. See kv_cache.py for the layout. */
#pragma once
#include "trunk_batch.h"

#define ATTENTION_BITS 22
#define HALF_BITS 11      /* an attention weight is multiplied as two int16 halves, or as three bytes */
#define EXACT_TOKENS 4096 /* the products of so many of those with values fit int32 */

/* One layer's and head's part of the first `end` positions of a sequence. */
typedef struct {
    int8_t *const *pages;
    size_t offset, scales_offset, end;
} Stretches;

KERNEL Stretches stretches_of(const Batch *batch, const Row *row, size_t head) {
    const Trunk *trunk = batch->trunk;
    const size_t size = stretch_bytes(trunk), offset = batch->layer->cache_offset + head * size;
    return (Stretches){row->pages, offset, offset + size - 2 * PAGE_TOKENS * sizeof(float), row->position + 1};
}

/* These take the position at which a page starts, though the first two take any of its positions. */
KERNEL int8_t *keys_at(Stretches s, size_t start) { return s.pages[start / PAGE_TOKENS] + s.offset; }

KERNEL float *scales_at(Stretches s, size_t start) {
    return (float *)(s.pages[start / PAGE_TOKENS] + s.scales_offset);
}

KERNEL size_t slots_at(Stretches s, size_t start) { return whole_panels(smaller(PAGE_TOKENS, s.end - start)); }

KERNEL ptrdiff_t to_next_page(Stretches s, size_t start) {
    const size_t next = smaller(start + PAGE_TOKENS, s.end - 1);
    return (ptrdiff_t)((uintptr_t)keys_at(s, next) - (uintptr_t)keys_at(s, start));
}

KERNEL void prefetch_next_scales(Stretches s, size_t start) {
    prefetch((void *)((uintptr_t)scales_at(s, start) + to_next_page(s, start)), 2 * PAGE_TOKENS * sizeof(float));
}

KERNEL void store_scales(Stretches s, float scale, float other_scale) {
    float *scales = scales_at(s, s.end - 1) + (s.end - 1) % PAGE_TOKENS;
    scales[0] = scale;
    scales[PAGE_TOKENS] = other_scale;
}

/* Stores the key of the last position, and its two scales. */
KERNEL void store_key(Stretches s, const int8_t *key, size_t width, float scale, float other_scale) {
    const size_t slot = (s.end - 1) % PAGE_TOKENS;
    int8_t *keys = keys_at(s, s.end - 1) + slot / PANEL * PANEL * width + slot % PANEL * 2;
    for (size_t i = 0; i < width; i += 2) memcpy(keys + i * PANEL, key + i, 2);
    store_scales(s, scale, other_scale);
}

/* products[query][slot], of `count` of the values of a page's keys, from `first` on. */
KERNEL void multiply_keys(Stretches s, size_t start, size_t width, size_t first, size_t count,
                          const int16_t *queries, size_t rows, int32_t *products) {
    multiply(&(Product){.weights = keys_at(s, start) + first * PANEL,
                        .panels = slots_at(s, start) / PANEL, .panel_step = PANEL * width,
                        .words = count / 2, .word_step = 2 * PANEL, .ahead = to_next_page(s, start),
                        .inputs = queries + first, .rows = rows, .input_step = width,
                        .sums = products, .sums_step = PAGE_TOKENS});
}

/* The values of a run of positions: [tokens / 2, width, 2], or [tokens / 4, width, 4] to meet bytes. */
typedef struct {
    const int8_t *words;
    size_t word_step;
    ptrdiff_t ahead;
    size_t tokens, width; /* the last run may have fewer tokens */
    bool meet_bytes;
} Values;

/* Writes the digits of rint(weight * scale), the lowest first, as rows of inputs. */
KERNEL void split_weights(const float *restrict weights, float scale, size_t count, int16_t *restrict digits,
                          size_t step, bool into_bytes) {
    for (size_t i = 0; i < count; i++) {
        const int32_t whole = shoal_rint(weights[i] * scale);
        if (into_bytes) {
            for (size_t d = 0; d < 3; d++) ((uint8_t *)(digits + d * step))[i] = (uint8_t)(whole >> 8 * d);
        } else {
            digits[i] = (int16_t)(whole & ((1 << HALF_BITS) - 1));
            digits[step + i] = (int16_t)(whole >> HALF_BITS);
        }
    }
}

/* Adds the values from `start` on to each query's sums. Their weights are rint(score * scale). */
KERNEL void sum_values(Values values, size_t start, const AttentionScratch *scratch, size_t queries, size_t span) {
    const size_t digits = values.meet_bytes ? 3 : 2, word_tokens = values.meet_bytes ? 4 : 2;
    const size_t slots = smaller(values.tokens, span - start), width = values.width;
    const size_t step = 2 * values.tokens / word_tokens;
    for (size_t query = 0; query < queries; query++) {
        split_weights(scratch->scores + query * span + start, scratch->scales[query], slots,
                      scratch->inputs + digits * query * step, step, values.meet_bytes);
    }
    const Product product = {.weights = values.words, .panels = width / PANEL, .panel_step = word_tokens * PANEL,
                             .words = slots / word_tokens, .word_step = values.word_step, .ahead = values.ahead,
                             .inputs = scratch->inputs, .rows = digits * queries, .input_step = step,
                             .sums = scratch->parts, .sums_step = width, .adds = start % EXACT_TOKENS};
    (values.meet_bytes ? multiply_bytes : multiply)(&product);
    if ((start + slots) % EXACT_TOKENS && start + slots < span) return;
    const double base = values.meet_bytes ? 1 << 8 : 1 << HALF_BITS;
    for (size_t query = 0; query < queries; query++) {
        const int32_t *parts = scratch->parts + digits * query * width;
        double *sums = scratch->sums + query * width;
        for (size_t i = 0; i < width; i++) {
            double sum = parts[(digits - 1) * width + i];
            for (size_t d = digits - 1; d--;) sum = sum * base + parts[d * width + i];
            sums[i] = start < EXACT_TOKENS ? sum : sums[i] + sum;
        }
    }
}

/* What attention costs a batch, in products of a projection. */
KERNEL size_t attention_products(const Batch *batch) {
    size_t positions = 0;
    for (size_t row = 0; row < batch->count; row++) positions += attended(batch->trunk, batch->rows[row].position + 1);
    return positions * products_a_position(batch->trunk);
}
