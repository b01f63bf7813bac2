/* field.py in C, compiled for each path: see expert_path.h.
 *
 * A Field is LANES elements, side by side. In a table, the lane is the low bits of the index. A single element
 * fills every lane, so one arithmetic serves both. Parts are at most P + 7, until `canonical`. */
#ifndef SHOAL_EXPERT_FIELD_H
#define SHOAL_EXPERT_FIELD_H

#include "expert_residues.h"

#if defined(SHOAL_GNU_C) && defined(LANE_BITS)
typedef uint64_t Lanes __attribute__((vector_size(8 << LANE_BITS), aligned(8)));
#else
#undef LANE_BITS
#undef MULTIPLY_HALVES
#define LANE_BITS 0
#define MULTIPLY_HALVES(a, b) ((a) * (b))
typedef uint64_t Lanes;
#endif

#define LANES ((size_t)1 << LANE_BITS)

typedef struct {
    Lanes real, imaginary;
} Field;

TARGET SHOAL_INLINE Lanes in_all_lanes(uint64_t value) { return (Lanes){0} + value; }

TARGET SHOAL_INLINE Lanes load_lanes(const void *words) {
    Lanes lanes;
    shoal_copy(&lanes, words, sizeof lanes);
    return lanes;
}

TARGET SHOAL_INLINE uint64_t lane_of(Lanes lanes, size_t lane) {
    uint64_t words[LANES];
    shoal_copy(words, &lanes, sizeof lanes);
    return words[lane];
}

/* At most P + 7, and the same modulo P. */
TARGET SHOAL_INLINE Lanes shrink(Lanes value) { return (value & P) + (value >> 61); }

/* Below P. */
TARGET SHOAL_INLINE Lanes canonical(Lanes value) { return (value + ((value + 1) >> 61)) & P; }

TARGET SHOAL_INLINE Lanes negative(Lanes value) { return shrink(2 * P - value); }

/* a b + c d */
TARGET SHOAL_INLINE Lanes two_products(Lanes a, Lanes b, Lanes c, Lanes d) {
#if LANE_BITS == 0 && defined(SHOAL_GNU_C) && defined(__SIZEOF_INT128__) && !defined(__wasm__)
    const unsigned __int128 sum = (unsigned __int128)a * b + (unsigned __int128)c * d;
    return shrink(((uint64_t)sum & P) + (uint64_t)(sum >> 61));
#else
    /* By halves of 31 bits. `low` and `middle` are below 2^63, and `high`, which counts twice, at most 2^61. */
    const uint64_t half = INT32_MAX;
    const Lanes a0 = a & half, b0 = b & half, c0 = c & half, d0 = d & half;
    const Lanes a1 = a >> 31, b1 = b >> 31, c1 = c >> 31, d1 = d >> 31;
    const Lanes low = MULTIPLY_HALVES(a0, b0) + MULTIPLY_HALVES(c0, d0);
    const Lanes middle =
        MULTIPLY_HALVES(a0, b1) + MULTIPLY_HALVES(a1, b0) + MULTIPLY_HALVES(c0, d1) + MULTIPLY_HALVES(c1, d0);
    const Lanes high = MULTIPLY_HALVES(a1, b1) + MULTIPLY_HALVES(c1, d1);
    return shrink(low + (middle << 31 & P) + (middle >> 30) + high + high);
#endif
}

/* a b, below 2^62, for an `a` below 2^29 */
TARGET SHOAL_INLINE Lanes small_product(Lanes a, Lanes b) {
    const Lanes high = MULTIPLY_HALVES(a, b >> 31);
    return MULTIPLY_HALVES(a, b & INT32_MAX) + (high << 31 & P) + (high >> 30);
}

TARGET SHOAL_INLINE Field element(uint64_t real, uint64_t imaginary) {
    return (Field){in_all_lanes(real), in_all_lanes(imaginary)};
}

TARGET SHOAL_INLINE Field plus(Field x, Field y) {
    return (Field){shrink(x.real + y.real), shrink(x.imaginary + y.imaginary)};
}

TARGET SHOAL_INLINE Field minus(Field x, Field y) {
    return (Field){shrink(x.real + 2 * P - y.real), shrink(x.imaginary + 2 * P - y.imaginary)};
}

TARGET SHOAL_INLINE Field times(Field x, Field y) {
    return (Field){two_products(x.real, y.real, negative(x.imaginary), y.imaginary),
                   two_products(x.real, y.imaginary, x.imaginary, y.real)};
}

/* x times a real number */
TARGET SHOAL_INLINE Field scaled(Field x, Lanes factor) {
    const Lanes zero = in_all_lanes(0);
    return (Field){two_products(x.real, factor, zero, zero), two_products(x.imaginary, factor, zero, zero)};
}

TARGET SHOAL_INLINE Field between(Field low, Field high, Field at) {
    return plus(low, times(at, minus(high, low)));
}

/* One lane, as a single element. */
TARGET SHOAL_INLINE Field single(Field x, size_t lane) {
    return element(lane_of(x.real, lane), lane_of(x.imaginary, lane));
}

TARGET SHOAL_INLINE Field sum_of_lanes(Field x) {
    uint64_t real = 0, imaginary = 0; /* eight canonical parts fit */
    const Field reduced = {canonical(x.real), canonical(x.imaginary)};
    for (size_t lane = 0; lane < LANES; lane++) {
        real += lane_of(reduced.real, lane);
        imaginary += lane_of(reduced.imaginary, lane);
    }
    return element(reduce(real), reduce(imaginary));
}

/* Of single elements. */
TARGET SHOAL_INLINE bool equal(Field x, Field y) {
    const Field difference = minus(x, y);
    return !lane_of(canonical(difference.real) | canonical(difference.imaginary), 0);
}

/* `first` times field.weights_at, as 2^bits Fields. */
TARGET static void fill_weights(Field first, const Field *point, size_t bits, Field *weights) {
    weights[0] = first;
    for (size_t size = 1; bits--; size *= 2) {
        const Field coordinate = point[bits];
        for (size_t i = 0; i < size; i++) {
            const Field upper = weights[size + i] = times(coordinate, weights[i]);
            weights[i] = minus(weights[i], upper);
        }
    }
}

/* field.weights_at for LANE_BITS coordinates: one in each lane. */
TARGET static Field weights_of_lanes(const Field *point) {
    Field weights[LANES];
    uint64_t real[LANES], imaginary[LANES];
    fill_weights(element(1, 0), point, LANE_BITS, weights);
    for (size_t lane = 0; lane < LANES; lane++) {
        real[lane] = lane_of(weights[lane].real, 0);
        imaginary[lane] = lane_of(weights[lane].imaginary, 0);
    }
    return (Field){load_lanes(real), load_lanes(imaginary)};
}

#endif
