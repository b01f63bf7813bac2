/* The path for any processor. Compilers vectorise its loop for SSE2, NEON and WebAssembly SIMD. */
#include "expert.h"

#define PATH shoal_path_portable
#define PATH_NAME "portable"
#define TARGET
#define TILE_OPERANDS 1

SHOAL_INLINE void multiply_tile(const int8_t *weights, size_t width, const ShoalOperand *operand,
                                size_t count, size_t line, uintptr_t ahead) {
    (void)count, (void)ahead;
    int32_t dots[SHOAL_TILE_LINES] = {0};
    for (size_t column = 0; column < width; column++) {
        const int16_t value = operand->values[column];
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) dots[i] += (int16_t)weights[i * width + column] * value;
    }
    for (size_t i = 0; i < SHOAL_TILE_LINES; i++) {
        operand->product[line + i] += dots[i] * (INT64_C(1) << operand->shift);
    }
}

#include "expert_path.h"
