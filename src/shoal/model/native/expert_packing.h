/* packing.py in C, compiled for each path: see expert_path.h. */
#ifndef SHOAL_EXPERT_PACKING_H
#define SHOAL_EXPERT_PACKING_H

#include "expert.h"

#define SHOAL_SUM_BITS 56
#define SHOAL_PROOF_BITS 32

typedef struct {
    unsigned bits, shift;
} Encoding;

SHOAL_INLINE Encoding encoding_of(const int64_t *vector, size_t length) {
    uint64_t ones = 0, magnitudes = 0;
    for (size_t i = 0; i < length; i++) {
        ones |= (uint64_t)vector[i];
        magnitudes |= (uint64_t)(vector[i] < 0 ? ~vector[i] : vector[i]);
    }
    if (!ones) return (Encoding){0, 0};
    const unsigned shift = (unsigned)__builtin_ctzll(ones);
    return (Encoding){64 - (unsigned)__builtin_clzll(magnitudes >> shift << 1 | 1), shift};
}

typedef struct {
    uint8_t *next;
    uint64_t pending;
    unsigned pending_bits; /* fewer than 8 */
} BitWriter;

/* Appends up to 56 bits. It always stores 8 bytes, which is cheaper than deciding when to. */
SHOAL_INLINE void write_bits(BitWriter *writer, uint64_t field, unsigned bits) {
    const unsigned filled = writer->pending_bits + bits;
    writer->pending |= field << writer->pending_bits;
    __builtin_memcpy(writer->next, &writer->pending, 8);
    writer->next += filled / 8;
    writer->pending >>= filled & ~7u;
    writer->pending_bits = filled % 8;
}

/* Values have at most SHOAL_SUM_BITS bits. `out` needs 8 bytes to spare, or may begin 16 before `vector`. */
SHOAL_INLINE void pack(const int64_t *vector, size_t length, uint8_t *out) {
    const Encoding encoding = encoding_of(vector, length);
    const unsigned bits = encoding.bits, shift = encoding.shift;
    const uint64_t mask = (UINT64_C(1) << bits) - 1;
    BitWriter writer = {out + SHOAL_PACKED_HEADER, 0, 0};
    out[0] = (uint8_t)bits;
    out[1] = (uint8_t)shift;
    for (size_t i = 0; i < length; i += 2) {
        const uint64_t first = (uint64_t)vector[i] >> shift & mask;
        const uint64_t second = (uint64_t)vector[i + 1] >> shift & mask;
        if (2 * bits <= SHOAL_SUM_BITS) {
            write_bits(&writer, first | second << bits, 2 * bits);
        } else {
            write_bits(&writer, first, bits);
            write_bits(&writer, second, bits);
        }
    }
}

#ifndef READ_VALUES
#define READ_VALUES read_values

/* The value whose bits begin at `position`. Reads the 8 bytes from there on. */
SHOAL_INLINE int64_t read_value(const uint8_t *data, size_t position, Encoding encoding) {
    uint64_t word;
    __builtin_memcpy(&word, data + position / 8, 8);
    const int64_t stored = (int64_t)(word >> position % 8 << (64 - encoding.bits)) >> (64 - encoding.bits);
    return (int64_t)((uint64_t)stored << encoding.shift);
}

SHOAL_INLINE void read_values(const uint8_t *data, size_t length, unsigned bits, unsigned shift,
                              int64_t *vector) {
    const size_t size = length / 8 * bits;
    /* Eight values take `bits` bytes. The last groups are read from a copy, so as not to read past the end.
     */
    uint8_t tail[SHOAL_SUM_BITS + 16] = {0};
    const size_t tail_groups = bits >= 8 ? 1 : (bits + 7) / bits;
    const size_t tail_bytes = tail_groups * bits < size ? tail_groups * bits : size;
    const uint8_t *tail_start = data + size - tail_bytes;
    __builtin_memcpy(tail, tail_start, tail_bytes);
    for (size_t start = 0; start < length; start += 8, data += bits) {
        if (data == tail_start) data = tail;
        for (size_t i = 0; i < 8; i++)
            vector[start + i] = read_value(data, i * bits, (Encoding){bits, shift});
    }
}
#endif

/* Reads the vector that `data` begins with, and returns its size, or 0 if it is malformed. */
TARGET SHOAL_INLINE size_t unpack(const uint8_t *data, size_t size, size_t length, unsigned max_bits,
                                  int64_t *vector) {
    if (size < SHOAL_PACKED_HEADER) return 0;
    const Encoding given = {data[0], data[1]};
    const size_t packed_bytes = shoal_packed_bytes(length, given.bits);
    if (given.bits + given.shift > max_bits || packed_bytes > size) return 0;
    if (given.bits) {
        READ_VALUES(data + SHOAL_PACKED_HEADER, length, given.bits, given.shift, vector);
    } else {
        __builtin_memset(vector, 0, length * sizeof *vector);
    }
    const Encoding canonical = encoding_of(vector, length);
    return canonical.bits == given.bits && canonical.shift == given.shift ? packed_bytes : 0;
}

#endif
