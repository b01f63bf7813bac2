/* The checks' loops over lanes of 32 bits, where the plain ones use 64. They give the same results, and trust
 * as little. A vector that is short, or whose header allows wider values, is left to the plain ones.
 *
 * NARROW_HEADER names a file that defines the vectors Ints, Words and Floats, of NARROW_LANES lanes, Longs of
 * half as many, and:
 *
 *     LEAST, MOST, MOST_INTS, NEAREST, LOOK_UP(table, places), WIDEN(bytes), WIDEN_SIGNED(bytes), ADD_BYTES
 *         for each lane
 *     spread_lanes(rests, bits)   SHOAL_SPREAD, for each `bits` bytes. It may read a whole vector
 *     pick_bytes(bytes, places)   each byte is the one at that place, among the first NARROW_LANES
 *     by_digit(v)                 for each eight lanes, their lowest bytes, then their second, and so on
 *     store_bytes(bytes, v)       of lanes that fit a byte
 *     mix_lanes(v)                H . v
 *     list_ones(word, first, places), list_negatives(v, first, places)
 *         write where those are, counting from `first`, and return how many. They may spoil as many places as
 *         they look at
 *     dot_digits(residues, digits, count, stride, length, ahead)
 *         residues . vector mod P, for `count` signed digits of base 256. Those of each eight values lie as
 *         by_digit leaves them, and `stride` bytes after the last eight's */
#include "expert_ahead.h"

#include NARROW_HEADER

#define NARROW_BITS 31
#define LEAST_NARROW 128 /* so many values have a unary part that pick_bytes cannot read beyond */
#define BYTES_STEP 512   /* and so many have one that spread_lanes cannot */
#define EDGES 16
#define BLOCK_BITS 6     /* of SHOAL_MAX_BLOCK */
#define EACH_LANE(lane) for (size_t lane = 0; lane < NARROW_LANES; lane++)

/* Whether the vector that `data` begins with is for this file, if it is well formed. */
SHOAL_INLINE bool is_narrow(const uint8_t *data, size_t size, size_t length) {
    return length >= LEAST_NARROW && size >= SHOAL_PACKED_HEADER &&
           data[0] + data[1] + SHOAL_HIGH_BITS <= NARROW_BITS;
}

/* Whether `unary` is the code of just `length` high parts, which it gives modulo 256. `ends` needs 72 bytes
 * to spare. */
TARGET SHOAL_INLINE bool read_highs(const uint8_t *unary, size_t size, size_t length, uint8_t *restrict ends,
                                    uint8_t *restrict highs, Ahead *kept) {
    Ahead ahead = *kept;
    size_t count = 0, at = 0;
    uint64_t word;
    ends[0] = UINT8_MAX;
    for (; at + 8 <= size && count <= length; at += 8) {
        shoal_copy(&word, unary + at, 8);
        count += list_ones(word, (uint8_t)(8 * at), ends + 1 + count);
        fetch_ahead(&ahead, 32 / NARROW_LANES / 2);
    }
    *kept = ahead;
    if (count > length) return false;
    word = 0;
    for (size_t i = at; i < size; i++) word |= (uint64_t)unary[i] << 8 * (i - at);
    if (count + list_ones(word, (uint8_t)(8 * at), ends + 1 + count) != length) return false;
    for (size_t i = 0; i < length; i++) highs[i] = (uint8_t)(ends[i + 1] - ends[i] - 1);
    return unary[size - 1];
}

/* What encoding_of needs to know, in each lane. */
typedef struct {
    Words ones, magnitudes;
    Words total, high_total; /* of the magnitudes, modulo 2^32; and of their upper halves */
} Survey;

TARGET SHOAL_INLINE void survey_lanes(Survey *survey, Words values, Words magnitudes) {
    survey->ones |= values, survey->magnitudes |= magnitudes;
    survey->total += magnitudes, survey->high_total += magnitudes >> 16;
}

TARGET SHOAL_INLINE Encoding surveyed_encoding(Survey survey, size_t length) {
    const Words low_total = survey.total - (survey.high_total << 16);
    uint64_t ones = 0, magnitudes = 0, total = 0;
    EACH_LANE(lane) {
        ones |= survey.ones[lane], magnitudes |= survey.magnitudes[lane];
        total += low_total[lane] + ((uint64_t)survey.high_total[lane] << 16);
    }
    return encoding_for(ones, magnitudes, total / length);
}

/* As join, from rests that are still packed. It also adds up the high parts. */
TARGET SHOAL_INLINE Encoding join_lanes(Parts parts, unsigned planes, size_t length, int32_t *vector,
                                        size_t *zeros, Ahead *kept) {
    Ahead ahead = *kept;
    Words offsets, high_total = {0};
    EACH_LANE(lane) offsets[lane] = (uint32_t)lane * parts.rest_bits;
    const Words places = (offsets >> 3) * 0x0101 + 0x0100, none = {0};
    const Words rest_bits = none + parts.rest_bits, shift = none + parts.shift;
    const uint8_t *rests = parts.rests;
    Survey survey = {0};
    for (size_t i = 0; i < length; i += NARROW_LANES, rests += NARROW_LANES / 8 * parts.rest_bits) {
        const Words highs = WIDEN(parts.highs + i);
        Words stored =
            highs << rest_bits | (pick_bytes(rests, places) >> (offsets & 7) & ((1u << parts.rest_bits) - 1));
        for (unsigned plane = planes; plane--;)
            stored = stored << 8 | WIDEN(parts.planes + plane * length + i);
        const Words signs = -(stored & 1), values = (stored >> 1 ^ signs) << shift;
        *(Words *)(vector + i) = values;
        survey_lanes(&survey, values, values ^ signs);
        high_total += highs;
        fetch_ahead(&ahead, NARROW_LANES / 8);
    }
    *kept = ahead;
    EACH_LANE(lane) *zeros += high_total[lane];
    return surveyed_encoding(survey, length);
}

SHOAL_INLINE uint64_t or_of_bytes(uint64_t word) {
    for (unsigned half = 32; half >= 8; half /= 2) word |= word >> half;
    return word & 0xff;
}

/* As join_lanes, for values that fit a byte and are not shifted, which it writes in both forms. Returns
 * whether they do fit. */
TARGET SHOAL_INLINE bool join_bytes(Parts parts, size_t length, int32_t *vector, int8_t *bytes,
                                    Encoding *canonical, size_t *zeros, Ahead *kept) {
    Ahead ahead = *kept;
    Longs ones = {0}, magnitudes = {0}, total = {0}, any_high = {0}, high_total = {0};
    for (size_t i = 0; i < length; i += sizeof(Longs)) {
        const Longs highs = *(const Longs *)(parts.highs + i);
        const Longs stored =
            highs << parts.rest_bits | spread_lanes(parts.rests + i / 8 * parts.rest_bits, parts.rest_bits);
        const Longs signs = stored & EACH_BYTE, magnitude = stored >> 1 & 0x7f * EACH_BYTE;
        ones |= *(Longs *)(bytes + i) = magnitude ^ ((signs << 8) - signs);
        magnitudes |= magnitude, total += ADD_BYTES(magnitude);
        any_high |= highs, high_total += ADD_BYTES(highs);
        fetch_ahead(&ahead, NARROW_LANES / 8);
    }
    *kept = ahead;
    uint64_t all_ones = 0, all_magnitudes = 0, all_highs = 0, sum = 0, high_sum = 0;
    for (size_t lane = 0; lane < NARROW_LANES / 2; lane++) {
        all_ones |= ones[lane], all_magnitudes |= magnitudes[lane], all_highs |= any_high[lane];
        sum += total[lane], high_sum += high_total[lane];
    }
    if (or_of_bytes(all_highs) << parts.rest_bits > UINT8_MAX) return false;
    *canonical = encoding_for(or_of_bytes(all_ones), or_of_bytes(all_magnitudes), sum / length);
    *zeros = high_sum;
    for (size_t i = 0; i < length; i += NARROW_LANES) *(Ints *)(vector + i) = WIDEN_SIGNED(bytes + i);
    return true;
}

typedef struct {
    size_t used; /* as unpack returns */
    unsigned value_bits;
    const int8_t *bytes; /* the values again, or NULL */
} Unpacked;

/* As unpack, for a vector that is_narrow. */
TARGET static Unpacked unpack_narrow(const uint8_t *data, size_t size, size_t length, unsigned max_bits,
                                     int32_t *vector, Ahead *ahead) {
    const unsigned bits = data[0], shift = data[1], planes = bits / 8;
    const size_t packed_bytes = shoal_packed_bytes(data, length);
    const Unpacked malformed = {0};
    if (bits + shift >= max_bits || packed_bytes > size) return malformed;

    const uint8_t *body = data + SHOAL_PACKED_HEADER, *unary = body + length / 8 * bits;
    const size_t unary_bytes = (size_t)(data + packed_bytes - unary);
    uint8_t *highs = (uint8_t *)(vector + length);
    if (!read_highs(unary, unary_bytes, length, highs + length, highs, ahead)) return malformed;
    const Parts parts = {body, body + planes * length, highs, bits % 8, shift};
    int8_t *bytes = (int8_t *)highs + length;
    size_t zeros = 0;
    Encoding canonical;
    const bool may_be_bytes = bits < 8 && !shift && length % BYTES_STEP == 0;
    if (!may_be_bytes || !join_bytes(parts, length, vector, bytes, &canonical, &zeros, ahead)) {
        bytes = NULL;
        canonical = planes == 0   ? join_lanes(parts, 0, length, vector, &zeros, ahead)
                    : planes == 1 ? join_lanes(parts, 1, length, vector, &zeros, ahead)
                                  : join_lanes(parts, 2, length, vector, &zeros, ahead);
    }
    /* A high part that does not fit a byte has lost some of its zeros. */
    if (zeros + length != 8 * (unary_bytes - 1) + shoal_bit_length(unary[unary_bytes - 1])) return malformed;
    const bool right = canonical.bits == bits && canonical.shift == shift && canonical.value_bits <= max_bits;
    return right ? (Unpacked){packed_bytes, canonical.value_bits, bytes} : malformed;
}

/* A load that spans two cache lines takes twice as long. So the dot products leave EDGES residues, at the two
 * ends, to plain code. This says how many of those come first. */
SHOAL_INLINE size_t first_edge(const uint64_t *residues) {
    return (0 - (uintptr_t)residues) % SHOAL_CACHE_LINE / sizeof *residues;
}

TARGET static uint64_t dot_narrow_bytes(const uint64_t *residues, const int8_t *values, size_t length,
                                        Ahead *ahead) {
    if (length < BYTES_STEP) return dot_digits(residues, values, 1, 8, length, ahead);
    const size_t first = first_edge(residues);
    uint64_t edge_residues[EDGES];
    int8_t edge_values[EDGES];
    for (size_t i = 0; i < EDGES; i++) {
        const size_t at = i < first ? i : length - EDGES + i;
        edge_residues[i] = residues[at], edge_values[i] = values[at];
    }
    return reduce(dot_digits(residues + first, values + first, 1, 8, length - EDGES, ahead) +
                  dot_bytes(edge_residues, edge_values, EDGES));
}

/* residues . vector mod P. The vector is followed by room for as much again. */
TARGET static uint64_t dot_narrow_values(const uint64_t *residues, int32_t *vector, size_t length,
                                         unsigned value_bits, Ahead *ahead) {
    const size_t first = first_edge(residues), inner = length - EDGES;
    uint64_t edge_residues[EDGES];
    int64_t edge_values[EDGES];
    for (size_t i = 0; i < EDGES; i++) {
        const size_t at = i < first ? i : inner + i;
        edge_residues[i] = residues[at], edge_values[i] = vector[at];
    }
    const int32_t middles = 0x808080; /* the three lower digits go from -128 to 127 */
    int8_t *digits = (int8_t *)(vector + length);
    for (size_t i = 0; i < inner; i += NARROW_LANES) {
        *(Ints *)(digits + 4 * i) = by_digit((*(Ints *)(vector + first + i) + middles) ^ middles);
    }
    const uint64_t dot = value_bits < 16   ? dot_digits(residues + first, digits, 2, 32, inner, ahead)
                         : value_bits < 24 ? dot_digits(residues + first, digits, 3, 32, inner, ahead)
                                           : dot_digits(residues + first, digits, 4, 32, inner, ahead);
    return reduce(dot + dot_sum(edge_residues, edge_values, EDGES));
}

/* Unpacks a vector that is_narrow, and sets r . vector. Returns as unpack does. */
TARGET SHOAL_INLINE size_t read_narrow(const uint64_t *r, const uint8_t *data, size_t size, size_t length,
                                       unsigned max_bits, int32_t *vector, uint64_t *residue, Ahead *ahead) {
    const Unpacked read = unpack_narrow(data, size, length, max_bits, vector, ahead);
    if (!read.used) return 0;
    *residue = read.bytes ? dot_narrow_bytes(r, read.bytes, length, ahead)
                          : dot_narrow_values(r, vector, length, read.value_bits, ahead);
    return read.used;
}

/* As a path's `add`, but it also returns 0 if a sum or their total is not for this file. */
TARGET static size_t add_narrow(const ShoalBytes *sums, size_t count, size_t length, int32_t *total) {
    int32_t *vector = total + 2 * length;
    uint64_t bound = 0;
    if (!count) return 0;
    for (size_t k = 0; k < count; k++) {
        const ShoalBytes sum = sums[k];
        if (!is_narrow(sum.data, sum.size, length)) return 0;
        const Unpacked read =
            unpack_narrow(sum.data, sum.size, length, SHOAL_SUM_BITS, k ? vector : total, &(Ahead){0});
        bound += UINT64_C(1) << read.value_bits;
        if (read.used != sum.size || bound > UINT64_C(1) << NARROW_BITS) return 0;
        for (size_t i = 0; k && i < length; i += NARROW_LANES) *(Ints *)(total + i) += *(Ints *)(vector + i);
    }
    Survey survey = {0};
    for (size_t i = 0; i < length; i += NARROW_LANES) {
        const Ints values = *(Ints *)(total + i);
        survey_lanes(&survey, (Words)values, (Words)(values ^ values >> 31));
    }
    return pack_u32(surveyed_encoding(survey, length), (uint32_t *)total, length, (uint8_t *)vector);
}

/* H . v, for one block of `count` vectors. */
TARGET SHOAL_INLINE void mix_block(Ints *v, size_t count) {
    SHOAL_UNROLL_ALL for (size_t i = 0; i < count; i++) v[i] = mix_lanes(v[i]);
    SHOAL_UNROLL_ALL for (size_t span = 1; span < count; span *= 2) {
        SHOAL_UNROLL_ALL for (size_t i = 0; i < count; i++) {
            if (i & span) continue;
            const Ints lower = v[i], upper = v[i + span];
            v[i] = lower + upper, v[i + span] = lower - upper;
        }
    }
}

TARGET SHOAL_INLINE void mix_blocks(const Ints *vector, size_t length, size_t count, Floats *mixed) {
    for (size_t start = 0; start < length / NARROW_LANES; start += count) {
        Ints v[SHOAL_MAX_BLOCK / NARROW_LANES];
        SHOAL_UNROLL_ALL for (size_t i = 0; i < count; i++) v[i] = vector[start + i];
        mix_block(v, count);
        SHOAL_UNROLL_ALL for (size_t i = 0; i < count; i++) mixed[start + i] =
            __builtin_convertvector(v[i], Floats);
    }
}

/* mixed = f32(H . vector), for values with BLOCK_BITS to spare. They may be the same memory. */
TARGET static void mix_narrow(const void *vector, size_t length, float *mixed) {
    switch (shoal_hadamard_block(length)) { /* a constant block unrolls */
    case 64: mix_blocks(vector, length, 64 / NARROW_LANES, (Floats *)mixed); break;
    case 32: mix_blocks(vector, length, 32 / NARROW_LANES, (Floats *)mixed); break;
    default: mix_blocks(vector, length, 16 / NARROW_LANES, (Floats *)mixed);
    }
}

TARGET SHOAL_INLINE Floats clip_lanes(Floats values, float limit) {
    const Floats limits = (Floats){0} + limit;
    return MOST(LEAST(values, limits), -limits);
}

TARGET SHOAL_INLINE Ints higher_peaks(Ints peaks, Floats values) {
    return MOST_INTS(peaks, (Ints)values & INT32_MAX);
}

TARGET SHOAL_INLINE int ex_of_peaks(Ints peaks) {
    float floats[NARROW_LANES];
    shoal_copy(floats, &peaks, sizeof floats);
    return shoal_ex(floats, NARROW_LANES);
}

/* As shoal_activate, for the accumulators `vector << raise`. */
TARGET static int activate_narrow(const ShoalPiece *piece, const int32_t *vector, unsigned raise,
                                  unsigned rounding_shift, int floor, float *floats, int8_t *values,
                                  Ahead *kept) {
    Ahead ahead = *kept;
    const ShoalHolder *holder = piece->holder;
    const size_t n = holder->intermediate, count = n / NARROW_LANES;
    const Floats *scales = (const Floats *)(holder->gate_up_scales + piece->offset * 2 * n);
    const float *sigmoid = holder->sigmoid + SHOAL_SIGMOID_MIDDLE;
    const float scale = piece->scale, down_scale = holder->down_scales[piece->offset], gate = piece->gate;
    const uint32_t step = UINT32_C(1) << rounding_shift;
    const Words *accumulators = (const Words *)vector, raises = (Words){0} + raise;
    Floats *lanes = (Floats *)floats;

    Ints peaks = {0};
    for (size_t i = 0; i < count; i++) {
        fetch_ahead(&ahead, NARROW_LANES / 4);
        Floats halves[2];
        SHOAL_UNROLL_ALL for (size_t half = 0; half < 2; half++) {
            const Ints rounded = (Ints)(((accumulators[half * count + i] << raises) + step / 2) & (0 - step));
            const Floats exact = __builtin_convertvector(rounded, Floats) * scales[half * count + i] * scale;
            halves[half] = clip_lanes(exact, SHOAL_MAX_ACTIVATION);
        }
        const Ints steps = NEAREST(clip_lanes(halves[0] * SHOAL_TABLE_STEPS, SHOAL_SIGMOID_MIDDLE));
        peaks = higher_peaks(peaks, lanes[i] = halves[0] * LOOK_UP(sigmoid, steps) * halves[1]);
    }

    *kept = ahead;
    const int k = ex_of_peaks(peaks) - SHOAL_ROT_BITS;
    const float down = shoal_pow2(-k), up = shoal_pow2(k);
    for (size_t i = 0; i < count; i++) lanes[i] = (Floats)NEAREST(lanes[i] * down);
    mix_narrow(floats, n, floats);
    peaks = (Ints){0};
    for (size_t i = 0; i < count; i++)
        peaks = higher_peaks(peaks, lanes[i] = lanes[i] * up * down_scale * gate);

    const int shift = shoal_activation_shift(ex_of_peaks(peaks), floor);
    const float unit = shoal_pow2(-(floor + shift));
    for (size_t i = 0; i < count; i++)
        store_bytes(values + i * NARROW_LANES, NEAREST(clip_lanes(lanes[i] * unit, 127)));
    return shift;
}
