/* The workers' compact proof, bit for bit, in short steps: between them, an emulator serves its other
 * devices.
 *
 * It also multiplies far less, partly by dividing. That would fail for a challenge of 0 or 1, which a worker
 * must allow for and an emulator need not. journal/real-bytes-benchmark.md has the accounts. */
#include "../../model/native/expert_compact_prover.h"

#include "folded_field.h"
#include "folded_leaves.h"

/* A level's tables are blocks of so many Fields. Its `high` coordinates say which block. */
#define FIELDS_BITS 5
#define BLOCK ((size_t)1 << FIELDS_BITS)
#define LOW_BITS (FIELDS_BITS + LANE_BITS)
#define SMALL_LEVELS (LOW_BITS + 1) /* their tables are at most one block */
#define LEAST_WIDTH 512             /* two blocks of the widest lanes */
#define STEP_FIELDS 4096            /* a step ends once its rounds have read so many of each table */
#define PLACES_GAP 32 /* between pieces, or they would all fall into the same sets of the cache */

typedef enum { GROWING_TREE, PROVING_LEVELS, DONE } Stage;

typedef struct {
    Prover prover; /* without its `places` or `counts`, or the leaves in its `tree` */
    Stage stage;
    size_t level, round;
    Field claim, points[MAX_DEPTH];
    Field first_constant; /* of a level's first round */
    Field scale;          /* which the left table lacks */
    Leaves *leaves;   /* of each piece, and of those that pad them */
    uint16_t *places; /* of each piece, then a row of zeros, and one of ones */
    int32_t *counts;  /* those of a shift lie from 2^shift on */
    ColumnWeights *column_weights;
    Term *terms;
    size_t values_bytes;
} Progress;

SHOAL_INLINE uint16_t *places_of(const Progress *g, size_t piece) {
    return g->places + piece * (g->prover.statement.width + PLACES_GAP);
}

static uintptr_t lay_out_progress(Progress *g, uintptr_t next) {
    Prover *p = &g->prover;
    const Statement *s = &p->statement;
    const size_t fields = ((size_t)1 << s->depth) / LANES;
    const size_t packed_values = s->pieces * s->width + 2 * s->longest + SHIFTS * SHOAL_WIDTH_STEP;
    p->proof = shoal_carve(
        &next, 1 + packed_values * PACKED_VALUE_BYTES + messages_bytes(s) + s->width * ELEMENT_BYTES);
    g->counts = shoal_carve(&next, 2 * s->longest * sizeof *g->counts);
    p->vector = shoal_carve(&next, shoal_room_bytes(s->longest));
    p->room = shoal_carve(&next, shoal_room_bytes(s->longest));
    p->shifts = shoal_carve(&next, s->pieces);
    p->tree = shoal_carve(&next, fields * sizeof(Field));
    p->weights = shoal_carve(&next, (s->width / LANES + fields / BLOCK) * sizeof(Field));
    g->leaves = shoal_carve(&next, sizeof(Leaves) << s->piece_bits);
    g->places = shoal_carve(&next, (s->pieces + 2) * (s->width + PLACES_GAP) * sizeof *g->places);
    g->column_weights = shoal_carve(&next, s->width / LANES * sizeof(ColumnWeights));
    g->terms = shoal_carve(&next, s->pieces * sizeof(Term));
    return next;
}

SHOAL_INLINE Progress *progress_in(const ShoalMemory *memory) {
    uintptr_t next = (uintptr_t)memory->start;
    return shoal_carve(&next, sizeof(Progress));
}

/* Computes a piece, writes its rounded values, and keeps and counts their remainders. */
TARGET static void write_piece(Progress *g, const ShoalPiece *piece, uint16_t *restrict places) {
    Prover *p = &g->prover;
    const size_t width = p->statement.width;
    const unsigned shift = piece->rounding_shift;
    const int32_t step = 1 << shift;
    int32_t *restrict vector = (int32_t *)p->vector, *restrict counts = g->counts + step;
    multiply_gate_up(piece, vector);
    for (size_t i = 0; i < width; i++) {
        const int32_t raised = vector[i] + step / 2;
        places[i] = (uint16_t)(raised & (step - 1));
        vector[i] = raised >> shift;
    }
#pragma GCC unroll 8
    for (size_t i = 0; i < width; i++) counts[places[i]]++;
    p->next = pack_ints(vector, width, p->room, p->next);
}

TARGET static void write_int_counts(Progress *g) {
    Prover *p = &g->prover;
    int32_t *restrict vector = (int32_t *)p->vector;
    for (size_t shift = 0, step = 1; shift < SHIFTS; shift++, step *= 2) {
        if (!p->statement.totals[shift]) continue;
        const int32_t mean = (int32_t)(p->statement.totals[shift] >> shift);
        shoal_fill(vector, 0, SHOAL_WIDTH_STEP * sizeof *vector);
        for (size_t i = 0; i < step; i++) vector[i] = g->counts[step + i] - mean;
        p->next = pack_ints(vector, table_length(shift), p->room, p->next);
    }
}

TARGET static size_t begin_proof(const ShoalCall *call, ShoalBytes binding, ShoalMemory *memory) {
    Progress draft = {.stage = GROWING_TREE};
    const Statement *s = &draft.prover.statement;
    if (!read_statement(&draft.prover.statement, call, binding) || s->pieces <= GROUP) return 0;
    if (s->width < LEAST_WIDTH || s->width != (size_t)1 << s->column_bits) return 0;
    if (!memory->reserve(memory, lay_out_progress(&draft, sizeof draft) + 2 * SHOAL_CACHE_LINE)) return 0;
    Progress *g = progress_in(memory);
    lay_out_progress(&draft, (uintptr_t)(g + 1));
    *g = draft;

    Prover *p = &g->prover;
    p->proof[0] = COMPACT_MAGIC;
    p->next = p->proof + 1;
    shoal_fill(g->counts, 0, 2 * s->longest * sizeof *g->counts);
    for (size_t piece = 0; piece < s->pieces; piece++)
        write_piece(g, &call->pieces[piece], places_of(g, piece));
    g->values_bytes = (size_t)(p->next - p->proof) - 1;
    write_int_counts(g);
    return (size_t)(p->next - p->proof) + messages_bytes(s) + s->width * ELEMENT_BYTES;
}

TARGET static void grow_tree(Progress *g, const ShoalCall *call) {
    Prover *p = &g->prover;
    const Statement *s = &p->statement;
    const ShoalBytes values = {p->proof + 1, g->values_bytes},
                     counts = shoal_span(values.data + values.size, p->next);
    uint8_t digest[SHOAL_DIGEST_BYTES];
    shoal_hash(values.data, values.size, digest);
    const Field alpha = begin_transcript(&p->transcript, s, call, digest, counts, p->shifts);
    uint16_t *zeros = places_of(g, s->pieces), *ones = places_of(g, s->pieces + 1);
    for (size_t i = 0; i < s->width; i++) zeros[i] = 0, ones[i] = 1;
    const size_t half = (size_t)1 << (s->piece_bits - 1), fields = s->width / LANES;
    for (size_t i = 0; i < 2 * half; i++) {
        g->leaves[i] = (Leaves){alpha, zeros};
        if (i < s->pieces) g->leaves[i] = (Leaves){minus(alpha, least_pair(p->shifts[i])), places_of(g, i)};
    }
    for (size_t i = 0; i < half; i++) {
        multiply_pieces(&g->leaves[i], &g->leaves[half + i], s->width, p->tree + (half + i) * fields);
    }
    multiply_up(p->tree, half * fields);
}

/* A level's claim and first constant follow from the last message of the one before. */
TARGET static void begin_level(Progress *g, size_t level) {
    uint64_t said[4];
    shoal_copy(said, g->prover.next - MESSAGE_BYTES, sizeof said);
    const Field at = g->points[g->prover.statement.depth - level];
    g->first_constant = element(said[0], said[2]), g->scale = element(1, 0);
    g->claim = between(g->first_constant, element(said[1], said[3]), at);
    g->level = level, g->round = 0;
}

/* As a worker proves them. */
TARGET static void prove_small_levels(Progress *g) {
    Statement *s = &g->prover.statement;
    const size_t depth = s->depth;
    s->depth = SMALL_LEVELS;
    prove_product(&g->prover, g->points + depth - SMALL_LEVELS);
    s->depth = depth;
    begin_level(g, SMALL_LEVELS);
}

/* Sends a round's polynomial, and replaces its coordinate. The claim gives the coefficient between these two.
 */
TARGET static void say_round(Progress *g, Field constant, Field square, Field *coordinate) {
    const Field linear = minus(times(minus(g->claim, constant), inverse(*coordinate)), square);
    *coordinate = say(&g->prover, linear, square);
    g->claim = plus(constant, times(*coordinate, plus(linear, times(*coordinate, square))));
    g->round++;
}

TARGET static void fill_factors(Factor *factors, const Field *low_point, Field common) {
    Field weights[BLOCK];
    fill_weights(times(common, weights_of_lanes(low_point + FIELDS_BITS)), low_point, FIELDS_BITS, weights);
    for (size_t i = 0; i < BLOCK; i++) factors[i] = factor_of(weights[i]);
}

TARGET static void weigh_blocks(Field *table, size_t fields, const Field *low_point, Field common) {
    Factor factors[BLOCK];
    fill_factors(factors, low_point, common);
    for (size_t i = 0; i < fields; i++) table[i] = plus_times(element(0, 0), &factors[i % BLOCK], table[i]);
}

/* An index's weight times that of its complement is the same for all indexes, so one division does. */
TARGET static void unweigh_block(Field *block, const Field *low_point, Field scale) {
    Field mirrored[LOW_BITS], product = element(1, 0);
    for (size_t i = 0; i < LOW_BITS; i++) {
        mirrored[i] = minus(element(1, 0), low_point[i]);
        product = times(product, times(low_point[i], mirrored[i]));
    }
    weigh_blocks(block, BLOCK, mirrored, times(scale, inverse(product)));
}

TARGET static void bind(Field *table, size_t half, Field at) {
    const Factor factor = factor_of(at);
    for (size_t i = 0; i < half; i++)
        table[i] = plus_times(table[i], &factor, loose_minus(table[half + i], table[i]));
}

/* Binds the first of `high` coordinates, and gives the left table the weights of the low ones. Its entries
 * become w (low + c rise) / c = (w / c) low + w rise, and the round needs that last product anyway. */
TARGET static void prove_first_round(Progress *g, Field *left, Field *right, Field *point, size_t high) {
    const size_t half = BLOCK << (high - 1);
    Field *weights = g->prover.weights, square = element(0, 0);
    Factor factors[BLOCK];
    fill_weights(element(1, 0), point + 1, high - 1, weights);
    fill_factors(factors, point + high, element(1, 0));
    for (size_t start = 0; start < half; start += BLOCK, weights++) {
        Total rises = {0};
        for (size_t i = start; i < start + BLOCK; i++) {
            const Field rise = loose_minus(left[half + i], left[i]);
            left[half + i] = plus_times(element(0, 0), &factors[i - start], rise);
        }
        for (size_t i = start; i < start + BLOCK; i++) {
            rises = accumulate(rises, left[half + i], loose_minus(right[half + i], right[i]));
        }
        square = plus(square, times(*weights, value_of(rises)));
    }
    say_round(g, g->first_constant, sum_of_lanes(square), point);
    fill_factors(factors, point + high, inverse(g->scale = *point));
    for (size_t i = 0; i < half; i++) left[i] = plus_times(left[half + i], &factors[i % BLOCK], left[i]);
    bind(right, half, *point);
}

/* Binds the first of `high` coordinates. The left table already has the weights of the low ones. */
TARGET static void prove_high_round(Progress *g, Field *left, Field *right, Field *point, size_t high) {
    const size_t half = BLOCK << (high - 1);
    Field *weights = g->prover.weights, constant = element(0, 0), square = constant;
    fill_weights(g->scale, point + 1, high - 1, weights);
    for (size_t start = 0; start < half; start += BLOCK, weights++) {
        Total products = {0}, rises = {0};
        for (size_t i = start; i < start + BLOCK; i++) {
            products = accumulate(products, left[i], right[i]);
        }
        constant = plus(constant, times(*weights, value_of(products)));
        for (size_t i = start; i < start + BLOCK; i++) {
            rises = accumulate(rises, loose_minus(left[half + i], left[i]),
                               loose_minus(right[half + i], right[i]));
        }
        square = plus(square, times(*weights, value_of(rises)));
    }
    say_round(g, sum_of_lanes(constant), sum_of_lanes(square), point);
    bind(left, half, *point);
    bind(right, half, *point);
}

/* A round on the products of each left entry with each right one, which it folds both ways. */
TARGET static void prove_on_products(Progress *g, Field products[GROUP][GROUP], size_t half,
                                     const Field *weights, Field *coordinate) {
    Field constant = element(0, 0), square = constant;
    for (size_t i = 0; i < half; i++) {
        const Field *low = products[i], *high = products[half + i];
        constant = plus(constant, times(weights[i], low[i]));
        square = plus(square,
                      times(weights[i], minus(minus(high[half + i], high[i]), minus(low[half + i], low[i]))));
    }
    say_round(g, constant, square, coordinate);
    fold(products[0], half * GROUP, *coordinate);
    for (size_t i = 0; i < half; i++) fold(products[i], half, *coordinate);
}

/* The first two rounds of the last level, from the places. They leave both tables at the start of the tree.
 */
TARGET static void prove_leaves(Progress *g, Field *point) {
    Prover *p = &g->prover;
    const Statement *s = &p->statement;
    const size_t half = (size_t)1 << (s->piece_bits - 1), stride = half / GROUP, fields = s->width / LANES;
    const Field *of_columns = point + s->piece_bits - 1, *of_lanes = point + g->level - LANE_BITS;
    fill_weights(weights_of_lanes(of_lanes), of_columns, s->column_bits - LANE_BITS, p->weights);
    split_weights(p->weights, fields, g->column_weights);

    Field products[GROUP][GROUP] = {0}, weights[GROUP];
    fill_weights(element(1, 0), point + 2, s->piece_bits - 3, p->weights);
    for (size_t i = 0; i < stride; i++) {
        add_group_products(g->leaves + i, g->leaves + half + i, stride, p->weights[i], g->column_weights,
                           places_of(g, s->pieces + 1), s->width, products);
    }
    for (size_t round = 0; round < 2; round++) {
        fill_weights(element(1, 0), point + 1, 1 - round, weights);
        prove_on_products(g, products, 2 - round, weights, point + round);
    }
    fill_weights(element(1, 0), point, 2, weights);
    for (size_t i = 0; i < 2 * stride; i++) {
        mix_group(g->leaves + i / stride * half + i % stride, stride, weights, s->width,
                  p->tree + i * fields);
    }
}

/* The rounds that are left once each table is one block, and the level's last message. */
TARGET static void finish_level(Progress *g, Field *left, Field *right, Field *low_point, Field *next) {
    Prover *p = &g->prover;
    unweigh_block(left, low_point, g->scale);
    prove_rounds(p, left, right, low_point, FIELDS_BITS, weights_of_lanes(low_point + FIELDS_BITS));
    Field lefts[LANES], rights[LANES];
    for (size_t lane = 0; lane < LANES; lane++)
        lefts[lane] = single(*left, lane), rights[lane] = single(*right, lane);
    const uint64_t only_first[LANES] = {1};
    prove_rounds(p, lefts, rights, low_point + FIELDS_BITS, LANE_BITS,
                 (Field){load_lanes(only_first), in_all_lanes(0)});
    *next = say(p, *lefts, *rights);
}

/* Takes the next round of a large level, and returns how many Fields each table had. */
TARGET static size_t prove_round(Progress *g) {
    Prover *p = &g->prover;
    const bool is_last = g->level == p->statement.depth - 1;
    const size_t high = g->level - LOW_BITS, round = g->round, first_round = is_last ? 2 : 0;
    const size_t fields = BLOCK << (high - first_round);
    Field *left = is_last ? p->tree : p->tree + 2 * fields, *right = left + fields;
    Field *point = g->points + p->statement.depth - g->level;
    if (round < first_round) {
        prove_leaves(g, point);
    } else if (!round) {
        prove_first_round(g, left, right, point, high);
    } else {
        if (round == first_round) weigh_blocks(left, fields, point + high, element(1, 0));
        prove_high_round(g, left, right, point + round, high - round);
    }
    if (g->round == high) {
        finish_level(g, left, right, point + high, point - 1);
        begin_level(g, g->level + 1);
    }
    return BLOCK << (high - round);
}

TARGET static void blend_places(Progress *g) {
    Prover *p = &g->prover;
    const Statement *s = &p->statement;
    Field of_least = element(0, 0);
    fill_weights(element(1, 0), g->points, s->piece_bits, p->weights);
    for (size_t piece = 0; piece < s->pieces; piece++) {
        g->terms[piece] = term_of(p->weights[piece], places_of(g, piece));
        of_least = plus(of_least, times(p->weights[piece], least_pair(p->shifts[piece])));
    }
    for (size_t at = 0; at < s->width; at += LANES) {
        const Field sum = add_terms(of_least, g->terms, s->pieces, at);
        const Lanes real = canonical(sum.real), imaginary = canonical(sum.imaginary);
        shoal_copy(p->next + at * sizeof(uint64_t), &real, sizeof real);
        shoal_copy(p->next + (s->width + at) * sizeof(uint64_t), &imaginary, sizeof imaginary);
    }
    p->next += s->width * ELEMENT_BYTES;
}

TARGET static ShoalBytes advance(const ShoalCall *call, const ShoalMemory *memory) {
    Progress *g = progress_in(memory);
    const size_t depth = g->prover.statement.depth;
    if (g->stage == GROWING_TREE) {
        grow_tree(g, call);
        prove_small_levels(g);
        g->stage = PROVING_LEVELS;
    } else if (g->level < depth) {
        for (size_t read = 0; read < STEP_FIELDS && g->level < depth;) read += prove_round(g);
    } else {
        if (g->stage == PROVING_LEVELS) blend_places(g);
        g->stage = DONE;
        return shoal_span(g->prover.proof, g->prover.next);
    }
    return (ShoalBytes){0};
}
