/* The product of trunk_product.h in AMX's matrix registers, each of 16 lines of 64 bytes. The sums are the same.
 *
 * They multiply only bytes, four into each output. So an input becomes its low and its high byte, and two
 * words of weights become one. Both are done for each product, while its weights come from memory. */
#pragma once

#define LINES 16
#define LEAST_MATRIX_ROWS 12 /* fewer take the lanes no longer than it takes to read the weights */
#define STEP_WORDS 32       /* of pairs fill a matrix */
#define MOST_STEPS (EXACT_PAIRS / STEP_WORDS)

typedef struct {
    __m512i lines[LINES];
} Matrix;

/* GCC's intrinsics don't tell it which memory they touch. */
#define FENCE() __asm__ volatile("" ::: "memory")

/* Registers 0 to 3 hold sums, 4 and 5 inputs, and 6 and 7 weights. */
KERNEL void open_matrices(void) {
    static const _Alignas(CACHE_LINE) struct {
        uint8_t palette, reserved[15];
        uint16_t line_bytes[16];
        uint8_t lines[16];
    } shapes = {1, {0}, {64, 64, 64, 64, 64, 64, 64, 64}, {16, 16, 16, 16, 16, 16, 16, 16}};
    __asm__ volatile("ldtilecfg %0" ::"m"(shapes));
}

KERNEL void zero_sums(void) {
    FENCE();
    _tile_zero(0);
    _tile_zero(1);
    _tile_zero(2);
    _tile_zero(3);
}

KERNEL void store_sums(Matrix *sums) {
    _tile_stored(0, &sums[0], CACHE_LINE);
    _tile_stored(1, &sums[1], CACHE_LINE);
    _tile_stored(2, &sums[2], CACHE_LINE);
    _tile_stored(3, &sums[3], CACHE_LINE);
    FENCE();
}

KERNEL void put_sums(const Product *p, size_t row, size_t panel, Lanes lanes) {
    int32_t *sums = p->sums + row * p->sums_step + panel * PANEL;
    store_lanes(sums, p->adds ? _mm512_add_epi32(lanes, load_lanes(sums)) : lanes);
}

/* What the matrices have left of a product: the words from `words` on. */
KERNEL Product rest_of(const Product *p, size_t words) {
    Product rest = *p;
    rest.weights += words * p->word_step;
    rest.inputs += 2 * words;
    rest.words -= words;
    rest.adds = true;
    return rest;
}

#define EACH_OF_16(f) f(0), f(1), f(2), f(3), f(4), f(5), f(6), f(7), f(8), f(9), f(10), f(11), f(12), f(13), f(14), f(15)
#define LOW_BYTES(i) 8 * i, 8 * i + 2, 8 * i + 4, 8 * i + 6
#define QUAD(i) 2 * i, 2 * i + 1, 32 + 2 * i, 33 + 2 * i

/* planes[rows / 16][step]: the low bytes, and then the high ones. */
KERNEL void split_inputs(const Product *p, size_t steps, Matrix (*planes)[MOST_STEPS][2]) {
    static const uint8_t low_bytes[] = {EACH_OF_16(LOW_BYTES)};
    const __m512i low = _mm512_loadu_si512(low_bytes), high = _mm512_add_epi8(low, _mm512_set1_epi8(1));
    for (size_t row = 0; row < p->rows; row++) {
        const int16_t *inputs = p->inputs + row * p->input_step;
        for (size_t step = 0; step < steps; step++, inputs += 2 * STEP_WORDS) {
            const __m512i first = _mm512_loadu_si512(inputs), second = _mm512_loadu_si512(inputs + STEP_WORDS);
            Matrix *pair = planes[row / LINES][step];
            pair[0].lines[row % LINES] = _mm512_permutex2var_epi8(first, low, second);
            pair[1].lines[row % LINES] = _mm512_permutex2var_epi8(first, high, second);
        }
    }
}

/* quads[step]: those of a panel, and of the next. It fetches the weights that come after them. */
KERNEL void join_words(const Product *p, size_t panel, size_t steps, Matrix (*quads)[2]) {
    static const uint8_t places[] = {EACH_OF_16(QUAD)};
    const __m512i order = _mm512_loadu_si512(places);
    const int8_t *weights = p->weights + panel * p->panel_step;
    for (size_t line = 0; line < steps * LINES; line++, weights += CACHE_LINE) {
        UNROLLED for (size_t i = 0; i < 2; i++) {
            const int8_t *at = weights + i * p->panel_step;
            if (!i) __builtin_prefetch((void *)((uintptr_t)at + p->ahead), 0, 2);
            quads[line / LINES][i].lines[line % LINES] = _mm512_permutexvar_epi8(order, _mm512_loadu_si512(at));
        }
    }
}

TARGET static void multiply_matrices(const Product *p, size_t steps) {
    Matrix planes[MAX_BATCH_ROWS / LINES][MOST_STEPS][2], quads[MOST_STEPS][2], sums[4];
    const size_t blocks = whole_parts(p->rows, LINES), pace = whole_parts(LINES, blocks) * CACHE_LINE;
    open_matrices();
    split_inputs(p, steps, planes);
    for (size_t panel = 0; panel < p->panels; panel += 2) {
        uintptr_t next = (uintptr_t)p->weights + (panel + 1) * p->panel_step + p->ahead;
        join_words(p, panel, steps, quads);
        for (size_t block = 0; block < blocks; block++) {
            zero_sums();
            for (size_t step = 0; step < steps; step++, next += pace) {
                _tile_loadd(4, &planes[block][step][0], CACHE_LINE);
                _tile_loadd(6, &quads[step][0], CACHE_LINE);
                _tile_dpbusd(0, 4, 6);
                _tile_loadd(7, &quads[step][1], CACHE_LINE);
                _tile_dpbusd(1, 4, 7);
                _tile_loadd(5, &planes[block][step][1], CACHE_LINE);
                _tile_dpbssd(2, 5, 6);
                _tile_dpbssd(3, 5, 7);
                for (size_t at = 0; at < pace; at += CACHE_LINE) __builtin_prefetch((void *)(next + at), 0, 2);
            }
            store_sums(sums);
            for (size_t line = 0; line < smaller(LINES, p->rows - block * LINES); line++) {
                UNROLLED for (size_t i = 0; i < 2; i++) {
                    const Lanes high = _mm512_slli_epi32(sums[2 + i].lines[line], 8);
                    put_sums(p, block * LINES + line, panel + i, _mm512_add_epi32(sums[i].lines[line], high));
                }
            }
        }
    }
    _tile_release();
}

TARGET static void multiply(const Product *p) {
    const size_t steps = smaller(p->words / STEP_WORDS, MOST_STEPS);
    const bool has_rows = LEAST_MATRIX_ROWS <= p->rows && p->rows <= MAX_BATCH_ROWS;
    if (!has_rows || !steps || p->panels % 2 || p->word_step != 2 * PANEL) {
        multiply_lanes(p);
        return;
    }
    multiply_matrices(p, steps);
    const Product rest = rest_of(p, steps * STEP_WORDS);
    if (rest.words) multiply_lanes(&rest);
}

/* Here inputs and weights are already as the matrices take them. It goes two by two, so rows are 32s. */
TARGET static void multiply_byte_matrices(const Product *p, size_t steps) {
    Matrix sums[4];
    const size_t input_bytes = p->input_step * sizeof *p->inputs;
    open_matrices();
    for (size_t panel = 0; panel < p->panels; panel += 2) {
        for (size_t row = 0; row < p->rows; row += 2 * LINES) {
            const int8_t *weights = p->weights + panel * p->panel_step;
            const char *inputs = (const char *)p->inputs + row * input_bytes;
            zero_sums();
            for (size_t step = 0; step < steps; step++, weights += LINES * p->word_step, inputs += CACHE_LINE) {
                _tile_loadd(4, inputs, input_bytes);
                _tile_loadd(6, weights, p->word_step);
                _tile_dpbusd(0, 4, 6);
                _tile_loadd(7, weights + p->panel_step, p->word_step);
                _tile_dpbusd(1, 4, 7);
                _tile_loadd(5, inputs + LINES * input_bytes, input_bytes);
                _tile_dpbusd(2, 5, 6);
                _tile_dpbusd(3, 5, 7);
            }
            store_sums(sums);
            for (size_t line = 0; line < LINES; line++) {
                UNROLLED for (size_t i = 0; i < 4; i++) {
                    put_sums(p, row + i / 2 * LINES + line, panel + i % 2, sums[i].lines[line]);
                }
            }
        }
    }
    _tile_release();
}

TARGET static void multiply_bytes(const Product *p) {
    const size_t steps = p->words / LINES;
    if (!steps || p->rows % (2 * LINES) || p->panels % 2) {
        multiply_byte_lanes(p);
        return;
    }
    multiply_byte_matrices(p, steps);
    const Product rest = rest_of(p, steps * LINES);
    if (rest.words) multiply_byte_lanes(&rest);
}
