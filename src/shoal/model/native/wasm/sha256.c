/* SHA-256 in steps, of memory where it lies. The browser's own digest takes a whole message and copies it,
 * which would double the memory that a slice needs. One message is hashed at a time. */
#include "expert_sha256.h"

#define EXPORT(name) __attribute__((export_name(#name))) name

static ShoalHash hash;
static uint8_t digest[SHOAL_DIGEST_BYTES];

void EXPORT(hash_begin)(const uint8_t *start) { shoal_hash_begin(&hash, start); }

/* The bytes that are not yet hashed now begin there. Addresses wrap around. */
void EXPORT(hash_move)(uintptr_t rest) { hash.message = (const uint8_t *)(rest - hash.hashed_bytes); }

void EXPORT(hash_advance)(size_t size) { shoal_hash_advance(&hash, size); }

const void *EXPORT(hash_finish)(size_t size) {
    shoal_hash_finish(&hash, size, digest);
    return digest;
}
