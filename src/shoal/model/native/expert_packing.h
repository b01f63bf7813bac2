/* Writes the format of packing.py. It is compiled for each path: see expert_path.h. */
#ifndef SHOAL_EXPERT_PACKING_H
#define SHOAL_EXPERT_PACKING_H

#include "expert.h"

#define SHOAL_SUM_BITS 56
#define SHOAL_PROOF_BITS 32
#define SHOAL_HIGH_BITS 8

#define MAX_FIELD_BITS 56
#define EACH_BYTE UINT64_C(0x0101010101010101)
#define EACH_HALF UINT64_C(0x0000000100000001)
#define EACH_QUARTER UINT64_C(0x0001000100010001)

typedef struct {
    unsigned bits, shift;
    unsigned value_bits; /* of the widest value, with its sign */
} Encoding;

SHOAL_INLINE unsigned larger(unsigned a, unsigned b) { return a > b ? a : b; }

/* All ones for a negative value, else zeros. */
SHOAL_INLINE uint64_t sign_of(int64_t value) { return 0 - ((uint64_t)value >> 63); }

/* From the OR of all values, and the OR and the mean of their magnitudes. */
SHOAL_INLINE Encoding encoding_for(uint64_t ones, uint64_t magnitudes, uint64_t mean) {
    const unsigned shift = ones ? shoal_trailing_zeros(ones) : 0;
    const unsigned value_bits = shoal_bit_length(magnitudes) + 1;
    const unsigned outlier_bits = larger(value_bits, SHOAL_HIGH_BITS) - SHOAL_HIGH_BITS;
    return (Encoding){larger(larger(shoal_bit_length(mean), outlier_bits), shift) - shift, shift, value_bits};
}

SHOAL_INLINE Encoding encoding_of(const int64_t *vector, size_t length) {
    uint64_t ones = 0, magnitudes = 0, low_total = 0, high_total = 0;
    for (size_t i = 0; i < length; i++) {
        const uint64_t magnitude = (uint64_t)vector[i] ^ sign_of(vector[i]);
        ones |= (uint64_t)vector[i];
        magnitudes |= magnitude;
        low_total += magnitude & UINT32_MAX;
        high_total += magnitude >> 32;
    }
    const uint64_t mean = (high_total / length << 32) + ((high_total % length << 32) + low_total) / length;
    return encoding_for(ones, magnitudes, mean);
}

/* Eight values of `bits` bits, one to a byte, moved together into the low `bits` bytes. */
SHOAL_INLINE uint64_t squeeze(uint64_t word, unsigned bits) {
    word = (word & 0xff * EACH_QUARTER) | (word >> 8 & 0xff * EACH_QUARTER) << bits;
    word = (word & 0xffff * EACH_HALF) | (word >> 16 & 0xffff * EACH_HALF) << 2 * bits;
    return (word & UINT32_MAX) | word >> 32 << 4 * bits;
}

typedef struct {
    uint8_t *next;
    uint64_t pending;
    unsigned pending_bits; /* fewer than 8 */
} BitWriter;

/* Appends up to MAX_FIELD_BITS. It always stores 8 bytes, which is cheaper than deciding when to. */
SHOAL_INLINE void write_bits(BitWriter *writer, uint64_t field, unsigned bits) {
    const unsigned filled = writer->pending_bits + bits;
    writer->pending |= field << writer->pending_bits;
    shoal_copy(writer->next, &writer->pending, 8);
    writer->next += filled / 8;
    writer->pending >>= filled & ~7u;
    writer->pending_bits = filled % 8;
}

/* Returns the size. The codes of eight values nearly always fit one field. */
SHOAL_INLINE size_t write_unary(const uint8_t *highs, size_t length, uint8_t *out) {
    BitWriter writer = {out, 0, 0};
    for (const uint8_t *eight = highs; eight < highs + length; eight += 8) {
        uint64_t field = 0;
        unsigned bits = 0;
        for (unsigned i = 0; i < 8; i++) {
            bits += eight[i];
            field |= UINT64_C(1) << i << bits % 64;
        }
        if (bits + 8 <= MAX_FIELD_BITS) {
            write_bits(&writer, field, bits + 8);
            continue;
        }
        for (unsigned i = 0; i < 8; i++) {
            for (unsigned zero = 0; zero < eight[i]; zero++) write_bits(&writer, 0, 1);
            write_bits(&writer, 1, 1);
        }
    }
    return (size_t)(writer.next - out) + (writer.pending_bits > 0);
}

/* Writes all but the planes, and returns the size. `rests` has a byte for each value, and is spoiled. */
SHOAL_INLINE size_t finish_packing(Encoding encoding, uint64_t *rests, const uint8_t *highs, size_t length,
                                   uint8_t *packed) {
    const unsigned rest_bits = encoding.bits % 8;
    uint8_t *next = packed + SHOAL_PACKED_HEADER + encoding.bits / 8 * length;
    for (size_t i = 0; i < length / 8; i++) rests[i] = squeeze(rests[i], rest_bits);
    for (size_t i = 0; i < length / 8; i++, next += rest_bits) shoal_copy(next, rests + i, 8);
    const size_t unary_bytes = write_unary(highs, length, next);
    packed[0] = (uint8_t)encoding.bits;
    packed[1] = (uint8_t)encoding.shift;
    packed[2] = (uint8_t)unary_bytes;
    packed[3] = (uint8_t)(unary_bytes >> 8);
    return shoal_packed_bytes(packed, length);
}

/* Defines a function that puts the encoding in the vector's place, and returns its size. */
#define SHOAL_DEFINE_PACKER(name, type)                                                         \
    SHOAL_INLINE size_t name(Encoding encoding, type *restrict stored, size_t length,           \
                             uint8_t *restrict room) {                                          \
        const unsigned planes = encoding.bits / 8, rest_bits = encoding.bits % 8;               \
        uint8_t *rests = room, *highs = rests + length, *packed = highs + length;               \
        for (size_t i = 0; i < length; i++) {                                                   \
            const type sign = 0 - (stored[i] >> (8 * sizeof(type) - 1));                        \
            stored[i] = (stored[i] ^ sign) >> encoding.shift << 1 | (sign & 1);                 \
        }                                                                                       \
        for (unsigned plane = 0; plane < planes; plane++) {                                     \
            uint8_t *bytes = packed + SHOAL_PACKED_HEADER + plane * length;                     \
            for (size_t i = 0; i < length; i++) bytes[i] = (uint8_t)(stored[i] >> 8 * plane);   \
        }                                                                                       \
        for (size_t i = 0; i < length; i++) {                                                   \
            const uint16_t top = (uint16_t)(stored[i] >> 8 * planes);                           \
            rests[i] = (uint8_t)(top & ((1 << rest_bits) - 1));                                 \
            highs[i] = (uint8_t)(top >> rest_bits);                                             \
        }                                                                                       \
        const size_t size = finish_packing(encoding, (uint64_t *)rests, highs, length, packed); \
        shoal_copy(stored, packed, size);                                                       \
        return size;                                                                            \
    }

SHOAL_DEFINE_PACKER(pack_u32, uint32_t)
SHOAL_DEFINE_PACKER(pack_u64, uint64_t)

/* Puts the encoding in the vector's place, and returns its size. It returns 0 if a value has more than
 * SHOAL_SUM_BITS bits, since the encoding might then not fit. */
TARGET static size_t pack(int64_t *restrict vector, size_t length, uint8_t *restrict room) {
    const Encoding encoding = encoding_of(vector, length);
    return encoding.value_bits > SHOAL_SUM_BITS ? 0 : pack_u64(encoding, (uint64_t *)vector, length, room);
}

#endif
