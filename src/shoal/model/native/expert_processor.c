/* Which paths this processor, and its operating system, can run. */
#include "expert.h"

#if defined(SHOAL_X86)

#ifdef _MSC_VER
#include <intrin.h>
#else
#include <cpuid.h>
#endif
#include <immintrin.h>

#define SAVES_REGISTERS (1u << 27) /* in leaf 1 */
#define YMM_STATE 0x06u
#define ZMM_STATE 0xe6u
#define AVX2_AND_BMI2 (1u << 5 | 1u << 8) /* in leaf 7, as all the next */
#define AVX512_F_DQ_BW_VL (1u << 16 | 1u << 17 | 1u << 30 | 1u << 31)
#define AVX512_VNNI (1u << 11)
#define AVX512_VBMI_1_2 (1u << 1 | 1u << 6)
#define SHA (1u << 29)

const ShoalPath *const shoal_paths[] = {
    &shoal_path_portable,
    &shoal_path_avx2,
    &shoal_path_avx512,
#ifdef SHOAL_GNU_C
    &shoal_path_vbmi,
#endif
};

typedef struct {
    unsigned a, b, c, d;
} Leaf;

static Leaf read_leaf(unsigned number) {
    Leaf leaf;
#ifdef _MSC_VER
    __cpuidex((int *)&leaf, (int)number, 0);
#else
    __cpuid_count(number, 0, leaf.a, leaf.b, leaf.c, leaf.d);
#endif
    return leaf;
}

static bool has_all(uint64_t flags, uint64_t wanted) { return (flags & wanted) == wanted; }

SHOAL_TARGET("xsave") size_t shoal_usable_paths(void) {
    if (read_leaf(0).a < 7 || !has_all(read_leaf(1).c, SAVES_REGISTERS)) return 1;
    const uint64_t saved = (uint64_t)_xgetbv(0);
    const Leaf features = read_leaf(7);
    if (!has_all(saved, YMM_STATE) || !has_all(features.b, AVX2_AND_BMI2)) return 1;
    if (!has_all(saved, ZMM_STATE) || !has_all(features.b, AVX512_F_DQ_BW_VL)) return 2;
    if (!has_all(features.c, AVX512_VNNI)) return 2;
    return has_all(features.c, AVX512_VBMI_1_2) ? sizeof shoal_paths / sizeof *shoal_paths : 3;
}

bool shoal_has_sha_extensions(void) { return read_leaf(0).a >= 7 && has_all(read_leaf(7).b, SHA); }

#elif defined(SHOAL_ARM)

#if defined(__linux__)
#include <sys/auxv.h>
#define HAS_DOT_PRODUCT (getauxval(AT_HWCAP) & 1ul << 20) /* HWCAP_ASIMDDP, which older headers lack */
#elif defined(_WIN32)
#include <windows.h>
#define HAS_DOT_PRODUCT IsProcessorFeaturePresent(43) /* PF_ARM_V82_DP_INSTRUCTIONS_AVAILABLE, likewise */
#elif defined(__ARM_FEATURE_DOTPROD)                  /* as on every Mac */
#define HAS_DOT_PRODUCT 1
#else
#define HAS_DOT_PRODUCT 0
#endif

const ShoalPath *const shoal_paths[] = {&shoal_path_portable, &shoal_path_neon};

size_t shoal_usable_paths(void) { return HAS_DOT_PRODUCT ? 2 : 1; }

#else

const ShoalPath *const shoal_paths[] = {&shoal_path_portable};

size_t shoal_usable_paths(void) { return 1; }

#endif

#ifndef SHOAL_X86
bool shoal_has_sha_extensions(void) { return false; }
#endif
