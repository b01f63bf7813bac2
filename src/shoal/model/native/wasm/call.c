/* JavaScript's way in: kernels.js owns the memory, and makes one call at a time. */
#include "expert.h"

#define EXPORT(name) __attribute__((export_name(#name))) name

_Static_assert(sizeof(ShoalHolder) == 9 * 4, "kernels.js writes a holder as nine words");

extern const ShoalPath shoal_path_wasm;

static ShoalCall call;

/* Returns the bytes of scratch that the call needs, or 0 if it is malformed. */
size_t EXPORT(open_call)(const ShoalHolder *const *holders, size_t count, const uint8_t *work, size_t size) {
    if (shoal_read_header(&call, holders, count, work, size) != SHOAL_OK) return 0;
    return shoal_scratch_bytes(&call, 1);
}

bool EXPORT(run_call)(void *scratch) {
    if (shoal_plan(&call, scratch, 1) != SHOAL_OK) return false;
    for (ShoalPhase phase = 0; phase < SHOAL_PHASES; phase++) shoal_path_wasm.run(&call, phase, 0, 1);
    return true;
}

/* As shoal_gather: these return the size, and copy to `out` unless it is NULL. */
size_t EXPORT(gather_sums)(uint8_t *out) {
    return shoal_gather(call.sums, call.wants & SHOAL_WANTS_SUMS ? call.rows : 0, call.hidden, out);
}

size_t EXPORT(gather_proofs)(uint8_t *out) {
    return shoal_gather(call.proofs, call.piece_count, 2 * call.intermediate, out);
}
