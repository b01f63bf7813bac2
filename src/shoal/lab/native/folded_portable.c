/* The path for any processor. */
#include "folded.h"

#define TARGET
#define LOAD_PLACES(places) ((Lanes) * (places))

#include "folded_products.h"
#include "folded_prover.h"

const FoldedPath folded_path_portable = {"portable", compute, compact, begin_proof, advance};
