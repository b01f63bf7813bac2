/* The path for any processor. */
#include "folded.h"

#define TARGET
#define LOAD_PLACES(places) ((Lanes) * (places))

SHOAL_INLINE void multiply_tile(const int8_t *basis, const int16_t *folded, int32_t *dots) {
    for (size_t i = 0; i < TILE_LINES; i++) dots[i] = 0;
    for (size_t k = 0; k < RANK; k += 2, basis += 2 * TILE_LINES) {
        for (size_t i = 0; i < TILE_LINES; i++)
            dots[i] += basis[2 * i] * folded[k] + basis[2 * i + 1] * folded[k + 1];
    }
}

#include "folded_products.h"
#include "folded_prover.h"

const FoldedPath folded_path_portable = {"portable", compute, compact, begin_proof, advance};
