/* Moves of rows, and the scans that find the rows, sums and calls whose turn has come. */
#include "tables.h"

#define P (((uint64_t)1 << 61) - 1) /* As in shoal.model.experts.proof. */

KERNEL(move) {
    Tables *t;
    Items items;
    Size which;
    if (!PARSE("TIn", &t, &items, &which) || !within(which, 1, MOVE_COUNT)) return NULL;
    EACH_ITEM(item, items) move_picks(t, *item, (Move)which);
    Py_RETURN_NONE;
}

KERNEL(move_rows) {
    Tables *t;
    Size first, count, which;
    if (!PARSE("Tnnn", &t, &first, &count, &which) || !within(first, count, t->rows.size) ||
        !within(which, 1, MOVE_COUNT))
        return NULL;
    for (Size row = first; row < first + count; row++) move_picks(t, (Item){row, all_picks(t->width)}, (Move)which);
    Py_RETURN_NONE;
}

KERNEL(take_parts) {
    Tables *t;
    Size head, count;
    if (!PARSE("Tnn", &t, &head, &count) || !within(head, count, t->rows.size)) return NULL;
    PyObject *rows = PyList_New(count);
    for (Size at = 0; rows && at < count; at++) {
        Object *parts = t->rows.parts + (head + at) * t->width;
        Size found = 0;
        for (Object *part = parts; part < parts + t->width; part++) found += *part != Py_None;
        PyObject *its = PyList_New(found);
        if (!its) return Py_DECREF(rows), NULL;
        PyList_SET_ITEM(rows, at, its);
        for (Object *part = parts + t->width; part-- > parts;)
            if (*part != Py_None) PyList_SET_ITEM(its, --found, *part), *part = Py_NewRef(Py_None);
    }
    return rows;
}

KERNEL(judge_sums) {
    Tables *t;
    if (!PARSE("T", &t)) return NULL;
    PyObject *wrong = PyList_New(0);
    EACH_SET(sum, t->sums.taken, wrong ? t->sums.size : 0) {
        const Item item = {t->sums.row[sum], t->sums.picks[sum]};
        const Size call = t->sums.call[sum];
        if (!within(item.row, 1, t->rows.size) || !within(call, 1, t->calls.size)) return Py_DECREF(wrong), NULL;
        if (t->rows.unproved[item.row] & item.picks) continue;
        uint64_t total = 0;
        EACH_PICK(pick, item.picks & all_picks(t->width)) total = (total + t->rows.terms[item.row * t->width + pick]) % P;
        if (total != t->sums.fingerprint[sum]) {
            const unsigned long long used = t->sums.used[sum] ? item.picks : 0;
            if (!append(wrong, Py_BuildValue("nnK", call, (Size)item.row, used))) return Py_DECREF(wrong), NULL;
        } else if (t->sums.used[sum]) {
            move_picks(t, item, SUM_RIGHT);
        }
        t->sums.taken[sum] = false, t->calls.unjudged_sums[call]--;
    }
    return wrong;
}

KERNEL(take_checked) {
    Tables *t;
    if (!PARSE("T", &t)) return NULL;
    PyObject *bundles = PyList_New(0);
    EACH_SET(head, t->rows.is_head, bundles ? t->rows.size : 0) {
        const Size count = t->rows.bundle_rows[head];
        if (!within(head, count, t->rows.size)) return Py_DECREF(bundles), NULL;
        Size checked = 0;
        while (checked < count && !t->rows.unchecked[head + checked]) checked++;
        if (checked < count) continue;
        if (PyList_Append(bundles, t->rows.bundle[head])) return Py_DECREF(bundles), NULL;
        t->rows.is_head[head] = false;
        Py_SETREF(t->rows.bundle[head], Py_NewRef(Py_None));
    }
    return bundles;
}

/* Neighbours that wait for the same, as a prompt's rows do, are sorted as one. */
typedef struct {
    double order;
    int32_t pool, first, count;
} Turn;

static int by_turn(const void *first, const void *second) {
    const Turn *a = first, *b = second;
    if (a->pool != b->pool) return a->pool < b->pool ? -1 : 1;
    return a->order < b->order ? -1 : a->order > b->order ? 1 : a->first - b->first;
}

static PyObject *first_rows(const Turn *turn, Size count) {
    PyObject *rows = PyBytes_FromStringAndSize(NULL, count * (Size)sizeof(int64_t));
    for (Size at = 0; rows && at < count; turn++)
        for (Size row = turn->first; row < turn->first + turn->count && at < count; row++)
            ((int64_t *)PyBytes_AS_STRING(rows))[at++] = row;
    return rows;
}

static PyObject *list_by_pool(Turn *turns, Size count, Size most) {
    Size sorted = 1;
    while (sorted < count && by_turn(turns + sorted - 1, turns + sorted) < 0) sorted++;
    if (sorted < count) qsort(turns, count, sizeof(Turn), by_turn);
    PyObject *pools = PyList_New(0);
    for (Size first = 0, end = 0; pools && first < count; first = end) {
        Size waiting = 0;
        while (end < count && turns[end].pool == turns[first].pool) waiting += turns[end++].count;
        PyObject *rows = first_rows(turns + first, Py_MIN(waiting, most));
        if (!append(pools, TUPLE(PyLong_FromLong(turns[first].pool), rows, PyLong_FromSsize_t(waiting)))) Py_CLEAR(pools);
    }
    return pools;
}

KERNEL(find_waiting) {
    enum { REPLY_SUMS, PROMPT_SUMS, ANY_PROOFS };
    Tables *t;
    Size kind, most, count = 0;
    if (!PARSE("Tnn", &t, &kind, &most) || !within(0, most, PY_SSIZE_T_MAX)) return NULL;
    const Picks *waits = kind == ANY_PROOFS ? t->rows.queued : t->rows.unplaced;
    const Size size = t->rows.size;
    Turn *turns = PyMem_Malloc(size * sizeof(Turn));
    if (!turns) return PyErr_NoMemory();
    for (Size row = 0; row < size;) {
        Picks any = 0;
        if (row % RUN_SLOTS == 0 && row + RUN_SLOTS <= size) {
            for (Size at = 0; at < RUN_SLOTS; at++) any |= waits[row + at];
            if (!any && (row += RUN_SLOTS)) continue;
        }
        const Size first = row++, head = waits[first] ? t->rows.head[first] : 0;
        if (!waits[first] || !within(head, 1, size)) continue;
        if (kind != ANY_PROOFS && t->rows.is_reply[head] != (kind == REPLY_SUMS)) {
            while (row < size && t->rows.head[row] == head) row++;
            continue;
        }
        const double order = t->rows.order[first];
        const int32_t pool = t->rows.pool[first];
        while (row < size && waits[row] && t->rows.head[row] == head && t->rows.order[row] == order && t->rows.pool[row] == pool)
            row++;
        turns[count++] = (Turn){order, pool, (int32_t)first, (int32_t)(row - first)};
    }
    PyObject *pools = PyErr_Occurred() ? NULL : list_by_pool(turns, count, most);
    PyMem_Free(turns);
    return pools;
}

/* Raises the lowest of the runs' bounds until it is exact. */
static double soonest_overdue_at(Tables *t) {
    double *bounds = t->calls.run_overdue_at;
    while (t->calls.size) {
        Size run = 0;
        for (Size other = 1; other * RUN_SLOTS < t->calls.size; other++)
            if (bounds[other] < bounds[run]) run = other;
        double soonest_at = INFINITY;
        for (Size call = run * RUN_SLOTS; call < run_end(run, t->calls.size); call++)
            if (t->calls.overdue_at[call] < soonest_at) soonest_at = t->calls.overdue_at[call];
        if (!(bounds[run] < soonest_at)) return soonest_at;
        bounds[run] = soonest_at;
    }
    return INFINITY;
}

KERNEL(take_overdue) {
    Tables *t;
    double by;
    if (!PARSE("Td", &t, &by)) return NULL;
    const double soonest_at = soonest_overdue_at(t);
    PyObject *overdue = PyList_New(0);
    for (Size run = 0; overdue && soonest_at <= by && run * RUN_SLOTS < t->calls.size; run++) {
        if (t->calls.run_overdue_at[run] > by) continue;
        for (Size call = run * RUN_SLOTS; call < run_end(run, t->calls.size); call++) {
            if (t->calls.overdue_at[call] > by) continue;
            if (PyList_Append(overdue, t->calls.owed[call])) return Py_DECREF(overdue), NULL;
            t->calls.overdue_at[call] = INFINITY;
        }
    }
    return TUPLE(overdue, PyFloat_FromDouble(soonest_at));
}
