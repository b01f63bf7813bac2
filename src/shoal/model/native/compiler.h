/* All that the experts' kernels need beyond ISO C11, for GCC and Clang, and for MSVC.
 * SHOAL_ISO_C makes the first two do without their extensions, as MSVC must. */
#ifndef SHOAL_COMPILER_H
#define SHOAL_COMPILER_H

#include <stddef.h>
#include <stdint.h>

#if (defined(__GNUC__) || defined(__clang__)) && !defined(SHOAL_ISO_C)
#define SHOAL_GNU_C
#endif

#if defined(__x86_64__) || defined(_M_X64)
#define SHOAL_X86
#elif defined(__aarch64__) || defined(_M_ARM64)
#define SHOAL_ARM
#endif

#if defined(__BYTE_ORDER__) && __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "the formats are read in place, which takes a little-endian machine"
#endif

#if defined(__GNUC__) || defined(__clang__)
#define SHOAL_INLINE static inline __attribute__((always_inline))
#define SHOAL_TARGET(features) __attribute__((target(features)))
#else
#define SHOAL_INLINE static __forceinline
#define SHOAL_TARGET(features) /* MSVC allows any intrinsic anywhere */
#endif

#ifdef SHOAL_GNU_C

#define SHOAL_UNROLL_SIX _Pragma("GCC unroll 6")
#define SHOAL_UNROLL_ALL _Pragma("GCC unroll 64")
#define shoal_copy __builtin_memcpy
#define shoal_fill __builtin_memset
#define shoal_prefetch_line __builtin_prefetch

SHOAL_INLINE unsigned shoal_bit_length(uint64_t value) {
    return value ? 64 - (unsigned)__builtin_clzll(value) : 0;
}

#else

#include <string.h>

#define SHOAL_UNROLL_SIX
#define SHOAL_UNROLL_ALL
#define shoal_copy memcpy
#define shoal_fill memset
#ifdef SHOAL_X86
#include <xmmintrin.h>
#define shoal_prefetch_line(address) _mm_prefetch((const char *)(address), _MM_HINT_T0)
#else
#define shoal_prefetch_line(address) ((void)(address))
#endif

SHOAL_INLINE unsigned shoal_bit_length(uint64_t value) {
    unsigned length = 0;
    while (length < 64 && value >> length) length++;
    return length;
}

#endif

/* Of a value that is not 0. */
SHOAL_INLINE unsigned shoal_trailing_zeros(uint64_t value) {
    return shoal_bit_length(value & (~value + 1)) - 1;
}

#endif
