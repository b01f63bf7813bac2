/* The AVX-512 path, with VNNI, IFMA and VBMI2. */
#include "folded.h"

#ifdef SHOAL_X86
#include <immintrin.h>

#define TARGET \
    SHOAL_TARGET("avx2,bmi2,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,avx512ifma,avx512vbmi,avx512vbmi2")
#define NARROW_HEADER "expert_lanes_avx512.h"
#define MULTIPLIES_WIDE_LANES
#define LANE_BITS 3
#define MULTIPLY_HALVES(a, b) ((Lanes)_mm512_mul_epu32((__m512i)(a), (__m512i)(b)))
#define ADD_LOW(total, a, b) ((Lanes)_mm512_madd52lo_epu64((__m512i)(total), (__m512i)(a), (__m512i)(b)))
#define ADD_HIGH(total, a, b) ((Lanes)_mm512_madd52hi_epu64((__m512i)(total), (__m512i)(a), (__m512i)(b)))
#define LOAD_PLACES(places) ((Lanes)_mm512_cvtepu16_epi64(_mm_loadu_si128((const __m128i *)(places))))

/* The folded numbers are two signed bytes each. */
TARGET SHOAL_INLINE void multiply_basis(const uint8_t *basis, const int16_t *folded, size_t lines,
                                        int32_t start, int32_t *dots) {
    int8_t bytes[2][RANK];
    int32_t fours[2][RANK / 4];
    for (size_t k = 0; k < RANK; k++)
        bytes[0][k] = (int8_t)folded[k], bytes[1][k] = (int8_t)((folded[k] + 128) >> 8);
    shoal_copy(fours, bytes, sizeof fours);
    for (size_t line = 0; line < lines; line += TILE_LINES) {
        __m512i low = _mm512_set1_epi32(start), high = _mm512_setzero_si512();
        for (size_t k = 0; k < RANK / 4; k++, basis += 4 * TILE_LINES) {
            const __m512i weights = _mm512_loadu_si512(basis);
            low = _mm512_dpbusd_epi32(low, weights, _mm512_set1_epi32(fours[0][k]));
            high = _mm512_dpbusd_epi32(high, weights, _mm512_set1_epi32(fours[1][k]));
        }
        _mm512_storeu_si512(dots + line, _mm512_add_epi32(low, _mm512_slli_epi32(high, 8)));
    }
}

#include "folded_products.h"
#include "folded_prover.h"

const FoldedPath folded_path_avx512 = {"avx512", compute, compact, begin_proof, advance};
#endif
