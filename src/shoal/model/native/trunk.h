/* The trunk's kernels: trunk_numpy.py and sampling.py in C, with the same bits. */
#ifndef SHOAL_TRUNK_H
#define SHOAL_TRUNK_H

#include <stdbool.h>

#include "arithmetic.h"

#define PANEL 16
#define MAX_HEAD_DIM 256
#define MAX_TOP_K 64
#define MAX_BATCH_ROWS 64
#define MAX_THREADS 64

typedef struct {
    const int8_t *panels; /* [outputs / 16, inputs / 2, 16, 2] */
    const float *scales, *bias;
    size_t outputs, inputs;
} Linear;

typedef struct {
    const float *attention_norm, *query_norm, *key_norm, *experts_norm, *experts_scale;
    Linear qkv, output, router;
} Layer;

typedef struct {
    size_t layer_count, experts, top_k, hidden, heads, kv_heads, head_dim, vocab, context, threads;
    float norm_epsilon, attention_factor;
    int qk_norm, renormalize_gates;
    const float *exp, *rope, *norm;
    Linear head;
    Layer layers[];
} Trunk;

/* One token on its way through one layer. */
typedef struct {
    float *hidden;
    const char *mixed; /* float32, perhaps unaligned; NULL at layer 0 */
    int8_t *cache;     /* this layer's part of a KVCache */
    size_t slots, position;
    char *out; /* receives the row for the experts, or the logits */
} Row;

typedef struct {
    const float *exp, *logits;
    size_t vocab;
    uint64_t seed, position;
    double temperature, top_p;
} Draw;

/* One build of the kernels. They take up to MAX_BATCH_ROWS rows, and fail only for want of memory. */
typedef struct {
    const char *name;
    bool (*is_supported)(void);
    bool (*advance)(const Trunk *trunk, size_t layer, const Row *rows, size_t count);
    bool (*logits)(const Trunk *trunk, const Row *rows, size_t count);
    bool (*sample)(const Draw *draw, size_t *token);
} Kernels;

extern const Kernels trunk_avx512, trunk_avx2, trunk_portable;

SHOAL_INLINE size_t smaller(size_t a, size_t b) { return a < b ? a : b; }
SHOAL_INLINE size_t larger(size_t a, size_t b) { return a > b ? a : b; }
SHOAL_INLINE size_t whole_panels(size_t n) { return (n + PANEL - 1) / PANEL * PANEL; }

/* Of one layer and head in a KVCache: keys, values, the keys' scales and the values' scales. */
SHOAL_INLINE size_t head_bytes(const Trunk *trunk, size_t slots) { return slots * 2 * (trunk->head_dim + 4); }

SHOAL_INLINE size_t row_bytes(const Trunk *trunk) { return 4 + trunk->hidden + 2 + trunk->top_k * 6; }

/* Does every part of a job, on as many of the trunk's threads as so many products can keep busy. */
typedef void (*PartWork)(const void *job, size_t part, size_t thread);
void trunk_spread(const Trunk *trunk, PartWork work, const void *job, size_t parts, size_t products);

#endif
