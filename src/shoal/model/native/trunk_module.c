/* shoal.model._trunk_kernels. Every size is checked here, so the kernels trust what they are given. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "trunk.h"

#define CAPSULE_NAME "shoal.trunk"
#define PRODUCTS_WITHOUT_GIL (1 << 20) /* for less, handing over the lock costs more than it gives */

static const Kernels *const builds[] = {
#ifdef __x86_64__
    &trunk_avx512,
    &trunk_avx2,
#endif
    &trunk_portable,
};

static PyObject *bad_input, *memory_name, *capacity_name;

static bool refuse(const char *message) {
    if (!PyErr_Occurred()) PyErr_SetString(bad_input, message);
    return false;
}

/* A negative number comes out larger than any limit, and so does an error, which stays set. */
static size_t as_size(PyObject *number) {
    return PyErr_Occurred() ? SIZE_MAX : (size_t)PyLong_AsSsize_t(number);
}

static const Kernels *find_build(PyObject *index) {
    const size_t i = as_size(index);
    if (i < Py_ARRAY_LENGTH(builds) && builds[i]->is_supported()) return builds[i];
    refuse("this CPU has no such build of the kernels");
    return NULL;
}

static bool expect_arguments(Py_ssize_t given, Py_ssize_t expected) {
    if (given != expected) PyErr_Format(PyExc_TypeError, "expected %zd arguments, not %zd", expected, given);
    return given == expected;
}

/* ---- The weights ---- */

typedef struct {
    PyObject *arrays; /* a tuple, in the order of the fields of weights.py */
    Py_ssize_t next;
} Reader;

/* The capsule keeps the arrays alive, and they are never resized. */
static const void *read_array(Reader *reader, size_t bytes) {
    Py_buffer view;
    PyObject *array = PyErr_Occurred() ? NULL : PyTuple_GetItem(reader->arrays, reader->next++);
    if (!array || PyObject_GetBuffer(array, &view, PyBUF_SIMPLE) < 0) return NULL;
    const void *data = view.buf;
    if ((size_t)view.len != bytes) refuse("a weight's size does not match the architecture");
    PyBuffer_Release(&view);
    return data;
}

static const float *read_floats(Reader *reader, size_t count) {
    return read_array(reader, count * sizeof(float));
}

static Linear read_linear(Reader *reader, size_t outputs, size_t inputs) {
    Linear linear = {.outputs = outputs, .inputs = inputs};
    linear.panels = read_array(reader, whole_panels(outputs) * inputs);
    linear.scales = read_floats(reader, outputs);
    linear.bias = read_floats(reader, outputs);
    return linear;
}

static void read_weights(Reader *reader, Trunk *trunk) {
    for (Layer *layer = trunk->layers; layer < trunk->layers + trunk->layer_count; layer++) {
        layer->attention_norm = read_floats(reader, trunk->hidden);
        layer->qkv =
            read_linear(reader, (trunk->heads + 2 * trunk->kv_heads) * trunk->head_dim, trunk->hidden);
        layer->query_norm = read_floats(reader, trunk->head_dim);
        layer->key_norm = read_floats(reader, trunk->head_dim);
        layer->output = read_linear(reader, trunk->hidden, trunk->heads * trunk->head_dim);
        layer->experts_norm = read_floats(reader, trunk->hidden);
        layer->router = read_linear(reader, trunk->experts, trunk->hidden);
        layer->experts_scale = read_floats(reader, trunk->hidden);
    }
    read_floats(reader, trunk->vocab * trunk->hidden); /* the embedding is looked up in Python */
    trunk->rope = read_floats(reader, trunk->context * trunk->head_dim);
    trunk->norm = read_floats(reader, trunk->hidden);
    trunk->head = read_linear(reader, trunk->vocab, trunk->hidden);
    trunk->exp = read_floats(reader, SHOAL_EXP_SIZE);
}

static void release_trunk(PyObject *capsule) {
    Py_XDECREF((PyObject *)PyCapsule_GetContext(capsule));
    PyMem_Free(PyCapsule_GetPointer(capsule, CAPSULE_NAME));
}

/* The numbers come from an Architecture, which has checked their ranges. */
static PyObject *bind(PyObject *module, PyObject *args) {
    Trunk shape;
    PyObject *arrays;
    if (!PyArg_ParseTuple(args, "(nnnnnnnnnffpp)O!n", &shape.layer_count, &shape.experts, &shape.top_k,
                          &shape.hidden, &shape.heads, &shape.kv_heads, &shape.head_dim, &shape.vocab,
                          &shape.context, &shape.norm_epsilon, &shape.attention_factor, &shape.qk_norm,
                          &shape.renormalize_gates, &PyTuple_Type, &arrays, &shape.threads)) {
        return NULL;
    }
    shape.threads = larger(1, smaller(shape.threads, MAX_THREADS));
    Trunk *trunk = PyMem_Malloc(sizeof shape + shape.layer_count * sizeof(Layer));
    if (!trunk) return PyErr_NoMemory();
    *trunk = shape;
    read_weights(&(Reader){arrays, 0}, trunk);
    PyObject *capsule = PyErr_Occurred() ? NULL : PyCapsule_New(trunk, CAPSULE_NAME, release_trunk);
    if (capsule) {
        PyCapsule_SetContext(capsule, Py_NewRef(arrays));
    } else {
        PyMem_Free(trunk);
    }
    return capsule;
}

/* ---- Steps ---- */

typedef struct {
    Py_buffer hidden, mixed, memory;
    size_t layer, rows, order;
    Row first;
} Step;

static void release_steps(Step *steps, size_t count) {
    for (Step *step = steps; step < steps + count; step++) {
        PyBuffer_Release(&step->hidden);
        PyBuffer_Release(&step->mixed);
        PyBuffer_Release(&step->memory);
    }
    PyMem_Free(steps);
}

static bool is_aligned(const Py_buffer *view) { return (uintptr_t)view->buf % sizeof(float) == 0; }

static bool read_hidden(const Trunk *trunk, PyObject *hidden, int flags, Step *step) {
    if (PyObject_GetBuffer(hidden, &step->hidden, flags | PyBUF_ND) < 0) return false;
    const Py_buffer *view = &step->hidden;
    if (view->ndim != 2 || view->itemsize != sizeof(float) || (size_t)view->shape[1] != trunk->hidden ||
        !view->shape[0] || !is_aligned(view)) {
        return refuse("a hidden state must be float32, of shape [rows, hidden]");
    }
    step->rows = (size_t)view->shape[0];
    step->first.hidden = view->buf;
    return true;
}

static bool read_mixed(const Trunk *trunk, PyObject *mixed, Step *step) {
    if (PyObject_GetBuffer(mixed, &step->mixed, PyBUF_SIMPLE) < 0) return false;
    step->first.mixed = step->mixed.buf;
    return (size_t)step->mixed.len == step->rows * trunk->hidden * sizeof(float) ||
           refuse("`mixed` must have one float32 for each value of the hidden state");
}

static bool read_cache(const Trunk *trunk, PyObject *cache, Step *step) {
    PyObject *capacity = PyObject_GetAttr(cache, capacity_name);
    PyObject *memory = capacity ? PyObject_GetAttr(cache, memory_name) : NULL;
    const bool is_held = memory && PyObject_GetBuffer(memory, &step->memory, PyBUF_WRITABLE) == 0;
    const size_t tokens = as_size(capacity);
    Py_XDECREF(capacity);
    Py_XDECREF(memory);
    if (!is_held || PyErr_Occurred()) return false;

    const size_t slots =
        (size_t)step->memory.len / (trunk->layer_count * trunk->kv_heads * head_bytes(trunk, 1));
    const size_t limit = smaller(tokens, trunk->context);
    if (slots != whole_panels(slots) || slots < limit || !is_aligned(&step->memory) ||
        step->first.position >= limit || step->rows > limit - step->first.position) {
        return refuse("a step's rows must fit its cache and the model's context");
    }
    step->first.slots = slots;
    step->first.cache = (int8_t *)step->memory.buf + step->layer * trunk->kv_heads * head_bytes(trunk, slots);
    return true;
}

static bool read_step(const Trunk *trunk, PyObject *tuple, Step *step) {
    if (!PyTuple_Check(tuple) || PyTuple_GET_SIZE(tuple) != 5)
        return refuse("a step must be a tuple of five");
    PyObject **items = PySequence_Fast_ITEMS(tuple);
    step->first.position = as_size(items[2]);
    step->layer = as_size(items[3]);
    if (step->layer >= trunk->layer_count || (items[4] == Py_None) != (step->layer == 0)) {
        return refuse("a step needs a layer of the model, and `mixed` unless that is layer 0");
    }
    return read_hidden(trunk, items[1], PyBUF_WRITABLE, step) && read_cache(trunk, items[0], step) &&
           (step->layer == 0 || read_mixed(trunk, items[4], step));
}

/* The head counts as the layer after the last. */
static bool read_last(const Trunk *trunk, PyObject *tuple, Step *step) {
    if (!PyTuple_Check(tuple) || PyTuple_GET_SIZE(tuple) != 2)
        return refuse("expected a pair of hidden and mixed");
    if (!read_hidden(trunk, PyTuple_GET_ITEM(tuple, 0), PyBUF_SIMPLE, step)) return false;
    step->first.hidden += (step->rows - 1) * trunk->hidden;
    step->rows = 1;
    step->layer = trunk->layer_count;
    return read_mixed(trunk, PyTuple_GET_ITEM(tuple, 1), step);
}

static int by_layer(const void *left, const void *right) {
    const Step *a = left, *b = right;
    return a->layer != b->layer ? (a->layer > b->layer ? 1 : -1)
                                : (a->order > b->order) - (a->order < b->order);
}

static bool run_batch(const Kernels *kernels, const Trunk *trunk, size_t layer, const Row *rows,
                      size_t count) {
    return layer < trunk->layer_count ? kernels->advance(trunk, layer, rows, count)
                                      : kernels->logits(trunk, rows, count);
}

/* Rows of one layer share a pass over its weights, whichever steps they are of. */
static bool run_batches(const Kernels *kernels, const Trunk *trunk, const Step *steps, size_t count) {
    Row rows[MAX_BATCH_ROWS];
    size_t filled = 0;
    for (const Step *step = steps; step < steps + count; step++) {
        const bool ends_layer = step + 1 == steps + count || step[1].layer != step->layer;
        for (size_t i = 0; i < step->rows; i++) {
            Row *row = &rows[filled++];
            *row = step->first;
            row->hidden += i * trunk->hidden;
            row->position += i;
            row->out += i * row_bytes(trunk);
            if (row->mixed) row->mixed += i * trunk->hidden * sizeof(float);
            if (filled == MAX_BATCH_ROWS || (ends_layer && i + 1 == step->rows)) {
                if (!run_batch(kernels, trunk, step->layer, rows, filled)) return false;
                filled = 0;
            }
        }
    }
    return true;
}

static bool run_steps(const Kernels *kernels, const Trunk *trunk, Step *steps, size_t count) {
    size_t rows = 0;
    for (size_t i = 0; i < count; i++) steps[i].order = i, rows += steps[i].rows;
    qsort(steps, count, sizeof *steps, by_layer);
    const bool is_long = rows * trunk->hidden * trunk->layers->qkv.outputs >= PRODUCTS_WITHOUT_GIL;
    PyThreadState *state = is_long ? PyEval_SaveThread() : NULL;
    const bool is_done = run_batches(kernels, trunk, steps, count);
    if (is_long) PyEval_RestoreThread(state);
    if (!is_done) PyErr_NoMemory();
    return is_done;
}

/* What `advance` and `logits` have in common: (build, trunk, items). */
typedef struct {
    const Kernels *kernels;
    const Trunk *trunk;
    PyObject *items;
    Step *steps;
    size_t count;
} Call;

static bool open_call(Call *call, PyObject *const *args, bool (*read)(const Trunk *, PyObject *, Step *)) {
    *call = (Call){.kernels = find_build(args[0])};
    if (!call->kernels || !(call->trunk = PyCapsule_GetPointer(args[1], CAPSULE_NAME))) return false;
    if (!(call->items = PySequence_Tuple(args[2]))) return false;
    if (!(call->steps = PyMem_Calloc((size_t)PyTuple_GET_SIZE(call->items), sizeof(Step)))) {
        return PyErr_NoMemory();
    }
    call->count = (size_t)PyTuple_GET_SIZE(call->items);
    for (size_t i = 0; i < call->count; i++) {
        if (!read(call->trunk, PyTuple_GET_ITEM(call->items, i), &call->steps[i])) return false;
    }
    return true;
}

static void close_call(Call *call) {
    release_steps(call->steps, call->count);
    Py_XDECREF(call->items);
}

static PyObject *advance(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    if (!expect_arguments(given, 3)) return NULL;
    Call call;
    PyObject *results = open_call(&call, args, read_step) ? PyList_New((Py_ssize_t)call.count) : NULL;
    for (size_t i = 0; results && i < call.count; i++) {
        PyObject *rows =
            PyBytes_FromStringAndSize(NULL, (Py_ssize_t)(call.steps[i].rows * row_bytes(call.trunk)));
        if (rows) {
            call.steps[i].first.out = PyBytes_AS_STRING(rows);
            PyList_SET_ITEM(results, i, rows);
        } else {
            Py_CLEAR(results);
        }
    }
    if (results && !run_steps(call.kernels, call.trunk, call.steps, call.count)) Py_CLEAR(results);
    close_call(&call);
    return results;
}

static PyObject *logits(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    Py_buffer out;
    if (!expect_arguments(given, 4) || PyObject_GetBuffer(args[3], &out, PyBUF_WRITABLE) < 0) return NULL;
    Call call;
    if (open_call(&call, args, read_last)) {
        const size_t step_bytes = call.trunk->vocab * sizeof(float);
        if ((size_t)out.len == call.count * step_bytes && is_aligned(&out)) {
            for (size_t i = 0; i < call.count; i++)
                call.steps[i].first.out = (char *)out.buf + i * step_bytes;
            run_steps(call.kernels, call.trunk, call.steps, call.count);
        } else {
            refuse("the logits must be float32, of shape [rows, vocab]");
        }
    }
    close_call(&call);
    PyBuffer_Release(&out);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

/* ---- Sampling ---- */

static PyObject *sample(PyObject *module, PyObject *args) {
    PyObject *build;
    Py_buffer exp, row;
    unsigned long long seed, position;
    double temperature, top_p;
    if (!PyArg_ParseTuple(args, "Oy*y*KKdd", &build, &exp, &row, &seed, &position, &temperature, &top_p)) {
        return NULL;
    }
    const Kernels *kernels = find_build(build);
    const Draw draw = {exp.buf, row.buf, (size_t)row.len / sizeof(float), seed, position, temperature, top_p};
    size_t token = 0;
    if (exp.len != SHOAL_EXP_SIZE * sizeof(float) || row.itemsize != sizeof(float) || !draw.vocab ||
        !is_aligned(&exp) || !is_aligned(&row)) {
        refuse("sampling needs the table and a row of logits, both float32");
    } else if (kernels && !kernels->sample(&draw, &token)) {
        PyErr_NoMemory();
    }
    PyBuffer_Release(&exp);
    PyBuffer_Release(&row);
    return PyErr_Occurred() ? NULL : PyLong_FromSize_t(token);
}

static PyObject *supported_builds(PyObject *module, PyObject *unused) {
    PyObject *indexes = PyDict_New();
    for (size_t i = 0; indexes && i < Py_ARRAY_LENGTH(builds); i++) {
        if (!builds[i]->is_supported()) continue;
        PyObject *index = PyLong_FromSize_t(i);
        if (!index || PyDict_SetItemString(indexes, builds[i]->name, index) < 0) Py_CLEAR(indexes);
        Py_XDECREF(index);
    }
    return indexes;
}

static PyMethodDef methods[] = {
    {"supported_builds", supported_builds, METH_NOARGS, NULL},
    {"bind", bind, METH_VARARGS, NULL},
    {"advance", (PyCFunction)(void (*)(void))advance, METH_FASTCALL, NULL},
    {"logits", (PyCFunction)(void (*)(void))logits, METH_FASTCALL, NULL},
    {"sample", sample, METH_VARARGS, NULL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_trunk_kernels", .m_size = -1,
                                 .m_methods = methods};

PyMODINIT_FUNC PyInit__trunk_kernels(void) {
    PyObject *errors = PyImport_ImportModule("shoal.errors");
    bad_input = errors ? PyObject_GetAttrString(errors, "BadInput") : NULL;
    Py_XDECREF(errors);
    memory_name = bad_input ? PyUnicode_InternFromString("memory") : NULL;
    capacity_name = memory_name ? PyUnicode_InternFromString("capacity") : NULL;
    return capacity_name ? PyModule_Create(&definition) : NULL;
}
