/* What the prover and the checker of compact_numpy.py share, compiled for each path: see expert_path.h. */
#ifndef SHOAL_EXPERT_COMPACT_H
#define SHOAL_EXPERT_COMPACT_H

#include "expert_activation.h"
#include "expert_field.h"
#include "expert_sha256.h"
#include "expert_unpacking.h"

#define COMPACT_MAGIC 0xff
#define COMPACT_LABEL "shoal compact proofs 1"
#define NONCE_BYTES 32
#define MAX_DEPTH 21
#define ELEMENT_BYTES 16
#define MESSAGE_BYTES (2 * ELEMENT_BYTES)
#define SHIFTS (SHOAL_MAX_ROUNDING_SHIFT + 1)

typedef struct {
    ShoalBytes binding;
    size_t pieces, width, piece_bits, column_bits, depth;
    size_t totals[SHIFTS]; /* how many remainders each shift has */
    size_t longest;        /* of its packed vectors, in values */
} Statement;

typedef struct {
    uint8_t state[SHOAL_DIGEST_BYTES], message[MESSAGE_BYTES];
} Transcript;

SHOAL_INLINE uint64_t half_step(size_t shift) { return UINT64_C(1) << shift >> 1; }

/* Of the packed counts of one shift. */
SHOAL_INLINE size_t table_length(size_t shift) { return larger(1u << shift, SHOAL_WIDTH_STEP); }

SHOAL_INLINE size_t messages_bytes(const Statement *s) { return s->depth * (s->depth + 1) / 2 * MESSAGE_BYTES; }

/* Also sets each piece's rounding_shift. Returns whether the call can have a compact proof. */
TARGET static bool read_statement(Statement *s, const ShoalCall *call, ShoalBytes binding) {
    *s = (Statement){.binding = binding, .pieces = call->piece_count, .width = 2 * call->intermediate};
    s->piece_bits = shoal_bit_length(s->pieces - 1);
    s->column_bits = shoal_bit_length(s->width - 1);
    s->depth = s->piece_bits + s->column_bits;
    s->longest = s->width;
    for (ShoalPiece *piece = call->pieces; piece < call->pieces + s->pieces; piece++) {
        const unsigned shift = piece->rounding_shift = shoal_rounding_shift(piece);
        s->totals[shift] += s->width;
        if (table_length(shift) > s->longest) s->longest = table_length(shift);
    }
    return s->pieces && s->depth <= MAX_DEPTH && binding.size >= NONCE_BYTES;
}

TARGET static Field next_challenge(Transcript *transcript, size_t message_bytes) {
    uint64_t words[2];
    shoal_hash(transcript, SHOAL_DIGEST_BYTES + message_bytes, transcript->state);
    shoal_copy(words, transcript->state, sizeof words);
    return element(words[0] & P, words[1] & P);
}

TARGET SHOAL_INLINE Field challenge(Transcript *transcript, const uint8_t *message) {
    shoal_copy(transcript->message, message, MESSAGE_BYTES);
    return next_challenge(transcript, MESSAGE_BYTES);
}

/* Returns alpha. `shifts` has room for a byte a piece. */
TARGET static Field begin_transcript(Transcript *transcript, const Statement *s, const ShoalCall *call,
                                     const uint8_t *values_digest, ShoalBytes counts, uint8_t *shifts) {
    for (size_t i = 0; i < s->pieces; i++) shifts[i] = (uint8_t)call->pieces[i].rounding_shift;
    const uint32_t sizes[] = {(uint32_t)s->pieces, (uint32_t)s->width};
    const ShoalBytes parts[] = {
        {(const uint8_t *)COMPACT_LABEL, sizeof COMPACT_LABEL - 1},
        {s->binding.data, NONCE_BYTES},
        {s->binding.data + NONCE_BYTES, s->binding.size - NONCE_BYTES},
        {(const uint8_t *)sizes, sizeof sizes},
        {shifts, s->pieces},
    };
    enum { PARTS = sizeof parts / sizeof *parts };
    uint8_t digests[PARTS + 2][SHOAL_DIGEST_BYTES];
    for (size_t i = 0; i < PARTS; i++) shoal_hash(parts[i].data, parts[i].size, digests[i]);
    shoal_copy(digests[PARTS], values_digest, SHOAL_DIGEST_BYTES);
    shoal_hash(counts.data, counts.size, digests[PARTS + 1]);
    shoal_hash(digests, sizeof digests, transcript->state);
    return next_challenge(transcript, 0);
}

/* e + is, for the least remainder of a shift. A remainder's place counts from there. */
TARGET SHOAL_INLINE Field least_pair(size_t shift) { return element(P - half_step(shift), shift); }

/* The leaves of LANES places, from that of the least remainder. */
TARGET SHOAL_INLINE Field leaves_at(Field least_leaf, Lanes places) {
    return (Field){shrink(least_leaf.real + P - places), least_leaf.imaginary};
}

#endif
