/* shoal.lab._kernels: Python's way in. _kernels.pyi has the signatures. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "folded.h"

/* Included and not linked, since the two modules are built side by side and would write the same objects. */
#include "../../model/native/expert_call.c"
#include "../../model/native/expert_runs.c"
#include "../../model/native/expert_sha256.c"

#ifdef SHOAL_X86
#include <cpuid.h>
static const FoldedPath *const PATHS[] = {&folded_path_portable, &folded_path_avx2, &folded_path_avx512};

static size_t usable_paths(void) {
    if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) return 1;
    if (!__builtin_cpu_supports("avx512vbmi") || !__builtin_cpu_supports("avx512vbmi2")) return 2;
    return __builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512ifma") ? 3 : 2;
}

static bool has_sha_extensions(void) {
    unsigned a, b, c, d;
    return __get_cpuid_count(7, 0, &a, &b, &c, &d) && b & bit_SHA;
}
#else
static const FoldedPath *const PATHS[] = {&folded_path_portable};

static size_t usable_paths(void) { return 1; }
static bool has_sha_extensions(void) { return false; }
#endif

#define MAX_FOLDED_WIDTH (254 * RANK) /* so that a folded number fits 16 bits */

static const char HELD[] = "folded slice", PROOF[] = "folded proof";
static const FoldedPath *path;
static PyObject *bad_input, *folded_name;

/* Each capsule's context is the tuple of arguments that it points into. */
static PyObject *enclose(void *pointer, const char *name, PyCapsule_Destructor drop, PyObject *args) {
    PyObject *capsule = PyCapsule_New(pointer, name, drop);
    if (capsule) PyCapsule_SetContext(capsule, Py_NewRef(args));
    return capsule;
}

static void drop_held(PyObject *capsule) {
    PyMem_Free(PyCapsule_GetPointer(capsule, HELD));
    Py_DECREF(PyCapsule_GetContext(capsule));
}

static bool is_width(Py_ssize_t width) { return width > 0 && width <= MAX_FOLDED_WIDTH && width % RANK == 0; }

static PyObject *hold(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_ssize_t first, experts, hidden, intermediate, sizes[7];
    const void *arrays[7];
    int rounded;
    if (!PyArg_ParseTuple(args, "pnnnny#y#y#y#y#y#y#", &rounded, &first, &experts, &hidden, &intermediate,
                          arrays, sizes, arrays + 1, sizes + 1, arrays + 2, sizes + 2, arrays + 3, sizes + 3,
                          arrays + 4, sizes + 4, arrays + 5, sizes + 5, arrays + 6, sizes + 6)) {
        return NULL;
    }
    if (!is_width(hidden) || !is_width(intermediate) || first < 0 || experts < 1 || experts > 65536 - first) {
        return PyErr_Format(bad_input, "folded experts cannot have that shape");
    }
    const Py_ssize_t needed[] = {experts * hidden, experts * intermediate, experts * intermediate * 8,
                                 experts * 4,      SHOAL_SIGMOID_SIZE * 4, 2 * intermediate * RANK * 2 / QUARTERS,
                                 hidden * RANK * 2 / QUARTERS};
    if (memcmp(sizes, needed, sizeof sizes))
        return PyErr_Format(bad_input, "the arrays do not match their shape");
    FoldedHolder *held = PyMem_Malloc(sizeof *held);
    if (!held) return PyErr_NoMemory();
    held->holder = (ShoalHolder){first,     experts,   hidden,    intermediate, rounded,
                                 arrays[0], arrays[1], arrays[2], arrays[3],    arrays[4]};
    held->gate_up_basis = arrays[5], held->down_basis = arrays[6];
    PyObject *capsule = enclose(held, HELD, drop_held, args);
    if (!capsule) PyMem_Free(held);
    return capsule;
}

static void close_call(ShoalCall *call) {
    PyMem_Free((void *)call->holders);
    PyMem_Free(call->pieces);
}

/* Must be followed by close_call, whether it succeeds or not. The slices and the work must outlive the call.
 */
static bool open_call(ShoalCall *call, PyObject *slices, ShoalBytes work) {
    const size_t count = (size_t)PyTuple_GET_SIZE(slices);
    const ShoalHolder **holders = PyMem_New(const ShoalHolder *, count);
    *call = (ShoalCall){.holders = holders};
    if (!holders) return PyErr_NoMemory();
    for (size_t i = 0; i < count; i++) {
        PyObject *capsule = PyObject_GetAttr(PyTuple_GET_ITEM(slices, i), folded_name);
        holders[i] = capsule ? PyCapsule_GetPointer(capsule, HELD) : NULL;
        Py_XDECREF(capsule);
        if (!holders[i]) return false;
    }
    if (shoal_read_header(call, holders, count, work.data, work.size) == SHOAL_OK) {
        ShoalPiece *pieces = PyMem_New(ShoalPiece, call->piece_count);
        if (!pieces) return PyErr_NoMemory();
        if (shoal_read_pieces(call, pieces) == SHOAL_OK) return true;
    }
    return PyErr_Format(bad_input, "the work is malformed, or names an expert that is not held");
}

static ShoalBytes bytes_of(PyObject *bytes) {
    return (ShoalBytes){(const uint8_t *)PyBytes_AS_STRING(bytes), (size_t)PyBytes_GET_SIZE(bytes)};
}

/* A packed value takes less than eight bytes. */
static PyObject *run_call(const ShoalCall *call, bool with_proofs) {
    const size_t sums_bytes = call->wants & SHOAL_WANTS_SUMS ? call->rows * call->hidden * 8 : 0;
    const size_t proofs_bytes = with_proofs ? call->piece_count * 2 * call->intermediate * 8 : 0;
    uint8_t *scratch = PyMem_Malloc(folded_scratch_bytes(call) + sums_bytes + proofs_bytes);
    if (!scratch) return PyErr_NoMemory();
    uint8_t *sums = scratch + folded_scratch_bytes(call), *proofs = sums + sums_bytes;
    FoldedResult ends = {sums, with_proofs ? proofs : NULL};
    path->compute(call, scratch, &ends);
    PyObject *result =
        Py_BuildValue("y#y#", sums, ends.sums - sums, proofs, with_proofs ? ends.proofs - proofs : 0);
    PyMem_Free(scratch);
    return result;
}

static PyObject *compute(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *slices, *work;
    int with_proofs;
    if (!PyArg_ParseTuple(args, "O!Sp", &PyTuple_Type, &slices, &work, &with_proofs)) return NULL;
    ShoalCall call;
    PyObject *result = open_call(&call, slices, bytes_of(work)) ? run_call(&call, with_proofs) : NULL;
    close_call(&call);
    return result;
}

static bool reserve(ShoalMemory *memory, size_t size) { return (memory->start = PyMem_RawMalloc(size)); }

static PyObject *copy_of(ShoalBytes bytes) {
    return PyBytes_FromStringAndSize((const char *)bytes.data, (Py_ssize_t)bytes.size);
}

static PyObject *compact(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *slices, *work, *exact, *binding, *result = NULL;
    if (!PyArg_ParseTuple(args, "O!SSS", &PyTuple_Type, &slices, &work, &exact, &binding)) return NULL;
    ShoalCall call;
    ShoalMemory memory = {reserve, NULL};
    if (open_call(&call, slices, bytes_of(work))) {
        const ShoalBytes proof = path->compact(&call, bytes_of(exact), bytes_of(binding), &memory);
        result = proof.size ? copy_of(proof) : Py_NewRef(exact);
    }
    close_call(&call);
    PyMem_RawFree(memory.start);
    return result;
}

typedef struct {
    const FoldedPath *path;
    ShoalMemory memory;
    ShoalCall call;
} OpenProof;

static void free_proof(OpenProof *open) {
    close_call(&open->call);
    PyMem_RawFree(open->memory.start);
    PyMem_Free(open);
}

static void drop_proof(PyObject *capsule) {
    free_proof(PyCapsule_GetPointer(capsule, PROOF));
    Py_DECREF(PyCapsule_GetContext(capsule));
}

static PyObject *begin_proof(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *slices, *work, *binding;
    if (!PyArg_ParseTuple(args, "O!SS", &PyTuple_Type, &slices, &work, &binding)) return NULL;
    OpenProof *open = PyMem_Malloc(sizeof *open);
    if (!open) return PyErr_NoMemory();
    *open = (OpenProof){path, {reserve, NULL}};
    const bool is_open = open_call(&open->call, slices, bytes_of(work));
    const size_t size = is_open ? path->begin_proof(&open->call, bytes_of(binding), &open->memory) : 0;
    PyObject *capsule = size ? enclose(open, PROOF, drop_proof, args) : NULL;
    if (!capsule) free_proof(open);
    return PyErr_Occurred() ? NULL
                            : Py_BuildValue("Nn", capsule ? capsule : Py_NewRef(Py_None), (Py_ssize_t)size);
}

static PyObject *advance(PyObject *Py_UNUSED(module), PyObject *capsule) {
    OpenProof *open = PyCapsule_GetPointer(capsule, PROOF);
    return open ? copy_of(open->path->advance(&open->call, &open->memory)) : NULL;
}

static PyObject *paths(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    PyObject *names = PyList_New((Py_ssize_t)usable_paths());
    for (size_t i = 0; names && i < usable_paths(); i++) {
        PyObject *name = PyUnicode_FromString(PATHS[i]->name);
        PyList_SET_ITEM(names, i, name);
        if (!name) Py_CLEAR(names);
    }
    return names;
}

static PyObject *use_path(PyObject *Py_UNUSED(module), PyObject *name) {
    for (size_t i = 0; PyUnicode_Check(name) && i < usable_paths(); i++) {
        if (PyUnicode_CompareWithASCIIString(name, PATHS[i]->name) == 0) {
            path = PATHS[i];
            Py_RETURN_NONE;
        }
    }
    return PyErr_Format(bad_input, "this processor has no path %R", name);
}

PyObject *run_card(PyObject *module, PyObject *args); /* In card.c. */

static PyMethodDef METHODS[] = {
    {"hold", hold, METH_VARARGS, NULL},       {"compute", compute, METH_VARARGS, NULL},
    {"compact", compact, METH_VARARGS, NULL}, {"begin_proof", begin_proof, METH_VARARGS, NULL},
    {"advance", advance, METH_O, NULL},       {"paths", paths, METH_NOARGS, NULL},
    {"use_path", use_path, METH_O, NULL},     {"run_card", run_card, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "_kernels", .m_size = -1, .m_methods = METHODS};

PyMODINIT_FUNC PyInit__kernels(void) {
    PyObject *errors = PyImport_ImportModule("shoal.errors");
    if (!errors) return NULL;
    bad_input = PyObject_GetAttrString(errors, "BadInput");
    Py_DECREF(errors);
    if (!bad_input || !(folded_name = PyUnicode_InternFromString("folded"))) return NULL;
    shoal_fill_runs();
    shoal_hashes_in_hardware = has_sha_extensions();
    path = PATHS[usable_paths() - 1];
    return PyModule_Create(&MODULE);
}
