/* The AVX-512 path, with VNNI and IFMA. */
#include "folded.h"

#ifdef SHOAL_X86
#include <immintrin.h>

#define TARGET SHOAL_TARGET("avx2,bmi2,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,avx512ifma")
#define MULTIPLIES_WIDE_LANES
#define LANE_BITS 3
#define MULTIPLY_HALVES(a, b) ((Lanes)_mm512_mul_epu32((__m512i)(a), (__m512i)(b)))
#define ADD_LOW(total, a, b) ((Lanes)_mm512_madd52lo_epu64((__m512i)(total), (__m512i)(a), (__m512i)(b)))
#define ADD_HIGH(total, a, b) ((Lanes)_mm512_madd52hi_epu64((__m512i)(total), (__m512i)(a), (__m512i)(b)))
#define LOAD_PLACES(places) ((Lanes)_mm512_cvtepu16_epi64(_mm_loadu_si128((const __m128i *)(places))))

TARGET SHOAL_INLINE void multiply_tile(const int8_t *basis, const int16_t *folded, int32_t *dots) {
    __m512i totals = _mm512_setzero_si512();
    for (size_t k = 0; k < RANK; k += 2, basis += 2 * TILE_LINES) {
        int32_t pair;
        shoal_copy(&pair, folded + k, sizeof pair);
        const __m512i weights = _mm512_cvtepi8_epi16(_mm256_loadu_si256((const __m256i *)basis));
        totals = _mm512_dpwssd_epi32(totals, weights, _mm512_set1_epi32(pair));
    }
    _mm512_storeu_si512(dots, totals);
}

#include "folded_products.h"
#include "folded_prover.h"

const FoldedPath folded_path_avx512 = {"avx512", compute, compact, begin_proof, advance};
#endif
