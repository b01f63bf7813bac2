/* The experts in C: the same bits as expert_numpy.py, for the formats of work.py and packing.py.
 *
 * This core (expert_call.c and the paths) allocates nothing and uses neither Python nor libc, but for
 * memcpy and memset, so it also builds for WebAssembly. A call goes:
 *
 *     shoal_read_header, shoal_plan (in shoal_scratch_bytes of memory),
 *     a path's `run` for each phase in turn, then shoal_gather. */
#ifndef SHOAL_EXPERT_H
#define SHOAL_EXPERT_H

#include <stdbool.h>

#include "arithmetic.h"

#define SHOAL_WANTS_SUMS 1
#define SHOAL_WIDTH_STEP 16
#define SHOAL_MAX_WIDTH 32768
#define SHOAL_MAX_ROUNDING_SHIFT 15
#define SHOAL_TILE_LINES 4
#define SHOAL_PACKED_HEADER 4
#define SHOAL_CACHE_LINE 64

typedef struct {
    const uint8_t *data;
    size_t size;
} ShoalBytes;

SHOAL_INLINE ShoalBytes shoal_span(const uint8_t *start, const uint8_t *end) {
    return (ShoalBytes){start, (size_t)(end - start)};
}

/* The caller's memory, for a kernel that learns on its way how much it needs. It reserves at most once. */
typedef struct ShoalMemory {
    bool (*reserve)(struct ShoalMemory *memory, size_t size);
    void *start;
} ShoalMemory;

SHOAL_INLINE void *shoal_carve(uintptr_t *next, size_t size) {
    const uintptr_t start = (*next + SHOAL_CACHE_LINE - 1) / SHOAL_CACHE_LINE * SHOAL_CACHE_LINE;
    *next = start + size;
    return (void *)start;
}

/* A slice, or its keys: then gate_up and down are one line of uint64_t for each expert. */
typedef struct {
    size_t first_expert, experts, hidden, intermediate;
    size_t rounded; /* 1 if its accumulators are, or else 0 */
    const void *gate_up, *down;
    const float *gate_up_scales, *down_scales, *sigmoid;
} ShoalHolder;

typedef struct {
    const ShoalHolder *holder;
    size_t offset; /* of the expert in its holder */
    size_t row;
    const int8_t *values;
    float scale, gate;
    unsigned rounding_shift; /* set only for compact proofs */
} ShoalPiece;

/* One vector to be multiplied by a matrix, and where its product goes. */
typedef struct {
    const int8_t *values;
    int64_t *product;
    int32_t total; /* of the values */
    int shift;     /* of the product */
} ShoalOperand;

typedef struct {
    const ShoalHolder *const *holders;
    size_t holder_count, hidden, intermediate;
    const uint8_t *rows_data;
    size_t rows, piece_count;
    int floor, wants;
    ShoalPiece *pieces;
    /* The rest is set by shoal_plan. `order` holds expert << 16 | piece, sorted, and the operands follow it.
     */
    uint32_t *order;
    ShoalOperand *inputs, *activations;
    int32_t *input_totals;
    int8_t *input_values, *activation_values;
    int64_t *proofs, *sums; /* vectors, each of which is packed where it lies */
    uint8_t *rooms;         /* shoal_call_room_bytes for each part */
} ShoalCall;

typedef enum {
    SHOAL_OK,
    SHOAL_BAD_SHAPES,
    SHOAL_BAD_HEADER,
    SHOAL_BAD_ROWS,
    SHOAL_BAD_FACTOR,
    SHOAL_TOO_LARGE,
    SHOAL_NOT_HELD,
} ShoalStatus;

typedef enum {
    SHOAL_INPUTS,
    SHOAL_GATE_UP,
    SHOAL_ACTIVATE,
    SHOAL_DOWN,
    SHOAL_PACK_SUMS,
    SHOAL_PHASES
} ShoalPhase;

/* The size of a packed vector, by its header. */
SHOAL_INLINE size_t shoal_packed_bytes(const uint8_t *packed, size_t length) {
    return SHOAL_PACKED_HEADER + length / 8 * packed[0] + (packed[2] | (size_t)packed[3] << 8);
}

/* The memory in which a vector is packed or unpacked: 8 bytes a value, and 2 for its parts. */
SHOAL_INLINE size_t shoal_room_bytes(size_t length) { return 10 * length + 64; }

SHOAL_INLINE size_t shoal_call_room_bytes(const ShoalCall *call) {
    return shoal_room_bytes(call->hidden > 2 * call->intermediate ? call->hidden : 2 * call->intermediate);
}

/* What a byte of the unary code holds. */
typedef struct {
    uint64_t lengths; /* a byte for each one: the zeros before it */
    uint32_t count, zeros_after;
} ShoalRuns;

extern ShoalRuns shoal_runs[256];
extern uint64_t shoal_ones[256]; /* a byte for each one: its place */
void shoal_fill_runs(void);

/* The holders must outlive the call, and so must the work. */
ShoalStatus shoal_read_header(ShoalCall *call, const ShoalHolder *const *holders, size_t holder_count,
                              const uint8_t *work, size_t work_bytes);

/* Reads the rows into `pieces`, which has room for call->piece_count. */
ShoalStatus shoal_read_pieces(ShoalCall *call, ShoalPiece *pieces);

/* Fills `order` with expert << 16 | piece, sorted. */
void shoal_order_pieces(const ShoalCall *call, uint32_t *order);

size_t shoal_scratch_bytes(const ShoalCall *call, size_t parts);

/* Reads the rows, and lays the call out in `scratch`, for phases of up to `parts` parts. */
ShoalStatus shoal_plan(ShoalCall *call, void *scratch, size_t parts);

/* Returns the size of `count` vectors that were packed in place, and copies them to `out` if given. */
size_t shoal_gather(const int64_t *vectors, size_t count, size_t length, uint8_t *out);

/* Room for one vector in each of its forms. */
typedef struct {
    int64_t *vector; /* the room of 2 * intermediate values */
    float *floats;   /* 2 * intermediate */
    int8_t *values;  /* intermediate */
} ShoalCheckScratch;

/* The kernels for one set of instructions. Residues are below P = 2^61 - 1. */
typedef struct {
    const char *name;
    /* Does one of a phase's `parts`. The parts of a phase may run at the same time. */
    void (*run)(const ShoalCall *call, ShoalPhase phase, size_t part, size_t parts);
    /* The compact proof, in `memory`, of a call whose pieces were read. Empty if there can be none. */
    ShoalBytes (*compact)(const ShoalCall *call, ShoalBytes exact, ShoalBytes binding, ShoalMemory *memory);
    /* As `terms`, for a compact proof. */
    bool (*compact_terms)(const ShoalCall *call, const uint64_t *r1, ShoalBytes proof, ShoalBytes binding,
                          ShoalMemory *memory, uint64_t *terms);
    /* Whether the proofs are right. If so, `terms` has each piece's r2 . output. The call's holders are keys.
     */
    bool (*terms)(const ShoalCall *call, const uint64_t *r1, const uint8_t *proofs, size_t size,
                  ShoalCheckScratch scratch, uint64_t *terms);
    /* Unpacks the first sum in `data` and sets r2 . sum. Returns its size, or 0 if it is malformed. */
    size_t (*read_sum)(const uint64_t *r2, size_t hidden, const uint8_t *data, size_t size, int64_t *vector,
                       uint64_t *residue);
    /* Packs the total of `count` sums at `total`, which is followed by a vector's room. Returns its size, or
     * 0 if one is malformed. */
    size_t (*add)(const ShoalBytes *sums, size_t count, size_t hidden, int64_t *total);
    /* Packs a vector in place, and returns its size, or 0 if a value is too large for a sum. */
    size_t (*pack)(int64_t *vector, size_t length, uint8_t *room);
    /* mixed = f32(H . the first sum in `data`), by way of the room at `vector`. Returns as read_sum does. */
    size_t (*mix)(const uint8_t *data, size_t size, size_t hidden, int64_t *vector, float *mixed);
    /* key = r . weights. `halves` has room for 2 * width. */
    void (*project)(const uint64_t *r, const int8_t *weights, size_t lines, size_t width, int64_t *halves,
                    uint64_t *key);
} ShoalPath;

extern const ShoalPath shoal_path_portable, shoal_path_avx2, shoal_path_avx512, shoal_path_vbmi,
    shoal_path_neon;

/* This build's paths, slowest first, and how many of them this processor can run. */
extern const ShoalPath *const shoal_paths[];
size_t shoal_usable_paths(void);
bool shoal_has_sha_extensions(void);

#endif
