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

TARGET static void add_attention(Batch *batch) {
    if (!batch->trunk->rank) prefetch_context(batch);
    for (size_t row = 0; row < batch->count; row++) {
        set_normed_input(batch, row, batch->rows[row].hidden, batch->layer->attention_norm);
    }
    (batch->trunk->rank ? latent_attention : grouped_attention)(batch);
    add_projection(batch, &batch->layer->output);
}

/* Sets the inputs of the router and the SwiGLU, and begins the rows for the experts. */
TARGET static void set_experts_inputs(Batch *batch) {
    for (size_t row = 0; row < batch->count; row++) {
        set_normed_input(batch, row, batch->rows[row].hidden, batch->layer->experts_norm);
        if (!batch->layer->router.outputs) continue;
        char *out = batch->rows[row].out;
        const float scale = shoal_quant_i8(batch->vector, (int8_t *)out + 4, batch->trunk->hidden);
        memcpy(out, &scale, 4);
    }
}

TARGET static void route(Batch *batch) {
    const Trunk *trunk = batch->trunk;
    project(batch, &batch->layer->router);
    for (size_t row = 0; row < batch->count; row++) {
        Picks picks;
        if (trunk->groups) {
            sigmoid_picks(trunk, batch->layer->choice_bias, outputs_of(batch, row), batch->vector, &picks);
        } else {
            softmax_picks(trunk, outputs_of(batch, row), batch->vector, &picks);
        }
        write_picks(&picks, (uint16_t)trunk->top_k, batch->rows[row].out + 4 + trunk->hidden);
    }
}

TARGET static void add_swiglu(Batch *batch) {
    const size_t width = batch->layer->down.inputs;
    const float *table = batch->trunk->sigmoid;
    project(batch, &batch->layer->gate_up);
    for (size_t row = 0; row < batch->count; row++) {
        float *restrict gates = outputs_of(batch, row);
        for (size_t i = 0; i < width; i++) {
            const float gate = shoal_clip(gates[i], MAX_HIDDEN), up = shoal_clip(gates[width + i], MAX_HIDDEN);
            gates[i] = gate * sigmoid(table, gate) * up;
        }
    }
    add_projection(batch, &batch->layer->down);
}

/* `layer` counts those with experts. The dense ones go with the first. */
TARGET static bool advance(const Trunk *trunk, size_t layer, const Row *rows, size_t count) {
    Batch batch;
    if (!open_batch(&batch, trunk, rows, count)) return false;
    const size_t index = trunk->dense_layers + layer;
    for (const Row *row = rows; layer && row < rows + count; row++) {
        add_experts(row, trunk->layers[index - 1].experts_scale, row->hidden, trunk->hidden);
    }
    for (size_t at = layer ? index : 0; at <= index && at < depth(trunk); at++) {
        batch.layer = &trunk->layers[at];
        add_attention(&batch);
        set_experts_inputs(&batch);
        if (batch.layer->router.outputs) route(&batch);
        if (batch.layer->down.inputs) add_swiglu(&batch);
    }
    return true;
}

/* The rows' logits follow each other in memory. */
TARGET static bool logits(const Trunk *trunk, const Row *rows, size_t count) {
    Batch batch;
    if (!open_batch(&batch, trunk, rows, count)) return false;
    for (size_t row = 0; row < count; row++) {
        const float *hidden = rows[row].hidden;
        if (rows[row].mixed) {
            add_experts(&rows[row], trunk->layers[depth(trunk) - 1].experts_scale, batch.vector, trunk->hidden);
            hidden = batch.vector;
        }
        set_normed_input(&batch, row, hidden, trunk->norm);
    }
    project_into(&batch, &trunk->head, (float *)rows->out, trunk->vocab);
    return true;
}
