/* What expert_narrow.h needs of a processor, in AVX2. That file says what each does. */
#define NARROW_LANES 8

typedef int32_t Ints __attribute__((vector_size(32), aligned(1), may_alias));
typedef uint32_t Words __attribute__((vector_size(32), aligned(1), may_alias));
typedef uint64_t Longs __attribute__((vector_size(32), aligned(1), may_alias));
typedef float Floats __attribute__((vector_size(32), aligned(1), may_alias));

#define LEAST(a, b) _mm256_min_ps(a, b)
#define MOST(a, b) _mm256_max_ps(a, b)
#define MOST_INTS(a, b) ((Ints)_mm256_max_epi32((__m256i)(a), (__m256i)(b)))
#define NEAREST(floats) ((Ints)_mm256_cvtps_epi32(floats))
#define LOOK_UP(table, places) _mm256_i32gather_ps(table, (__m256i)(places), 4)
#define ADD_BYTES(longs) ((Longs)_mm256_sad_epu8((__m256i)(longs), _mm256_setzero_si256()))
#define WIDEN_SIGNED(bytes) ((Ints)_mm256_cvtepi8_epi32(_mm_loadl_epi64((const void *)(bytes))))
#define WIDEN(bytes) ((Words)_mm256_cvtepu8_epi32(_mm_loadl_epi64((const void *)(bytes))))

TARGET SHOAL_INLINE Longs spread_lanes(const uint8_t *rests, unsigned bits) {
    const Longs places = (Longs){0, 1, 0, 1} * (bits * EACH_BYTE) + 0x0706050403020100;
    const __m256i halves = _mm256_loadu2_m128i((const void *)(rests + 2 * bits), (const void *)rests);
    Longs words = (Longs)_mm256_shuffle_epi8(halves, (__m256i)places);
    SHOAL_SPREAD(words, bits);
    return words;
}

TARGET SHOAL_INLINE Words pick_bytes(const uint8_t *bytes, Words places) {
    const __m256i eight = _mm256_broadcastq_epi64(_mm_loadl_epi64((const void *)bytes));
    return (Words)_mm256_shuffle_epi8(eight, (__m256i)places);
}

TARGET SHOAL_INLINE Ints by_digit(Ints v) {
    const __m256i in_halves =
        _mm256_broadcastsi128_si256(_mm_set_epi64x(0x0f0b07030e0a0602, 0x0d0905010c080400));
    const __m256i fours = _mm256_shuffle_epi8((__m256i)v, in_halves);
    return (Ints)_mm256_permutevar8x32_epi32(fours, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
}

TARGET SHOAL_INLINE void store_bytes(int8_t *bytes, Ints v) {
    const __m128i shorts =
        _mm_packs_epi32(_mm256_castsi256_si128((__m256i)v), _mm256_extracti128_si256((__m256i)v, 1));
    _mm_storel_epi64((void *)bytes, _mm_packs_epi16(shorts, shorts));
}

/* Each lane's partner is in `other`. The upper of the two has a negative sign. */
TARGET SHOAL_INLINE __m256i butterfly(__m256i v, __m256i other, Ints signs) {
    return _mm256_add_epi32(other, _mm256_sign_epi32(v, (__m256i)signs));
}

TARGET SHOAL_INLINE Ints mix_lanes(Ints lanes) {
    __m256i v = (__m256i)lanes;
    v = butterfly(v, _mm256_shuffle_epi32(v, 0xb1), (Ints){1, -1, 1, -1, 1, -1, 1, -1});
    v = butterfly(v, _mm256_shuffle_epi32(v, 0x4e), (Ints){1, 1, -1, -1, 1, 1, -1, -1});
    return (Ints)butterfly(v, _mm256_permute4x64_epi64(v, 0x4e), (Ints){1, 1, 1, 1, -1, -1, -1, -1});
}

TARGET SHOAL_INLINE size_t list_ones(uint64_t word, uint8_t first, uint8_t *places) {
    size_t count = 0;
    uint64_t firsts = first * EACH_BYTE;
    SHOAL_UNROLL_ALL for (int byte = 0; byte < 8; byte++, word >>= 8, firsts += 8 * EACH_BYTE) {
        const uint64_t eight = shoal_ones[word & 0xff] + firsts;
        shoal_copy(places + count, &eight, 8);
        count += (size_t)__builtin_popcount(word & 0xff);
    }
    return count;
}

TARGET SHOAL_INLINE size_t list_negatives(Ints v, uint32_t first, uint32_t *places) {
    const int signs = _mm256_movemask_ps((__m256)v);
    *(Words *)places = WIDEN(shoal_ones + signs) + first;
    return (size_t)__builtin_popcount((unsigned)signs);
}

#define SIGNED_TERMS \
    1024 /* a lane adds a quarter as many products of 16 and 8 bits, which stay within 2^30 */

/* Adds the products of eight residues, by quarters of each. The multiply-add takes signed numbers, so each is
 * lowered by 2^15. */
TARGET SHOAL_INLINE void add_eight(Ints *dots, const uint64_t *residues, const int8_t *digits, size_t count) {
    const __m256i lowering = _mm256_set1_epi16(INT16_MIN);
    const Ints evens = {0x09080100, 0x09080100, 0x09080100, 0x09080100,
                        0x0d0c0504, 0x0d0c0504, 0x0d0c0504, 0x0d0c0504};
    const __m256i first = _mm256_loadu_si256((const void *)residues) ^ lowering;
    const __m256i second = _mm256_loadu_si256((const void *)(residues + 4)) ^ lowering;
    const __m256i even = _mm256_unpacklo_epi16(first, second), odd = _mm256_unpackhi_epi16(first, second);
    SHOAL_UNROLL_ALL for (size_t k = 0; k < count; k++) {
        const __m256i eight =
            _mm256_cvtepi8_epi16(_mm_broadcastq_epi64(_mm_loadl_epi64((const void *)(digits + 8 * k))));
        dots[k] += (Ints)_mm256_madd_epi16(even, _mm256_shuffle_epi8(eight, (__m256i)evens)) +
                   (Ints)_mm256_madd_epi16(odd, _mm256_shuffle_epi8(eight, (__m256i)(evens + 0x02020202)));
    }
}

/* The totals of 32 bytes' eights, each byte raised by 128. */
TARGET SHOAL_INLINE Longs add_raised(const int8_t *digits) {
    return ADD_BYTES(*(const Longs *)digits ^ 0x80 * EACH_BYTE);
}

TARGET SHOAL_INLINE uint64_t dot_digits(const uint64_t *residues, const int8_t *digits, size_t count,
                                        size_t stride, size_t length, Ahead *kept) {
    Ahead ahead = *kept;
    uint64_t total = 0;
    for (size_t i = 0; i < length;) {
        const size_t terms = length - i < SIGNED_TERMS ? length - i : SIGNED_TERMS, end = i + terms;
        Ints dots[4] = {0};
        Longs raised = {0};
        int64_t sums[4] = {0};
        for (; i + 32 <= end; i += 32) {
            SHOAL_UNROLL_ALL for (size_t j = 0; j < 4; j++, digits += stride) {
                add_eight(dots, residues + i + 8 * j, digits, count);
                if (j * stride % 32 == 0) raised += add_raised(digits);
            }
            fetch_ahead(&ahead, 1);
        }
        for (size_t lane = 0; lane < 4; lane++) sums[count == 1 ? 0 : lane] += (int64_t)raised[lane];
        for (size_t k = 0; k < count; k++) sums[k] -= (int64_t)(terms / 32 * 32 * 128);
        for (; i < end; i += 8, digits += stride) {
            add_eight(dots, residues + i, digits, count);
            for (size_t j = 0; j < 8 * count; j++) sums[j / 8] += digits[j];
        }
        SHOAL_UNROLL_ALL for (size_t k = 0; k < count; k++) {
            uint64_t dot = 0;
            for (int part = 0; part < 4; part++)
                dot += residue_of(sums[k] * 32768 + dots[k][part] + dots[k][part + 4], 16 * part);
            total = reduce(total + times_power_of_two(reduce(dot), 8 * (int)k));
        }
    }
    *kept = ahead;
    return total;
}
