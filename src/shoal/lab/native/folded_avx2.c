/* The AVX2 path. */
#include "folded.h"

#ifdef SHOAL_X86
#include <immintrin.h>

#define TARGET SHOAL_TARGET("avx2,bmi2")
#define NARROW_HEADER "expert_lanes_avx2.h"
#define LANE_BITS 2
#define MULTIPLY_HALVES(a, b) ((Lanes)_mm256_mul_epu32((__m256i)(a), (__m256i)(b)))
#define LOAD_PLACES(places) ((Lanes)_mm256_cvtepu16_epi64(_mm_loadl_epi64((const __m128i *)(places))))
#define MULTIPLY_SIGNED(a, b) ((Lanes)_mm256_mul_epi32((__m256i)(a), (__m256i)(b)))

#include "folded_products.h"
#include "folded_prover.h"

const FoldedPath folded_path_avx2 = {"avx2", compute, compact, begin_proof, advance};
#endif
