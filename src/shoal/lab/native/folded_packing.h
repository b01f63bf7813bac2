/* The workers' `pack`, for values that fit 32 bits. It writes straight to where they go. */
#include "../../model/native/expert_field.h"
#include "../../model/native/expert_packing.h"

#define LOW_HIGHS (31 * EACH_BYTE) /* eight such high parts add up within a byte */

/* There are fewer than 2^16, so the totals of their halves fit. */
TARGET SHOAL_INLINE Encoding encoding_of_ints(const int32_t *vector, size_t length) {
    uint32_t ones = 0, magnitudes = 0, total = 0, high_total = 0;
    for (size_t i = 0; i < length; i++) {
        const uint32_t magnitude = (uint32_t)(vector[i] ^ vector[i] >> 31);
        ones |= (uint32_t)vector[i], magnitudes |= magnitude;
        total += magnitude, high_total += magnitude >> 16;
    }
    const uint32_t low_total = total - (high_total << 16);
    return encoding_for(ones, magnitudes, (((uint64_t)high_total << 16) + low_total) / length);
}

TARGET SHOAL_INLINE void split_ints(const int32_t *restrict vector, size_t length, Encoding encoding,
                                    unsigned planes, uint8_t *restrict bytes, uint8_t *restrict rests,
                                    uint8_t *restrict highs) {
    const unsigned rest_bits = encoding.bits % 8;
    for (size_t i = 0; i < length; i++) {
        const int32_t shifted = vector[i] >> encoding.shift;
        const uint32_t stored = (uint32_t)shifted << 1 ^ (uint32_t)(shifted >> 31);
        for (unsigned plane = 0; plane < planes; plane++)
            bytes[plane * length + i] = (uint8_t)(stored >> 8 * plane);
        rests[i] = (uint8_t)(stored >> 8 * planes) & (uint8_t)((1 << rest_bits) - 1);
        highs[i] = (uint8_t)(stored >> encoding.bits);
    }
}

/* As write_unary, with the codes of eight values in each lane. `room` has two words for each eight. */
TARGET SHOAL_INLINE size_t write_unary_by_lanes(const uint8_t *highs, size_t length, uint64_t *restrict room,
                                                uint8_t *out) {
    if (length % (8 * LANES)) return write_unary(highs, length, out);
    uint64_t *fields = room, *sizes = room + length / 8;
    Lanes unfit = in_all_lanes(0);
    for (size_t i = 0; i < length / 8; i += LANES) {
        const Lanes eights = load_lanes(highs + 8 * i), zeros = eights * EACH_BYTE, size = (zeros >> 56) + 8;
        Lanes field = in_all_lanes(0);
        for (unsigned k = 0; k < 8; k++) field |= in_all_lanes(UINT64_C(1) << k) << (zeros >> 8 * k & 63);
        unfit |= (eights & ~LOW_HIGHS) | (MAX_FIELD_BITS - size) >> 63;
        shoal_copy(fields + i, &field, sizeof field), shoal_copy(sizes + i, &size, sizeof size);
    }
    for (size_t lane = 0; lane < LANES; lane++) {
        if (lane_of(unfit, lane)) return write_unary(highs, length, out);
    }
    BitWriter writer = {out, 0, 0};
#pragma GCC unroll 4
    for (size_t i = 0; i < length / 8; i++) write_bits(&writer, fields[i], (unsigned)sizes[i]);
    return (size_t)(writer.next - out) + (writer.pending_bits > 0);
}

/* Returns the end of what it wrote, and may spoil eight bytes more. */
TARGET static uint8_t *pack_ints(const int32_t *restrict vector, size_t length, uint8_t *restrict room,
                                 uint8_t *restrict packed) {
    const Encoding encoding = encoding_of_ints(vector, length);
    const unsigned planes = encoding.bits / 8, rest_bits = encoding.bits % 8;
    uint8_t *body = packed + SHOAL_PACKED_HEADER, *next = body + planes * length, *highs = room + length;
    switch (planes) { /* a constant count vectorises */
    case 0: split_ints(vector, length, encoding, 0, body, room, highs); break;
    case 1: split_ints(vector, length, encoding, 1, body, room, highs); break;
    case 2: split_ints(vector, length, encoding, 2, body, room, highs); break;
    default: split_ints(vector, length, encoding, 3, body, room, highs);
    }
    uint64_t *rests = (uint64_t *)room;
    for (size_t i = 0; i < length / 8; i++) rests[i] = squeeze(rests[i], rest_bits);
#pragma GCC unroll 8
    for (size_t i = 0; i < length / 8; i++, next += rest_bits) shoal_copy(next, rests + i, 8);
    const size_t unary_bytes = write_unary_by_lanes(highs, length, (uint64_t *)(highs + length), next);
    packed[0] = (uint8_t)encoding.bits, packed[1] = (uint8_t)encoding.shift;
    packed[2] = (uint8_t)unary_bytes, packed[3] = (uint8_t)(unary_bytes >> 8);
    return next + unary_bytes;
}
