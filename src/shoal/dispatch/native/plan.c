/* The dispatcher's loops over holders and over pieces. `kernels_python.py` says what each function does, and
 * gives the same. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>

enum { MAX_PICKS = 64, PICK_BYTES = 6, COUNT_BYTES = 2, MAX_EXPERTS = 1 << 16 };

typedef struct {
    double trip_s, sum_s, proof_s, expert_s, cpu_at, uplink_at, short_until, handicap_s, room_s;
} Entry;

/* A `Lineup`, with the table that its seats point into. */
typedef struct {
    Entry *table;
    const int32_t *seats, *by_size;
    const double *idle_s;
    const uint8_t *holds;
    Py_ssize_t count, slices;
    double short_units, long_units, least_unit_s, proof_batch_s, queue_weight;
} Lineup;

typedef struct {
    int count;
    Py_ssize_t slice[MAX_PICKS];
    uint64_t wanted;
} Picks;

typedef struct {
    Py_ssize_t holder;
    uint64_t picks;
} Share;

static Share *candidates;
static Py_ssize_t candidates_room;
static PyObject *data_name, *unproved_name, *terms_name;

static inline double later(double a, double b) { return a > b ? a : b; }
static inline int count_of(uint64_t picks) { return __builtin_popcountll(picks); }
static inline Entry *entry_of(const Lineup *lineup, Py_ssize_t holder) {
    return lineup->table + lineup->seats[holder];
}

static inline double queue_s(const Entry *entry, double now) {
    return later(entry->cpu_at, entry->uplink_at) - now;
}

static inline double batch_s(const Lineup *lineup, const Entry *entry, double now) {
    double unit_s = later(entry->trip_s + entry->proof_s + entry->expert_s, lineup->least_unit_s);
    return fmin(unit_s * (now < entry->short_until ? lineup->short_units : lineup->long_units),
                lineup->proof_batch_s);
}

/* A call is computed whole before any of it is sent, so a row that joins one also puts off its upload. */
static inline double sent_from(const Entry *entry, int pieces, double now) {
    if (entry->room_s) return entry->uplink_at + pieces * entry->expert_s;
    return later(later(entry->cpu_at, now) + pieces * entry->expert_s, entry->uplink_at);
}

static inline double finish_s(const Lineup *lineup, const Entry *entry, int pieces, double now) {
    double before_s = sent_from(entry, pieces, now) - now;
    double passed_on_s = lineup->queue_weight * (before_s - pieces * entry->expert_s);
    return before_s + passed_on_s + entry->sum_s + entry->trip_s + entry->handicap_s;
}

static inline uint64_t held_picks(const Lineup *lineup, Py_ssize_t holder, const Picks *picks) {
    const uint8_t *holds = lineup->holds + holder * lineup->slices;
    uint64_t held = 0;
    for (int pick = 0; pick < picks->count; pick++)
        held |= (uint64_t)(holds[picks->slice[pick]] != 0) << pick;
    return held & picks->wanted;
}

static int fail(const char *message) {
    if (!PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, message);
    return 0;
}

static int read_lineup(PyObject *tuple, Lineup *lineup) {
    if (!PyTuple_Check(tuple) || PyTuple_GET_SIZE(tuple) != 11) return fail("not a lineup");
    PyObject **fields = &PyTuple_GET_ITEM(tuple, 0);
    for (int field = 0; field < 5; field++)
        if (!PyByteArray_Check(fields[field])) return fail("a lineup's arrays are bytearrays");
    lineup->table = (Entry *)PyByteArray_AS_STRING(fields[0]);
    lineup->seats = (const int32_t *)PyByteArray_AS_STRING(fields[1]);
    lineup->idle_s = (const double *)PyByteArray_AS_STRING(fields[2]);
    lineup->holds = (const uint8_t *)PyByteArray_AS_STRING(fields[3]);
    lineup->by_size = (const int32_t *)PyByteArray_AS_STRING(fields[4]);
    lineup->slices = PyLong_AsSsize_t(fields[5]);
    lineup->short_units = PyFloat_AsDouble(fields[6]);
    lineup->long_units = PyFloat_AsDouble(fields[7]);
    lineup->least_unit_s = PyFloat_AsDouble(fields[8]);
    lineup->proof_batch_s = PyFloat_AsDouble(fields[9]);
    lineup->queue_weight = PyFloat_AsDouble(fields[10]);
    Py_ssize_t count = lineup->count = PyByteArray_GET_SIZE(fields[1]) / sizeof(int32_t);
    if (PyErr_Occurred() || PyByteArray_GET_SIZE(fields[2]) != count * (Py_ssize_t)sizeof(double) ||
        PyByteArray_GET_SIZE(fields[3]) != count * lineup->slices ||
        PyByteArray_GET_SIZE(fields[4]) != PyByteArray_GET_SIZE(fields[1]))
        return fail("a lineup's arrays differ in length");
    if (count > candidates_room) {
        Share *grown = PyMem_Realloc(candidates, count * sizeof(Share));
        if (!grown) return PyErr_NoMemory() != NULL;
        candidates = grown;
        candidates_room = count;
    }
    return 1;
}

static int read_picks(PyObject *slices, PyObject *wanted, const Lineup *lineup, Picks *picks) {
    if (!PyList_Check(slices) || PyList_GET_SIZE(slices) > MAX_PICKS) return fail("not a row's slices");
    picks->count = (int)PyList_GET_SIZE(slices);
    for (int pick = 0; pick < picks->count; pick++) {
        picks->slice[pick] = PyLong_AsSsize_t(PyList_GET_ITEM(slices, pick));
        if (picks->slice[pick] < 0 || picks->slice[pick] >= lineup->slices) return fail("no such slice");
    }
    picks->wanted = PyLong_AsUnsignedLongLong(wanted);
    if (picks->count < MAX_PICKS && picks->wanted >> picks->count) return fail("no such pick");
    return !PyErr_Occurred();
}

/* (first, picks). It takes over the reference to `first`. */
static PyObject *pair(PyObject *first, uint64_t picks) {
    PyObject *second = PyLong_FromUnsignedLongLong(picks);
    PyObject *both = first && second ? PyTuple_Pack(2, first, second) : NULL;
    Py_XDECREF(first);
    Py_XDECREF(second);
    return both;
}

/* Books the shares in the table, so that the next row sees them, and lists them. */
static PyObject *book(const Lineup *lineup, const Share *shares, const double *rooms_s, int count,
                      double now) {
    PyObject *list = PyList_New(count);
    for (int at = 0; list && at < count; at++) {
        Entry *entry = entry_of(lineup, shares[at].holder);
        int pieces = count_of(shares[at].picks);
        entry->uplink_at = sent_from(entry, pieces, now) + entry->sum_s;
        entry->cpu_at = later(entry->cpu_at, now) + pieces * entry->expert_s;
        entry->room_s = rooms_s[at];
        PyObject *share = pair(PyLong_FromSsize_t(shares[at].holder), shares[at].picks);
        if (share) PyList_SET_ITEM(list, at, share);
        else Py_CLEAR(list);
    }
    return list;
}

static int add_share(Share *shares, int count, Py_ssize_t holder, uint64_t picks) {
    int at = 0;
    while (at < count && shares[at].holder != holder) at++;
    shares[at] = (Share){holder, at < count ? shares[at].picks | picks : picks};
    return at < count ? count : count + 1;
}

static PyObject *cover(PyObject *module, PyObject *const *args, Py_ssize_t nargs) {
    Lineup lineup;
    Picks picks;
    if (nargs != 8) return PyErr_Format(PyExc_TypeError, "cover takes 8 arguments");
    if (!read_lineup(args[0], &lineup) || !read_picks(args[1], args[2], &lineup, &picks)) return NULL;
    long avoided_seat = PyLong_AsLong(args[3]);
    double stretch = PyFloat_AsDouble(args[4]), longest_queue_s = PyFloat_AsDouble(args[5]);
    double call_cost_s = PyFloat_AsDouble(args[6]), now = PyFloat_AsDouble(args[7]);
    if (PyErr_Occurred()) return NULL;

    double earliest_s[MAX_PICKS], deadline_s = INFINITY;
    Py_ssize_t earliest[MAX_PICKS], found = 0;
    int pieces[MAX_PICKS];
    for (int pick = 0; pick < picks.count; pick++) {
        earliest_s[pick] = picks.wanted >> pick & 1 ? INFINITY : 0;
        pieces[pick] = 0;
        for (int other = 0; other < picks.count; other++)
            pieces[pick] += picks.slice[other] == picks.slice[pick] && picks.wanted >> other & 1;
    }
    for (Py_ssize_t holder = 0; holder < lineup.count && lineup.idle_s[holder] <= deadline_s; holder++) {
        uint64_t held = held_picks(&lineup, holder, &picks);
        if (!held || lineup.seats[holder] == avoided_seat) continue;
        const Entry *entry = entry_of(&lineup, holder);
        if (isinf(entry->handicap_s) || queue_s(entry, now) > longest_queue_s) continue;
        candidates[found++] = (Share){holder, held};
        int improved = 0;
        for (uint64_t rest = held; rest; rest &= rest - 1) {
            int pick = __builtin_ctzll(rest);
            double takes_s = finish_s(&lineup, entry, pieces[pick], now);
            if (takes_s < earliest_s[pick]) earliest_s[pick] = takes_s, earliest[pick] = holder, improved = 1;
        }
        if (improved) {
            deadline_s = 0;
            for (int pick = 0; pick < picks.count; pick++)
                deadline_s = later(deadline_s, stretch * earliest_s[pick]);
        }
    }
    if (isinf(deadline_s)) return PyList_New(0);

    Share shares[MAX_PICKS];
    double rooms_s[MAX_PICKS];
    int count = 0;
    for (uint64_t left = picks.wanted; left;) {
        Share *best = NULL;
        int most = 0;
        double best_s = INFINITY;
        for (Share *candidate = candidates; candidate < candidates + found; candidate++) {
            int fit = count_of(candidate->picks & left);
            if (!fit || fit < most) continue;
            const Entry *entry = entry_of(&lineup, candidate->holder);
            while (fit && finish_s(&lineup, entry, fit, now) > deadline_s) fit--;
            double takes_s = finish_s(&lineup, entry, fit, now) + (entry->room_s ? 0 : call_cost_s);
            if (fit > most || (fit && fit == most && takes_s < best_s))
                best = candidate, most = fit, best_s = takes_s;
        }
        uint64_t taken = left & -left;
        Py_ssize_t holder = earliest[__builtin_ctzll(left)];
        if (best) {
            uint64_t rest = taken = best->picks & left;
            while (most--) rest &= rest - 1;
            taken ^= rest, holder = best->holder, best->picks = 0;
        }
        count = add_share(shares, count, holder, taken);
        left &= ~taken;
    }
    for (int at = 0; at < count; at++) rooms_s[at] = -1;
    return book(&lineup, shares, rooms_s, count, now);
}

static PyObject *fill(PyObject *module, PyObject *const *args, Py_ssize_t nargs) {
    Lineup lineup;
    Picks picks;
    if (nargs != 4) return PyErr_Format(PyExc_TypeError, "fill takes 4 arguments");
    if (!read_lineup(args[0], &lineup) || !read_picks(args[1], args[2], &lineup, &picks)) return NULL;
    double now = PyFloat_AsDouble(args[3]);
    if (PyErr_Occurred()) return NULL;

    Py_ssize_t found = 0;
    uint64_t reachable = 0;
    for (Py_ssize_t holder = 0; holder < lineup.count; holder++) {
        const Entry *entry = entry_of(&lineup, holder);
        if (entry->handicap_s || entry->room_s < 0) continue;
        if (!entry->room_s && queue_s(entry, now) >= batch_s(&lineup, entry, now) / 2) continue;
        uint64_t held = held_picks(&lineup, holder, &picks);
        candidates[found] = (Share){holder, held};
        found += held != 0;
        reachable |= held;
        if (held == picks.wanted && entry->room_s > 0 && now >= entry->short_until)
            break; /* None is better. */
    }
    if (reachable != picks.wanted) return PyList_New(0);

    Share shares[MAX_PICKS];
    double rooms_s[MAX_PICKS];
    int count = 0;
    for (uint64_t left = picks.wanted; left; left &= ~shares[count++].picks) {
        int best = 0;
        for (Share *candidate = candidates; candidate < candidates + found; candidate++) {
            int merit = 4 * count_of(candidate->picks & left);
            if (!merit || merit + 3 < best) continue;
            const Entry *entry = entry_of(&lineup, candidate->holder);
            merit += 2 * (entry->room_s > 0) + (now >= entry->short_until);
            if (merit > best || (merit == best && now < entry->short_until))
                best = merit, shares[count] = (Share){candidate->holder, candidate->picks & left};
        }
        Entry *entry = entry_of(&lineup, shares[count].holder);
        double takes_s = later(entry->sum_s, count_of(shares[count].picks) * entry->expert_s);
        double room_s = (entry->room_s ? entry->room_s : batch_s(&lineup, entry, now)) - takes_s;
        rooms_s[count] = room_s > takes_s / 2 ? room_s : -1;
    }
    return book(&lineup, shares, rooms_s, count, now);
}

static PyObject *first_free(PyObject *module, PyObject *const *args, Py_ssize_t nargs) {
    Lineup lineup;
    if (nargs != 5) return PyErr_Format(PyExc_TypeError, "first_free takes 5 arguments");
    if (!read_lineup(args[0], &lineup)) return NULL;
    Py_ssize_t slice = PyLong_AsSsize_t(args[1]), among = PyLong_AsSsize_t(args[2]);
    double most_handicap_s = PyFloat_AsDouble(args[3]), now = PyFloat_AsDouble(args[4]);
    if (PyErr_Occurred()) return NULL;
    if (slice < 0 || slice >= lineup.slices) return PyErr_Format(PyExc_ValueError, "no such slice");
    for (Py_ssize_t at = 0; at < among && at < lineup.count; at++) {
        Py_ssize_t holder = lineup.by_size[at];
        if (!lineup.holds[holder * lineup.slices + slice]) continue;
        const Entry *entry = entry_of(&lineup, holder);
        double its_batch_s = now < entry->short_until ? batch_s(&lineup, entry, now) : lineup.proof_batch_s;
        if (entry->handicap_s <= most_handicap_s && queue_s(entry, now) < its_batch_s / 2)
            return PyLong_FromSsize_t(holder);
    }
    return PyLong_FromLong(-1);
}

/* Reads one (row, picks) pair: the row's bytes, which the caller must release, and the mask. */
static PyObject *read_item(PyObject *item, Py_ssize_t input_bytes, uint64_t *picks) {
    if (!PyTuple_Check(item) || PyTuple_GET_SIZE(item) != 2)
        return PyErr_Format(PyExc_TypeError, "not an item");
    *picks = PyLong_AsUnsignedLongLong(PyTuple_GET_ITEM(item, 1));
    PyObject *data = PyErr_Occurred() ? NULL : PyObject_GetAttr(PyTuple_GET_ITEM(item, 0), data_name);
    if (!data) return NULL;
    Py_ssize_t needed = input_bytes + COUNT_BYTES + PICK_BYTES * (*picks ? 64 - __builtin_clzll(*picks) : 0);
    if (PyBytes_Check(data) && PyBytes_GET_SIZE(data) >= needed) return data;
    Py_DECREF(data);
    return PyErr_Format(PyExc_ValueError, "a row lacks one of its picks");
}

static PyObject *encode(PyObject *module, PyObject *const *args, Py_ssize_t nargs) {
    static uint64_t seen_in[MAX_EXPERTS], calls;
    if (nargs != 3 || !PyList_Check(args[0]))
        return PyErr_Format(PyExc_TypeError, "encode takes a list and 2 more");
    Py_ssize_t input_bytes = PyLong_AsSsize_t(args[1]), items = PyList_GET_SIZE(args[0]);
    Py_ssize_t rows = 0, pieces = 0, experts = 0;
    if (input_bytes < 0) return fail("a size is not negative"), NULL;
    PyObject *work =
        PyBytes_FromStringAndSize(NULL, items * (input_bytes + COUNT_BYTES + MAX_PICKS * PICK_BYTES));
    if (!work) return NULL;
    uint8_t *start = (uint8_t *)PyBytes_AS_STRING(work), *end = start, *count = NULL;
    PyObject *last_row = NULL;
    calls++;
    for (Py_ssize_t at = 0; at < items; at++) {
        uint64_t picks = 0;
        PyObject *item = PyList_GET_ITEM(args[0], at), *data = read_item(item, input_bytes, &picks);
        if (!data) return Py_DECREF(work), NULL;
        const uint8_t *row = (const uint8_t *)PyBytes_AS_STRING(data);
        if (args[2] != Py_True || PyTuple_GET_ITEM(item, 0) != last_row ||
            *count + count_of(picks) > MAX_PICKS) {
            count = (uint8_t *)memcpy(end, row, input_bytes) + input_bytes;
            end = (uint8_t *)memset(count, 0, COUNT_BYTES) + COUNT_BYTES;
            last_row = PyTuple_GET_ITEM(item, 0), rows++;
        }
        *count += count_of(picks);
        for (; picks; picks &= picks - 1, end += PICK_BYTES, pieces++) {
            memcpy(end, row + input_bytes + COUNT_BYTES + PICK_BYTES * __builtin_ctzll(picks), PICK_BYTES);
            uint64_t *seen = &seen_in[end[0] | end[1] << 8];
            experts += *seen != calls, *seen = calls;
        }
        Py_DECREF(data);
    }
    return _PyBytes_Resize(&work, end - start) ? NULL : Py_BuildValue("Nnnn", work, rows, pieces, experts);
}

static PyObject *enqueue(PyObject *module, PyObject *const *args, Py_ssize_t nargs) {
    if (nargs != 6 || !PyList_Check(args[0]) || !PyList_Check(args[1]))
        return PyErr_Format(PyExc_TypeError, "enqueue takes two lists and 4 more arguments");
    Lineup sizes = {.slices = Py_MIN(PyList_GET_SIZE(args[0]), PyList_GET_SIZE(args[1]))};
    Picks picks;
    if (!read_picks(args[3], args[4], &sizes, &picks)) return NULL;
    double order = PyFloat_AsDouble(args[5]);
    if (PyErr_Occurred()) return NULL;
    for (uint64_t rest = picks.wanted; rest; rest &= rest - 1) {
        Py_ssize_t slice = picks.slice[__builtin_ctzll(rest)];
        PyObject *queue = PyList_GET_ITEM(args[0], slice), *orders = PyList_GET_ITEM(args[1], slice);
        if (!PyList_Check(queue) || !PyByteArray_Check(orders)) return fail("not a queue"), NULL;
        Py_ssize_t length = PyByteArray_GET_SIZE(orders) / sizeof(double), low = 0, high = length;
        if (PyByteArray_Resize(orders, (length + 1) * sizeof(double))) return NULL;
        double *sorted = (double *)PyByteArray_AS_STRING(orders);
        while (low < high) {
            Py_ssize_t middle = (low + high) / 2;
            if (order < sorted[middle]) high = middle;
            else low = middle + 1;
        }
        memmove(sorted + low + 1, sorted + low, (length - low) * sizeof(double));
        sorted[low] = order;
        PyObject *item = pair(Py_NewRef(args[2]), rest & -rest);
        int failed = !item || PyList_Insert(queue, low, item);
        Py_XDECREF(item);
        if (failed) return NULL;
    }
    Py_RETURN_NONE;
}

/* Returns 1 if the term is the row's last, 0 if it is new, 2 if it was known, and -1 on an error. */
static int add_term(PyObject *item, PyObject *term) {
    if (!PyTuple_Check(item) || PyTuple_GET_SIZE(item) != 2) return fail("not an item"), -1;
    PyObject *row = PyTuple_GET_ITEM(item, 0), *mask = PyObject_GetAttr(row, unproved_name);
    if (!mask) return -1;
    uint64_t unproved = PyLong_AsUnsignedLongLong(mask),
             pick = PyLong_AsUnsignedLongLong(PyTuple_GET_ITEM(item, 1));
    Py_DECREF(mask);
    if (PyErr_Occurred()) return -1;
    if (!(unproved & pick)) return 2;
    PyObject *terms = PyObject_GetAttr(row, terms_name);
    int failed = !terms || PyList_SetItem(terms, __builtin_ctzll(pick), Py_NewRef(term));
    Py_XDECREF(terms);
    mask = failed ? NULL : PyLong_FromUnsignedLongLong(unproved & ~pick);
    failed = !mask || PyObject_SetAttr(row, unproved_name, mask);
    Py_XDECREF(mask);
    return failed ? -1 : unproved == pick;
}

static PyObject *add_terms(PyObject *module, PyObject *const *args, Py_ssize_t nargs) {
    if (nargs != 2 || !PyList_Check(args[0]) || !PyList_Check(args[1]) ||
        PyList_GET_SIZE(args[0]) != PyList_GET_SIZE(args[1]))
        return PyErr_Format(PyExc_TypeError, "add_terms takes two lists of one length");
    PyObject *proved = PyList_New(0), *used = Py_False;
    for (Py_ssize_t at = 0; proved && at < PyList_GET_SIZE(args[0]); at++) {
        PyObject *item = PyList_GET_ITEM(args[0], at);
        int outcome = add_term(item, PyList_GET_ITEM(args[1], at));
        if (outcome != 2) used = Py_True;
        if (outcome < 0 || (outcome == 1 && PyList_Append(proved, PyTuple_GET_ITEM(item, 0))))
            Py_CLEAR(proved);
    }
    return proved ? Py_BuildValue("ON", used, proved) : NULL;
}

static PyMethodDef methods[] = {
    {"cover", (PyCFunction)(void (*)(void))cover, METH_FASTCALL, NULL},
    {"fill", (PyCFunction)(void (*)(void))fill, METH_FASTCALL, NULL},
    {"first_free", (PyCFunction)(void (*)(void))first_free, METH_FASTCALL, NULL},
    {"encode", (PyCFunction)(void (*)(void))encode, METH_FASTCALL, NULL},
    {"enqueue", (PyCFunction)(void (*)(void))enqueue, METH_FASTCALL, NULL},
    {"add_terms", (PyCFunction)(void (*)(void))add_terms, METH_FASTCALL, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_plan_kernels", NULL, -1, methods};

PyMODINIT_FUNC PyInit__plan_kernels(void) {
    data_name = PyUnicode_InternFromString("data");
    unproved_name = PyUnicode_InternFromString("unproved");
    terms_name = PyUnicode_InternFromString("terms");
    return data_name && unproved_name && terms_name ? PyModule_Create(&definition) : NULL;
}
