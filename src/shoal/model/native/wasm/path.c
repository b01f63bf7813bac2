/* The path for WebAssembly SIMD, whose only exact dot product is of 16-bit values. */
#include <wasm_simd128.h>

#include "expert.h"

#define PATH shoal_path_wasm
#define PATH_NAME "wasm"
#define TARGET
#define TILE_OPERANDS 2

SHOAL_INLINE int32_t add_lanes(v128_t lanes) {
    return wasm_i32x4_extract_lane(lanes, 0) + wasm_i32x4_extract_lane(lanes, 1) +
           wasm_i32x4_extract_lane(lanes, 2) + wasm_i32x4_extract_lane(lanes, 3);
}

SHOAL_INLINE void multiply_tile(const int8_t *weights, size_t width, const ShoalOperand *operands,
                                size_t count, size_t line, uintptr_t ahead) {
    (void)ahead;
    v128_t dots[TILE_OPERANDS][SHOAL_TILE_LINES] = {0};
    _Pragma("unroll 2") for (size_t column = 0; column < width; column += 8) {
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) {
            const v128_t wide = wasm_i16x8_load8x8(weights + i * width + column);
            for (size_t j = 0; j < count; j++) {
                const v128_t values = wasm_i16x8_load8x8(operands[j].values + column);
                dots[j][i] = wasm_i32x4_add(dots[j][i], wasm_i32x4_dot_i16x8(wide, values));
            }
        }
    }
    for (size_t j = 0; j < count; j++) {
        for (size_t i = 0; i < SHOAL_TILE_LINES; i++) {
            operands[j].product[line + i] += add_lanes(dots[j][i]) * (INT64_C(1) << operands[j].shift);
        }
    }
}

#include "expert_path.h"
