/* The leaves of a compact proof, which are never written out as Fields.
 *
 * A piece's leaves are one element less a small number each, its remainder's place. Products with those are
 * cheap. A path's file defines LOAD_PLACES(places), which widens LANES of them. */
#define GROUP 4 /* pieces on each side, which the first two rounds of the last level bind */
#define AT_ONCE (LANES > 4 ? 4 : 2) /* of those, so that their sums stay in registers */

typedef struct {
    Field least;            /* the leaf of place 0 */
    const uint16_t *places; /* one for each column */
} Leaves;

/* An element in limbs of 31 bits, with the places that it multiplies. */
typedef struct {
    uint64_t limbs[2][2];
    const uint16_t *places;
} Term;

TARGET static Term term_of(Field weight, const uint16_t *places) {
    const uint64_t real = lane_of(weight.real, 0), imaginary = lane_of(weight.imaginary, 0);
    return (Term){{{real & INT32_MAX, real >> 31}, {imaginary & INT32_MAX, imaginary >> 31}}, places};
}

/* base + the terms, for the columns from `at` on */
TARGET SHOAL_INLINE Field add_terms(Field base, const Term *terms, size_t count, size_t at) {
    Lanes sums[2][2] = {{base.real, in_all_lanes(0)}, {base.imaginary, in_all_lanes(0)}};
    for (const Term *term = terms; term < terms + count; term++) {
        const Lanes places = LOAD_PLACES(term->places + at);
        for (size_t i = 0; i < 4; i++) {
            sums[i / 2][i % 2] =
                ADD_PRODUCT(sums[i / 2][i % 2], in_all_lanes(term->limbs[i / 2][i % 2]), places);
        }
    }
    return (Field){shrink(sums[0][0] + rotated(sums[0][1], 31)),
                   shrink(sums[1][0] + rotated(sums[1][1], 31))};
}

TARGET SHOAL_INLINE Field negated(Field x) { return (Field){negative(x.real), negative(x.imaginary)}; }

/* (a - x)(b - y) = ab + xy - ay - bx */
TARGET static void multiply_pieces(const Leaves *left, const Leaves *right, size_t width,
                                   Field *restrict out) {
    const Term terms[] = {term_of(negated(left->least), right->places),
                          term_of(negated(right->least), left->places)};
    const Field least = times(left->least, right->least);
    for (size_t at = 0; at < width; at += LANES) {
        const Lanes real =
            ADD_PRODUCT(least.real, LOAD_PLACES(left->places + at), LOAD_PLACES(right->places + at));
        *out++ = add_terms((Field){real, least.imaginary}, terms, 2, at);
    }
}

/* The weighted sum of a group of pieces, which lie `stride` apart. */
TARGET static void mix_group(const Leaves *group, size_t stride, const Field *weights, size_t width,
                             Field *restrict out) {
    Term terms[GROUP];
    Field least = element(0, 0);
    for (size_t i = 0; i < GROUP; i++) {
        terms[i] = term_of(negated(weights[i]), group[i * stride].places);
        least = plus(least, times(weights[i], group[i * stride].least));
    }
    for (size_t at = 0; at < width; at += LANES) *out++ = add_terms(least, terms, GROUP, at);
}

/* The weights of LANES columns, in limbs of 21 bits. */
typedef struct {
    Lanes limbs[2][3];
} ColumnWeights;

TARGET static void split_weights(const Field *weights, size_t fields, ColumnWeights *out) {
    for (size_t i = 0; i < fields; i++) {
        for (size_t limb = 0; limb < 3; limb++) {
            out[i].limbs[0][limb] = weights[i].real >> 21 * limb & ((1 << 21) - 1);
            out[i].limbs[1][limb] = weights[i].imaginary >> 21 * limb & ((1 << 21) - 1);
        }
    }
}

/* For each of some pieces, the weighted sum over the columns of its places times `factors`. */
TARGET static void weigh_pieces(const Leaves *group, size_t stride, const uint16_t *factors,
                                const ColumnWeights *weights, size_t width, Field *out) {
    Lanes sums[AT_ONCE][2][3] = {0};
    for (size_t at = 0; at < width; at += LANES, weights++) {
        const Lanes factor = LOAD_PLACES(factors + at);
#pragma GCC unroll 4
        for (size_t i = 0; i < AT_ONCE; i++) {
            const Lanes product = MULTIPLY_HALVES(factor, LOAD_PLACES(group[i * stride].places + at));
#pragma GCC unroll 6
            for (size_t j = 0; j < 6; j++) {
                sums[i][j / 3][j % 3] =
                    ADD_PRODUCT(sums[i][j / 3][j % 3], product, weights->limbs[j / 3][j % 3]);
            }
        }
    }
#pragma GCC unroll 4
    for (size_t i = 0; i < AT_ONCE; i++) {
        const Lanes *real = sums[i][0], *imaginary = sums[i][1];
        out[i] = sum_of_lanes((Field){
            shrink(shrink(real[0]) + rotated(real[1], 21) + rotated(real[2], 42)),
            shrink(shrink(imaginary[0]) + rotated(imaginary[1], 21) + rotated(imaginary[2], 42)),
        });
    }
}

TARGET static void weigh_group(const Leaves *group, size_t stride, const uint16_t *factors,
                               const ColumnWeights *weights, size_t width, Field *out) {
    for (size_t i = 0; i < GROUP; i += AT_ONCE)
        weigh_pieces(group + i * stride, stride, factors, weights, width, out + i);
}

/* products[i][j] += weight * (the weighted sum over the columns of left i's leaves times right j's) */
TARGET static void add_group_products(const Leaves *left, const Leaves *right, size_t stride, Field weight,
                                      const ColumnWeights *weights, const uint16_t *ones, size_t width,
                                      Field products[GROUP][GROUP]) {
    Field left_means[GROUP], right_means[GROUP], of_places[GROUP];
    weigh_group(left, stride, ones, weights, width, left_means);
    weigh_group(right, stride, ones, weights, width, right_means);
    for (size_t i = 0; i < GROUP; i++) {
        const Leaves *piece = &left[i * stride];
        weigh_group(right, stride, piece->places, weights, width, of_places);
        for (size_t j = 0; j < GROUP; j++) { /* the weights add up to 1 */
            const Field least = right[j * stride].least;
            const Field rest =
                minus(times(piece->least, minus(least, right_means[j])), times(least, left_means[i]));
            products[i][j] = plus(products[i][j], times(weight, plus(of_places[j], rest)));
        }
    }
}
