/* The path for any processor. */
#include "folded.h"

#define TARGET
#define LOAD_PLACES(places) ((Lanes) * (places))

SHOAL_INLINE void multiply_basis(const uint8_t *basis, const int16_t *folded, size_t lines, int32_t start,
                                 int32_t *restrict dots) {
    for (size_t line = 0; line < lines; line += TILE_LINES, dots += TILE_LINES) {
        for (size_t i = 0; i < TILE_LINES; i++) dots[i] = start;
        for (const int16_t *four = folded; four < folded + RANK; four += 4) {
            for (size_t i = 0; i < TILE_LINES; i++, basis += 4)
                dots[i] += basis[0] * four[0] + basis[1] * four[1] + basis[2] * four[2] + basis[3] * four[3];
        }
    }
}

#include "folded_products.h"
#include "folded_prover.h"

const FoldedPath folded_path_portable = {"portable", compute, compact, begin_proof, advance};
