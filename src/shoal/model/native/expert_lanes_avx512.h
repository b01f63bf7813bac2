/* What expert_narrow.h needs of a processor, in AVX-512 with VNNI, VBMI and VBMI2. That file says what each
 * does. */
#define NARROW_LANES 16

typedef int32_t Ints __attribute__((vector_size(64), aligned(1), may_alias));
typedef uint32_t Words __attribute__((vector_size(64), aligned(1), may_alias));
typedef uint64_t Longs __attribute__((vector_size(64), aligned(1), may_alias));
typedef float Floats __attribute__((vector_size(64), aligned(1), may_alias));

#define LEAST(a, b) _mm512_min_ps(a, b)
#define MOST(a, b) _mm512_max_ps(a, b)
#define MOST_INTS(a, b) ((Ints)_mm512_max_epi32((__m512i)(a), (__m512i)(b)))
#define NEAREST(floats) ((Ints)_mm512_cvtps_epi32(floats))
#define LOOK_UP(table, places) _mm512_i32gather_ps((__m512i)(places), table, 4)
#define ADD_BYTES(longs) ((Longs)_mm512_sad_epu8((__m512i)(longs), _mm512_setzero_si512()))
#define WIDEN_SIGNED(bytes) ((Ints)_mm512_cvtepi8_epi32(_mm_loadu_si128((const void *)(bytes))))
#define WIDEN(bytes) ((Words)_mm512_cvtepu8_epi32(_mm_loadu_si128((const void *)(bytes))))

/* Bytes in eight runs. Each run is `run`, raised by so much. */
#define RUNS(run, a, b, c, d, e, f, g, h)                                                                 \
    _mm512_add_epi8(_mm512_set1_epi64(run), _mm512_mullo_epi64(_mm512_setr_epi64(a, b, c, d, e, f, g, h), \
                                                               _mm512_set1_epi64(EACH_BYTE)))

TARGET SHOAL_INLINE Longs spread_lanes(const uint8_t *rests, unsigned bits) {
    const Longs places = (Longs){0, 1, 2, 3, 4, 5, 6, 7} * (bits * EACH_BYTE) + 0x0706050403020100;
    const __m512i words = _mm512_permutexvar_epi8((__m512i)places, _mm512_loadu_si512(rests));
    const __m512i offsets = _mm512_set1_epi64(0x0706050403020100 * bits);
    return (Longs)_mm512_multishift_epi64_epi8(offsets, words) & ((1u << bits) - 1) * EACH_BYTE;
}

TARGET SHOAL_INLINE Words pick_bytes(const uint8_t *bytes, Words places) {
    return (Words)_mm512_shuffle_epi8(_mm512_broadcast_i32x4(_mm_loadu_si128((const void *)bytes)),
                                      (__m512i)places);
}

TARGET SHOAL_INLINE Ints by_digit(Ints v) {
    return (Ints)_mm512_permutexvar_epi8(RUNS(0x1c1814100c080400, 0, 1, 2, 3, 32, 33, 34, 35), (__m512i)v);
}

TARGET SHOAL_INLINE void store_bytes(int8_t *bytes, Ints v) {
    _mm_storeu_si128((void *)bytes, _mm512_cvtepi32_epi8((__m512i)v));
}

/* Each lane's partner is in `other`. */
TARGET SHOAL_INLINE __m512i butterfly(__m512i v, __m512i other, __mmask16 uppers) {
    return _mm512_mask_sub_epi32(_mm512_add_epi32(v, other), uppers, other, v);
}

TARGET SHOAL_INLINE Ints mix_lanes(Ints lanes) {
    __m512i v = (__m512i)lanes;
    v = butterfly(v, _mm512_shuffle_epi32(v, _MM_PERM_CDAB), 0xaaaa);
    v = butterfly(v, _mm512_shuffle_epi32(v, _MM_PERM_BADC), 0xcccc);
    v = butterfly(v, _mm512_shuffle_i32x4(v, v, _MM_PERM_CDAB), 0xf0f0);
    return (Ints)butterfly(v, _mm512_shuffle_i32x4(v, v, _MM_PERM_BADC), 0xff00);
}

/* Both compress onto their input. Onto zeros, Zen 4 and 5 would wait for the register's last value. */
TARGET SHOAL_INLINE size_t list_ones(uint64_t word, uint8_t first, uint8_t *places) {
    const __m512i counting = RUNS(0x0706050403020100, 0, 8, 16, 24, 32, 40, 48, 56);
    const __m512i all = _mm512_add_epi8(counting, _mm512_set1_epi8((char)first));
    _mm512_storeu_si512(places, _mm512_mask_compress_epi8(all, word, all));
    return (size_t)__builtin_popcountll(word);
}

TARGET SHOAL_INLINE size_t list_negatives(Ints v, uint32_t first, uint32_t *places) {
    const __m512i all = (__m512i)((Words){0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} + first);
    const __mmask16 signs = _mm512_movepi32_mask((__m512i)v);
    _mm512_storeu_si512(places, _mm512_mask_compress_epi32(all, signs, all));
    return (size_t)__builtin_popcount(signs);
}

/* Adds the products of eight residues. Each lane takes the same byte of four of them. */
TARGET SHOAL_INLINE void add_eight(Ints *dots, const uint64_t *residues, const int8_t *digits, size_t count) {
    const __m512i by_byte = RUNS(0x3830282018100800, 0, 1, 2, 3, 4, 5, 6, 7);
    const __m512i bytes = _mm512_permutexvar_epi8(by_byte, _mm512_loadu_si512(residues));
    SHOAL_UNROLL_ALL for (size_t k = 0; k < count; k++) {
        long long eight;
        shoal_copy(&eight, digits + 8 * k, 8);
        /* as an intrinsic, GCC 12 copies each accumulator to and fro */
        __asm__("vpdpbusd %2, %1, %0" : "+v"(dots[k]) : "v"(bytes), "v"(_mm512_set1_epi64(eight)));
    }
}

/* A lane adds at most 2^15 products below 2^15. There are four sets, so that none waits for its last sum. */
TARGET SHOAL_INLINE uint64_t dot_digits(const uint64_t *residues, const int8_t *digits, size_t count,
                                        size_t stride, size_t length, Ahead *kept) {
    Ahead ahead = *kept;
    Ints dots[4][4] = {0};
    size_t i = 0;
    for (; i + 32 <= length; i += 32) {
        SHOAL_UNROLL_ALL for (size_t j = 0; j < 4; j++, digits += stride) {
            add_eight(dots[j], residues + i + 8 * j, digits, count);
        }
        fetch_ahead(&ahead, 1);
    }
    *kept = ahead;
    for (; i < length; i += 8, digits += stride) add_eight(dots[0], residues + i, digits, count);
    uint64_t total = 0;
    SHOAL_UNROLL_ALL for (size_t k = 0; k < count; k++) {
        const Ints lanes = dots[0][k] + dots[1][k] + dots[2][k] + dots[3][k];
        uint64_t dot = 0;
        for (int byte = 0; byte < 8; byte++)
            dot += residue_of((int64_t)lanes[2 * byte] + lanes[2 * byte + 1], 8 * byte);
        total += times_power_of_two(reduce(dot), 8 * (int)k);
    }
    return reduce(total);
}
