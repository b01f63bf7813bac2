/* compact_numpy.compact in C, compiled for each path: see expert_path.h. */
#include "expert_compact.h"

#define PACKED_VALUE_BYTES 5 /* more than a value of 32 bits takes, with its share of the header */

typedef struct {
    Statement statement;
    Transcript transcript;
    uint8_t *proof, *next; /* its start, and its end so far */
    uint64_t *places;      /* [pieces, width]: of each remainder */
    int64_t *counts;       /* those of a shift lie from 2^shift on */
    int64_t *vector;
    uint8_t *room, *shifts;
    Field *tree; /* the level of n Fields lies from n on */
    Field *weights;
} Prover;

/* Places the prover's arrays from `next` on, and returns their end. */
static uintptr_t lay_out_prover(Prover *p, uintptr_t next) {
    const Statement *s = &p->statement;
    const size_t fields = ((size_t)1 << s->depth) / LANES, values = s->pieces * s->width;
    const size_t packed_values = values + 2 * s->longest + SHIFTS * SHOAL_WIDTH_STEP;
    const size_t tail_bytes = messages_bytes(s) + s->width * ELEMENT_BYTES;
    p->proof = shoal_carve(&next, 1 + packed_values * PACKED_VALUE_BYTES + tail_bytes);
    p->places = shoal_carve(&next, values * sizeof *p->places);
    p->counts = shoal_carve(&next, 2 * s->longest * sizeof *p->counts);
    p->vector = shoal_carve(&next, shoal_room_bytes(s->longest));
    p->room = shoal_carve(&next, shoal_room_bytes(s->longest));
    p->shifts = shoal_carve(&next, s->pieces);
    p->tree = shoal_carve(&next, 2 * fields * sizeof(Field));
    p->weights = shoal_carve(&next, (fields / 4 + LANES) * sizeof(Field));
    return next;
}

TARGET static void write_vector(Prover *p, size_t length) {
    const size_t size = pack(p->vector, length, p->room);
    shoal_copy(p->next, p->vector, size);
    p->next += size;
}

/* Writes the rounded values, and keeps and counts their remainders. False if `exact` is malformed. */
TARGET static bool write_values(Prover *p, const ShoalCall *call, ShoalBytes exact) {
    const size_t width = p->statement.width;
    int64_t *vector = p->vector;
    shoal_fill(p->counts, 0, 2 * p->statement.longest * sizeof *p->counts);
    for (size_t piece = 0; piece < call->piece_count; piece++) {
        if (!take_vector(&exact, width, SHOAL_PROOF_BITS, vector)) return false;
        const unsigned shift = call->pieces[piece].rounding_shift;
        const int64_t step = INT64_C(1) << shift;
        uint64_t *places = p->places + piece * width;
        for (size_t i = 0; i < width; i++) {
            const int64_t raised = vector[i] + step / 2;
            places[i] = (uint64_t)(raised & (step - 1));
            vector[i] = raised >> shift;
        }
        int64_t *counts = p->counts + step;
        for (size_t i = 0; i < width; i++) counts[places[i]]++;
        write_vector(p, width);
    }
    return exact.size == 0;
}

TARGET static void write_counts(Prover *p) {
    for (size_t shift = 0, step = 1; shift < SHIFTS; shift++, step *= 2) {
        if (!p->statement.totals[shift]) continue;
        const int64_t mean = (int64_t)(p->statement.totals[shift] >> shift);
        shoal_fill(p->vector, 0, SHOAL_WIDTH_STEP * sizeof *p->vector);
        for (size_t i = 0; i < step; i++) p->vector[i] = p->counts[step + i] - mean;
        write_vector(p, table_length(shift));
    }
}

TARGET static void fill_leaves(const Prover *p, const ShoalCall *call, Field alpha, Field *leaves) {
    const Statement *s = &p->statement;
    const size_t padded_width = (size_t)1 << s->column_bits;
    for (size_t piece = 0; piece < (size_t)1 << s->piece_bits; piece++) {
        size_t column = 0;
        if (piece < s->pieces) {
            const Field least_leaf = minus(alpha, least_pair(call->pieces[piece].rounding_shift));
            const uint64_t *places = p->places + piece * s->width;
            for (; column < s->width; column += LANES) *leaves++ = leaves_at(least_leaf, load_lanes(places + column));
        }
        for (; column < padded_width; column += LANES) *leaves++ = alpha;
    }
}

/* Fills the levels above that of `size` Fields. */
TARGET static void multiply_up(Field *tree, size_t size) {
    while (size /= 2) {
        for (size_t i = 0; i < size; i++) tree[size + i] = times(tree[2 * size + i], tree[3 * size + i]);
    }
}

/* Writes a message of two single elements, and returns its challenge. */
TARGET static Field say(Prover *p, Field first, Field second) {
    const Lanes parts[] = {first.real, second.real, first.imaginary, second.imaginary};
    for (size_t i = 0; i < 4; i++, p->next += sizeof(uint64_t)) {
        const uint64_t word = lane_of(canonical(parts[i]), 0);
        shoal_copy(p->next, &word, sizeof word);
    }
    return challenge(&p->transcript, p->next - MESSAGE_BYTES);
}

TARGET static void fold(Field *table, size_t half, Field at) {
    for (size_t i = 0; i < half; i++) table[i] = between(table[i], table[half + i], at);
}

/* The sumcheck's rounds for `bits` coordinates, which it replaces. They fold both tables into one Field. */
TARGET static void prove_rounds(Prover *p, Field *left, Field *right, Field *point, size_t bits,
                                Field lane_weights) {
    if (!bits) return;
    Field *weights = p->weights;
    fill_weights(lane_weights, point + 1, bits - 1, weights);
    for (size_t half = (size_t)1 << (bits - 1); half; half /= 2, point++) {
        Field linear = element(0, 0), square = linear;
        for (size_t i = 0; i < half; i++) {
            const Field left_rise = minus(left[half + i], left[i]), right_rise = minus(right[half + i], right[i]);
            const Field cross = plus(times(right_rise, left[i]), times(left_rise, right[i]));
            linear = plus(linear, times(weights[i], cross));
            square = plus(square, times(weights[i], times(left_rise, right_rise)));
        }
        *point = say(p, sum_of_lanes(linear), sum_of_lanes(square));
        fold(left, half, *point);
        fold(right, half, *point);
        for (size_t i = 0; i < half / 2; i++) weights[i] = plus(weights[i], weights[half / 2 + i]);
    }
}

/* Spoils the tree, and leaves the last claim's point in `points`. It grows towards their start. */
TARGET static void prove_product(Prover *p, Field *points) {
    /* The levels that are too small to fill lanes, as single elements. Only the first lane of those counts. */
    Field top[2 * LANES];
    const uint64_t only_first[LANES] = {1};
    const Field first_lane = {load_lanes(only_first), in_all_lanes(0)};
    for (size_t lane = 0; lane < LANES; lane++) top[LANES + lane] = single(p->tree[1], lane);
    multiply_up(top, LANES);

    for (size_t level = 0, size = 1; level < p->statement.depth; level++, size *= 2) {
        Field *point = points + p->statement.depth - level, *left, *right;
        if (size < LANES) {
            left = top + 2 * size, right = left + size;
            prove_rounds(p, left, right, point, level, first_lane);
        } else {
            Field *wide_left = p->tree + 2 * size / LANES, *wide_right = wide_left + size / LANES;
            Field *of_lanes = point + level - LANE_BITS;
            prove_rounds(p, wide_left, wide_right, point, level - LANE_BITS, weights_of_lanes(of_lanes));
            left = top, right = top + LANES;
            for (size_t lane = 0; lane < LANES; lane++) {
                left[lane] = single(*wide_left, lane);
                right[lane] = single(*wide_right, lane);
            }
            prove_rounds(p, left, right, of_lanes, LANE_BITS, first_lane);
        }
        point[-1] = say(p, *left, *right);
    }
}

TARGET static void write_blend(Prover *p, const ShoalCall *call, const Field *point) {
    const size_t width = p->statement.width, fields = width / LANES;
    Field *blend = p->tree, of_least = element(0, 0);
    shoal_fill(blend, 0, fields * sizeof *blend);
    fill_weights(element(1, 0), point, p->statement.piece_bits, p->weights);
    for (size_t piece = 0; piece < call->piece_count; piece++) {
        const Field weight = p->weights[piece];
        const uint64_t *places = p->places + piece * width;
        of_least = plus(of_least, times(weight, least_pair(call->pieces[piece].rounding_shift)));
        for (size_t i = 0; i < fields; i++) { /* the mask tells the compiler that a place has no high half */
            blend[i] = plus(blend[i], scaled(weight, load_lanes(places + i * LANES) & UINT16_MAX));
        }
    }
    for (size_t i = 0; i < fields; i++) {
        const Field sum = plus(blend[i], of_least);
        const Lanes real = canonical(sum.real), imaginary = canonical(sum.imaginary);
        shoal_copy(p->next + i * sizeof(Lanes), &real, sizeof real);
        shoal_copy(p->next + (fields + i) * sizeof(Lanes), &imaginary, sizeof imaginary);
    }
    p->next += width * ELEMENT_BYTES;
}

TARGET static ShoalBytes compact(const ShoalCall *call, ShoalBytes exact, ShoalBytes binding,
                                 ShoalMemory *memory) {
    const ShoalBytes none = {0};
    Prover p;
    if (!read_statement(&p.statement, call, binding)) return none;
    if (!memory->reserve(memory, lay_out_prover(&p, 0) + SHOAL_CACHE_LINE)) return none;
    lay_out_prover(&p, (uintptr_t)memory->start);

    p.proof[0] = COMPACT_MAGIC;
    p.next = p.proof + 1;
    if (!write_values(&p, call, exact)) return none;
    const ShoalBytes values = shoal_span(p.proof + 1, p.next);
    write_counts(&p);
    const ShoalBytes counts = shoal_span(values.data + values.size, p.next);
    uint8_t digest[SHOAL_DIGEST_BYTES];
    shoal_hash(values.data, values.size, digest);
    const Field alpha = begin_transcript(&p.transcript, &p.statement, call, digest, counts, p.shifts);

    Field point[MAX_DEPTH];
    const size_t fields = ((size_t)1 << p.statement.depth) / LANES;
    fill_leaves(&p, call, alpha, p.tree + fields);
    multiply_up(p.tree, fields);
    prove_product(&p, point);
    write_blend(&p, call, point);
    return shoal_span(p.proof, p.next);
}
