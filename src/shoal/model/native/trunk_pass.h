/* A batch of rows through one layer, or through the head. Compiled once for each instruction set. */
#pragma once
#include <stdlib.h>

#include "trunk_attention.h"

#define MAX_HIDDEN 0x1p40f
#define ATTENTION_COST 8 /* of a cached value for one query, in products of a projection */
#define MAX_PREFETCH_BYTES (128 << 10)
#define BLOCK (16 * PANEL) /* outputs of a projection that one thread takes at a time */
#define NARROW_HEAD 16     /* built in as a constant, since general loops crawl over so few values */

typedef struct {
    const Trunk *trunk;
    const Row *rows;
    size_t count;
    const Linear *linear;               /* the projection in hand, */
    int16_t *inputs;                    /* its inputs, [count, linear->inputs], */
    float input_scales[MAX_BATCH_ROWS]; /* their scales, */
    float *outputs[MAX_BATCH_ROWS];     /* and its outputs */
    float *vector;                      /* scratch for one row */
    double *sums;                       /* scratch for each thread: [count, BLOCK] */
    AttentionScratch attention[MAX_THREADS];
} Batch;

/* Hands out aligned parts of one allocation. With no memory yet, it only adds up their sizes. */
typedef struct {
    uintptr_t next;
} Arena;

KERNEL void *carve(Arena *arena, size_t count, size_t size) {
    const uintptr_t start = (arena->next + CACHE_LINE - 1) / CACHE_LINE * CACHE_LINE;
    arena->next = start + count * size;
    return (void *)start;
}

TARGET static void lay_out(Batch *batch, Arena *arena, size_t outputs, size_t span) {
    const Trunk *trunk = batch->trunk;
    const size_t group = trunk->heads / trunk->kv_heads;
    const size_t inputs = larger(trunk->hidden, trunk->heads * trunk->head_dim);
    batch->inputs = carve(arena, batch->count * inputs, sizeof(int16_t));
    batch->vector = carve(arena, larger(inputs, trunk->experts), sizeof(float));
    batch->sums = carve(arena, trunk->threads * batch->count * BLOCK, sizeof(double));
    for (size_t row = 0; row < batch->count; row++)
        batch->outputs[row] = carve(arena, outputs, sizeof(float));
    for (size_t thread = 0; thread < trunk->threads; thread++) {
        AttentionScratch *scratch = &batch->attention[thread];
        scratch->sums = carve(arena, 2 * group * span, sizeof(double));
        scratch->inputs = carve(arena, 2 * group * span, sizeof(int16_t));
        scratch->scores = carve(arena, span, sizeof(float));
        scratch->scales = carve(arena, group, sizeof(float));
        scratch->totals = carve(arena, group, sizeof(float));
    }
}

/* Returns the memory to free, or NULL. */
TARGET static void *allocate(Batch *batch, size_t outputs, size_t span) {
    Arena measure = {0};
    lay_out(batch, &measure, outputs, span);
    void *memory = malloc(measure.next + CACHE_LINE);
    lay_out(batch, &(Arena){(uintptr_t)memory}, outputs, span);
    return memory;
}

TARGET static void project_block(const void *job, size_t block, size_t thread) {
    const Batch *batch = job;
    const Linear *linear = batch->linear;
    const size_t first = block * BLOCK, count = smaller(BLOCK, linear->outputs - first);
    double *sums = batch->sums + thread * batch->count * BLOCK;
    multiply((Product){.weights = linear->panels + first * linear->inputs,
                       .panels = whole_panels(count) / PANEL, .panel_step = PANEL * linear->inputs,
                       .pairs = linear->inputs / 2, .pair_step = 2 * PANEL,
                       .inputs = batch->inputs, .rows = batch->count, .input_step = linear->inputs,
                       .sums = sums, .sums_step = BLOCK});
    const float *scales = linear->scales + first, *bias = linear->bias + first;
    for (size_t row = 0; row < batch->count; row++, sums += BLOCK) {
        float *restrict out = batch->outputs[row] + first;
        const float scale = batch->input_scales[row];
        for (size_t i = 0; i < count; i++) out[i] = (float)sums[i] * scales[i] * scale + bias[i];
    }
}

TARGET static void project(Batch *batch, const Linear *linear) {
    const size_t blocks = (linear->outputs + BLOCK - 1) / BLOCK;
    batch->linear = linear;
    trunk_spread(batch->trunk, project_block, batch, blocks, batch->count * linear->outputs * linear->inputs);
}

/* Makes x the row's input to the next projection, and leaves rot(x) in `vector`. */
TARGET static void set_input(Batch *batch, size_t row, const float *x, size_t n) {
    shoal_rot(x, batch->vector, n);
    batch->input_scales[row] = shoal_quant_i16(batch->vector, batch->inputs + row * n, n, 16);
}

TARGET static void set_normed_input(Batch *batch, size_t row, const float *x, const float *weight) {
    rms_norm(x, weight, batch->trunk->norm_epsilon, batch->vector, batch->trunk->hidden);
    set_input(batch, row, batch->vector, batch->trunk->hidden);
}

KERNEL void add_experts(const Row *row, const float *scale, float *out, size_t n) {
    const float *hidden = row->hidden;
    const char *bytes = row->mixed;
    for (size_t i = 0; i < n; i++) {
        float mixed;
        memcpy(&mixed, bytes + i * sizeof mixed, sizeof mixed);
        out[i] = shoal_clip(hidden[i] + mixed * scale[i], MAX_HIDDEN);
    }
}

/* A head's rows follow each other, so that a prompt's keys stay in the CPU's cache. */
TARGET static void attend_part(const void *job, size_t part, size_t thread) {
    const Batch *batch = job;
    const Trunk *trunk = batch->trunk;
    const size_t row = part % batch->count, head = part / batch->count;
    const AttentionScratch scratch = batch->attention[thread];
    if (trunk->head_dim == NARROW_HEAD) {
        attend(trunk, &batch->rows[row], head, batch->outputs[row], scratch, NARROW_HEAD);
    } else {
        attend(trunk, &batch->rows[row], head, batch->outputs[row], scratch, trunk->head_dim);
    }
}

/* Adds attention's output to each row's hidden state. Their inputs are set. */
TARGET static void run_attention(Batch *batch, const Layer *layer) {
    const Trunk *trunk = batch->trunk;
    size_t positions = 0;
    project(batch, &layer->qkv);
    for (size_t row = 0; row < batch->count; row++) {
        positions += batch->rows[row].position + 1;
        if (trunk->head_dim == NARROW_HEAD) {
            place_heads(trunk, layer, &batch->rows[row], batch->outputs[row], NARROW_HEAD);
        } else {
            place_heads(trunk, layer, &batch->rows[row], batch->outputs[row], trunk->head_dim);
        }
    }
    const size_t products = positions * layer->output.inputs * ATTENTION_COST;
    trunk_spread(trunk, attend_part, batch, batch->count * trunk->kv_heads, products);
    for (size_t row = 0; row < batch->count; row++) {
        set_input(batch, row, batch->outputs[row], layer->output.inputs);
    }
    project(batch, &layer->output);
    for (size_t row = 0; row < batch->count; row++) {
        float *hidden = batch->rows[row].hidden;
        for (size_t i = 0; i < trunk->hidden; i++) hidden[i] += batch->outputs[row][i];
    }
}

/* Writes the count and the (expert, gate) pairs of a row. */
TARGET static void write_picks(const Trunk *trunk, float *scores, void *scratch, char *out) {
    const uint16_t count = (uint16_t)trunk->top_k;
    uint16_t experts[MAX_TOP_K];
    float chosen[MAX_TOP_K];
    top_k(scores, scratch, trunk->experts, experts, count);
    for (size_t i = 0; i < count; i++) chosen[i] = scores[experts[i]];
    float total = softmax_weights(trunk->exp, chosen, count);
    if (!trunk->renormalize_gates) total = softmax_weights(trunk->exp, scores, trunk->experts);
    memcpy(out, &count, 2);
    for (size_t i = 0; i < count; i++) {
        const float gate = chosen[i] / total;
        memcpy(out + 2 + 6 * i, &experts[i], 2);
        memcpy(out + 4 + 6 * i, &gate, 4);
    }
}

TARGET static void run_router(Batch *batch, const Layer *layer) {
    const Trunk *trunk = batch->trunk;
    for (size_t row = 0; row < batch->count; row++) {
        char *out = batch->rows[row].out;
        set_normed_input(batch, row, batch->rows[row].hidden, layer->experts_norm);
        const float scale = shoal_quant_i8(batch->vector, (int8_t *)out + 4, trunk->hidden);
        memcpy(out, &scale, 4);
    }
    project(batch, &layer->router);
    for (size_t row = 0; row < batch->count; row++) {
        write_picks(trunk, batch->outputs[row], batch->vector, batch->rows[row].out + 4 + trunk->hidden);
    }
}

TARGET static bool advance(const Trunk *trunk, size_t layer_index, const Row *rows, size_t count) {
    const Layer *layer = &trunk->layers[layer_index];
    /* With many chats, each one's keys are far from the CPU. Fetch a short context during the projection. */
    if (count == 1 && trunk->kv_heads * head_bytes(trunk, rows->position) <= MAX_PREFETCH_BYTES) {
        for (size_t head = 0; head < trunk->kv_heads; head++) prefetch_head(trunk, rows, head);
    }
    size_t span = trunk->head_dim;
    for (size_t row = 0; row < count; row++) span = larger(span, whole_panels(rows[row].position + 1));
    Batch batch;
    batch.trunk = trunk, batch.rows = rows, batch.count = count;
    void *memory = allocate(&batch, larger(layer->qkv.outputs, larger(trunk->hidden, trunk->experts)), span);
    if (!memory) return false;

    for (size_t row = 0; row < count; row++) {
        if (layer_index) add_experts(&rows[row], layer[-1].experts_scale, rows[row].hidden, trunk->hidden);
        set_normed_input(&batch, row, rows[row].hidden, layer->attention_norm);
    }
    run_attention(&batch, layer);
    run_router(&batch, layer);
    free(memory);
    return true;
}

TARGET static bool logits(const Trunk *trunk, const Row *rows, size_t count) {
    Batch batch;
    batch.trunk = trunk, batch.rows = rows, batch.count = count;
    void *memory = allocate(&batch, 0, 0);
    if (!memory) return false;
    for (size_t row = 0; row < count; row++) {
        batch.outputs[row] = (float *)rows[row].out;
        add_experts(&rows[row], trunk->layers[trunk->layer_count - 1].experts_scale, batch.vector,
                    trunk->hidden);
        set_normed_input(&batch, row, batch.vector, trunk->norm);
    }
    project(&batch, &trunk->head);
    free(memory);
    return true;
}
