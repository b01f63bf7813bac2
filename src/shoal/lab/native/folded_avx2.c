/* The AVX2 path. */
#include "folded.h"

#ifdef SHOAL_X86
#include <immintrin.h>

#define TARGET SHOAL_TARGET("avx2,bmi2")
#define LANE_BITS 2
#define MULTIPLY_HALVES(a, b) ((Lanes)_mm256_mul_epu32((__m256i)(a), (__m256i)(b)))
#define LOAD_PLACES(places) ((Lanes)_mm256_cvtepu16_epi64(_mm_loadl_epi64((const __m128i *)(places))))

TARGET SHOAL_INLINE void multiply_tile(const int8_t *basis, const int16_t *folded, int32_t *dots) {
    __m256i totals[2] = {_mm256_setzero_si256(), _mm256_setzero_si256()};
    for (size_t k = 0; k < RANK; k += 2) {
        int32_t pair;
        shoal_copy(&pair, folded + k, sizeof pair);
        for (size_t half = 0; half < 2; half++, basis += TILE_LINES) {
            const __m256i weights = _mm256_cvtepi8_epi16(_mm_loadu_si128((const __m128i *)basis));
            totals[half] =
                _mm256_add_epi32(totals[half], _mm256_madd_epi16(weights, _mm256_set1_epi32(pair)));
        }
    }
    shoal_copy(dots, totals, sizeof totals);
}

#include "folded_products.h"
#include "folded_prover.h"

const FoldedPath folded_path_avx2 = {"avx2", compute, compact, begin_proof, advance};
#endif
