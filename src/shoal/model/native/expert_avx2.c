/* The AVX2 path. It widens to 16 bits, because the 8-bit multiply-add saturates. */
#include "expert.h"

#ifdef SHOAL_X86
#include "expert_x86.h"

#define PATH shoal_path_avx2
#define PATH_NAME "avx2"
#define TARGET AVX2
#define TILE_OPERANDS 2
#define LANE_BITS 2
#define MULTIPLY_HALVES(a, b) ((Lanes)_mm256_mul_epu32((__m256i)(a), (__m256i)(b)))

TARGET SHOAL_INLINE __m256i widen(const int8_t *values) {
    return _mm256_cvtepi8_epi16(_mm_loadu_si128((const __m128i *)values));
}

TARGET SHOAL_INLINE void multiply_tile(const int8_t *weights, size_t width, const ShoalOperand *operands,
                                       size_t count, size_t line, uintptr_t ahead) {
    __m256i dots[TILE_OPERANDS][SHOAL_TILE_LINES];
    for (size_t j = 0; j < count; j++) {
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) dots[j][i] = _mm256_setzero_si256();
    }
    for (size_t column = 0; column < width; column += 16) {
        shoal_prefetch_line((const void *)(ahead + SHOAL_TILE_LINES * column));
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) {
            const __m256i wide = widen(weights + i * width + column);
            for (size_t j = 0; j < count; j++) {
                const __m256i pairs = _mm256_madd_epi16(wide, widen(operands[j].values + column));
                dots[j][i] = _mm256_add_epi32(dots[j][i], pairs);
            }
        }
    }
    for (size_t j = 0; j < count; j++) {
        const __m256i *four = dots[j];
        const __m256i low = _mm256_hadd_epi32(four[0], four[1]), high = _mm256_hadd_epi32(four[2], four[3]);
        add_dots(&operands[j], line, add_halves(_mm256_hadd_epi32(low, high)));
    }
}

#include "expert_path.h"
#endif
