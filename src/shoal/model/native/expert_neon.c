/* The path for Arm processors with the dot product of ARMv8.2, which multiplies 16 signed bytes at once. */
#include "expert.h"

#ifdef SHOAL_ARM
#include <arm_neon.h>

#define PATH shoal_path_neon
#define PATH_NAME "neon"
#if defined(__ARM_FEATURE_DOTPROD)
#define TARGET
#elif defined(__clang__)
#define TARGET SHOAL_TARGET("dotprod")
#else
#define TARGET SHOAL_TARGET("arch=armv8.2-a+dotprod")
#endif
#define TILE_OPERANDS 4

TARGET SHOAL_INLINE int32x4_t add_products(int32x4_t dots, int8x16_t weights, int8x16_t values) {
#ifdef SHOAL_GNU_C /* older compilers declare the intrinsic only if the whole program may use it */
    __asm__("sdot %0.4s, %1.16b, %2.16b" : "+w"(dots) : "w"(weights), "w"(values));
    return dots;
#else
    return vdotq_s32(dots, weights, values);
#endif
}

TARGET SHOAL_INLINE void multiply_tile(const int8_t *weights, size_t width, const ShoalOperand *operands,
                                       size_t count, size_t line, uintptr_t ahead) {
    int32x4_t dots[TILE_OPERANDS][SHOAL_TILE_LINES];
    for (size_t j = 0; j < count; j++) {
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) dots[j][i] = vdupq_n_s32(0);
    }
    for (size_t column = 0; column < width; column += 16) {
        shoal_prefetch_line((const void *)(ahead + SHOAL_TILE_LINES * column));
        int8x16_t lines[SHOAL_TILE_LINES];
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) lines[i] = vld1q_s8(weights + i * width + column);
        for (size_t j = 0; j < count; j++) {
            const int8x16_t values = vld1q_s8(operands[j].values + column);
            for (size_t i = 0; i < SHOAL_TILE_LINES; i++)
                dots[j][i] = add_products(dots[j][i], lines[i], values);
        }
    }
    for (size_t j = 0; j < count; j++) {
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) {
            operands[j].product[line + i] += vaddvq_s32(dots[j][i]) * (INT64_C(1) << operands[j].shift);
        }
    }
}

#include "expert_path.h"
#endif
