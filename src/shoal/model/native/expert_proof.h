/* proof_numpy.py in C. Residues are below P = 2^61 - 1. */
#ifndef SHOAL_EXPERT_PROOF_H
#define SHOAL_EXPERT_PROOF_H

#include "expert.h"

/* Room for one vector in each of its forms. */
typedef struct {
    int64_t *vector; /* 2 * intermediate */
    float *floats;   /* 2 * intermediate */
    int8_t *values;  /* intermediate */
} ShoalCheckScratch;

typedef struct {
    /* Whether the proofs are right. If so, `terms` has each piece's r2 . output. The call's holders are keys. */
    bool (*terms)(const ShoalCall *call, const uint64_t *r1, const uint8_t *proofs, size_t size,
                  ShoalCheckScratch scratch, uint64_t *terms);
    /* Unpacks the first sum in `data` and sets r2 . sum. Returns its size, or 0 if it is malformed. */
    size_t (*read_sum)(const uint64_t *r2, size_t hidden, const uint8_t *data, size_t size, int64_t *vector,
                       uint64_t *residue);
    /* Unpacks a sum into `vector` and adds it to `total`, unless it is malformed. */
    bool (*add_sum)(const uint8_t *data, size_t size, size_t hidden, int64_t *vector, uint64_t *total);
    /* mixed = f32(H . total). It spoils `total`. */
    void (*mix)(uint64_t *total, size_t hidden, float *mixed);
    /* key = r . weights. `halves` has room for 2 * width. */
    void (*project)(const uint64_t *r, const int8_t *weights, size_t lines, size_t width, int64_t *halves,
                    uint64_t *key);
} ShoalChecks;

extern const ShoalChecks shoal_checks_portable, shoal_checks_avx2, shoal_checks_avx512;

#endif
