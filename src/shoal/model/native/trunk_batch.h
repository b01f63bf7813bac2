/* A batch of rows on its way through a layer: its scratch memory, and its projections. */
#pragma once
#include <stdlib.h>

#include "trunk_floats.h"

#define BLOCK (TILE_PANELS * PANEL) /* outputs of a projection that one thread takes at a time */
#define TILE_QUERIES 8     /* of a run of rows attend together, so that the keys are read once for all */
#define TILE_HEADS 32      /* of one row attend to the latents together, at most */
#define RUN_TOKENS 256     /* of the latents are laid out as values at a time, */
#define VALUES_STEP (4 * MAX_RANK + CACHE_LINE) /* with so many bytes for each word of them */
#define READING_ROWS 5     /* reading a weight from memory takes as long as so many rows' products */
#define FLOAT_PRODUCTS 256 /* and the float steps of one value as long as so many products */

/* One thread's, for the queries of a tile. */
typedef struct {
    float *scores;      /* [queries, span] */
    float *page_scales; /* [span]: a scale of each position */
    float *scales, *totals; /* [queries] */
    int16_t *inputs;    /* [3 * queries, width or the tokens of a run] */
    int32_t *parts;     /* the same */
    double *sums;       /* [queries, width] */
    void *values;       /* [RUN_TOKENS / 2, VALUES_STEP] */
    int8_t *gathered, **pages; /* the chosen positions, in sparse attention */
} AttentionScratch;

typedef struct {
    const Trunk *trunk;
    const Layer *layer;
    const Row *rows;
    size_t count, span; /* span exceeds every position */
    int16_t *inputs;    /* of the next projection: [count, widest] */
    float input_scales[MAX_BATCH_ROWS];
    float *outputs;     /* of the last one: [count, widest] */
    float *vectors;     /* each thread's scratch for one row: [threads, widest] */
    int16_t *latents;   /* what each head has in the latent's space: [heads, rank + head_dim] a row */
    float *latent_scales; /* [count, heads, 2] */
    int16_t *index_queries; /* [count, index_heads, index_dim] */
    float *head_weights;    /* [count, index_heads] */
    int32_t *index_orders;  /* of the positions' scores: [count, span] */
    size_t tile_starts[MAX_BATCH_ROWS + 1], tiles;
    AttentionScratch attention[MAX_THREADS];
} Batch;

KERNEL float *outputs_of(const Batch *batch, size_t row) { return batch->outputs + row * batch->trunk->widest; }

KERNEL size_t key_width(const Trunk *trunk) { return trunk->rank + trunk->head_dim; }

KERNEL size_t latents_step(const Trunk *trunk) { return step_of_inputs(trunk->heads * key_width(trunk)); }

KERNEL size_t tile_rows(const Trunk *trunk) { return larger(1, TILE_QUERIES * trunk->kv_heads / trunk->heads); }

/* Hands out aligned parts of one allocation. With no memory yet, it only adds up their sizes. */
typedef struct {
    uintptr_t next;
} Arena;

KERNEL void *carve(Arena *arena, size_t count, size_t size) {
    const uintptr_t start = whole_parts(arena->next, CACHE_LINE) * CACHE_LINE;
    arena->next = start + count * size;
    return (void *)start;
}

TARGET static void lay_out(Batch *batch, Arena *arena) {
    const Trunk *trunk = batch->trunk;
    const size_t heads = trunk->rank ? batch->count * trunk->heads : 0;
    batch->inputs = carve(arena, batch->count * trunk->widest, sizeof(int16_t));
    batch->outputs = carve(arena, batch->count * trunk->widest, sizeof(float));
    batch->vectors = carve(arena, trunk->threads * trunk->widest, sizeof(float));
    batch->latents = carve(arena, trunk->rank ? batch->count * latents_step(trunk) : 0, sizeof(int16_t));
    batch->latent_scales = carve(arena, heads * 2, sizeof(float));
    batch->index_queries = carve(arena, batch->count * trunk->index_heads * trunk->index_dim, sizeof(int16_t));
    batch->head_weights = carve(arena, batch->count * trunk->index_heads, sizeof(float));
    batch->index_orders = carve(arena, trunk->chosen ? batch->count * batch->span : 0, sizeof(int32_t));

    const size_t span = attended(trunk, batch->span), pages = trunk->chosen ? whole_parts(span, PAGE_TOKENS) : 0;
    const size_t group = trunk->heads / trunk->kv_heads;
    const size_t rows = smaller(tile_rows(trunk), batch->count);
    const size_t queries = trunk->rank ? smaller(TILE_HEADS, group) : group * rows;
    const size_t width = trunk->rank ? larger(RUN_TOKENS, trunk->rank) : larger(PAGE_TOKENS, trunk->head_dim);
    for (AttentionScratch *s = batch->attention; s < batch->attention + trunk->threads; s++) {
        s->scores = carve(arena, queries * span, sizeof(float));
        s->page_scales = carve(arena, span, sizeof(float));
        s->scales = carve(arena, queries, sizeof(float));
        s->totals = carve(arena, queries, sizeof(float));
        s->inputs = carve(arena, 3 * queries * width, sizeof(int16_t));
        s->parts = carve(arena, 3 * queries * width, sizeof(int32_t));
        s->sums = carve(arena, queries * width, sizeof(double));
        s->values = carve(arena, trunk->rank ? RUN_TOKENS / 2 : 0, VALUES_STEP);
        s->gathered = carve(arena, pages, stretch_bytes(trunk));
        s->pages = carve(arena, pages, sizeof *s->pages);
    }
}

TARGET static bool open_batch(Batch *batch, const Trunk *trunk, const Row *rows, size_t count) {
    batch->trunk = trunk;
    batch->rows = rows;
    batch->count = count;
    batch->span = 0;
    for (size_t row = 0; row < count; row++) {
        batch->span = larger(batch->span, whole_panels(rows[row].position + 1));
    }
    Arena measure = {0};
    lay_out(batch, &measure);
    void *memory = trunk_scratch(measure.next + CACHE_LINE);
    lay_out(batch, &(Arena){(uintptr_t)memory});
    return memory != NULL;
}

/* All that one row needs between two projections. */
typedef void (*RowWork)(Batch *batch, size_t row, float *vector);

typedef struct {
    Batch *batch;
    RowWork work;
} RowTask;

static void work_on_row(const void *argument, size_t row, size_t thread) {
    const RowTask *task = argument;
    task->work(task->batch, row, task->batch->vectors + thread * task->batch->trunk->widest);
}

KERNEL void for_each_row(Batch *batch, RowWork work) {
    const size_t products = batch->count * batch->trunk->hidden * FLOAT_PRODUCTS;
    trunk_spread(batch->trunk, work_on_row, &(RowTask){batch, work}, batch->count, products);
}

/* Makes x the row's input to the next projection, and leaves rot(x) in its place. */
TARGET static void set_input(Batch *batch, size_t row, float *x, size_t n) {
    shoal_rot(x, x, n);
    batch->input_scales[row] = shoal_quant_i16(x, batch->inputs + row * batch->trunk->widest, n, 16);
}

TARGET static void set_normed_input(Batch *batch, size_t row, const float *x, const float *weight, float *vector) {
    rms_norm(x, weight, batch->trunk->norm_epsilon, vector, batch->trunk->hidden);
    set_input(batch, row, vector, batch->trunk->hidden);
}

KERNEL size_t projection_products(const Batch *batch, const Linear *linear) {
    return (READING_ROWS + batch->count) * linear->outputs * linear->inputs;
}

TARGET static void project_block(const void *task, size_t block, size_t thread) {
    Projection part = *(const Projection *)task;
    const size_t first = block * BLOCK;
    part.outputs += first;
    project_range(&part, first, smaller(BLOCK, part.linear->outputs - first));
}

TARGET static void project_into(Batch *batch, const Linear *linear, float *outputs, size_t output_step) {
    const Projection task = {linear, batch->count, batch->inputs, batch->trunk->widest, batch->input_scales, 1,
                            outputs, output_step};
    const size_t products = projection_products(batch, linear);
    trunk_spread(batch->trunk, project_block, &task, whole_parts(linear->outputs, BLOCK), products);
}

KERNEL void project(Batch *batch, const Linear *linear) {
    project_into(batch, linear, batch->outputs, batch->trunk->widest);
}
