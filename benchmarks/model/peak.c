/* The processor's two limits, for deepseek_trunk.py. */
#include <immintrin.h>

#ifdef __AVX512VNNI__ /* A product of 16 by 8 bits is two of bytes, the quickest that there are. */
typedef __m512i_u Vector;
#define SUMS 16
#define MULTIPLY_ADD "vpdpbusd %2, %1, %0"
#else /* AVX2's products of bytes saturate, so they can't be exact. */
typedef __m256i_u Vector;
#define SUMS 12
#define MULTIPLY_ADD "vpmaddwd %2, %1, %%ymm15; vpaddd %%ymm15, %0, %0"
#endif

/* Returns how many products of 16 by 8 bits it did. */
long multiply(const Vector *noise, long rounds) {
    const Vector a = noise[0], b = noise[1];
    Vector sums[SUMS] = {0};
    for (long round = 0; round < rounds; round++) {
#pragma GCC unroll 16
        for (int i = 0; i < SUMS; i++) __asm__ volatile(MULTIPLY_ADD : "+v"(sums[i]) : "v"(a), "v"(b) : "xmm15");
    }
    return rounds * SUMS * sizeof(Vector) / 2;
}

long read_through(const char *memory, long bytes) {
    for (const char *at = memory; at + 64 <= memory + bytes; at += 64) {
        __builtin_prefetch(at + 4096, 0, 2);
        __asm__ volatile("" : : "v"(*(const Vector *)at));
    }
    return bytes;
}
