/* shoal.model._expert_kernels: Python's way in. _expert_kernels.pyi has the signatures.
 * It keeps to Python's stable ABI, so that one wheel serves every Python of a system. */
#include <Python.h>
#include <stdlib.h>
#include <string.h>

#include "expert_sha256.h"
#include "expert_threads.h"

#define WEIGHTS_PER_THREAD \
    2000000 /* about 50 us of work: less is not worth a thread, or letting go of the GIL */
#define PARTS_PER_THREAD 2
#define FASTCALL(name) \
    static PyObject *name(PyObject *Py_UNUSED(module), PyObject *const *args, Py_ssize_t count)

static const char *const COMPLAINTS[] = {
    [SHOAL_BAD_SHAPES] = "a call needs slices, all of one shape",
    [SHOAL_BAD_HEADER] = "the work's header is malformed",
    [SHOAL_BAD_ROWS] = "the work's rows do not match its header and length",
    [SHOAL_BAD_FACTOR] = "the work has a scale or a gate that is out of range",
    [SHOAL_TOO_LARGE] = "the work is too large for one call",
    [SHOAL_NOT_HELD] = "the work names an expert that is not held",
};

static const char MALFORMED_SUM[] = "a sum is malformed";
static const char OTHER_SHAPE[] = "the keys are of another shape than the secret";
static const char SLICE[] = "slice", KEYS[] = "keys", ERRAND[] = "errand";
static const ShoalPath *path;
static PyObject *bad_input, *native_name;

static PyObject *refuse(const char *complaint) {
    PyErr_SetString(bad_input, complaint);
    return NULL;
}

static bool expect_arguments(Py_ssize_t count, Py_ssize_t expected) {
    if (count != expected) PyErr_Format(PyExc_TypeError, "expected %zd arguments", expected);
    return count == expected;
}

static bool is_width(Py_ssize_t width) {
    return width > 0 && width <= SHOAL_MAX_WIDTH && width % SHOAL_WIDTH_STEP == 0;
}

static void *allocate(size_t size) {
    void *memory = PyMem_Malloc(size);
    return memory ? memory : (void *)PyErr_NoMemory();
}

/* The first cache line in memory that has one to spare. A load that spans two takes twice as long. */
static void *aligned(void *memory) {
    uintptr_t next = (uintptr_t)memory;
    return shoal_carve(&next, 0);
}

/* The residues in a bytes object, and how many they are. */
static const uint64_t *read_residues(PyObject *object, size_t *length) {
    const char *data = PyBytes_AsString(object);
    if (!data) return NULL;
    *length = (size_t)PyBytes_Size(object) / sizeof(uint64_t);
    return *length && *length % SHOAL_WIDTH_STEP == 0 ? (const void *)data
                                                      : refuse("the secret has a bad width");
}

/* A holder, with the arrays that it points into. */
typedef struct {
    ShoalHolder holder;
    Py_buffer arrays[5];
} Held;

static void free_held(Held *held) {
    for (size_t i = 0; i < Py_ARRAY_LENGTH(held->arrays); i++) PyBuffer_Release(&held->arrays[i]);
    PyMem_Free(held);
}

static void drop_capsule(PyObject *capsule) {
    free_held(PyCapsule_GetPointer(capsule, PyCapsule_GetName(capsule)));
}

static PyObject *hold(PyObject *Py_UNUSED(module), PyObject *args) {
    Held *held = PyMem_Calloc(1, sizeof *held);
    if (!held) return PyErr_NoMemory();
    Py_buffer *arrays = held->arrays;
    Py_ssize_t first, experts, hidden, intermediate;
    int keys, rounded;
    if (!PyArg_ParseTuple(args, "ppnnnny*y*y*y*y*", &keys, &rounded, &first, &experts, &hidden, &intermediate,
                          &arrays[0], &arrays[1], &arrays[2], &arrays[3], &arrays[4])) {
        PyMem_Free(held);
        return NULL;
    }
    const bool fits = is_width(hidden) && is_width(intermediate) && first >= 0 && experts > 0 &&
                      experts <= 65536 - first &&
                      arrays[0].len == (int64_t)experts * hidden * (keys ? 8 : 2 * intermediate) &&
                      arrays[1].len == (int64_t)experts * intermediate * (keys ? 8 : hidden) &&
                      arrays[2].len == (int64_t)experts * intermediate * 8 && arrays[3].len == experts * 4 &&
                      arrays[4].len == SHOAL_SIGMOID_SIZE * 4;
    held->holder = (ShoalHolder){first,         experts,       hidden,        intermediate,  rounded,
                                 arrays[0].buf, arrays[1].buf, arrays[2].buf, arrays[3].buf, arrays[4].buf};
    PyObject *capsule = fits ? PyCapsule_New(held, keys ? KEYS : SLICE, drop_capsule)
                             : refuse("the experts' arrays do not match their shape");
    if (!capsule) free_held(held);
    return capsule;
}

/* A call's arguments, kept alive until close_call. */
typedef struct {
    ShoalCall call;
    Py_buffer work;
    const ShoalHolder **holders;
    PyObject **capsules;
    size_t count;
} OpenCall;

static void close_call(OpenCall *open) {
    for (size_t i = 0; i < open->count; i++) Py_DECREF(open->capsules[i]);
    PyMem_Free(open->holders);
    PyBuffer_Release(&open->work);
}

static bool is_ok(ShoalStatus status) { return status == SHOAL_OK || refuse(COMPLAINTS[status]); }

/* Must be followed by close_call, whether it succeeds or not. */
static bool open_call(OpenCall *open, PyObject *owners, const char *kind, PyObject *work) {
    *open = (OpenCall){0};
    if (!PyTuple_Check(owners)) return PyErr_Format(PyExc_TypeError, "expected a tuple of %s", kind);
    const size_t count = (size_t)PyTuple_Size(owners);
    if (!(open->holders = allocate(2 * count * sizeof(void *)))) return false;
    open->capsules = (PyObject **)(open->holders + count);
    for (size_t i = 0; i < count; i++) {
        if (!(open->capsules[i] = PyObject_GetAttr(PyTuple_GetItem(owners, i), native_name))) return false;
        open->count++;
        if (!(open->holders[i] = PyCapsule_GetPointer(open->capsules[i], kind))) return false;
    }
    if (PyObject_GetBuffer(work, &open->work, PyBUF_SIMPLE)) return false;
    return is_ok(
        shoal_read_header(&open->call, open->holders, count, open->work.buf, (size_t)open->work.len));
}

static PyObject *gather(const int64_t *vectors, size_t count, size_t length) {
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)shoal_gather(vectors, count, length, NULL));
    if (bytes) shoal_gather(vectors, count, length, (uint8_t *)PyBytes_AsString(bytes));
    return bytes;
}

/* (first, second), taking over both references, either of which may be NULL. */
static PyObject *pair(PyObject *first, PyObject *second) {
    PyObject *both = first && second ? PyTuple_Pack(2, first, second) : NULL;
    Py_XDECREF(first);
    Py_XDECREF(second);
    return both;
}

static PyObject *run_call(ShoalCall *call, long most_threads) {
    const uint64_t shares =
        (uint64_t)call->piece_count * 3 * call->hidden * call->intermediate / WEIGHTS_PER_THREAD;
    const size_t threads = Py_MIN(shares, (uint64_t)Py_MIN(Py_MAX(most_threads, 1), SHOAL_MAX_THREADS));
    const size_t parts = threads > 1 ? threads * PARTS_PER_THREAD : 1;
    void *scratch = allocate(shoal_scratch_bytes(call, parts));
    PyObject *result = NULL;
    if (scratch && is_ok(shoal_plan(call, scratch, parts))) {
        PyThreadState *state = shares ? PyEval_SaveThread() : NULL;
        shoal_run_phases(path, call, parts, threads);
        if (state) PyEval_RestoreThread(state);
        PyObject *sums = gather(call->sums, call->wants & SHOAL_WANTS_SUMS ? call->rows : 0, call->hidden);
        result = pair(sums, gather(call->proofs, call->piece_count, 2 * call->intermediate));
    }
    PyMem_Free(scratch);
    return result;
}

FASTCALL(compute) {
    if (!expect_arguments(count, 3)) return NULL;
    const long threads = PyLong_AsLong(args[2]);
    if (threads == -1 && PyErr_Occurred()) return NULL;
    OpenCall open;
    PyObject *result = open_call(&open, args[0], SLICE, args[1]) ? run_call(&open.call, threads) : NULL;
    close_call(&open);
    return result;
}

static PyObject *list_of(const uint64_t *numbers, size_t count) {
    PyObject *list = PyList_New((Py_ssize_t)count);
    for (size_t i = 0; list && i < count; i++) {
        PyObject *number = PyLong_FromUnsignedLongLong(numbers[i]);
        PyList_SetItem(list, i, number);
        if (!number) Py_CLEAR(list);
    }
    return list;
}

typedef struct {
    ShoalMemory memory;
    bool ran_out;
} Heap;

static bool reserve(ShoalMemory *memory, size_t size) {
    memory->start = malloc(size);
    ((Heap *)memory)->ran_out = !memory->start;
    return memory->start;
}

static ShoalBytes bytes_of(const Py_buffer *buffer) { return (ShoalBytes){buffer->buf, (size_t)buffer->len}; }

static PyObject *compact_call(ShoalCall *call, ShoalBytes exact, ShoalBytes binding) {
    ShoalPiece *pieces = allocate(call->piece_count * sizeof *pieces);
    Heap heap = {{reserve, NULL}, false};
    PyObject *result = NULL;
    if (pieces && is_ok(shoal_read_pieces(call, pieces))) {
        const ShoalBytes proof = path->compact(call, exact, binding, &heap.memory);
        if (proof.size) result = PyBytes_FromStringAndSize((const char *)proof.data, (Py_ssize_t)proof.size);
        else result = heap.ran_out ? PyErr_NoMemory() : Py_NewRef(Py_None);
    }
    free(heap.memory.start);
    PyMem_Free(pieces);
    return result;
}

static PyObject *compact(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *slices, *work, *result = NULL;
    Py_buffer exact, binding;
    if (!PyArg_ParseTuple(args, "OOy*y*", &slices, &work, &exact, &binding)) return NULL;
    OpenCall open;
    if (open_call(&open, slices, SLICE, work)) {
        result = compact_call(&open.call, bytes_of(&exact), bytes_of(&binding));
    }
    close_call(&open);
    PyBuffer_Release(&exact);
    PyBuffer_Release(&binding);
    return result;
}

/* A check of one call's proofs. It keeps all that it reads, and `run` needs no GIL. */
typedef struct Check {
    void (*run)(struct Check *check); /* First, as dispatch/native/errands.c expects. */
    OpenCall open;
    PyObject *secret;
    const uint64_t *r1;
    Py_buffer proofs, binding;
    uint64_t *terms;
    enum { UNCHECKED, RIGHT, WRONG, RAN_OUT } outcome;
} Check;

static void run_exact(Check *c) {
    const size_t length = 2 * c->open.call.intermediate, room_bytes = shoal_room_bytes(length);
    void *memory = malloc(SHOAL_CACHE_LINE + room_bytes + length * (4 + 1));
    c->outcome = RAN_OUT;
    if (!memory) return;
    float *floats = (float *)((uint8_t *)aligned(memory) + room_bytes);
    const ShoalCheckScratch scratch = {aligned(memory), floats, (int8_t *)(floats + length)};
    const bool right = path->terms(&c->open.call, c->r1, c->proofs.buf, (size_t)c->proofs.len, scratch, c->terms);
    c->outcome = right ? RIGHT : WRONG;
    free(memory);
}

static void run_compact(Check *c) {
    Heap heap = {{reserve, NULL}, false};
    const bool right =
        path->compact_terms(&c->open.call, c->r1, bytes_of(&c->proofs), bytes_of(&c->binding), &heap.memory, c->terms);
    c->outcome = right ? RIGHT : heap.ran_out ? RAN_OUT : WRONG;
    free(heap.memory.start);
}

/* The arguments are those of `terms`, or of `compact_terms`. Must be followed by end_check. */
static bool begin_check(Check *c, PyObject *const *args, bool is_compact) {
    size_t length;
    *c = (Check){.run = is_compact ? run_compact : run_exact, .secret = Py_NewRef(args[0])};
    if (!(c->r1 = read_residues(c->secret, &length)) || PyObject_GetBuffer(args[3], &c->proofs, PyBUF_SIMPLE) ||
        (is_compact && PyObject_GetBuffer(args[4], &c->binding, PyBUF_SIMPLE)) ||
        !open_call(&c->open, args[1], KEYS, args[2]))
        return false;
    ShoalCall *call = &c->open.call;
    if (length != 2 * call->intermediate) return refuse(OTHER_SHAPE);
    c->terms = allocate(call->piece_count * (sizeof *c->terms + sizeof(ShoalPiece)));
    return c->terms && is_ok(shoal_read_pieces(call, (ShoalPiece *)(c->terms + call->piece_count)));
}

static void end_check(Check *c) {
    PyMem_Free(c->terms);
    close_call(&c->open);
    PyBuffer_Release(&c->proofs);
    PyBuffer_Release(&c->binding);
    Py_DECREF(c->secret);
}

static PyObject *outcome_of(const Check *c) {
    if (c->outcome == UNCHECKED) return PyErr_Format(PyExc_ValueError, "that check has not run");
    if (c->outcome == RAN_OUT) return PyErr_NoMemory();
    return c->outcome == RIGHT ? list_of(c->terms, c->open.call.piece_count) : Py_NewRef(Py_None);
}

static PyObject *check_now(PyObject *const *args, bool is_compact) {
    Check c;
    PyObject *result = begin_check(&c, args, is_compact) ? (c.run(&c), outcome_of(&c)) : NULL;
    end_check(&c);
    return result;
}

FASTCALL(terms) { return expect_arguments(count, 4) ? check_now(args, false) : NULL; }

FASTCALL(compact_terms) { return expect_arguments(count, 5) ? check_now(args, true) : NULL; }

static void free_check(Check *c) {
    end_check(c);
    PyMem_Free(c);
}

static void drop_check(PyObject *capsule) { free_check(PyCapsule_GetPointer(capsule, ERRAND)); }

FASTCALL(open_check) {
    Check *c = count == 4 || expect_arguments(count, 5) ? allocate(sizeof *c) : NULL;
    if (!c) return NULL;
    PyObject *capsule = begin_check(c, args, count == 5) ? PyCapsule_New(c, ERRAND, drop_check) : NULL;
    if (!capsule) free_check(c);
    return capsule;
}

static PyObject *terms_of(PyObject *Py_UNUSED(module), PyObject *capsule) {
    const Check *c = PyCapsule_GetPointer(capsule, ERRAND);
    return c ? outcome_of(c) : NULL;
}

static PyObject *split_sums(const uint64_t *r2, size_t hidden, const Py_buffer *sums, Py_ssize_t rows,
                            int64_t *vector) {
    if (rows < 0 || rows > sums->len) Py_RETURN_NONE;
    PyObject *list = PyList_New(rows);
    const uint8_t *next = sums->buf;
    size_t left = (size_t)sums->len;
    Py_ssize_t row = 0;
    for (; list && row < rows; row++) {
        uint64_t residue;
        const size_t used = path->read_sum(r2, hidden, next, left, vector, &residue);
        if (!used) break;
        PyObject *item = pair(PyBytes_FromStringAndSize((const char *)next, (Py_ssize_t)used),
                              PyLong_FromUnsignedLongLong(residue));
        PyList_SetItem(list, row, item);
        if (!item) Py_CLEAR(list);
        next += used;
        left -= used;
    }
    if (!list || (row == rows && !left)) return list;
    Py_DECREF(list);
    return Py_NewRef(Py_None);
}

FASTCALL(read_sums) {
    size_t hidden;
    const uint64_t *r2 = expect_arguments(count, 3) ? read_residues(args[0], &hidden) : NULL;
    if (!r2) return NULL;
    const Py_ssize_t rows = PyLong_AsSsize_t(args[2]);
    Py_buffer sums;
    if ((rows == -1 && PyErr_Occurred()) || PyObject_GetBuffer(args[1], &sums, PyBUF_SIMPLE)) return NULL;
    void *room = allocate(SHOAL_CACHE_LINE + shoal_room_bytes(hidden));
    PyObject *result = room ? split_sums(r2, hidden, &sums, rows, aligned(room)) : NULL;
    PyMem_Free(room);
    PyBuffer_Release(&sums);
    return result;
}

static bool read_width(PyObject *number, size_t *width) {
    const Py_ssize_t given = PyLong_AsSsize_t(number);
    *width = (size_t)given;
    return is_width(given) || (!PyErr_Occurred() && refuse("sums cannot have that width"));
}

/* The packed total of a row's sums. `views` and `sums` have room for each. */
static PyObject *add_row(PyObject *row, size_t hidden, int64_t *total, Py_buffer *views, ShoalBytes *sums) {
    const size_t count = (size_t)PyTuple_Size(row);
    size_t held = 0;
    for (; held < count && !PyObject_GetBuffer(PyTuple_GetItem(row, held), &views[held], PyBUF_SIMPLE);
         held++) {
        sums[held] = bytes_of(&views[held]);
    }
    PyObject *packed = NULL;
    if (held == count) {
        const size_t size = path->add(sums, count, hidden, total);
        packed = size ? PyBytes_FromStringAndSize((char *)total, (Py_ssize_t)size) : refuse(MALFORMED_SUM);
    }
    while (held) PyBuffer_Release(&views[--held]);
    return packed;
}

FASTCALL(add_sums) {
    size_t hidden;
    if (!expect_arguments(count, 2) || !read_width(args[1], &hidden)) return NULL;
    PyObject *row = PyList_Check(args[0]) ? PyList_AsTuple(args[0])
                                          : PyErr_Format(PyExc_TypeError, "expected a list of sums");
    if (!row) return NULL;
    const size_t sums = (size_t)PyTuple_Size(row),
                 vector_bytes = hidden * sizeof(int64_t) + shoal_room_bytes(hidden);
    Py_buffer *views =
        allocate(sums * (sizeof *views + sizeof(ShoalBytes)) + SHOAL_CACHE_LINE + vector_bytes);
    PyObject *packed = NULL;
    if (views) {
        ShoalBytes *spans = (ShoalBytes *)(views + sums);
        packed = add_row(row, hidden, aligned(spans + sums), views, spans);
    }
    PyMem_Free(views);
    Py_DECREF(row);
    return packed;
}

/* By their headers. The last may be cut short. */
static size_t count_vectors(const uint8_t *data, size_t size, size_t length) {
    size_t count = 0;
    for (size_t at = 0; at < size; count++) {
        at = size - at < SHOAL_PACKED_HEADER ? size : at + shoal_packed_bytes(data + at, length);
    }
    return count;
}

static PyObject *mix_all(const uint8_t *next, size_t left, size_t hidden, int64_t *vector, const Py_buffer *view) {
    const size_t rows = count_vectors(next, left, hidden);
    if (rows * hidden / 8 > left) return refuse(MALFORMED_SUM); /* a value takes at least a bit */
    const Py_ssize_t size = (Py_ssize_t)(rows * hidden * sizeof(float));
    if (view && view->len != size) return refuse("the totals must fill their place");
    PyObject *mixed = PyBytes_FromStringAndSize(NULL, view ? 0 : size);
    for (size_t row = 0; mixed && row < rows; row++) {
        float *floats = view ? view->buf : (float *)PyBytes_AsString(mixed);
        const size_t used = path->mix(next, left, hidden, vector, floats + row * hidden);
        if (!used) {
            Py_DECREF(mixed);
            return refuse(MALFORMED_SUM);
        }
        next += used;
        left -= used;
    }
    return mixed;
}

FASTCALL(mix_totals) {
    size_t hidden;
    Py_buffer totals, place = {0};
    if ((count != 2 && !expect_arguments(count, 3)) || !read_width(args[1], &hidden)) return NULL;
    if (PyObject_GetBuffer(args[0], &totals, PyBUF_SIMPLE)) return NULL;
    Py_buffer *out = count == 3 && args[2] != Py_None ? &place : NULL;
    const bool has_place = !out || !PyObject_GetBuffer(args[2], out, PyBUF_WRITABLE);
    void *room = has_place ? allocate(SHOAL_CACHE_LINE + shoal_room_bytes(hidden)) : NULL;
    PyObject *mixed = room ? mix_all(totals.buf, (size_t)totals.len, hidden, aligned(room), out) : NULL;
    PyMem_Free(room);
    PyBuffer_Release(&place);
    PyBuffer_Release(&totals);
    return mixed;
}

static PyObject *pack_each(const Py_buffer *vectors, size_t length) {
    const size_t count = (size_t)vectors->len / (length * sizeof(int64_t));
    uint8_t *room = allocate(shoal_room_bytes(length));
    if (!room) return NULL;
    size_t done = 0;
    while (done < count && path->pack((int64_t *)vectors->buf + done * length, length, room)) done++;
    PyMem_Free(room);
    return done == count ? gather(vectors->buf, count, length) : refuse("a value is too large for a sum");
}

static PyObject *pack_all(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer vectors;
    Py_ssize_t length;
    if (!PyArg_ParseTuple(args, "w*n", &vectors, &length)) return NULL;
    const bool fits = is_width(length) || (length % 2 == 0 && is_width(length / 2));
    const bool is_whole = fits && vectors.len % (length * 8) == 0 && (uintptr_t)vectors.buf % 8 == 0;
    PyObject *packed =
        is_whole ? pack_each(&vectors, (size_t)length) : refuse("those are not vectors of that length");
    PyBuffer_Release(&vectors);
    return packed;
}

static PyObject *project_matrix(const uint64_t *r, size_t lines, const Py_buffer *weights) {
    const size_t width = (size_t)weights->len / lines;
    if (width * lines != (size_t)weights->len)
        return refuse("the weights are of another shape than the secret");
    int64_t *halves = allocate(2 * width * sizeof *halves);
    PyObject *key = halves ? PyBytes_FromStringAndSize(NULL, (Py_ssize_t)(width * sizeof(uint64_t))) : NULL;
    if (key) {
        PyThreadState *state = weights->len > WEIGHTS_PER_THREAD / 8 ? PyEval_SaveThread() : NULL;
        path->project(r, weights->buf, lines, width, halves, (uint64_t *)PyBytes_AsString(key));
        if (state) PyEval_RestoreThread(state);
    }
    PyMem_Free(halves);
    return key;
}

FASTCALL(project) {
    size_t lines;
    const uint64_t *r = expect_arguments(count, 2) ? read_residues(args[0], &lines) : NULL;
    Py_buffer weights;
    if (!r || PyObject_GetBuffer(args[1], &weights, PyBUF_SIMPLE)) return NULL;
    PyObject *key = project_matrix(r, lines, &weights);
    PyBuffer_Release(&weights);
    return key;
}

static PyObject *paths(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    PyObject *names = PyList_New((Py_ssize_t)shoal_usable_paths());
    for (size_t i = 0; names && i < shoal_usable_paths(); i++) {
        PyObject *name = PyUnicode_FromString(shoal_paths[i]->name);
        PyList_SetItem(names, i, name);
        if (!name) Py_CLEAR(names);
    }
    return names;
}

static PyObject *use_path(PyObject *Py_UNUSED(module), PyObject *name) {
    for (size_t i = 0; PyUnicode_Check(name) && i < shoal_usable_paths(); i++) {
        if (PyUnicode_CompareWithASCIIString(name, shoal_paths[i]->name) == 0) {
            path = shoal_paths[i];
            Py_RETURN_NONE;
        }
    }
    return PyErr_Format(bad_input, "this processor has no path %R", name);
}

#define FAST_METHOD(name) \
    { #name, (PyCFunction)(void (*)(void))name, METH_FASTCALL, NULL }

static PyMethodDef METHODS[] = {
    FAST_METHOD(compute),
    FAST_METHOD(terms),
    FAST_METHOD(read_sums),
    FAST_METHOD(add_sums),
    FAST_METHOD(mix_totals),
    FAST_METHOD(project),
    {"compact", compact, METH_VARARGS, NULL},
    FAST_METHOD(compact_terms),
    FAST_METHOD(open_check),
    {"terms_of", terms_of, METH_O, NULL},
    {"pack_all", pack_all, METH_VARARGS, NULL},
    {"hold", hold, METH_VARARGS, NULL},
    {"paths", paths, METH_NOARGS, NULL},
    {"use_path", use_path, METH_O, NULL},
    {0},
};

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "_expert_kernels", .m_size = -1,
                             .m_methods = METHODS};

PyMODINIT_FUNC PyInit__expert_kernels(void) {
    PyObject *errors = PyImport_ImportModule("shoal.errors");
    if (!errors) return NULL;
    bad_input = PyObject_GetAttrString(errors, "BadInput");
    Py_DECREF(errors);
    if (!bad_input || !(native_name = PyUnicode_InternFromString("native"))) return NULL;
    shoal_fill_runs();
    shoal_hashes_in_hardware = shoal_has_sha_extensions();
    path = shoal_paths[shoal_usable_paths() - 1];
    return PyModule_Create(&MODULE);
}
