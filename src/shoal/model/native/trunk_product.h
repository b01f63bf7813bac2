/* The one integer product behind projections, attention scores and attention's sum of values.
 *
 * The including file defines TARGET; `Lanes`, 16 int32 sums; TILE_LANES, how many of those fit the
 * registers; `load_lanes` and `store_lanes`; `load_pairs` and `multiply_add`, which multiply two inputs into
 * 16 outputs; and `look_up`, which reads 16 entries of a table. */
#pragma once
#include <string.h>

#include "trunk.h"

#define KERNEL TARGET SHOAL_INLINE
#define TILE_SIDE 4
#define EXACT_PAIRS 256 /* so many pairs of int8 x int16 products fit int32 */

/* sums[row][output] = inputs[row] . weights[output], or that much more. The sums must fit int32. */
typedef struct {
    const int8_t *weights;
    size_t panels, panel_step, pairs, pair_step; /* the steps are in bytes */
    ptrdiff_t ahead;                             /* from these weights to those that are needed next */
    const int16_t *inputs;
    size_t rows, input_step;
    int32_t *sums;
    size_t sums_step;
    bool adds;
} Product;

/* `panels` and `rows` are constants where this is inlined, so the sums stay in registers. */
KERNEL void multiply_tile(const Product *p, size_t panel, size_t row, size_t panels, size_t rows) {
    const int8_t *weights = p->weights + panel * p->panel_step;
    const int16_t *inputs = p->inputs + row * p->input_step;
    int32_t *sums = p->sums + row * p->sums_step + panel * PANEL;
    const size_t sums_step = p->sums_step;
    Lanes lanes[TILE_SIDE * TILE_SIDE];
#pragma GCC unroll 16
    for (size_t at = 0; at < rows * panels; at++) {
        lanes[at] = p->adds ? load_lanes(sums + at / panels * sums_step + at % panels * PANEL) : (Lanes){0};
    }
    for (size_t pair = 0; pair < p->pairs; pair++) {
#pragma GCC unroll 4
        for (size_t i = 0; i < panels; i++) {
            const int8_t *at = weights + i * p->panel_step + pair * p->pair_step;
            const Pairs loaded = load_pairs(at);
            __builtin_prefetch((const void *)((uintptr_t)at + p->ahead), 0, 2);
#pragma GCC unroll 4
            for (size_t r = 0; r < rows; r++) {
                Lanes *lane = &lanes[r * panels + i];
                *lane = multiply_add(*lane, loaded, inputs + r * p->input_step + 2 * pair);
            }
        }
    }
#pragma GCC unroll 16
    for (size_t at = 0; at < rows * panels; at++) {
        store_lanes(sums + at / panels * sums_step + at % panels * PANEL, lanes[at]);
    }
}

KERNEL void multiply_rows(const Product *p, size_t panel, size_t panels, size_t row, size_t rows) {
    const size_t wide = smaller(TILE_SIDE, TILE_LANES / rows), end = panel + panels;
    for (; panel + wide <= end; panel += wide) multiply_tile(p, panel, row, wide, rows);
    for (; panel < end; panel++) multiply_tile(p, panel, row, 1, rows);
}

/* Every row meets a few panels while those are in the CPU's cache, so the weights are read once. */
TARGET __attribute__((noinline)) static void multiply(const Product *p) {
    for (size_t panel = 0; panel < p->panels; panel += TILE_SIDE) {
        const size_t panels = smaller(TILE_SIDE, p->panels - panel);
        size_t row = 0;
        for (; row + 4 <= p->rows; row += 4) multiply_rows(p, panel, panels, row, 4);
        for (; row + 2 <= p->rows; row += 2) multiply_rows(p, panel, panels, row, 2);
        for (; row < p->rows; row++) multiply_rows(p, panel, panels, row, 1);
    }
}

/* Rows of 16-bit inputs, each with a scale, and where their outputs go. */
typedef struct {
    const Linear *linear;
    size_t rows;
    const int16_t *inputs;
    size_t input_step;
    const float *scales;
    size_t scale_step;
    float *outputs;
    size_t output_step;
} Projection;

/* Gives `count` of the linear's outputs, from `first` on, as the first of the projection's. */
TARGET static void project_range(const Projection *job, size_t first, size_t count) {
    enum { WIDTH = TILE_SIDE * PANEL };
    const Linear *linear = job->linear;
    const size_t pairs = linear->inputs / 2;
    int32_t parts[MAX_BATCH_ROWS * WIDTH];
    double sums[MAX_BATCH_ROWS * WIDTH]; /* each holds its sum exactly */
    for (size_t done = 0; done < count; done += WIDTH) {
        const size_t width = smaller(WIDTH, count - done);
        for (size_t pair = 0; pair < pairs; pair += EXACT_PAIRS) {
            multiply(&(Product){.weights = linear->panels + (first + done) * linear->inputs + pair * 2 * PANEL,
                                .panels = whole_parts(width, PANEL), .panel_step = PANEL * linear->inputs,
                                .pairs = smaller(EXACT_PAIRS, pairs - pair), .pair_step = 2 * PANEL,
                                .ahead = WIDTH * linear->inputs,
                                .inputs = job->inputs + 2 * pair, .rows = job->rows,
                                .input_step = job->input_step, .sums = parts, .sums_step = WIDTH});
            for (size_t at = 0; at < job->rows * WIDTH; at += WIDTH) {
                for (size_t i = at; i < at + width; i++) sums[i] = (pair ? sums[i] : 0) + parts[i];
            }
        }
        const float *scales = linear->scales + first + done, *bias = linear->bias + first + done;
        for (size_t row = 0; row < job->rows; row++) {
            float *restrict out = job->outputs + row * job->output_step + done;
            const float scale = job->scales[row * job->scale_step];
            for (size_t i = 0; i < width; i++) {
                out[i] = (float)sums[row * WIDTH + i] * scales[i] * scale + bias[i];
            }
        }
    }
}
