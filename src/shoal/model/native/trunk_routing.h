/* Both routers, as in routing.py. They overwrite the scores, and take `scratch` for as many values. */
#pragma once
#include "trunk_floats.h"

#define GATE_ONE 0x1p24f

typedef struct {
    uint16_t experts[MAX_TOP_K];
    float gates[MAX_TOP_K];
} Picks;

TARGET static void softmax_picks(const Trunk *trunk, float *scores, void *scratch, Picks *picks) {
    const size_t count = trunk->top_k;
    top_k(scores, scratch, trunk->experts, picks->experts, count);
    for (size_t i = 0; i < count; i++) picks->gates[i] = scores[picks->experts[i]];
    float total = softmax_of_first(trunk->exp, picks->gates, count, whole_panels(count));
    if (!trunk->renormalize_gates) {
        total = softmax_of_first(trunk->exp, scores, trunk->experts, whole_panels(trunk->experts));
    }
    for (size_t i = 0; i < count; i++) picks->gates[i] /= total;
}

KERNEL void close_all_but_top_groups(const Trunk *trunk, float *choices, void *scratch) {
    const size_t size = trunk->experts / trunk->groups;
    float group_scores[MAX_GROUPS];
    uint16_t best[MAX_GROUPS];
    bool is_open[MAX_GROUPS] = {0};
    for (size_t group = 0; group < trunk->groups; group++) {
        const float *members = choices + group * size;
        top_k(members, scratch, size, best, 2);
        group_scores[group] = members[best[0]] + members[best[1]];
    }
    top_k(group_scores, scratch, trunk->groups, best, trunk->top_groups);
    for (size_t i = 0; i < trunk->top_groups; i++) is_open[best[i]] = true;
    for (size_t group = 0; group < trunk->groups; group++) {
        for (size_t i = 0; !is_open[group] && i < size; i++) choices[group * size + i] = -__builtin_inff();
    }
}

TARGET static void sigmoid_picks(const Trunk *trunk, const float *bias, float *scores, void *scratch,
                                 Picks *picks) {
    float choices[MAX_EXPERTS];
    for (size_t i = 0; i < trunk->experts; i++) {
        scores[i] = sigmoid(trunk->sigmoid, scores[i]);
        choices[i] = scores[i] + bias[i];
    }
    close_all_but_top_groups(trunk, choices, scratch);
    top_k(choices, scratch, trunk->experts, picks->experts, trunk->top_k);
    double sum = 0;
    for (size_t i = 0; i < trunk->top_k; i++) {
        const float whole = __builtin_rintf(scores[picks->experts[i]] * GATE_ONE);
        picks->gates[i] = whole > 1 ? whole : 1;
        sum += picks->gates[i];
    }
    const float total = trunk->renormalize_gates ? (float)sum : GATE_ONE;
    for (size_t i = 0; i < trunk->top_k; i++) picks->gates[i] /= total;
}

/* The end of a row for the experts: the count, and the (expert, gate) pairs. */
KERNEL void write_picks(const Picks *picks, uint16_t count, char *out) {
    memcpy(out, &count, 2);
    for (size_t i = 0; i < count; i++) {
        memcpy(out + 2 + 6 * i, &picks->experts[i], 2);
        memcpy(out + 4 + 6 * i, &picks->gates[i], 4);
    }
}
