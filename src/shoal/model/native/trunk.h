/* The trunk's kernels: trunk/spec.py and sampling.py in C, with the same bits. */
#ifndef SHOAL_TRUNK_H
#define SHOAL_TRUNK_H

#include <stdbool.h>

#include "arithmetic.h"

#define CACHE_LINE 64
#define PANEL 16
#define PAGE_TOKENS 64
#define MAX_HEADS 256
#define MAX_HEAD_DIM 256
#define MAX_RANK 512
#define MAX_EXPERTS 4096
#define MAX_TOP_K 64
#define MAX_GROUPS 64
#define MAX_BATCH_ROWS 64
#define MAX_THREADS 64

typedef struct {
    const int8_t *panels; /* [outputs / 16, inputs / 2, 16, 2] */
    const float *scales, *bias;
    size_t outputs, inputs;
} Linear;

/* As in weights.py. What a layer's recipes don't use is zero. */
typedef struct {
    const float *attention_norm, *query_norm, *key_norm, *latent_norm;
    Linear qkv, compress, queries, keys, values, output;
    const float *experts_norm, *experts_scale, *choice_bias;
    Linear router, gate_up, down;
    const float *index_norm, *index_bias;
    Linear index_key, index_queries;
    size_t cache_offset, index_offset; /* of its parts of a page */
} Layer;

typedef struct {
    size_t dense_layers, expert_layers, experts, top_k, hidden, heads, kv_heads, head_dim, vocab, context;
    size_t query_rank, rank, key_dim, value_dim; /* zero without latent attention */
    size_t groups, top_groups;                   /* zero without a sigmoid router */
    size_t index_heads, index_dim, chosen;       /* zero without sparse attention */
    size_t rope_dim, page_bytes;
    float norm_epsilon, attention_scale, attention_factor;
    bool qk_norm, norm_spans_heads, renormalize_gates;
    size_t threads, widest; /* the most values that a row has between two projections */
    const float *exp, *sigmoid, *rope, *norm;
    Linear head;
    Layer layers[]; /* the dense ones first */
} Trunk;

/* One token on its way through one layer. The rows of one step have the same `pages`. */
typedef struct {
    float *hidden; /* state_width() of them */
    const char *mixed; /* float32, perhaps unaligned; NULL if no experts come before */
    int8_t *const *pages;
    size_t position;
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

#if defined(__x86_64__) && defined(__linux__) && (__GNUC__ >= 11 || __clang_major__ >= 12)
#define CAN_BUILD_AMX
#endif

extern const Kernels trunk_amx, trunk_avx512, trunk_avx2, trunk_portable;

SHOAL_INLINE size_t smaller(size_t a, size_t b) { return a < b ? a : b; }
SHOAL_INLINE size_t larger(size_t a, size_t b) { return a > b ? a : b; }
SHOAL_INLINE size_t whole_panels(size_t n) { return (n + PANEL - 1) / PANEL * PANEL; }
SHOAL_INLINE size_t whole_parts(size_t n, size_t part) { return (n + part - 1) / part; }

/* Rows of inputs that are an odd number of lines apart don't all fall into one set of the CPU's cache. */
SHOAL_INLINE size_t step_of_inputs(size_t n) {
    const size_t line = CACHE_LINE / sizeof(int16_t);
    return (whole_parts(n, line) | 1) * line;
}

SHOAL_INLINE size_t depth(const Trunk *trunk) { return trunk->dense_layers + trunk->expert_layers; }

SHOAL_INLINE size_t state_width(const Trunk *trunk) { return trunk->hidden + trunk->chosen; }

/* How many of so many positions a row attends to. */
SHOAL_INLINE size_t attended(const Trunk *trunk, size_t n) { return trunk->chosen ? smaller(n, trunk->chosen) : n; }

/* A page has a stretch for each layer and head: keys, values and two scales a token. See kv_cache.py. */
SHOAL_INLINE size_t stretch_bytes(const Trunk *trunk) {
    return PAGE_TOKENS * (trunk->head_dim + (trunk->rank ? trunk->rank : trunk->head_dim) + 2 * sizeof(float));
}

/* What one cached position costs a row at one layer, in products of a projection. */
SHOAL_INLINE size_t products_a_position(const Trunk *trunk) {
    return trunk->heads * (3 * (trunk->rank ? trunk->rank : trunk->head_dim) + 128);
}

SHOAL_INLINE size_t row_bytes(const Trunk *trunk) {
    return trunk->expert_layers ? 4 + trunk->hidden + 2 + trunk->top_k * 6 : 0;
}

/* Does every part of a task, on as many of the trunk's threads as so many products can keep busy. */
typedef void (*PartWork)(const void *task, size_t part, size_t thread);
void trunk_spread(const Trunk *trunk, PartWork work, const void *task, size_t parts, size_t products);

/* So much memory, or NULL. It is the calling thread's until it asks again. */
void *trunk_scratch(size_t bytes);

#endif
