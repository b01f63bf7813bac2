/* The kernels for AVX2. */
#ifdef __x86_64__
#include <immintrin.h>

#include "trunk.h"

#define TARGET __attribute__((target("avx2")))
#define TILE_LANES 6

typedef struct {
    __m256i low, high;
} Lanes;
typedef Lanes Pairs;

TARGET SHOAL_INLINE Pairs load_pairs(const int8_t *weights) {
    const __m128i *halves = (const __m128i *)weights;
    return (Pairs){_mm256_cvtepi8_epi16(_mm_loadu_si128(halves)),
                   _mm256_cvtepi8_epi16(_mm_loadu_si128(halves + 1))};
}

TARGET SHOAL_INLINE Lanes multiply_add(Lanes sums, Pairs weights, const int16_t *pair) {
    const __m256i inputs = _mm256_broadcastd_epi32(_mm_loadu_si32(pair));
    sums.low = _mm256_add_epi32(sums.low, _mm256_madd_epi16(weights.low, inputs));
    sums.high = _mm256_add_epi32(sums.high, _mm256_madd_epi16(weights.high, inputs));
    __asm__("" : "+x"(sums.low), "+x"(sums.high)); /* or GCC reorders the sums, and runs out of registers */
    return sums;
}

TARGET SHOAL_INLINE Lanes load_lanes(const int32_t *sums) {
    const __m256i *halves = (const __m256i *)sums;
    return (Lanes){_mm256_loadu_si256(halves), _mm256_loadu_si256(halves + 1)};
}

TARGET SHOAL_INLINE void store_lanes(int32_t *sums, Lanes lanes) {
    _mm256_storeu_si256((__m256i *)sums, lanes.low);
    _mm256_storeu_si256((__m256i *)sums + 1, lanes.high);
}

TARGET SHOAL_INLINE void look_up(const float *table, const int32_t *indexes, float *out) {
    for (size_t i = 0; i < PANEL; i++) out[i] = table[indexes[i]];
}

#include "trunk_pass.h"
#include "trunk_sample.h"

static bool is_supported(void) { return __builtin_cpu_supports("avx2"); }

const Kernels trunk_avx2 = {"avx2", is_supported, advance, logits, sample};
#endif
