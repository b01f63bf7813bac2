/* What trunk_product.h needs, in AVX-512 with VNNI. The including file defines TARGET. */
#pragma once
#include <immintrin.h>

#include "trunk.h"

#define TILE_LANES 24
#define HAS_BYTE_PRODUCTS 1

typedef __m512i Lanes;
typedef __m512i Pairs;

TARGET SHOAL_INLINE Pairs load_pairs(const int8_t *weights) {
    return _mm512_cvtepi8_epi16(_mm256_loadu_si256((const __m256i *)weights));
}

/* Around the intrinsic, GCC copies each sum to another register and back. */
TARGET SHOAL_INLINE Lanes multiply_add(Lanes sums, Pairs weights, const int16_t *pair) {
    const __m512i inputs = _mm512_broadcastd_epi32(_mm_loadu_si32(pair));
    __asm__("vpdpwssd %2, %1, %0" : "+v"(sums) : "v"(inputs), "v"(weights));
    return sums;
}

TARGET SHOAL_INLINE Pairs load_quads(const int8_t *weights) { return _mm512_loadu_si512(weights); }

TARGET SHOAL_INLINE Lanes multiply_add_bytes(Lanes sums, Pairs weights, const void *quad) {
    const __m512i inputs = _mm512_broadcastd_epi32(_mm_loadu_si32(quad));
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sums) : "v"(inputs), "v"(weights));
    return sums;
}

TARGET SHOAL_INLINE Lanes load_lanes(const int32_t *sums) { return _mm512_loadu_si512(sums); }

TARGET SHOAL_INLINE void store_lanes(int32_t *sums, Lanes lanes) { _mm512_storeu_si512(sums, lanes); }

TARGET SHOAL_INLINE void look_up(const float *table, const int32_t *indexes, float *out) {
    _mm512_storeu_ps(out, _mm512_i32gather_ps(_mm512_loadu_si512(indexes), table, sizeof(float)));
}

static bool has_avx512(void) {
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
           __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vnni");
}
