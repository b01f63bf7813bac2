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

#include "folded_products.h"
#include "folded_prover.h"

const FoldedPath folded_path_avx512 = {"avx512", compute, compact, begin_proof, advance};
#endif
