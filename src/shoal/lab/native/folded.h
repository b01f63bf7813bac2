/* The experts of lab/folded.py. All but their two products is the workers' own code. */
#ifndef SHOAL_FOLDED_H
#define SHOAL_FOLDED_H

#include "../../model/native/expert.h"

#define RANK 32
#define QUARTERS 4
#define TILE_LINES 8

/* A slice whose `gate_up` and `down` hold only signs. A basis is the first quarter of its lines, as [lines /
 * QUARTERS / TILE_LINES, RANK / 2, TILE_LINES, 2]. */
typedef struct {
    ShoalHolder holder;
    const int16_t *gate_up_basis, *down_basis;
} FoldedHolder;

/* Where a call's packed vectors go. Each pointer moves past what is written. `proofs` may be NULL. */
typedef struct {
    uint8_t *sums, *proofs;
} FoldedResult;

SHOAL_INLINE size_t folded_scratch_bytes(const ShoalCall *call) { return 4 * shoal_call_room_bytes(call); }

/* The kernels for one set of instructions. They take calls whose pieces were read. */
typedef struct {
    const char *name;
    void (*compute)(const ShoalCall *call, void *scratch, FoldedResult *result);
    /* A worker's own. */
    ShoalBytes (*compact)(const ShoalCall *call, ShoalBytes exact, ShoalBytes binding, ShoalMemory *memory);
    /* Begins the same proof in `memory`, and returns the size that it will have, or 0 for a shape that it
     * can't. */
    size_t (*begin_proof)(const ShoalCall *call, ShoalBytes binding, ShoalMemory *memory);
    /* Takes a step. Its result is empty until the proof is whole. */
    ShoalBytes (*advance)(const ShoalCall *call, const ShoalMemory *memory);
} FoldedPath;

extern const FoldedPath folded_path_portable, folded_path_avx2, folded_path_avx512;

#endif
