/* The kernels in plain C, for any CPU. */
#include "trunk.h"

#define TARGET
#define TILE_LANES 6

typedef struct {
    int32_t lane[PANEL];
} Lanes;
typedef const int8_t *Pairs;

SHOAL_INLINE Pairs load_pairs(const int8_t *weights) { return weights; }

SHOAL_INLINE Lanes multiply_add(Lanes sums, Pairs weights, const int16_t *pair) {
    for (size_t i = 0; i < PANEL; i++)
        sums.lane[i] += weights[2 * i] * pair[0] + weights[2 * i + 1] * pair[1];
    return sums;
}

SHOAL_INLINE Lanes load_lanes(const int32_t *sums) { return *(const Lanes *)sums; }

SHOAL_INLINE void store_lanes(int32_t *sums, Lanes lanes) { *(Lanes *)sums = lanes; }

SHOAL_INLINE void look_up(const float *table, const int32_t *indexes, float *out) {
    for (size_t i = 0; i < PANEL; i++) out[i] = table[indexes[i]];
}

#include "trunk_pass.h"
#include "trunk_sample.h"

static bool is_supported(void) { return true; }

const Kernels trunk_portable = {"portable", is_supported, advance, logits, sample};
