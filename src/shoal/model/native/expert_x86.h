/* What the x86 paths share. */
#include <immintrin.h>

#include "expert.h"

#define AVX2 SHOAL_TARGET("avx2,bmi2")

#if defined(SHOAL_GNU_C) && !defined(NARROW_HEADER)
#define NARROW_HEADER "expert_lanes_avx2.h"
#endif

/* Adds a tile's four dot products to the operand's product. */
AVX2 SHOAL_INLINE void add_dots(const ShoalOperand *operand, size_t line, __m128i dots) {
    __m256i *product = (__m256i *)(operand->product + line);
    const __m256i shifted =
        _mm256_sllv_epi64(_mm256_cvtepi32_epi64(dots), _mm256_set1_epi64x(operand->shift));
    _mm256_storeu_si256(product, _mm256_add_epi64(_mm256_loadu_si256(product), shifted));
}

AVX2 SHOAL_INLINE __m128i add_halves(__m256i v) {
    return _mm_add_epi32(_mm256_castsi256_si128(v), _mm256_extracti128_si256(v, 1));
}
