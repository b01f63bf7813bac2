/* The one integer product behind projections, attention scores and attention's sum of values.
 *
 * The including file defines TARGET; `Lanes`, 16 int32 sums; TILE_LANES, how many of those fit the
 * registers; `load_lanes` and `store_lanes`; `load_pairs` and `multiply_add`, which multiply two inputs into
 * 16 outputs; and `look_up`, which reads 16 entries of a table. One that can multiply four unsigned bytes as
 * quickly also defines HAS_BYTE_PRODUCTS, `load_quads` and `multiply_add_bytes`. */
#pragma once
#include <string.h>

#include "trunk.h"

#define KERNEL TARGET SHOAL_INLINE
#define TILE_PANELS 4
#define TILE_ROWS 6 /* TILE_LANES is at least that */
#define EXACT_PAIRS 256 /* so many pairs of int8 x int16 products fit int32 */
#define UNROLLED _Pragma("GCC unroll 24")

#ifndef HAS_BYTE_PRODUCTS
#define HAS_BYTE_PRODUCTS 0
#define load_quads load_pairs
#define multiply_add_bytes multiply_add
#endif

/* sums[row][output] = inputs[row] . weights[output], or that much more. The sums must fit int32.
 * A word holds two inputs, or four if they are bytes. A panel has 16 outputs' weights for each word. */
typedef struct {
    const int8_t *weights;
    size_t panels, panel_step, words, word_step; /* the steps are in bytes, and `words` is even */
    ptrdiff_t ahead;                             /* from these weights to those that are needed next */
    const int16_t *inputs;
    size_t rows, input_step;
    int32_t *sums;
    size_t sums_step;
    bool adds;
} Product;

/* The tiles that meet the same weights each fetch a share of the next ones, so memory is read at an even pace. */
typedef struct {
    size_t panel, row;
    ptrdiff_t ahead;
    size_t pace; /* bytes fetched of each panel, for two words */
} Tile;

/* The last three are constants where this is inlined, so the sums stay in registers. */
KERNEL void multiply_tile(const Product *p, Tile tile, size_t panels, size_t rows, bool of_bytes) {
    const int8_t *weights = p->weights + tile.panel * p->panel_step;
    const int16_t *inputs = p->inputs + tile.row * p->input_step, *end = inputs + 2 * p->words;
    int32_t *sums = p->sums + tile.row * p->sums_step + tile.panel * PANEL;
    const size_t sums_step = p->sums_step;
    Lanes lanes[TILE_PANELS * TILE_ROWS];
    UNROLLED for (size_t at = 0; at < rows * panels; at++) lanes[at] = (Lanes){0};
    if (p->adds) {
        UNROLLED for (size_t at = 0; at < rows * panels; at++) {
            lanes[at] = load_lanes(sums + at / panels * sums_step + at % panels * PANEL);
        }
    }
    const size_t fetch_step = larger(p->panel_step, CACHE_LINE); /* where panels interleave, two words of each fill a line */
    uintptr_t next = (uintptr_t)p->weights + tile.panel * fetch_step + tile.ahead;
    do {
        UNROLLED for (size_t i = 0; i < panels; i++) __builtin_prefetch((void *)(next + i * fetch_step), 0, 2);
        next += tile.pace;
        UNROLLED for (size_t word = 0; word < 2; word++, weights += p->word_step, inputs += 2) {
            Pairs loaded[TILE_PANELS];
            UNROLLED for (size_t i = 0; i < panels; i++) {
                const int8_t *at = weights + i * p->panel_step;
                loaded[i] = of_bytes ? load_quads(at) : load_pairs(at);
            }
            UNROLLED for (size_t at = 0; at < rows * panels; at++) {
                const int16_t *input = inputs + at / panels * p->input_step;
                lanes[at] = of_bytes ? multiply_add_bytes(lanes[at], loaded[at % panels], input)
                                     : multiply_add(lanes[at], loaded[at % panels], input);
            }
        }
    } while (inputs < end);
    UNROLLED for (size_t at = 0; at < rows * panels; at++) {
        store_lanes(sums + at / panels * sums_step + at % panels * PANEL, lanes[at]);
    }
}

KERNEL void multiply_rows(const Product *p, Tile tile, size_t rows, bool of_bytes) {
    const size_t wide = smaller(TILE_PANELS, TILE_LANES / rows), end = smaller(tile.panel + TILE_PANELS, p->panels);
    for (; tile.panel + wide <= end; tile.panel += wide) multiply_tile(p, tile, wide, rows, of_bytes);
    for (; wide > 1 && tile.panel < end; tile.panel++) multiply_tile(p, tile, 1, rows, of_bytes);
}

/* Every row meets a few panels while those are in the CPU's cache, so the weights are read once. */
KERNEL void multiply_panels(const Product *p, bool of_bytes) {
    const size_t tiles = whole_parts(p->rows, TILE_ROWS), pace = whole_parts(2 * p->word_step, tiles);
    const size_t fewest_rows = p->rows / tiles, taller_tiles = p->rows % tiles;
    for (size_t panel = 0; panel < p->panels; panel += TILE_PANELS) {
        Tile tile = {panel, 0, p->ahead, pace};
        for (size_t i = 0; i < tiles; i++) {
            const size_t rows = fewest_rows + (i < taller_tiles);
            switch (rows) {
            case 1: multiply_rows(p, tile, 1, of_bytes); break;
            case 2: multiply_rows(p, tile, 2, of_bytes); break;
            case 3: multiply_rows(p, tile, 3, of_bytes); break;
            case 4: multiply_rows(p, tile, 4, of_bytes); break;
            case 5: multiply_rows(p, tile, 5, of_bytes); break;
            default: multiply_rows(p, tile, 6, of_bytes);
            }
            tile.row += rows;
            tile.ahead += pace * p->words / 2;
        }
    }
}

TARGET __attribute__((noinline)) static void multiply_lanes(const Product *p) { multiply_panels(p, false); }

TARGET __attribute__((noinline)) static void multiply_byte_lanes(const Product *p) { multiply_panels(p, true); }

#ifdef HAS_MATRICES
#include "trunk_matrices.h"
#else
#define multiply multiply_lanes
#define multiply_bytes multiply_byte_lanes
#endif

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

KERNEL void prefetch(const void *from, size_t bytes) {
    for (size_t at = 0; at < bytes; at += CACHE_LINE) __builtin_prefetch((const char *)from + at, 0, 2);
}

/* Gives `count` of the linear's outputs, from `first` on, as the first of the projection's. */
TARGET static void project_range(const Projection *task, size_t first, size_t count) {
    enum { WIDTH = TILE_PANELS * PANEL, PAIR_BYTES = 2 * PANEL };
    const Linear *linear = task->linear;
    const size_t pairs = linear->inputs / 2;
    const bool needs_carry = pairs > EXACT_PAIRS;
    _Alignas(CACHE_LINE) int32_t parts[MAX_BATCH_ROWS * WIDTH];
    _Alignas(CACHE_LINE) double sums[MAX_BATCH_ROWS * WIDTH]; /* each holds its sum exactly */
    for (size_t done = 0; done < count; done += WIDTH) {
        const size_t width = smaller(WIDTH, count - done), step = whole_panels(width);
        const float *scales = linear->scales + first + done, *bias = linear->bias + first + done;
        prefetch(scales, width * sizeof(float));
        prefetch(bias, width * sizeof(float));
        for (size_t pair = 0; pair < pairs; pair += EXACT_PAIRS) {
            const size_t next_pair = pair + EXACT_PAIRS < pairs ? pair + EXACT_PAIRS : TILE_PANELS * pairs;
            multiply(&(Product){.weights = linear->panels + (first + done) * linear->inputs + pair * PAIR_BYTES,
                                .panels = step / PANEL, .panel_step = pairs * PAIR_BYTES,
                                .words = smaller(EXACT_PAIRS, pairs - pair), .word_step = PAIR_BYTES,
                                .ahead = (next_pair - pair) * PAIR_BYTES,
                                .inputs = task->inputs + 2 * pair, .rows = task->rows,
                                .input_step = task->input_step, .sums = parts, .sums_step = step});
            if (!needs_carry) break;
            for (size_t i = 0; i < task->rows * step; i++) sums[i] = (pair ? sums[i] : 0) + parts[i];
        }
        for (size_t row = 0, at = 0; row < task->rows; row++, at += step) {
            float *restrict out = task->outputs + row * task->output_step + done;
            const float scale = task->scales[row * task->scale_step];
            for (size_t i = 0; i < width; i++) {
                const float sum = needs_carry ? (float)sums[at + i] : (float)parts[at + i];
                out[i] = sum * scales[i] * scale + bias[i];
            }
        }
    }
}
