/* The step between an expert's two products. Workers do it, and checkers do it again. */
#ifndef SHOAL_EXPERT_ACTIVATION_H
#define SHOAL_EXPERT_ACTIVATION_H

#include "expert.h"

#define SHOAL_MAX_SHIFT 24
#define SHOAL_MAX_ACTIVATION 0x1p40f
#define SHOAL_LOOKUPS 256 /* in a loop of their own, so that the loops around them vectorise */

/* Asks for the start of an array. The processor sees by itself that a long one goes on. */
SHOAL_INLINE void shoal_prefetch(const void *data, size_t size) {
    for (size_t i = 0; i <= size && i <= 512; i += 64) shoal_prefetch_line((const char *)data + i);
}

SHOAL_INLINE void shoal_prefetch_scales(const ShoalPiece *piece) {
    const size_t lines = 2 * piece->holder->intermediate;
    shoal_prefetch(piece->holder->gate_up_scales + piece->offset * lines, lines * sizeof(float));
    shoal_prefetch(piece->holder->down_scales + piece->offset, sizeof(float));
}

/* expert_numpy.rounding_shifts, for one piece. */
SHOAL_INLINE unsigned shoal_rounding_shift(const ShoalPiece *piece) {
    if (!piece->holder->rounded) return 0;
    int32_t squares = 0;
    for (size_t i = 0; i < piece->holder->hidden; i++) squares += piece->values[i] * piece->values[i];
    unsigned shift = 0;
    double needed = 8.0 * piece->gate * piece->gate;
    for (; shift < SHOAL_MAX_ROUNDING_SHIFT && needed <= squares; needed *= 4) shift++;
    return shift;
}

SHOAL_INLINE int shoal_activation_shift(int ex, int floor) {
    const int shift = ex - 7 - floor;
    return shift < 0 ? 0 : shift > SHOAL_MAX_SHIFT ? SHOAL_MAX_SHIFT : shift;
}

/* expert_numpy.activate, for one piece. `floats` has room for 2 * intermediate. Returns the shift. */
SHOAL_INLINE int shoal_activate(const ShoalPiece *piece, const int64_t *restrict accumulators,
                                unsigned rounding_shift, int floor, float *restrict floats,
                                int8_t *restrict values) {
    const ShoalHolder *holder = piece->holder;
    const size_t n = holder->intermediate / SHOAL_WIDTH_STEP * SHOAL_WIDTH_STEP; /* no loop needs a tail */
    const float *restrict scales = holder->gate_up_scales + piece->offset * 2 * n;
    const float *restrict sigmoid = holder->sigmoid + SHOAL_SIGMOID_MIDDLE;
    const float scale = piece->scale, down_scale = holder->down_scales[piece->offset], gate = piece->gate;
    const uint32_t step = UINT32_C(1) << rounding_shift;

    for (size_t i = 0; i < 2 * n; i++) {
        const int32_t rounded = (int32_t)(((uint32_t)accumulators[i] + step / 2) & (0 - step));
        floats[i] = shoal_clip((float)rounded * scales[i] * scale, SHOAL_MAX_ACTIVATION);
    }
    for (size_t start = 0; start < n; start += SHOAL_LOOKUPS) {
        const size_t count = n - start < SHOAL_LOOKUPS ? n - start : SHOAL_LOOKUPS;
        float *restrict gates = floats + start, looked_up[SHOAL_LOOKUPS];
        const float *restrict ups = gates + n;
        int32_t steps[SHOAL_LOOKUPS];
        for (size_t i = 0; i < count; i++) {
            steps[i] = shoal_rint(shoal_clip(gates[i] * SHOAL_TABLE_STEPS, SHOAL_SIGMOID_MIDDLE));
        }
        for (size_t i = 0; i < count; i++) looked_up[i] = sigmoid[steps[i]];
        for (size_t i = 0; i < count; i++) gates[i] = gates[i] * looked_up[i] * ups[i];
    }
    shoal_rot(floats, floats, n);
    for (size_t i = 0; i < n; i++) floats[i] = floats[i] * down_scale * gate;

    const int shift = shoal_activation_shift(shoal_ex(floats, n), floor);
    const float unit = shoal_pow2(-(floor + shift));
    for (size_t i = 0; i < n; i++) values[i] = (int8_t)shoal_rint(shoal_clip(floats[i] * unit, 127));
    return shift;
}

#endif
