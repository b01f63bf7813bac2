/* JavaScript's way in: kernels.js owns the memory, and makes one call at a time. */
#include "expert.h"

#define EXPORT(name) __attribute__((export_name(#name))) name
#define PAGE_BYTES 65536

_Static_assert(sizeof(ShoalHolder) == 10 * 4, "kernels.js writes a holder as ten words");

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

static bool grow(ShoalMemory *memory, size_t size) {
    const uint64_t pages = ((uint64_t)(uintptr_t)memory->start + size) / PAGE_BYTES + 1;
    const size_t present = __builtin_wasm_memory_size(0);
    return pages <= present || __builtin_wasm_memory_grow(0, pages - present) != SIZE_MAX;
}

/* Of the call that was last run. Returns the proof's address and size, which is 0 if there can be none. The
 * memory from `free` on is used, and grows. */
const ShoalBytes *EXPORT(compact_proofs)(const uint8_t *binding, size_t size, uint8_t *free) {
    static ShoalBytes proof;
    const ShoalBytes exact = {free, gather_proofs(NULL)};
    ShoalMemory memory = {grow, free + exact.size};
    proof.size = 0;
    if (grow(&memory, 0)) {
        gather_proofs(free);
        shoal_fill_runs();
        proof = shoal_path_wasm.compact(&call, exact, (ShoalBytes){binding, size}, &memory);
    }
    return &proof;
}
