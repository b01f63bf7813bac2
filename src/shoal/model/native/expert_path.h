/* Compiles the kernels for one set of instructions. A path's file includes this last, having defined:
 *
 *     PATH, PATH_NAME   the ShoalPath to define, and its name
 *     TARGET            the attribute that allows the instructions
 *     TILE_OPERANDS     the most operands that multiply_tile takes
 *     MULTIPLIES_WIDE_LANES   if one instruction multiplies lanes of 64 bits
 *     LANE_BITS, MULTIPLY_HALVES(a, b)   if one multiplies the low halves of 2^LANE_BITS such lanes
 *     NARROW_HEADER     if it has what expert_narrow.h needs
 *     multiply_tile(weights, width, operands, count, line, ahead)
 *         adds the products of SHOAL_TILE_LINES lines, shifted, to those of `count` operands from `line` on,
 *         and may prefetch a tile's worth of bytes from `ahead` */
#include "expert_phases.h"

#include "expert_compact_prover.h"

#ifdef __wasm__ /* a browser only computes */
const ShoalPath PATH = {.name = PATH_NAME, .run = run, .compact = compact};
#else
#include "expert_checks.h"

#include "expert_compact_checker.h"
const ShoalPath PATH = {PATH_NAME, run, compact, compact_terms, terms, read_sum, add, pack, mix, project};
#endif
