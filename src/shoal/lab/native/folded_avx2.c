/* The AVX2 path. */
#include "folded.h"

#ifdef SHOAL_X86
#include <immintrin.h>

#define TARGET SHOAL_TARGET("avx2,bmi2")
#define NARROW_HEADER "expert_lanes_avx2.h"
#define LANE_BITS 2
#define MULTIPLY_HALVES(a, b) ((Lanes)_mm256_mul_epu32((__m256i)(a), (__m256i)(b)))
#define LOAD_PLACES(places) ((Lanes)_mm256_cvtepu16_epi64(_mm_loadl_epi64((const __m128i *)(places))))

TARGET SHOAL_INLINE __m256i in_pairs(int16_t first, int16_t second) {
    return _mm256_unpacklo_epi16(_mm256_set1_epi16(first), _mm256_set1_epi16(second));
}

TARGET SHOAL_INLINE void multiply_basis(const uint8_t *basis, const int16_t *folded, size_t lines,
                                        int32_t start, int32_t *restrict dots) {
    for (size_t line = 0; line < lines; line += TILE_LINES / 2) {
        const uint8_t *half = basis + line / TILE_LINES * TILE_LINES * RANK + line % TILE_LINES * 4;
        __m256i totals = _mm256_set1_epi32(start);
        for (size_t k = 0; k < RANK; k += 4) {
            const __m256i weights = _mm256_loadu_si256((const __m256i *)(half + k * TILE_LINES));
            const __m256i evens = in_pairs(folded[k], folded[k + 2]);
            const __m256i odds = in_pairs(folded[k + 1], folded[k + 3]);
            totals = _mm256_add_epi32(totals, _mm256_madd_epi16(weights & _mm256_set1_epi16(0xff), evens));
            totals = _mm256_add_epi32(totals, _mm256_madd_epi16(_mm256_srli_epi16(weights, 8), odds));
        }
        _mm256_storeu_si256((__m256i *)(dots + line), totals);
    }
}

#include "folded_products.h"
#include "folded_prover.h"

const FoldedPath folded_path_avx2 = {"avx2", compute, compact, begin_proof, advance};
#endif
