/* compact_numpy.compact_terms in C, compiled for each path: see expert_path.h. It trusts no byte of a proof. */
#include "expert_compact.h"

#define ROUNDED_BITS 31
#define HASH_STEP 128
#define FOURS (4 * LANES)

typedef struct {
    Statement statement;
    Transcript transcript;
    ShoalBytes rest; /* of the proof */
    ShoalCheckScratch scratch;
    const uint8_t **starts; /* of each piece's values */
    uint32_t *order;
    uint64_t *residues;         /* r1 . remainders, for each piece */
    uint32_t *counts[SHIFTS];   /* of each remainder, by its place */
    uint32_t any_count[SHIFTS]; /* their OR */
    uint32_t *places;           /* room for one shift's */
    uint8_t *shifts;
    Field *weights;
    uint8_t values_digest[SHOAL_DIGEST_BYTES];
} Checker;

/* Places the checker's arrays from `next` on, and returns their end. */
static uintptr_t lay_out_checker(Checker *c, uintptr_t next) {
    const Statement *s = &c->statement;
    const size_t weights = ((size_t)1 << s->piece_bits) + ((size_t)1 << s->column_bits) / LANES;
    c->scratch.vector = shoal_carve(&next, shoal_room_bytes(s->longest));
    c->scratch.floats = shoal_carve(&next, s->width * sizeof(float));
    c->scratch.values = shoal_carve(&next, s->width);
    c->starts = shoal_carve(&next, s->pieces * sizeof *c->starts);
    c->order = shoal_carve(&next, s->pieces * sizeof *c->order);
    c->residues = shoal_carve(&next, s->pieces * sizeof *c->residues);
    for (size_t shift = 0; shift < SHIFTS; shift++) {
        c->counts[shift] = shoal_carve(&next, s->totals[shift] ? table_length(shift) * sizeof(uint32_t) : 0);
    }
    c->places = shoal_carve(&next, s->longest * sizeof *c->places);
    c->shifts = shoal_carve(&next, s->pieces);
    c->weights = shoal_carve(&next, weights * sizeof(Field));
    return next;
}

/* Moves past the pieces' values, by their headers alone. */
TARGET static bool find_values(Checker *c) {
    for (size_t i = 0; i < c->statement.pieces; i++) {
        if (c->rest.size < SHOAL_PACKED_HEADER) return false;
        const size_t size = shoal_packed_bytes(c->starts[i] = c->rest.data, c->statement.width);
        if (size > c->rest.size) return false;
        c->rest.data += size, c->rest.size -= size;
    }
    return true;
}

/* Hashing leaves the memory idle, so a piece's share of it is done while the next one's keys come. */
TARGET static void hash_ahead(ShoalHash *hash, size_t size, Ahead *ahead) {
    for (size_t at = hash->hashed_bytes + HASH_STEP; at <= size; at += HASH_STEP) {
        fetch_ahead(ahead, HASH_STEP / 8);
        shoal_hash_advance(hash, at);
    }
}

/* Expert by expert, so that each one's keys come from memory once. The terms are of no use until all else has
 * passed. */
TARGET static bool read_values(Checker *c, const ShoalCall *call, const uint64_t *r1, uint64_t *out) {
    const size_t count = call->piece_count, size = (size_t)(c->rest.data - c->starts[0]);
    ShoalHash hash;
    shoal_hash_begin(&hash, c->starts[0]);
    shoal_order_pieces(call, c->order);
    for (size_t at = 0; at < count; at++) {
        const size_t i = c->order[at] & UINT16_MAX, next = c->order[at + 1 < count ? at + 1 : at] & UINT16_MAX;
        const unsigned shift = call->pieces[i].rounding_shift;
        if (at + PIECES_AHEAD < count) prefetch_keys(call, call->pieces + (c->order[at + PIECES_AHEAD] & UINT16_MAX));
        const ShoalBytes its_result = {c->starts[next], shoal_packed_bytes(c->starts[next], c->statement.width)};
        const Needs needs = needs_of(call, call->pieces + next, call->pieces + i, its_result);
        Ahead ahead = {.later = needs.spans};
        Reading reading;
        if (!read_piece(call, call->pieces + i, r1, shoal_span(c->starts[i], c->rest.data), ROUNDED_BITS - shift,
                        shift, shift, &ahead, c->scratch, &reading))
            return false;
        c->residues[i] = reading.shortfall, out[i] = reading.term;
        hash_ahead(&hash, size / count * (at + 1), &ahead);
    }
    shoal_hash_finish(&hash, size, c->values_digest);
    return true;
}

/* Takes the next vector, whose values have 32 bits. */
TARGET static bool take_table(Checker *c, size_t length, uint32_t *table) {
#ifdef NARROW_HEADER
    if (is_narrow(c->rest.data, c->rest.size, length)) {
        int32_t *vector = (int32_t *)c->scratch.vector;
        const size_t used =
            unpack_narrow(c->rest.data, c->rest.size, length, SHOAL_PROOF_BITS, vector, &(Ahead){0}).used;
        c->rest.data += used, c->rest.size -= used;
        if (used) shoal_copy(table, vector, length * sizeof *table);
        return used;
    }
#endif
    if (!take_vector(&c->rest, length, SHOAL_PROOF_BITS, c->scratch.vector)) return false;
    for (size_t i = 0; i < length; i++) table[i] = (uint32_t)c->scratch.vector[i];
    return true;
}

TARGET static bool read_counts(Checker *c) {
    for (size_t shift = 0, step = 1; shift < SHIFTS; shift++, step *= 2) {
        const size_t expected = c->statement.totals[shift];
        uint32_t *counts = c->counts[shift], any = 0, filling = 0;
        c->any_count[shift] = 0;
        if (!expected) continue;
        if (!take_table(c, table_length(shift), counts)) return false;
        uint64_t total = 0; /* a negative count is now above 2^31, which is more than any total */
        for (size_t i = 0; i < step; i++)
            total += counts[i] += (uint32_t)(expected >> shift), any |= counts[i];
        for (size_t i = step; i < table_length(shift); i++) filling |= counts[i];
        if (total != expected || filling) return false;
        c->any_count[shift] = any;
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

/* Lists the places whose count has that bit, and returns how many they are. */
TARGET static size_t list_places(const uint32_t *counts, size_t length, unsigned bit, uint32_t *places) {
    size_t found = 0;
#ifdef NARROW_HEADER
    for (uint32_t at = 0; at < length; at += NARROW_LANES) {
        found += list_negatives((Ints)(*(const Words *)(counts + at) << (31 - bit)), at, places + found);
    }
#else
    for (uint32_t at = 0; at < length; at++) places[found] = at, found += counts[at] >> bit & 1;
#endif
    return found;
}

/* Multiplies the leaves of `count` places into the lanes of `product`. With x for the least leaf, four of
 * them make x^4 - e1 x^3 + e2 x^2 - e3 x + e4, where the e are whole numbers below 2^60. */
TARGET static Field multiply_leaves(Field product, Field x, const uint32_t *places, size_t count) {
    const Field x2 = times(x, x), x4 = times(x2, x2);
    const Field less_x = minus(element(0, 0), x), less_x3 = times(less_x, x2);
    size_t at = 0;
    for (; at + FOURS <= count; at += FOURS) {
        const Lanes first = load_lanes(places + at), second = load_lanes(places + at + FOURS / 2);
        const Lanes a = first & UINT32_MAX, b = first >> 32, c = second & UINT32_MAX, d = second >> 32;
        const Lanes ab = MULTIPLY_HALVES(a, b), cd = MULTIPLY_HALVES(c, d);
        const Lanes e1 = a + b + c + d, e2 = ab + cd + MULTIPLY_HALVES(a + b, c + d);
        const Lanes e3 = MULTIPLY_HALVES(a + b, cd) + MULTIPLY_HALVES(c + d, ab),
                    e4 = MULTIPLY_HALVES(ab, cd);
        const Lanes real = small_product(e1, less_x3.real) + two_products(e2, x2.real, e3, less_x.real);
        const Lanes imaginary =
            small_product(e1, less_x3.imaginary) + two_products(e2, x2.imaginary, e3, less_x.imaginary);
        product = times((Field){shrink(x4.real + real + e4), shrink(x4.imaginary + imaginary)}, product);
    }
    for (; at < count; at += LANES) {
        uint64_t real[LANES], imaginary[LANES];
        for (size_t lane = 0; lane < LANES; lane++) {
            const bool is_leaf = at + lane < count;
            real[lane] = is_leaf ? reduce(lane_of(x.real, 0) + P - places[at + lane]) : 1;
            imaginary[lane] = is_leaf ? lane_of(x.imaginary, 0) : 0;
        }
        product = times((Field){load_lanes(real), load_lanes(imaginary)}, product);
    }
    return product;
}

/* Square and multiply, for all the counts at once. */
TARGET static Field promised_product(Checker *c, Field alpha) {
    const Statement *s = &c->statement;
    Field by_bit[MAX_DEPTH + 1]; /* the product of the leaves whose count has that bit */
    for (size_t bit = 0; bit <= s->depth; bit++) by_bit[bit] = element(1, 0);
    for (size_t shift = 0; shift < SHIFTS; shift++) {
        for (unsigned bit = 0; c->any_count[shift] >> bit; bit++) {
            const size_t found = list_places(c->counts[shift], table_length(shift), bit, c->places);
            by_bit[bit] = multiply_leaves(by_bit[bit], minus(alpha, least_pair(shift)), c->places, found);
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
    if (!find_values(&c) || !read_values(&c, call, r1, out)) return false;
    const uint8_t *counts_start = c.rest.data;
    if (!read_counts(&c) || !rest_is_elements(&c)) return false;
    const ShoalBytes counts = shoal_span(counts_start, c.rest.data);

    const Field alpha = begin_transcript(&c.transcript, &c.statement, call, c.values_digest, counts, c.shifts);
    Field claim = promised_product(&c, alpha), point[MAX_DEPTH];
    return follow_product(&c, &claim, point) && blend_is_right(&c, call, r1, point, minus(alpha, claim));
}
