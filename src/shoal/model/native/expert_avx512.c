/* The AVX-512 VNNI path. Its instruction multiplies unsigned by signed bytes, so the weights are raised
 * by 128, and 128 times the operand's total is taken off again. */
#include "expert.h"

#ifdef SHOAL_X86
#include "expert_x86.h"

#ifndef PATH /* expert_vbmi.c compiles it again */
#define PATH shoal_path_avx512
#define PATH_NAME "avx512"
#define TARGET SHOAL_TARGET("avx2,bmi2,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")
#endif
#define TILE_OPERANDS 4
#define MULTIPLIES_WIDE_LANES
#define LANE_BITS 3
#define MULTIPLY_HALVES(a, b) ((Lanes)_mm512_mul_epu32((__m512i)(a), (__m512i)(b)))

typedef __m512i Dots[TILE_OPERANDS][SHOAL_TILE_LINES];

TARGET SHOAL_INLINE void multiply_columns(Dots dots, const int8_t *weights, size_t width,
                                          const ShoalOperand *operands, size_t count, size_t column,
                                          __mmask64 mask) {
    __m512i raised[SHOAL_TILE_LINES];
    for (size_t i = 0; i < SHOAL_TILE_LINES; i++) {
        const __m512i line = _mm512_maskz_loadu_epi8(mask, weights + i * width + column);
        raised[i] = _mm512_xor_si512(line, _mm512_set1_epi8(-128));
    }
    for (size_t j = 0; j < count; j++) {
        const __m512i values = _mm512_maskz_loadu_epi8(mask, operands[j].values + column);
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) {
#ifdef SHOAL_GNU_C /* as an intrinsic, GCC 12 copies each accumulator to and fro */
            __asm__("vpdpbusd %2, %1, %0" : "+v"(dots[j][i]) : "v"(raised[i]), "v"(values));
#else
            dots[j][i] = _mm512_dpbusd_epi32(dots[j][i], raised[i], values);
#endif
        }
    }
}

/* The sums of the lanes of four vectors. */
TARGET SHOAL_INLINE __m128i add_lanes(const __m512i *v) {
    const __m512i low =
        _mm512_add_epi32(_mm512_unpacklo_epi32(v[0], v[1]), _mm512_unpackhi_epi32(v[0], v[1]));
    const __m512i high =
        _mm512_add_epi32(_mm512_unpacklo_epi32(v[2], v[3]), _mm512_unpackhi_epi32(v[2], v[3]));
    const __m512i all = _mm512_add_epi32(_mm512_unpacklo_epi64(low, high), _mm512_unpackhi_epi64(low, high));
    return add_halves(_mm256_add_epi32(_mm512_castsi512_si256(all), _mm512_extracti64x4_epi64(all, 1)));
}

TARGET SHOAL_INLINE void multiply_tile(const int8_t *weights, size_t width, const ShoalOperand *operands,
                                       size_t count, size_t line, uintptr_t ahead) {
    Dots dots;
    for (size_t j = 0; j < count; j++) {
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) dots[j][i] = _mm512_setzero_si512();
    }
    size_t column = 0;
    for (; column + 64 <= width; column += 64) {
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) {
            shoal_prefetch_line((const void *)(ahead + SHOAL_TILE_LINES * column + 64 * i));
        }
        multiply_columns(dots, weights, width, operands, count, column, ~UINT64_C(0));
    }
    if (column < width) {
        for (size_t i = SHOAL_TILE_LINES * column; i < SHOAL_TILE_LINES * width; i += 64) {
            shoal_prefetch_line((const void *)(ahead + i));
        }
        multiply_columns(dots, weights, width, operands, count, column,
                         (UINT64_C(1) << (width - column)) - 1);
    }
    for (size_t j = 0; j < count; j++) {
        add_dots(&operands[j], line,
                 _mm_sub_epi32(add_lanes(dots[j]), _mm_set1_epi32(128 * operands[j].total)));
    }
}

#include "expert_path.h"
#endif
