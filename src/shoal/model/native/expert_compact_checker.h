/* compact_numpy.compact_terms in C, compiled for each path: see expert_path.h. It trusts no byte of a proof. */
#include "expert_compact.h"

#define ROUNDED_BITS 31
#define PLACE_BITS 16 /* a tally is a count, above its remainder's place */

typedef struct {
    Statement statement;
    Transcript transcript;
    ShoalBytes rest; /* of the proof */
    ShoalCheckScratch scratch;
    uint64_t *residues;        /* r1 . remainders, for each piece */
    uint64_t *tallies, *batch; /* those that are not 0, shift after shift; and room for one shift's */
    size_t tally_counts[SHIFTS];
    uint8_t *shifts;
    Field *weights;
} Checker;

/* Places the checker's arrays from `next` on, and returns their end. */
static uintptr_t lay_out_checker(Checker *c, uintptr_t next) {
    const Statement *s = &c->statement;
    const size_t weights = ((size_t)1 << s->piece_bits) + ((size_t)1 << s->column_bits) / LANES;
    c->scratch.vector = shoal_carve(&next, shoal_room_bytes(s->longest));
    c->scratch.floats = shoal_carve(&next, s->width * sizeof(float));
    c->scratch.values = shoal_carve(&next, s->width);
    c->residues = shoal_carve(&next, s->pieces * sizeof(uint64_t));
    c->tallies = shoal_carve(&next, 2 * s->longest * sizeof(uint64_t));
    c->batch = shoal_carve(&next, (s->longest + LANES) * sizeof(uint64_t));
    c->shifts = shoal_carve(&next, s->pieces);
    c->weights = shoal_carve(&next, weights * sizeof(Field));
    return next;
}

/* The terms are of no use until all else has passed. */
TARGET static bool read_values(Checker *c, const ShoalCall *call, const uint64_t *r1, uint64_t *out) {
    const size_t width = c->statement.width;
    int64_t *vector = c->scratch.vector;
    for (size_t i = 0; i < call->piece_count; i++) {
        const ShoalPiece *piece = &call->pieces[i];
        const unsigned shift = piece->rounding_shift;
        if (i + PIECES_AHEAD < call->piece_count) prefetch_keys(call, piece + PIECES_AHEAD);
        if (!take_vector(&c->rest, width, ROUNDED_BITS - shift, vector)) return false;
        for (size_t j = 0; j < width; j++) vector[j] = (int64_t)((uint64_t)vector[j] << shift);
        c->residues[i] = reduce(true_residue(call, piece) + P - dot_proof(r1, vector, width));
        out[i] = term_of(call, piece, shift, c->scratch);
    }
    return true;
}

TARGET static bool read_counts(Checker *c) {
    const int64_t *vector = c->scratch.vector;
    uint64_t *tallies = c->tallies;
    for (size_t shift = 0, step = 1; shift < SHIFTS; shift++, step *= 2) {
        const int64_t expected = (int64_t)c->statement.totals[shift], mean = expected >> shift;
        c->tally_counts[shift] = 0;
        if (!expected) continue;
        if (!take_vector(&c->rest, table_length(shift), SHOAL_PROOF_BITS, c->scratch.vector)) return false;
        int64_t total = 0, signs = 0, filling = 0;
        for (size_t i = 0; i < step; i++) total += vector[i] + mean, signs |= vector[i] + mean;
        for (size_t i = step; i < table_length(shift); i++) filling |= vector[i];
        if (total != expected || signs < 0 || filling) return false;
        size_t kept = 0;
        for (size_t place = 0; place < step; place++) {
            const uint64_t count = (uint64_t)(vector[place] + mean);
            tallies[kept] = count << PLACE_BITS | place;
            kept += count != 0;
        }
        tallies += c->tally_counts[shift] = kept;
    }
    return true;
}

/* Whether the rest is just the messages and the blend, with every part below P. */
TARGET static bool rest_is_elements(const Checker *c) {
    if (c->rest.size != messages_bytes(&c->statement) + c->statement.width * ELEMENT_BYTES) return false;
    uint64_t too_large = 0;
    for (size_t at = 0; at < c->rest.size; at += sizeof(uint64_t)) {
        uint64_t word;
        shoal_copy(&word, c->rest.data + at, sizeof word);
        too_large |= word >= P;
    }
    return !too_large;
}

/* Multiplies the leaves of `count` places into the lanes of `product`. */
TARGET static Field multiply_leaves(Field product, Field least_leaf, const uint64_t *places, size_t count) {
    Field other = element(1, 0); /* two products, so that neither waits for the other */
    size_t at = 0;
    for (; at + 2 * LANES <= count; at += 2 * LANES) {
        product = times(leaves_at(least_leaf, load_lanes(places + at)), product);
        other = times(leaves_at(least_leaf, load_lanes(places + at + LANES)), other);
    }
    for (; at < count; at += LANES) {
        uint64_t real[LANES], imaginary[LANES];
        for (size_t lane = 0; lane < LANES; lane++) {
            const bool is_leaf = at + lane < count;
            real[lane] = is_leaf ? reduce(lane_of(least_leaf.real, 0) + P - places[at + lane]) : 1;
            imaginary[lane] = is_leaf ? lane_of(least_leaf.imaginary, 0) : 0;
        }
        other = times((Field){load_lanes(real), load_lanes(imaginary)}, other);
    }
    return times(product, other);
}

/* Square and multiply, for all the counts at once. It spoils the tallies. */
TARGET static Field promised_product(Checker *c, Field alpha) {
    const Statement *s = &c->statement;
    Field by_bit[MAX_DEPTH + 1]; /* the product of the leaves whose count has that bit */
    for (size_t bit = 0; bit <= s->depth; bit++) by_bit[bit] = element(1, 0);
    uint64_t *tallies = c->tallies, *batch = c->batch;
    for (size_t shift = 0; shift < SHIFTS; tallies += c->tally_counts[shift++]) {
        for (size_t bit = 0, left = c->tally_counts[shift]; left; bit++) {
            size_t odd = 0, kept = 0;
            for (size_t i = 0; i < left; i++) {
                const uint64_t tally = tallies[i], count = tally >> (PLACE_BITS + bit);
                batch[odd] = tally & UINT16_MAX, odd += count & 1;
                tallies[kept] = tally, kept += count > 1;
            }
            by_bit[bit] = multiply_leaves(by_bit[bit], minus(alpha, least_pair(shift)), batch, odd);
            left = kept;
        }
    }
    const size_t padding = ((size_t)1 << s->depth) - s->pieces * s->width;
    Field of_lanes = element(1, 0), product = of_lanes;
    for (size_t bit = s->depth + 1; bit--;) {
        of_lanes = times(times(of_lanes, of_lanes), by_bit[bit]);
        product = times(product, product);
        if (padding >> bit & 1) product = times(product, alpha);
    }
    for (size_t lane = 0; lane < LANES; lane++) product = times(product, single(of_lanes, lane));
    return product;
}

/* Reads a message of two single elements, and returns its challenge. */
TARGET static Field hear(Checker *c, Field *first, Field *second) {
    const uint8_t *message = c->rest.data;
    uint64_t words[4];
    shoal_copy(words, message, sizeof words);
    *first = element(words[0], words[2]), *second = element(words[1], words[3]);
    c->rest.data += MESSAGE_BYTES, c->rest.size -= MESSAGE_BYTES;
    return challenge(&c->transcript, message);
}

/* Turns the claim about the product into one about the leaves, at the point that it leaves in `points`. */
TARGET static bool follow_product(Checker *c, Field *claim, Field *points) {
    for (size_t level = 0; level < c->statement.depth; level++) {
        Field *point = points + c->statement.depth - level, linear, square, left, right;
        for (size_t at = 0; at < level; at++) {
            const Field old = point[at], fresh = point[at] = hear(c, &linear, &square);
            *claim = plus(*claim, times(linear, minus(fresh, old)));
            *claim = plus(*claim, times(square, minus(times(fresh, fresh), old)));
        }
        point[-1] = hear(c, &left, &right);
        if (!equal(*claim, times(left, right))) return false;
        *claim = between(left, right, point[-1]);
    }
    return true;
}

/* Whether the blend has the value that the leaves need at the point, and passes Freivalds' test. */
TARGET static bool blend_is_right(Checker *c, const ShoalCall *call, const uint64_t *r1, const Field *point,
                                  Field needed) {
    const Statement *s = &c->statement;
    const size_t fields = s->width / LANES;
    const Field lane_weights = weights_of_lanes(point + s->depth - LANE_BITS);
    fill_weights(lane_weights, point + s->piece_bits, s->column_bits - LANE_BITS, c->weights);
    Field at_point = element(0, 0), by_secret = at_point, secrets = at_point, by_keys = at_point;
    for (size_t i = 0; i < fields; i++) {
        const Field blend = {load_lanes(c->rest.data + i * sizeof(Lanes)),
                             load_lanes(c->rest.data + (fields + i) * sizeof(Lanes))};
        const Lanes secret = load_lanes(r1 + i * LANES);
        at_point = plus(at_point, times(c->weights[i], blend));
        by_secret = plus(by_secret, scaled(blend, secret));
        secrets.real = shrink(secrets.real + secret);
    }
    secrets = sum_of_lanes(secrets);
    fill_weights(element(1, 0), point, s->piece_bits, c->weights);
    for (size_t i = 0; i < s->pieces; i++) {
        const Field of_shift = scaled(element(0, call->pieces[i].rounding_shift), secrets.real);
        by_keys = plus(by_keys, times(c->weights[i], plus(element(c->residues[i], 0), of_shift)));
    }
    return equal(sum_of_lanes(at_point), needed) && equal(sum_of_lanes(by_secret), by_keys);
}

TARGET static bool compact_terms(const ShoalCall *call, const uint64_t *r1, ShoalBytes proof,
                                 ShoalBytes binding, ShoalMemory *memory, uint64_t *out) {
    Checker c;
    if (!proof.size || proof.data[0] != COMPACT_MAGIC || !read_statement(&c.statement, call, binding)) return false;
    if (!memory->reserve(memory, lay_out_checker(&c, 0) + SHOAL_CACHE_LINE)) return false;
    lay_out_checker(&c, (uintptr_t)memory->start);

    c.rest = (ShoalBytes){proof.data + 1, proof.size - 1};
    if (!read_values(&c, call, r1, out)) return false;
    const ShoalBytes values = shoal_span(proof.data + 1, c.rest.data);
    if (!read_counts(&c) || !rest_is_elements(&c)) return false;
    const ShoalBytes counts = shoal_span(values.data + values.size, c.rest.data);

    const Field alpha = begin_transcript(&c.transcript, &c.statement, call, values, counts, c.shifts);
    Field claim = promised_product(&c, alpha), point[MAX_DEPTH];
    return follow_product(&c, &claim, point) && blend_is_right(&c, call, r1, point, minus(alpha, claim));
}
