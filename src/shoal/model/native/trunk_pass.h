/* A batch of rows through a layer or the head, as in spec.py. Compiled once for each instruction set. */
#pragma once
#include "trunk_grouped.h"
#include "trunk_latent.h"
#include "trunk_routing.h"

#define MAX_HIDDEN 0x1p40f

KERNEL void add_experts(const Row *row, const float *scale, float *out, size_t n) {
    const float *hidden = row->hidden;
    const char *bytes = row->mixed;
    for (size_t i = 0; i < n; i++) {
        float mixed;
        memcpy(&mixed, bytes + i * sizeof mixed, sizeof mixed);
        out[i] = shoal_clip(hidden[i] + mixed * scale[i], MAX_HIDDEN);
    }
}

TARGET static void begin_attention(Batch *batch, size_t index, float *vector) {
    const Row *row = &batch->rows[index];
    if (row->mixed) add_experts(row, batch->layer[-1].experts_scale, row->hidden, batch->trunk->hidden);
    set_normed_input(batch, index, row->hidden, batch->layer->attention_norm, vector);
}

TARGET static void join_heads(Batch *batch, size_t row, float *vector) {
    set_input(batch, row, outputs_of(batch, row), batch->layer->output.inputs);
}

TARGET static void add_outputs(Batch *batch, size_t row, float *vector) {
    float *restrict hidden = batch->rows[row].hidden;
    const float *outputs = outputs_of(batch, row);
    for (size_t i = 0; i < batch->trunk->hidden; i++) hidden[i] += outputs[i];
}

/* Also sets the input of the router and the SwiGLU, and begins the row for the experts. */
TARGET static void end_attention(Batch *batch, size_t row, float *vector) {
    add_outputs(batch, row, vector);
    set_normed_input(batch, row, batch->rows[row].hidden, batch->layer->experts_norm, vector);
    if (!batch->layer->router.outputs) return;
    char *out = batch->rows[row].out;
    const float scale = shoal_quant_i8(vector, (int8_t *)out + 4, batch->trunk->hidden);
    memcpy(out, &scale, 4);
}

TARGET static void route(Batch *batch, size_t row, float *vector) {
    const Trunk *trunk = batch->trunk;
    Picks picks;
    if (trunk->groups) {
        sigmoid_picks(trunk, batch->layer->choice_bias, outputs_of(batch, row), vector, &picks);
    } else {
        softmax_picks(trunk, outputs_of(batch, row), vector, &picks);
    }
    write_picks(&picks, (uint16_t)trunk->top_k, batch->rows[row].out + 4 + trunk->hidden);
}

TARGET static void activate(Batch *batch, size_t row, float *vector) {
    const size_t width = batch->layer->down.inputs;
    const float *table = batch->trunk->sigmoid;
    float *restrict gates = outputs_of(batch, row);
    for (size_t i = 0; i < width; i++) {
        const float gate = shoal_clip(gates[i], MAX_HIDDEN), up = shoal_clip(gates[width + i], MAX_HIDDEN);
        gates[i] = gate * sigmoid(table, gate) * up;
    }
    set_input(batch, row, gates, width);
}

TARGET static void pass_layer(Batch *batch) {
    const Layer *layer = batch->layer;
    if (!batch->trunk->rank) prefetch_context(batch);
    for_each_row(batch, begin_attention);
    (batch->trunk->rank ? latent_attention : grouped_attention)(batch);
    for_each_row(batch, join_heads);
    project(batch, &layer->output);
    for_each_row(batch, end_attention);
    if (layer->router.outputs) {
        project(batch, &layer->router);
        for_each_row(batch, route);
    }
    if (layer->down.inputs) {
        project(batch, &layer->gate_up);
        for_each_row(batch, activate);
        project(batch, &layer->down);
        for_each_row(batch, add_outputs);
    }
}

/* `layer` counts those with experts. The dense ones go with the first. */
TARGET static bool advance(const Trunk *trunk, size_t layer, const Row *rows, size_t count) {
    Batch batch;
    if (!open_batch(&batch, trunk, rows, count)) return false;
    const size_t index = trunk->dense_layers + layer;
    for (size_t at = layer ? index : 0; at <= index && at < depth(trunk); at++) {
        batch.layer = &trunk->layers[at];
        pass_layer(&batch);
    }
    return true;
}

TARGET static void begin_head(Batch *batch, size_t index, float *vector) {
    const Trunk *trunk = batch->trunk;
    const Row *row = &batch->rows[index];
    if (row->mixed) add_experts(row, trunk->layers[depth(trunk) - 1].experts_scale, vector, trunk->hidden);
    set_normed_input(batch, index, row->mixed ? vector : row->hidden, trunk->norm, vector);
}

/* The rows' logits follow each other in memory. */
TARGET static bool logits(const Trunk *trunk, const Row *rows, size_t count) {
    Batch batch;
    if (!open_batch(&batch, trunk, rows, count)) return false;
    for_each_row(&batch, begin_head);
    project_into(&batch, &trunk->head, (float *)rows->out, trunk->vocab);
    return true;
}
