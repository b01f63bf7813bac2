/* Copies a batch's rows from or to the arenas of many engines. trunk/gpu/parts.py says how. */
#include <string.h>

#include "trunk_module.h"

#define BYTES_WITHOUT_GIL (64 << 10) /* for fewer, handing over the lock costs more than it gives */

typedef struct {
    char *rows;
    size_t count, row_bytes;
    size_t item, step; /* in an arena, a row is items of so many bytes, which begin so far apart */
    bool writes;
} Copy;

static int64_t number_at(const Py_buffer *numbers, size_t index) {
    int64_t number;
    memcpy(&number, (char *)numbers->buf + (Py_ssize_t)index * numbers->strides[0], sizeof number);
    return number;
}

static bool are_numbers(const Py_buffer *numbers, size_t count) {
    return numbers->ndim == 1 && numbers->itemsize == sizeof(int64_t) && (size_t)numbers->shape[0] == count;
}

static bool find_places(const Copy *copy, PyObject *views, const Py_buffer *arenas, const Py_buffer *indexes,
                        size_t unit, char **places) {
    const size_t span = (copy->row_bytes / copy->item - 1) * copy->step + copy->item;
    const Py_buffer *view = NULL;
    for (size_t i = 0; i < copy->count; i++) {
        if (!i || number_at(arenas, i) != number_at(arenas, i - 1)) {
            PyObject *number = PyLong_FromLongLong(number_at(arenas, i));
            PyObject *part = number ? PyDict_GetItem(views, number) : NULL;
            Py_XDECREF(number);
            view = part && PyMemoryView_Check(part) ? PyMemoryView_GET_BUFFER(part) : NULL;
            if (!view || view->readonly || !PyBuffer_IsContiguous(view, 'C')) {
                return trunk_refuse("an order's arena must be attached");
            }
        }
        size_t start;
        if (__builtin_mul_overflow(number_at(indexes, i), unit, &start) || start > (size_t)view->len ||
            span > (size_t)view->len - start) {
            return trunk_refuse("an order must fit its arena");
        }
        places[i] = (char *)view->buf + start;
    }
    return true;
}

SHOAL_INLINE void copy_items(const Copy *copy, char *const *places, size_t item) {
    for (size_t i = 0; i < copy->count; i++) {
        char *place = places[i], *row = copy->rows + i * copy->row_bytes;
        for (const char *end = row + copy->row_bytes; row < end; row += item, place += copy->step) {
            copy->writes ? memcpy(place, row, item) : memcpy(row, place, item);
        }
    }
}

static void copy_all(const Copy *copy, char *const *places) {
    PyThreadState *state = copy->count * copy->row_bytes < BYTES_WITHOUT_GIL ? NULL : PyEval_SaveThread();
    switch (copy->item) { /* a constant size needs no call */
    case 2: copy_items(copy, places, 2); break;
    case 4: copy_items(copy, places, 4); break;
    case 8: copy_items(copy, places, 8); break;
    default: copy_items(copy, places, copy->item);
    }
    if (state) PyEval_RestoreThread(state);
}

/* (views, arenas, indexes, rows, unit, step, writes). With a step, each of a row's values goes apart. */
PyObject *trunk_copy_rows(PyObject *module, PyObject *args) {
    PyObject *views, *arrays[3];
    Py_ssize_t unit, step;
    int writes;
    if (!PyArg_ParseTuple(args, "O!OOOnnp", &PyDict_Type, &views, arrays, arrays + 1, arrays + 2, &unit, &step, &writes)) {
        return NULL;
    }
    Py_buffer arenas = {0}, indexes = {0}, rows = {0};
    if (!PyObject_GetBuffer(arrays[0], &arenas, PyBUF_STRIDED_RO) &&
        !PyObject_GetBuffer(arrays[1], &indexes, PyBUF_STRIDED_RO) &&
        !PyObject_GetBuffer(arrays[2], &rows, PyBUF_C_CONTIGUOUS | PyBUF_WRITABLE)) {
        const size_t count = rows.ndim ? (size_t)rows.shape[0] : 0, size = count ? (size_t)rows.len / count : 0;
        const Copy copy = {rows.buf, count, size, step ? (size_t)rows.itemsize : size, (size_t)step, writes};
        char **places = PyMem_New(char *, count);
        if (!places) {
            PyErr_NoMemory();
        } else if (!are_numbers(&arenas, count) || !are_numbers(&indexes, count) || step < 0 || step > UINT16_MAX) {
            trunk_refuse("each row needs an arena and an index, as int64");
        } else if (size && find_places(&copy, views, &arenas, &indexes, (size_t)unit, places)) {
            copy_all(&copy, places);
        }
        PyMem_Free(places);
    }
    PyBuffer_Release(&arenas);
    PyBuffer_Release(&indexes);
    PyBuffer_Release(&rows);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
