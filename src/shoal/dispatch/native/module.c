/* Binds Python's arrays, checking each one's size once, so that the kernels need check only their arguments. */
#include "tables.h"

static const char TABLES[] = "tables", POOL[] = "pool";

bool refuse(const char *complaint) {
    if (!PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, complaint);
    return false;
}

static void free_bound(Views *views) {
    while (views->count) PyBuffer_Release(&views->each[--views->count]);
    PyMem_Free(views);
}

static void drop(PyObject *capsule) { free_bound(PyCapsule_GetPointer(capsule, PyCapsule_GetName(capsule))); }

static PyObject *seal(Views *views, const char *kind) {
    PyObject *capsule = PyErr_Occurred() ? NULL : PyCapsule_New(views, kind, drop);
    if (!capsule) free_bound(views);
    return capsule;
}

/* After an error, these three do nothing. */
static PyObject *attribute(PyObject *owner, const char *name) {
    return PyErr_Occurred() ? NULL : PyObject_GetAttrString(owner, name);
}

static double number(PyObject *owner, const char *name) {
    PyObject *value = attribute(owner, name);
    const double found = value ? PyFloat_AsDouble(value) : 0;
    Py_XDECREF(value);
    return found;
}

static void *hold(Views *views, PyObject *owner, const char *name, Size value_bytes, Size count) {
    PyObject *array = attribute(owner, name);
    Py_buffer *view = &views->each[views->count];
    if (array && !PyObject_GetBuffer(array, view, PyBUF_CONTIG)) {
        views->count++;
        if (view->itemsize != value_bytes || view->len != value_bytes * count)
            PyErr_Format(PyExc_ValueError, "%s is not %zd values of %zd bytes", name, count, value_bytes);
    }
    Py_XDECREF(array);
    return view->buf;
}

#define COLUMN(type, name, each) table->name = hold(&t->views, owner, #name, sizeof(type), table->size * each);
#define BIND(name, COLUMNS)                          \
    {                                                \
        PyObject *owner = attribute(tables, #name);  \
        __typeof__(t->name) *table = &t->name;       \
        table->size = (Size)number(owner, "size");   \
        COLUMNS(COLUMN)                              \
        Py_XDECREF(owner);                           \
    }

static PyObject *bind_tables(PyObject *Py_UNUSED(module), PyObject *tables) {
    Tables *t = PyMem_Calloc(1, sizeof *t);
    if (!t) return PyErr_NoMemory();
    const Size width = t->width = (Size)number(tables, "width");
    if (width < 1 || width > MAX_PICKS) refuse("a row has 1 to 64 picks");
    t->sum_calls = hold(&t->views, tables, "sum_calls", sizeof(double), 2);
    t->proof_room = hold(&t->views, tables, "proof_room", sizeof(double), UINT8_MAX + 1);
    BIND(seats, SEATS) BIND(calls, CALLS) BIND(rows, ROWS) BIND(sums, SUMS_TO_JUDGE)
    return seal(&t->views, TABLES);
}

#define READ_SIZE(owner, name) l->name = (Size)number(owner, #name);
#define READ_REAL(owner, name) l->name = number(owner, #name);
#define READ_ARRAY(type, name, count, owner) l->name = hold(&l->views, owner, #name, sizeof(type), count);

static PyObject *bind_pool(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *pool, *ranking, *layer, *rules;
    if (!PyArg_ParseTuple(args, "OOOO", &pool, &ranking, &layer, &rules)) return NULL;
    Pool *l = PyMem_Calloc(1, sizeof *l);
    if (!l) return PyErr_NoMemory();
    POOL_SIZES(READ_SIZE) POOL_REALS(READ_REAL)
    const Size holders = l->holder_count, slices = l->slice_count;
    POOL_ARRAYS(READ_ARRAY)
    if (l->top_k < 1 || l->top_k > l->max_pieces || l->input_bytes < 0) refuse("no layer has that shape");
    for (Size at = 0; at < l->experts && !PyErr_Occurred(); at++) within(l->slice_of[at], 1, l->slice_count);
    for (Size at = 0; at < holders && !PyErr_Occurred(); at++) {
        if (within(l->provers[at], 1, holders) && within(l->seats[at], 1, INT32_MAX))
            l->least_seats = Py_MAX(l->least_seats, l->seats[at] + 1);
    }
    return seal(&l->views, POOL);
}

bool fits(const Tables *t, const Pool *l) {
    return (l->top_k <= t->width && l->least_seats <= t->seats.size) || refuse("the tables are too small");
}

bool is_row_of(const Tables *t, const Pool *l, int64_t row) {
    if (!within(row, 1, t->rows.size)) return false;
    return (t->rows.pool[row] == l->number && t->rows.data[row] != Py_None) || refuse("not this pool's row");
}

static bool read_items(const Tables *t, PyObject *bytes, Items *items) {
    if (!PyBytes_Check(bytes)) return refuse("items are bytes");
    *items = (Items){(const Item *)PyBytes_AS_STRING(bytes), PyBytes_GET_SIZE(bytes) / (Size)sizeof(Item)};
    for (const Item *item = items->each; item < items->each + items->count; item++) {
        if (!within(item->row, 1, t->rows.size)) return false;
        if (!item->picks || item->picks & ~all_picks(t->width)) return refuse("no such pick");
    }
    return items->count || refuse("a call has items");
}

/* The caller's reference keeps the memory, since a kernel that takes rows runs no Python. */
static bool read_rows(PyObject *array, Slots *rows) {
    Py_buffer view;
    if (PyObject_GetBuffer(array, &view, PyBUF_SIMPLE)) return false;
    *rows = (Slots){view.buf, view.len / (Size)sizeof(int64_t)};
    PyBuffer_Release(&view);
    return true;
}

static bool read_argument(char letter, PyObject *value, Tables **t, void *into) {
    switch (letter) {
    case 'T': return (*t = *(Tables **)into = PyCapsule_GetPointer(value, TABLES));
    case 'P': return (*(Pool **)into = PyCapsule_GetPointer(value, POOL));
    case 'I': return read_items(*t, value, into);
    case 'R': return read_rows(value, into);
    case 'n': return (*(Size *)into = PyNumber_AsSsize_t(value, PyExc_OverflowError)) != -1 || !PyErr_Occurred();
    case 'd': return (*(double *)into = PyFloat_AsDouble(value)) != -1 || !PyErr_Occurred();
    case 'p': return (*(bool *)into = PyObject_IsTrue(value) > 0) || !PyErr_Occurred();
    case 'S': return PyBytes_Check(*(Object *)into = value) || refuse("that must be bytes");
    case 'B':
        return PyBytes_Check(*(Object *)into = value) ||
               (PyMemoryView_Check(value) && PyBuffer_IsContiguous(PyMemoryView_GET_BUFFER(value), 'C')) ||
               refuse("that must be bytes");
    case 'L': return PyList_Check(*(Object *)into = value) || refuse("that must be a list");
    default: return (*(Object *)into = value);
    }
}

bool parse(PyObject *const *args, Size count, const char *letters, ...) {
    Tables *t = NULL;
    Size at = 0;
    va_list places;
    va_start(places, letters);
    while (at < count && letters[at] && read_argument(letters[at], args[at], &t, va_arg(places, void *))) at++;
    va_end(places);
    return (at == count && !letters[at]) || refuse("too many or too few arguments");
}

#define METHOD(name) {#name, (PyCFunction)(void (*)(void))name, METH_FASTCALL, NULL},
static PyMethodDef methods[] = {
    {"bind_tables", bind_tables, METH_O, NULL}, {"bind_pool", bind_pool, METH_VARARGS, NULL}, KERNELS(METHOD){0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_kernels", .m_size = -1, .m_methods = methods};

PyMODINIT_FUNC PyInit__kernels(void) { return PyModule_Create(&definition); }
