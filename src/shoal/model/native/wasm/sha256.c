/* SHA-256 in steps, of memory where it lies. The browser's own digest takes a whole message and copies it,
 * which would double the memory that a slice needs. One message is hashed at a time. */
#include <stddef.h>
#include <stdint.h>

#define EXPORT(name) __attribute__((export_name(#name))) name
#define BLOCK_BYTES 64
#define rotate __builtin_rotateright32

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

static uint32_t state[8];
static const uint8_t *message;
static size_t hashed_bytes;

static void absorb(const uint8_t *block) {
    uint32_t w[16];
    __builtin_memcpy(w, block, BLOCK_BYTES);
    uint32_t a = state[0], b = state[1], c = state[2], d = state[3];
    uint32_t e = state[4], f = state[5], g = state[6], h = state[7];
    _Pragma("unroll") for (int i = 0; i < 64; i++) {
        if (i < 16) {
            w[i] = __builtin_bswap32(w[i]);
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

void EXPORT(hash_begin)(const uint8_t *start) {
    __builtin_memcpy(state, FIRST_STATE, sizeof state);
    message = start, hashed_bytes = 0;
}

/* The message's first `size` bytes are now in place. */
void EXPORT(hash_advance)(size_t size) {
    for (; size - hashed_bytes >= BLOCK_BYTES; hashed_bytes += BLOCK_BYTES) absorb(message + hashed_bytes);
}

/* Returns the 32 bytes of the digest. */
const void *EXPORT(hash_finish)(size_t size) {
    hash_advance(size);
    uint8_t tail[2 * BLOCK_BYTES] = {0};
    const size_t left = size - hashed_bytes, padded = left + 9 <= BLOCK_BYTES ? BLOCK_BYTES : sizeof tail;
    const uint64_t bits = __builtin_bswap64((uint64_t)size * 8);
    __builtin_memcpy(tail, message + hashed_bytes, left);
    tail[left] = 0x80;
    __builtin_memcpy(tail + padded - sizeof bits, &bits, sizeof bits);
    for (size_t at = 0; at < padded; at += BLOCK_BYTES) absorb(tail + at);
    for (int i = 0; i < 8; i++) state[i] = __builtin_bswap32(state[i]);
    return state;
}
