/* The processor's two limits, for deepseek_trunk.py. Needs AVX-512 with VNNI. */
#include <immintrin.h>

/* Returns how many products of 16 by 8 bits it did. Each is two of bytes, the quickest that there are. */
long multiply(const char *noise, long rounds) {
    const __m512i a = _mm512_loadu_si512(noise), b = _mm512_loadu_si512(noise + 64);
    __m512i sums[16] = {0};
    for (long round = 0; round < rounds; round++) {
#pragma GCC unroll 16
        for (int i = 0; i < 16; i++) __asm__ volatile("vpdpbusd %2, %1, %0" : "+v"(sums[i]) : "v"(a), "v"(b));
    }
    return rounds * 16 * 32;
}

long read_through(const char *memory, long bytes) {
    for (const char *at = memory; at + 64 <= memory + bytes; at += 64) {
        __builtin_prefetch(at + 4096, 0, 2);
        __asm__ volatile("" : : "v"(_mm512_loadu_si512(at)));
    }
    return bytes;
}
