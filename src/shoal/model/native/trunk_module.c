/* shoal.model._trunk_kernels: from Python's steps and orders to batches of rows. */
#include "trunk_module.h"

#define PRODUCTS_WITHOUT_GIL (4 << 20) /* for less, handing over the lock costs more than it gives */
#define HEAD SIZE_MAX                  /* in place of a layer */

static const Kernels *const builds[] = {
#ifdef CAN_BUILD_AMX
    &trunk_amx,
#endif
#ifdef __x86_64__
    &trunk_avx512,
    &trunk_avx2,
#endif
    &trunk_portable,
};

static PyObject *bad_input, *pages_name;

bool trunk_refuse(const char *message) {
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
    trunk_refuse("this CPU has no such build of the kernels");
    return NULL;
}

static bool expect_arguments(Py_ssize_t given, Py_ssize_t expected) {
    if (given != expected) PyErr_Format(PyExc_TypeError, "expected %zd arguments, not %zd", expected, given);
    return given == expected;
}

/* ---- Steps ---- */

typedef struct {
    Py_buffer hidden, mixed;
    PyObject *pages;    /* keeps those that the step needs, as they were when it began */
    int8_t **addresses; /* of their bytes */
    size_t layer, rows, out_bytes, order;
    Row first;
    char *logits; /* where a head's order wants them */
} Step;

static void release_steps(Step *steps, size_t count) {
    for (Step *step = steps; step < steps + count; step++) {
        PyBuffer_Release(&step->hidden);
        PyBuffer_Release(&step->mixed);
        Py_XDECREF(step->pages);
        PyMem_Free(step->addresses);
    }
    PyMem_Free(steps);
}

static bool is_aligned(const Py_buffer *view) { return (uintptr_t)view->buf % sizeof(float) == 0; }

static bool read_hidden(const Trunk *trunk, PyObject *hidden, int flags, Step *step) {
    if (PyObject_GetBuffer(hidden, &step->hidden, flags | PyBUF_ND) < 0) return false;
    const Py_buffer *view = &step->hidden;
    if (view->ndim != 2 || view->itemsize != sizeof(float) || (size_t)view->shape[1] != state_width(trunk) ||
        !view->shape[0] || !is_aligned(view)) {
        return trunk_refuse("a hidden state must be float32, of shape [rows, state_width]");
    }
    step->rows = (size_t)view->shape[0];
    step->first.hidden = view->buf;
    return true;
}

static bool read_expert_output(PyObject *mixed, Step *step) {
    if (PyObject_GetBuffer(mixed, &step->mixed, PyBUF_SIMPLE) < 0) return false;
    step->first.mixed = step->mixed.buf;
    return true;
}

static bool mixed_fits(const Trunk *trunk, const Step *step) {
    return (step->rows && (size_t)step->mixed.len == step->rows * trunk->hidden * sizeof(float)) ||
           trunk_refuse("`mixed` must have one float32 for each value of the hidden state");
}

/* NULL unless it is a plain view of so many bytes or more. Whoever made it never releases it. */
static char *viewed(PyObject *object, size_t bytes) {
    const Py_buffer *view = PyMemoryView_Check(object) ? PyMemoryView_GET_BUFFER(object) : NULL;
    return view && (size_t)view->len >= bytes && PyBuffer_IsContiguous(view, 'C') ? view->buf : NULL;
}

/* A page is a view, or a bytearray that is never resized. Taking its buffer would cost a long context dearly. */
static bool read_pages(const Trunk *trunk, PyObject *cache, Step *step) {
    const size_t position = step->first.position, count = whole_parts(position + step->rows, PAGE_TOKENS);
    const bool fits_context = position < trunk->context && step->rows <= trunk->context - position;
    PyObject *all = fits_context ? PyObject_GetAttr(cache, pages_name) : NULL;
    step->pages = all && PyList_Check(all) ? PyList_GetSlice(all, 0, (Py_ssize_t)count) : NULL;
    Py_XDECREF(all);
    if (!step->pages || (size_t)PyList_GET_SIZE(step->pages) < count) {
        return trunk_refuse("a step's rows must fit its cache and the model's context");
    }
    if (!(step->addresses = PyMem_Malloc(count * sizeof(int8_t *)))) return PyErr_NoMemory();
    const size_t page_bytes = trunk->page_bytes;
    for (size_t i = 0; i < count; i++) {
        PyObject *page = PyList_GET_ITEM(step->pages, i);
        const bool is_own = PyByteArray_Check(page) && (size_t)PyByteArray_GET_SIZE(page) == page_bytes;
        step->addresses[i] = (int8_t *)(is_own ? PyByteArray_AS_STRING(page) : viewed(page, page_bytes));
        if (!step->addresses[i]) return trunk_refuse("a cache's pages must be of this model");
    }
    step->first.pages = step->addresses;
    return true;
}

static bool read_step(const Trunk *trunk, PyObject *tuple, Step *step) {
    if (!PyTuple_Check(tuple) || PyTuple_GET_SIZE(tuple) != 5)
        return trunk_refuse("a step must be a tuple of five");
    PyObject **items = PySequence_Fast_ITEMS(tuple);
    step->first.position = as_size(items[2]);
    step->layer = as_size(items[3]);
    step->out_bytes = row_bytes(trunk);
    if (step->layer >= larger(trunk->expert_layers, 1) || (items[4] == Py_None) != (step->layer == 0)) {
        return trunk_refuse("a step needs a layer of the model, and `mixed` unless that is layer 0");
    }
    return read_hidden(trunk, items[1], PyBUF_WRITABLE, step) && read_pages(trunk, items[0], step) &&
           (step->layer == 0 || (read_expert_output(items[4], step) && mixed_fits(trunk, step)));
}

static bool read_last(const Trunk *trunk, PyObject *tuple, Step *step) {
    if (!PyTuple_Check(tuple) || PyTuple_GET_SIZE(tuple) != 2)
        return trunk_refuse("expected a pair of hidden and mixed");
    PyObject *mixed = PyTuple_GET_ITEM(tuple, 1);
    step->layer = HEAD;
    step->out_bytes = trunk->vocab * sizeof(float);
    if ((mixed == Py_None) != (trunk->expert_layers == 0)) {
        return trunk_refuse("the logits need `mixed`, unless the model has no experts");
    }
    if (!read_hidden(trunk, PyTuple_GET_ITEM(tuple, 0), PyBUF_SIMPLE, step)) return false;
    if (mixed == Py_None) return true;
    if (!read_expert_output(mixed, step)) return false;
    const size_t rows = smaller(step->rows, (size_t)step->mixed.len / (trunk->hidden * sizeof(float)));
    step->first.hidden += (step->rows - rows) * state_width(trunk);
    step->rows = rows;
    return mixed_fits(trunk, step);
}

static int by_layer(const void *left, const void *right) {
    const Step *a = left, *b = right;
    return a->layer != b->layer ? (a->layer > b->layer ? 1 : -1)
                                : (a->order > b->order) - (a->order < b->order);
}

static bool run_batch(const Kernels *kernels, const Trunk *trunk, size_t layer, const Row *rows,
                      size_t count) {
    return layer == HEAD ? kernels->logits(trunk, rows, count) : kernels->advance(trunk, layer, rows, count);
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
            row->hidden += i * state_width(trunk);
            row->position += i;
            row->out += i * step->out_bytes;
            if (row->mixed) row->mixed += i * trunk->hidden * sizeof(float);
            if (filled == MAX_BATCH_ROWS || (ends_layer && i + 1 == step->rows)) {
                if (!run_batch(kernels, trunk, step->layer, rows, filled)) return false;
                filled = 0;
            }
        }
    }
    return true;
}

/* Roughly. */
static size_t products_of(const Trunk *trunk, const Step *step) {
    if (step->layer == HEAD) return step->rows * trunk->hidden * trunk->vocab;
    const size_t attention = (step->first.position + step->rows) * products_a_position(trunk);
    const size_t layers = step->layer ? 1 : trunk->dense_layers + 1;
    return step->rows * layers * (2 * trunk->hidden * trunk->widest + attention);
}

static bool run_steps(const Kernels *kernels, const Trunk *trunk, Step *steps, size_t count) {
    size_t products = 0;
    for (size_t i = 0; i < count; i++) {
        steps[i].order = i;
        products += products_of(trunk, &steps[i]);
    }
    qsort(steps, count, sizeof *steps, by_layer);
    const bool is_long = products >= PRODUCTS_WITHOUT_GIL;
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
    if (!call->kernels || !(call->trunk = PyCapsule_GetPointer(args[1], TRUNK_CAPSULE))) return false;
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
            PyBytes_FromStringAndSize(NULL, (Py_ssize_t)(call.steps[i].rows * call.steps[i].out_bytes));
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
    if (!expect_arguments(given, 3)) return NULL;
    Call call;
    PyObject *result = NULL;
    if (open_call(&call, args, read_last)) {
        size_t bytes = 0;
        for (size_t i = 0; i < call.count; i++) bytes += call.steps[i].rows * call.steps[i].out_bytes;
        result = PyByteArray_FromStringAndSize(NULL, (Py_ssize_t)bytes);
    }
    if (result) {
        char *out = PyByteArray_AS_STRING(result);
        for (Step *step = call.steps; step < call.steps + call.count; step++) {
            step->first.out = out;
            out += step->rows * step->out_bytes;
        }
        if (!run_steps(call.kernels, call.trunk, call.steps, call.count)) Py_CLEAR(result);
    }
    close_call(&call);
    return result;
}

/* ---- Orders, as in arena.py ---- */

/* Here a negative number is larger than any limit. */
typedef struct {
    uint32_t arena;
    int32_t stage;
    uint32_t first, slot, rows, position, logits, urgency;
} Order;

enum { TOKENS, TABLES, HIDDEN, EXPERT_OUTPUT, ROUTED, PAGES, LOGITS, ARENA_PARTS };
enum { HEAD_STAGE = -1 };

/* The address of the first of so many items, each of that size, in a part of the arena. */
static void *find_items(PyObject *arena, int part, size_t first, size_t count, size_t size) {
    size_t bytes;
    char *start = __builtin_mul_overflow(first + count, size, &bytes) ? NULL : viewed(PyTuple_GET_ITEM(arena, part), bytes);
    if (!start) trunk_refuse("an order must fit its arena");
    return start ? start + first * size : NULL;
}

static bool embed(const Trunk *trunk, PyObject *embedding, const uint32_t *tokens, Step *step) {
    const size_t size = trunk->hidden * sizeof(float);
    const char *vectors = viewed(embedding, trunk->vocab * size);
    for (size_t i = 0; i < step->rows; i++) {
        const size_t token = tokens[i];
        if (!vectors || token >= trunk->vocab) return trunk_refuse("a token must be in the embedding");
        memcpy(step->first.hidden + i * state_width(trunk), vectors + token * size, size);
    }
    return true;
}

static bool find_pages(const Trunk *trunk, const Order *order, PyObject *arena, Step *step) {
    const size_t count = whole_parts((size_t)order->position + order->rows, PAGE_TOKENS);
    const size_t table_bytes = whole_parts(trunk->context, PAGE_TOKENS) * sizeof(uint32_t);
    const uint32_t *table = find_items(arena, TABLES, order->first, 1, table_bytes);
    int8_t *pages = find_items(arena, PAGES, 0, 0, 1);
    if (!table || !pages) return false;
    if (!(step->addresses = PyMem_Malloc(count * sizeof(int8_t *)))) return PyErr_NoMemory();
    const size_t page_bytes = trunk->page_bytes;
    const size_t pool_pages = (size_t)PyMemoryView_GET_BUFFER(PyTuple_GET_ITEM(arena, PAGES))->len / page_bytes;
    for (size_t i = 0; i < count; i++) {
        const size_t page = table[i];
        if (page >= pool_pages) return trunk_refuse("an order must fit its arena");
        step->addresses[i] = pages + page * page_bytes;
    }
    step->first.pages = step->addresses;
    return true;
}

static bool read_order(const Trunk *trunk, PyObject *embedding, PyObject *arenas, const Order *order, Step *step) {
    PyObject *number = PyLong_FromSize_t(order->arena), *arena = number ? PyDict_GetItem(arenas, number) : NULL;
    Py_XDECREF(number);
    if (!arena || !PyTuple_Check(arena) || PyTuple_GET_SIZE(arena) != ARENA_PARTS) {
        return trunk_refuse("an order's arena must be attached");
    }
    const size_t slot = order->slot, rows = order->rows, size = trunk->hidden * sizeof(float);
    const bool is_head = order->stage == HEAD_STAGE;
    if (order->stage >= (int64_t)trunk->expert_layers || !rows || order->position + rows > trunk->context) {
        return trunk_refuse("an order needs a layer of the model, and rows that fit its context");
    }
    step->pages = Py_NewRef(arena);
    step->layer = is_head ? HEAD : (size_t)order->stage;
    step->rows = rows;
    step->out_bytes = is_head ? trunk->vocab * sizeof(float) : row_bytes(trunk);
    step->first.position = order->position;
    step->first.hidden = find_items(arena, HIDDEN, slot, rows, state_width(trunk) * sizeof(float));
    step->first.mixed = step->layer ? find_items(arena, EXPERT_OUTPUT, slot, rows, size) : NULL;
    if (is_head) return (step->logits = find_items(arena, LOGITS, order->logits, rows, step->out_bytes)) && !PyErr_Occurred();
    step->first.out = find_items(arena, ROUTED, slot, rows, step->out_bytes);
    const uint32_t *tokens = step->layer ? NULL : find_items(arena, TOKENS, slot, rows, sizeof *tokens);
    return !PyErr_Occurred() && (!tokens || embed(trunk, embedding, tokens, step)) &&
           find_pages(trunk, order, arena, step);
}

/* The kernels write a batch's logits one after another, so those are copied to their arenas afterwards. */
static bool run_ordered_steps(const Kernels *kernels, const Trunk *trunk, Step *steps, size_t count) {
    size_t bytes = 0;
    for (Step *step = steps; step < steps + count; step++) bytes += step->logits ? step->rows * step->out_bytes : 0;
    char *logits = PyMem_Malloc(bytes), *next = logits;
    if (!logits) return PyErr_NoMemory();
    for (Step *step = steps; step < steps + count; step++) {
        if (!step->logits) continue;
        step->first.out = next;
        next += step->rows * step->out_bytes;
    }
    const bool is_done = run_steps(kernels, trunk, steps, count);
    for (Step *step = steps; is_done && step < steps + count; step++) {
        if (step->logits) memcpy(step->logits, step->first.out, step->rows * step->out_bytes);
    }
    PyMem_Free(logits);
    return is_done;
}

/* (build, trunk, embedding, arenas, orders) */
static PyObject *run_orders(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    if (!expect_arguments(given, 5)) return NULL;
    const Kernels *kernels = find_build(args[0]);
    const Trunk *trunk = kernels ? PyCapsule_GetPointer(args[1], TRUNK_CAPSULE) : NULL;
    if (!trunk || !PyDict_Check(args[3]) || !PyBytes_Check(args[4]) || PyBytes_GET_SIZE(args[4]) % sizeof(Order)) {
        trunk_refuse("expected arenas by their numbers, and whole orders");
        return NULL;
    }
    const size_t orders = (size_t)PyBytes_GET_SIZE(args[4]) / sizeof(Order);
    Step *steps = PyMem_Calloc(orders, sizeof(Step));
    if (!steps) return PyErr_NoMemory();
    size_t count = 0;
    bool is_sound = true;
    for (size_t i = 0; is_sound && i < orders; i++) {
        Order order;
        memcpy(&order, PyBytes_AS_STRING(args[4]) + i * sizeof order, sizeof order);
        if (order.stage >= HEAD_STAGE) is_sound = read_order(trunk, args[2], args[3], &order, &steps[count++]);
    }
    is_sound = is_sound && run_ordered_steps(kernels, trunk, steps, count);
    release_steps(steps, count);
    return is_sound ? PyLong_FromSize_t(orders - count) : NULL;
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
        trunk_refuse("sampling needs the table and a row of logits, both float32");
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
    {"bind", trunk_bind, METH_VARARGS, NULL},
    {"advance", (PyCFunction)(void (*)(void))advance, METH_FASTCALL, NULL},
    {"logits", (PyCFunction)(void (*)(void))logits, METH_FASTCALL, NULL},
    {"run_orders", (PyCFunction)(void (*)(void))run_orders, METH_FASTCALL, NULL},
    {"copy_rows", trunk_copy_rows, METH_VARARGS, NULL},
    {"sample", sample, METH_VARARGS, NULL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_trunk_kernels", .m_size = -1,
                                 .m_methods = methods};

PyMODINIT_FUNC PyInit__trunk_kernels(void) {
    PyObject *errors = PyImport_ImportModule("shoal.errors");
    bad_input = errors ? PyObject_GetAttrString(errors, "BadInput") : NULL;
    Py_XDECREF(errors);
    pages_name = bad_input ? PyUnicode_InternFromString("pages") : NULL;
    return pages_name ? PyModule_Create(&definition) : NULL;
}
