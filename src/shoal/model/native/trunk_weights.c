/* Binds an architecture and its weights, by the names of format.py and weights.py. */
#include "trunk_module.h"

/* The numbers come from an Architecture, which has checked their ranges. One that is left out is 0. */
static double number(PyObject *numbers, const char *name) {
    PyObject *value = PyErr_Occurred() ? NULL : PyDict_GetItemString(numbers, name);
    return value ? PyFloat_AsDouble(value) : 0;
}

static Trunk read_shape(PyObject *numbers) {
#define FIELD(name) .name = number(numbers, #name)
    return (Trunk){
        .expert_layers = number(numbers, "layers"), FIELD(dense_layers), FIELD(experts), FIELD(top_k),
        FIELD(hidden), FIELD(heads), FIELD(kv_heads), FIELD(head_dim), FIELD(vocab), FIELD(context),
        FIELD(query_rank), FIELD(rank), FIELD(key_dim), FIELD(value_dim), FIELD(groups), FIELD(top_groups),
        FIELD(norm_epsilon), FIELD(attention_scale), FIELD(attention_factor), FIELD(qk_norm),
        FIELD(renormalize_gates), FIELD(page_bytes), FIELD(norm_spans_heads),
        FIELD(index_heads), FIELD(index_dim), FIELD(chosen),
        .rope_dim = number(numbers, "head_dim") - number(numbers, "unturned"),
    };
#undef FIELD
}

/* The capsule keeps the arrays alive, and they are never resized. */
static const void *read_array(PyObject *arrays, const char *name, const char *suffix, size_t bytes) {
    char key[64];
    Py_buffer view;
    PyOS_snprintf(key, sizeof key, "%s%s", name, suffix);
    if (!bytes || PyErr_Occurred()) return NULL;
    PyObject *array = PyDict_GetItemString(arrays, key);
    if (!array || PyObject_GetBuffer(array, &view, PyBUF_SIMPLE) < 0) {
        trunk_refuse("a weight that the architecture needs is missing");
        return NULL;
    }
    const void *data = view.buf;
    if ((size_t)view.len != bytes) trunk_refuse("a weight's size does not match the architecture");
    PyBuffer_Release(&view);
    return data;
}

static const float *read_floats(PyObject *arrays, const char *name, size_t count) {
    return read_array(arrays, name, "", count * sizeof(float));
}

static Linear read_linear(PyObject *arrays, const char *name, size_t outputs, size_t inputs) {
    return (Linear){.panels = read_array(arrays, name, ".panels", whole_panels(outputs) * inputs),
                    .scales = read_array(arrays, name, ".scales", outputs * sizeof(float)),
                    .bias = read_array(arrays, name, ".bias", outputs * sizeof(float)),
                    .outputs = outputs, .inputs = inputs};
}

/* Where a part of a page starts. The array has its start and its end. */
static size_t read_offset(PyObject *arrays, const char *name, const Trunk *trunk, size_t bytes) {
    const uint64_t *part = read_array(arrays, name, "", 2 * sizeof *part);
    if (part && (part[1] > trunk->page_bytes || part[0] > part[1] || part[1] - part[0] < bytes)) {
        trunk_refuse("a layer's part of a page is too small for its attention");
    }
    return part ? part[0] : 0;
}

static void read_indexer(PyObject *arrays, const Trunk *t, Layer *layer) {
    layer->index_offset = read_offset(arrays, "index_cache", t, PAGE_TOKENS * (t->index_dim + 2 * sizeof(float)));
    layer->index_key = read_linear(arrays, "index_key", t->index_dim + t->index_heads, t->hidden);
    layer->index_norm = read_floats(arrays, "index_norm", t->index_dim);
    layer->index_bias = read_floats(arrays, "index_bias", t->index_dim);
    layer->index_queries = read_linear(arrays, "index_queries", t->index_heads * t->index_dim, t->query_rank);
}

static void read_grouped_attention(PyObject *arrays, const Trunk *t, Layer *layer) {
    layer->qkv = read_linear(arrays, "qkv", (t->heads + 2 * t->kv_heads) * t->head_dim, t->hidden);
    layer->query_norm = read_floats(arrays, "query_norm", (t->norm_spans_heads ? t->heads : 1) * t->head_dim);
    layer->key_norm = read_floats(arrays, "key_norm", (t->norm_spans_heads ? t->kv_heads : 1) * t->head_dim);
    layer->output = read_linear(arrays, "output", t->hidden, t->heads * t->head_dim);
}

static void read_latent_attention(PyObject *arrays, const Trunk *t, Layer *layer) {
    const size_t query_inputs = t->query_rank ? t->query_rank : t->hidden;
    layer->compress = read_linear(arrays, "compress", t->query_rank + t->rank + t->head_dim, t->hidden);
    layer->query_norm = read_floats(arrays, "query_norm", t->query_rank);
    layer->latent_norm = read_floats(arrays, "latent_norm", t->rank);
    layer->queries = read_linear(arrays, "queries", t->heads * (t->key_dim + t->head_dim), query_inputs);
    layer->keys = read_linear(arrays, "keys", t->heads * t->rank, t->key_dim);
    layer->values = read_linear(arrays, "values", t->heads * t->value_dim, t->rank);
    layer->output = read_linear(arrays, "output", t->hidden, t->heads * t->value_dim);
}

static Layer read_layer(PyObject *arrays, const Trunk *trunk, bool is_dense, size_t swiglu_width) {
    Layer layer = {.attention_norm = read_floats(arrays, "attention_norm", trunk->hidden),
                   .experts_norm = read_floats(arrays, "experts_norm", trunk->hidden)};
    layer.cache_offset = read_offset(arrays, "cache", trunk, trunk->kv_heads * stretch_bytes(trunk));
    if (trunk->chosen && PyDict_GetItemString(arrays, "index_cache")) read_indexer(arrays, trunk, &layer);
    (trunk->rank ? read_latent_attention : read_grouped_attention)(arrays, trunk, &layer);
    if (!is_dense) {
        layer.router = read_linear(arrays, "router", trunk->experts, trunk->hidden);
        layer.experts_scale = read_floats(arrays, "experts_scale", trunk->hidden);
        layer.choice_bias = read_floats(arrays, "choice_bias", trunk->groups ? trunk->experts : 0);
    }
    if (swiglu_width) {
        layer.gate_up = read_linear(arrays, "gate_up", 2 * swiglu_width, trunk->hidden);
        layer.down = read_linear(arrays, "down", trunk->hidden, swiglu_width);
    }
    return layer;
}

static size_t widest_of(const Layer *layer) {
    const size_t widths[] = {layer->qkv.outputs,    layer->compress.outputs, layer->queries.outputs,
                             layer->output.inputs,  layer->output.outputs,   layer->router.outputs,
                             layer->gate_up.outputs, layer->index_key.outputs, layer->index_queries.outputs};
    size_t widest = 0;
    for (size_t i = 0; i < Py_ARRAY_LENGTH(widths); i++) widest = larger(widest, widths[i]);
    return step_of_inputs(widest);
}

static void read_weights(PyObject *numbers, PyObject *layers, PyObject *ends, Trunk *trunk) {
    bool needs_sigmoid = trunk->groups;
    for (size_t i = 0; i < depth(trunk); i++) {
        const bool is_dense = i < trunk->dense_layers;
        const size_t width = number(numbers, is_dense ? "dense_intermediate" : "shared_intermediate");
        trunk->layers[i] = read_layer(PyTuple_GET_ITEM(layers, i), trunk, is_dense, width);
        trunk->widest = larger(trunk->widest, widest_of(&trunk->layers[i]));
        needs_sigmoid |= width > 0;
    }
    trunk->rope = read_floats(ends, "rope", trunk->context * trunk->rope_dim);
    trunk->norm = read_floats(ends, "norm", trunk->hidden);
    trunk->head = read_linear(ends, "head", trunk->vocab, trunk->hidden);
    trunk->exp = read_floats(ends, "exp", SHOAL_EXP_SIZE);
    trunk->sigmoid = read_floats(ends, "sigmoid", needs_sigmoid ? SHOAL_SIGMOID_SIZE : 0);
}

static void release_trunk(PyObject *capsule) {
    Py_XDECREF((PyObject *)PyCapsule_GetContext(capsule));
    PyMem_Free(PyCapsule_GetPointer(capsule, TRUNK_CAPSULE));
}

PyObject *trunk_bind(PyObject *module, PyObject *args) {
    PyObject *numbers, *layers, *ends;
    Py_ssize_t threads;
    if (!PyArg_ParseTuple(args, "O!O!On", &PyDict_Type, &numbers, &PyTuple_Type, &layers, &ends, &threads)) {
        return NULL;
    }
    const Trunk shape = read_shape(numbers);
    if (PyErr_Occurred() || (size_t)PyTuple_GET_SIZE(layers) != depth(&shape)) {
        trunk_refuse("the number of layers does not match the architecture");
        return NULL;
    }
    Trunk *trunk = PyMem_Malloc(sizeof shape + depth(&shape) * sizeof(Layer));
    if (!trunk) return PyErr_NoMemory();
    *trunk = shape;
    trunk->threads = larger(1, smaller((size_t)threads, MAX_THREADS));
    read_weights(numbers, layers, ends, trunk);
    PyObject *capsule = PyErr_Occurred() ? NULL : PyCapsule_New(trunk, TRUNK_CAPSULE, release_trunk);
    if (capsule) {
        PyCapsule_SetContext(capsule, Py_NewRef(args));
    } else {
        PyMem_Free(trunk);
    }
    return capsule;
}
