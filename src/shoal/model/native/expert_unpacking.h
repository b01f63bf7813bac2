/* Reads the format of packing.py, trusting none of it. It is compiled for each path: see expert_path.h. */
#ifndef SHOAL_EXPERT_UNPACKING_H
#define SHOAL_EXPERT_UNPACKING_H

#include "expert_packing.h"

/* Whether `unary` is the code of just `length` high parts. `highs` needs 8 bytes to spare. */
SHOAL_INLINE bool read_unary(const uint8_t *unary, size_t size, size_t length, uint8_t *restrict highs) {
    size_t count = 0;
    uint64_t zeros = 0, all_firsts = 0; /* `zeros` came since the last one */
    for (size_t i = 0; i < size && count <= length; i++) {
        const ShoalRuns *runs = &shoal_runs[unary[i]];
        const uint64_t lengths = runs->lengths + zeros;
        shoal_copy(highs + count, &lengths, 8);
        all_firsts |= (uint8_t)runs->lengths + zeros;
        zeros = runs->count ? runs->zeros_after : zeros + 8;
        count += runs->count;
    }
    return count == length && unary[size - 1] && !(all_firsts >> SHOAL_HIGH_BITS);
}

/* The reverse of squeeze, in place, for a word or a vector of them. It ignores all but the low `bits` bytes.
 */
#define SHOAL_SPREAD(word, bits)                                           \
    do {                                                                   \
        const uint64_t fours = (UINT64_C(1) << 4 * bits) - 1;              \
        const uint64_t twos = ((UINT64_C(1) << 2 * bits) - 1) * EACH_HALF; \
        const uint64_t ones = ((UINT64_C(1) << bits) - 1) * EACH_QUARTER;  \
        word = (word & fours) | (word >> 4 * bits & fours) << 32;          \
        word = (word & twos) | (word >> 2 * bits & twos) << 16;            \
        word = (word & ones) | (word >> bits & ones) << 8;                 \
    } while (0)

SHOAL_INLINE void read_rests(const uint8_t *data, const uint8_t *end, size_t length, unsigned bits,
                             uint64_t *restrict rests) {
    size_t group = 0;
    for (; group < length / 8 && end - data >= 8; group++, data += bits) shoal_copy(rests + group, data, 8);
    for (; group < length / 8; group++, data += bits) {
        rests[group] = 0;
        for (unsigned i = 0; i < bits; i++) rests[group] |= (uint64_t)data[i] << 8 * i;
    }
    for (group = 0; group < length / 8; group++) SHOAL_SPREAD(rests[group], bits);
}

typedef struct {
    const uint8_t *planes, *rests, *highs;
    unsigned rest_bits, shift;
} Parts;

/* With a constant number of planes this vectorises. Up to two of them, a stored value fits 32 bits. */
SHOAL_INLINE void join(Parts parts, unsigned planes, size_t length, int64_t *restrict vector) {
    for (size_t i = 0; i < length; i++) {
        const uint32_t top = (uint32_t)parts.highs[i] << parts.rest_bits | parts.rests[i];
        uint32_t narrow = top;
        uint64_t wide = top;
        for (unsigned plane = planes; plane--;) {
            narrow = narrow << 8 | parts.planes[plane * length + i];
            wide = wide << 8 | parts.planes[plane * length + i];
        }
        const int64_t value = planes <= 2 ? (int32_t)(narrow >> 1 ^ (0 - (narrow & 1)))
                                          : (int64_t)(wide >> 1 ^ (0 - (wide & 1)));
        vector[i] = (int64_t)((uint64_t)value << parts.shift);
    }
}

/* Reads the vector that `data` begins with, and returns its size, or 0 if it is malformed.
 * `vector` begins shoal_room_bytes of memory. */
TARGET static size_t unpack(const uint8_t *data, size_t size, size_t length, unsigned max_bits,
                            int64_t *vector) {
    if (size < SHOAL_PACKED_HEADER) return 0;
    const unsigned bits = data[0], shift = data[1], planes = bits / 8;
    const size_t packed_bytes = shoal_packed_bytes(data, length);
    if (bits + shift >= max_bits || packed_bytes > size) return 0;

    const uint8_t *body = data + SHOAL_PACKED_HEADER, *unary = body + length / 8 * bits;
    const uint8_t *end = data + packed_bytes;
    uint64_t *rests = (uint64_t *)(vector + length);
    uint8_t *highs = (uint8_t *)rests + length;
    if (!read_unary(unary, (size_t)(end - unary), length, highs)) return 0;
    read_rests(body + planes * length, end, length, bits % 8, rests);
    const Parts parts = {body, (const uint8_t *)rests, highs, bits % 8, shift};
    switch (planes) {
    case 0: join(parts, 0, length, vector); break;
    case 1: join(parts, 1, length, vector); break;
    case 2: join(parts, 2, length, vector); break;
    case 3: join(parts, 3, length, vector); break;
    default: join(parts, planes, length, vector);
    }
    const Encoding canonical = encoding_of(vector, length);
    const bool right = canonical.bits == bits && canonical.shift == shift && canonical.value_bits <= max_bits;
    return right ? packed_bytes : 0;
}

/* As unpack, and moves `rest` past the vector. Returns whether it was well formed. */
TARGET SHOAL_INLINE bool take_vector(ShoalBytes *rest, size_t length, unsigned max_bits, int64_t *vector) {
    const size_t used = unpack(rest->data, rest->size, length, max_bits, vector);
    rest->data += used, rest->size -= used;
    return used;
}

#endif
