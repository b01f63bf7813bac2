#include "expert_sha256.h"

#define BLOCK_BYTES 64

bool shoal_hashes_in_hardware;

static const uint32_t FIRST_STATE[8] = {
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
};

static const uint32_t ROUND_CONSTANTS[64] = {
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
};

SHOAL_INLINE uint32_t rotate(uint32_t word, unsigned bits) { return word >> bits | word << (32 - bits); }

SHOAL_INLINE uint32_t swap_bytes(uint32_t word) {
    return word >> 24 | (word >> 8 & 0xff00) | (word & 0xff00) << 8 | word << 24;
}

static void absorb(uint32_t *state, const uint8_t *block) {
    uint32_t w[16];
    shoal_copy(w, block, BLOCK_BYTES);
    uint32_t a = state[0], b = state[1], c = state[2], d = state[3];
    uint32_t e = state[4], f = state[5], g = state[6], h = state[7];
    SHOAL_UNROLL_ALL for (int i = 0; i < 64; i++) {
        if (i < 16) {
            w[i] = swap_bytes(w[i]);
        } else {
            const uint32_t far = w[(i - 15) % 16], near = w[(i - 2) % 16];
            w[i % 16] += (rotate(far, 7) ^ rotate(far, 18) ^ far >> 3) + w[(i - 7) % 16] +
                         (rotate(near, 17) ^ rotate(near, 19) ^ near >> 10);
        }
        const uint32_t choice = (e & f) ^ (~e & g), majority = (a & b) ^ (a & c) ^ (b & c);
        const uint32_t first =
            h + (rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25)) + choice + ROUND_CONSTANTS[i] + w[i % 16];
        const uint32_t second = (rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22)) + majority;
        h = g, g = f, f = e, e = d + first, d = c, c = b, b = a, a = first + second;
    }
    const uint32_t mixed[8] = {a, b, c, d, e, f, g, h};
    for (int i = 0; i < 8; i++) state[i] += mixed[i];
}

#if defined(SHOAL_X86) && defined(SHOAL_GNU_C)
#include <immintrin.h>

/* The instructions keep the state as two vectors, and do two rounds at once. */
SHOAL_TARGET("sha,ssse3") static void absorb_in_hardware(uint32_t *state, const uint8_t *data, size_t size) {
    static const int ORDER[8] = {5, 4, 1, 0, 7, 6, 3, 2};
    const __m128i big_endian = _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203);
    union {
        uint32_t words[8];
        __m128i halves[2];
    } kept;
    for (int i = 0; i < 8; i++) kept.words[i] = state[ORDER[i]];
    for (const uint8_t *block = data; block < data + size; block += BLOCK_BYTES) {
        __m128i abef = kept.halves[0], cdgh = kept.halves[1], w[4];
        SHOAL_UNROLL_ALL for (int i = 0; i < 16; i++) {
            if (i < 4) {
                w[i] = _mm_shuffle_epi8(_mm_loadu_si128((const void *)(block + 16 * i)), big_endian);
            } else {
                const __m128i far = _mm_sha256msg1_epu32(w[i % 4], w[(i + 1) % 4]);
                const __m128i middle = _mm_alignr_epi8(w[(i + 3) % 4], w[(i + 2) % 4], 4);
                w[i % 4] = _mm_sha256msg2_epu32(_mm_add_epi32(far, middle), w[(i + 3) % 4]);
            }
            const __m128i constants = _mm_loadu_si128((const void *)(ROUND_CONSTANTS + 4 * i));
            const __m128i four = _mm_add_epi32(w[i % 4], constants);
            cdgh = _mm_sha256rnds2_epu32(cdgh, abef, four);
            abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_shuffle_epi32(four, 0x0e));
        }
        kept.halves[0] = _mm_add_epi32(kept.halves[0], abef);
        kept.halves[1] = _mm_add_epi32(kept.halves[1], cdgh);
    }
    for (int i = 0; i < 8; i++) state[ORDER[i]] = kept.words[i];
}
#endif

/* `size` is of whole blocks. */
static void absorb_all(uint32_t *state, const uint8_t *data, size_t size) {
#if defined(SHOAL_X86) && defined(SHOAL_GNU_C)
    if (shoal_hashes_in_hardware) {
        absorb_in_hardware(state, data, size);
        return;
    }
#endif
    for (size_t at = 0; at < size; at += BLOCK_BYTES) absorb(state, data + at);
}

void shoal_hash_begin(ShoalHash *hash, const void *message) {
    shoal_copy(hash->state, FIRST_STATE, sizeof hash->state);
    hash->message = message, hash->hashed_bytes = 0;
}

void shoal_hash_advance(ShoalHash *hash, size_t size) {
    const size_t whole = size - size % BLOCK_BYTES;
    absorb_all(hash->state, hash->message + hash->hashed_bytes, whole - hash->hashed_bytes);
    hash->hashed_bytes = whole;
}

void shoal_hash_finish(ShoalHash *hash, size_t size, uint8_t *digest) {
    shoal_hash_advance(hash, size);
    uint8_t tail[2 * BLOCK_BYTES] = {0};
    const size_t left = size % BLOCK_BYTES, padded = left + 9 <= BLOCK_BYTES ? BLOCK_BYTES : sizeof tail;
    shoal_copy(tail, hash->message + hash->hashed_bytes, left);
    tail[left] = 0x80;
    for (unsigned i = 0; i < 8; i++) tail[padded - 1 - i] = (uint8_t)((uint64_t)size * 8 >> 8 * i);
    absorb_all(hash->state, tail, padded);
    for (int i = 0; i < 8; i++) hash->state[i] = swap_bytes(hash->state[i]);
    shoal_copy(digest, hash->state, SHOAL_DIGEST_BYTES);
}

void shoal_hash(const void *message, size_t size, uint8_t *digest) {
    ShoalHash hash;
    shoal_hash_begin(&hash, message);
    shoal_hash_finish(&hash, size, digest);
}
