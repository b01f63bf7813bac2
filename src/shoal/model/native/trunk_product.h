/* The one integer product behind projections, attention scores and attention's sum of values.
 *
 * The including file defines TARGET; `Lanes`, 16 int32 sums; TILE_LANES, how many of those fit the
 * registers; and `load_pairs` and `multiply_add`, which multiply two inputs into 16 outputs. */
#pragma once
#include <string.h>

#include "trunk.h"

#define KERNEL TARGET SHOAL_INLINE
#define TILE_SIDE 4
#define EXACT_PAIRS 256 /* so many pairs of int8 x int16 products fit int32 */

/* sums[row][output] = inputs[row] . weights[output]. A double holds each sum exactly. */
typedef struct {
    const int8_t *weights;
    size_t panels, panel_step, pairs, pair_step; /* the steps are in bytes */
    const int16_t *inputs;
    size_t rows, input_step;
    double *sums;
    size_t sums_step;
} Product;

/* `panels` and `rows` are constants where this is inlined, so the sums stay in registers. */
KERNEL void multiply_tile(const Product *p, size_t panel, size_t row, size_t panels, size_t rows) {
    const int8_t *weights = p->weights + panel * p->panel_step;
    const int16_t *inputs = p->inputs + row * p->input_step;
    for (size_t first = 0; first < p->pairs; first += EXACT_PAIRS) {
        Lanes lanes[TILE_SIDE * TILE_SIDE] = {0};
        const size_t end = smaller(first + EXACT_PAIRS, p->pairs);
        for (size_t pair = first; pair < end; pair++) {
#pragma GCC unroll 4
            for (size_t i = 0; i < panels; i++) {
                const int8_t *at = weights + i * p->panel_step + pair * p->pair_step;
                const Pairs loaded = load_pairs(at);
                __builtin_prefetch(at + TILE_SIDE * p->panel_step, 0, 2); /* for the next tile */
#pragma GCC unroll 4
                for (size_t r = 0; r < rows; r++) {
                    Lanes *sums = &lanes[r * panels + i];
                    *sums = multiply_add(*sums, loaded, inputs + r * p->input_step + 2 * pair);
                }
            }
        }
#pragma GCC unroll 16
        for (size_t at = 0; at < rows * panels; at++) {
            union {
                Lanes all;
                int32_t each[PANEL];
            } part = {lanes[at]};
            double *sums = p->sums + (row + at / panels) * p->sums_step + (panel + at % panels) * PANEL;
#pragma GCC unroll 1
            for (size_t i = 0; i < PANEL; i++) sums[i] = (first ? sums[i] : 0) + part.each[i];
        }
    }
}

KERNEL void multiply_rows(const Product *p, size_t panel, size_t panels, size_t row, size_t rows) {
    const size_t wide = smaller(TILE_SIDE, TILE_LANES / rows), end = panel + panels;
    for (; panel + wide <= end; panel += wide) multiply_tile(p, panel, row, wide, rows);
    for (; panel < end; panel++) multiply_tile(p, panel, row, 1, rows);
}

/* Every row meets a few panels while those are in the CPU's cache, so the weights are read once. */
TARGET static void multiply(const Product product) {
    for (size_t panel = 0; panel < product.panels; panel += TILE_SIDE) {
        const size_t panels = smaller(TILE_SIDE, product.panels - panel);
        size_t row = 0;
        for (; row + 4 <= product.rows; row += 4) multiply_rows(&product, panel, panels, row, 4);
        for (; row + 2 <= product.rows; row += 2) multiply_rows(&product, panel, panels, row, 2);
        for (; row < product.rows; row++) multiply_rows(&product, panel, panels, row, 1);
    }
}
