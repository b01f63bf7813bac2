/* SHA-256, for a compact proof's challenges, which are too many and too small to hand to the host's library,
 * and for the browser's slices. */
#ifndef SHOAL_EXPERT_SHA256_H
#define SHOAL_EXPERT_SHA256_H

#include <stdbool.h>

#include "compiler.h"

#define SHOAL_DIGEST_BYTES 32

/* Of a message that arrives in steps, at the place where it stays. */
typedef struct {
    uint32_t state[8];
    const uint8_t *message;
    size_t hashed_bytes;
} ShoalHash;

extern bool shoal_hashes_in_hardware; /* set it only if the processor has x86's SHA extensions */

void shoal_hash_begin(ShoalHash *hash, const void *message);
/* The message's first `size` bytes are now in place. */
void shoal_hash_advance(ShoalHash *hash, size_t size);
void shoal_hash_finish(ShoalHash *hash, size_t size, uint8_t *digest);

/* The digest may overlap the message. */
void shoal_hash(const void *message, size_t size, uint8_t *digest);

#endif
