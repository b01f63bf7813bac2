/* The bookkeeping of rows and calls. No byte that a device sent is read here. */
#include "tables.h"

#define SHORTEST_S 1e-6

static inline unsigned expert_of(const uint8_t *pick) { return pick[0] | pick[1] << 8; }

static inline const uint8_t *picks_of(const Pool *l, const uint8_t *row) { return row + l->input_bytes + COUNT_BYTES; }

KERNEL(load) {
    Tables *t;
    Pool *l;
    Size head;
    PyObject *data, *bundle;
    double order;
    bool is_reply;
    if (!PARSE("TPnBdOp", &t, &l, &head, &data, &order, &bundle, &is_reply)) return NULL;
    const bool wanted = bundle != Py_None;
    const Size count = length_of(data) / row_bytes(l);
    const uint8_t *bytes = start_of(data);
    if (!fits(t, l) || !within(head, Py_MAX(count, 1), t->rows.size)) return NULL;
    for (Size at = 0; at < count; at++) {
        Py_SETREF(t->rows.data[head + at], Py_NewRef(Py_None)); /* If this fails, the row is no pool's. */
        for (Size pick = 0; pick < l->top_k; pick++) {
            const unsigned expert = expert_of(picks_of(l, bytes + at * row_bytes(l)) + pick * PICK_BYTES);
            if (!within(expert, 1, l->experts)) return NULL;
            l->asked[t->rows.slices[(head + at) * t->width + pick] = l->slice_of[expert]] += wanted;
        }
    }
    for (Size at = 0, row = head; at < count; at++, row++) {
        Py_SETREF(t->rows.data[row], Py_NewRef(data));
        t->rows.offset[row] = at * row_bytes(l);
        t->rows.head[row] = (int32_t)head;
        t->rows.pool[row] = (int32_t)l->number;
        t->rows.order[row] = order;
        move_picks(t, (Item){row, ~(Picks)0}, CLEARED);
        if (wanted) move_picks(t, (Item){row, all_picks(l->top_k)}, OPENED);
        else move_picks(t, (Item){row, all_picks(l->top_k)}, TO_PROVE);
    }
    t->rows.unsummed_rows[head] = t->rows.bundle_rows[head] = (int32_t)count;
    t->rows.is_head[head] = wanted, t->rows.is_reply[head] = is_reply;
    Py_SETREF(t->rows.bundle[head], Py_NewRef(bundle));
    Py_RETURN_NONE;
}

static inline uint8_t *put_u16(uint8_t *at, Size value) {
    at[0] = (uint8_t)value, at[1] = (uint8_t)(value >> 8);
    return at + 2;
}

/* Work is laid out as in shoal.model.experts.work. This has its header, and `end` is where its rows go. */
static PyObject *begin_work(Size rows, Size pieces, Size input_bytes, Size floor, Size wants, uint8_t **end) {
    PyObject *work = PyBytes_FromStringAndSize(NULL, HEADER_BYTES + rows * (input_bytes + COUNT_BYTES) + pieces * PICK_BYTES);
    if (work) *end = put_u16(put_u16(put_u16(put_u16((uint8_t *)PyBytes_AS_STRING(work), rows), pieces), floor), wants);
    return work;
}

static inline uint8_t *put_row(uint8_t *end, const uint8_t *row, Size input_bytes, Picks picks) {
    end = put_u16((uint8_t *)memcpy(end, row, input_bytes) + input_bytes, count_of(picks));
    EACH_PICK(pick, picks) end = (uint8_t *)memcpy(end, row + input_bytes + COUNT_BYTES + pick * PICK_BYTES, PICK_BYTES) + PICK_BYTES;
    return end;
}

static inline const uint8_t *row_at(const Tables *t, Size row) { return start_of(t->rows.data[row]) + t->rows.offset[row]; }

static PyObject *encode(const Tables *t, const Pool *l, Items items, Size pieces, Size wants) {
    uint8_t *end;
    PyObject *work = begin_work(items.count, pieces, l->input_bytes, l->floor, wants, &end);
    if (work) EACH_ITEM(item, items) end = put_row(end, row_at(t, item->row), l->input_bytes, item->picks);
    return work;
}

static Size count_experts(const Tables *t, const Pool *l, Items items) {
    static uint64_t seen_in[1 << 16], serial;
    Size experts = 0;
    serial++;
    EACH_ITEM(item, items) {
        EACH_PICK(pick, item->picks) {
            uint64_t *seen = &seen_in[expert_of(picks_of(l, row_at(t, item->row)) + pick * PICK_BYTES)];
            experts += *seen != serial, *seen = serial;
        }
    }
    return experts;
}

KERNEL(write_work) {
    PyObject *rows, *packed;
    Size size, input_bytes, floor, wants, pieces = 0;
    if (!PARSE("BnnnnS", &rows, &size, &input_bytes, &floor, &wants, &packed) ||
        !within(input_bytes, COUNT_BYTES + PICK_BYTES, Py_MAX(size, 0)))
        return NULL;
    const Picks possible = all_picks(Py_MIN((size - input_bytes - COUNT_BYTES) / PICK_BYTES, MAX_PICKS));
    const Items items = {(const Item *)PyBytes_AS_STRING(packed), PyBytes_GET_SIZE(packed) / (Size)sizeof(Item)};
    const Size slots = length_of(rows) / size;
    EACH_ITEM(item, items) {
        if (!within(item->row, 1, slots) || (item->picks & ~possible && !refuse("no such pick"))) return NULL;
        pieces += count_of(item->picks);
    }
    uint8_t *end;
    PyObject *work = begin_work(items.count, pieces, input_bytes, floor, wants, &end);
    if (work) EACH_ITEM(item, items) end = put_row(end, start_of(rows) + item->row * size, input_bytes, item->picks);
    return work;
}

static inline bool is_call(const Tables *t, Size call, Size seat, int64_t number) {
    return call >= 0 && call < t->calls.size && t->calls.seat[call] == seat && t->calls.number[call] == number;
}

/* A call queues for its device's processor, then for its uplink, and its answer comes a round trip later. */
static void book(Tables *t, const Pool *l, Size call, Size seat, double now) {
    const double cpu_at = later(t->seats.cpu_at[seat], now) + t->calls.compute_s[call];
    const double ready_at = cpu_at - t->calls.overlap_s[call];
    const bool hidden = t->seats.uplink_at[seat] > ready_at;
    t->seats.cpu_at[seat] = t->calls.cpu_done_at[call] = cpu_at;
    t->seats.uplink_at[seat] = later(t->seats.uplink_at[seat], ready_at) + t->calls.send_s[call];
    const double expected_s = t->seats.uplink_at[seat] + t->seats.trip_s[seat] - now;
    const bool is_slower = t->calls.compute_s[call] > t->calls.send_s[call]; /* Then sending is what is hidden. */
    t->calls.expected_s[call] = expected_s;
    t->calls.cpu_share[call] = hidden ? 0 : ((is_slower ? cpu_at : ready_at) - now) / expected_s;
    t->calls.overdue_at[call] = now + expected_s + later(t->seats.slack[seat] * expected_s, l->least_slack_s);
    double *bound = &t->calls.run_overdue_at[call / RUN_SLOTS];
    if (t->calls.overdue_at[call] < *bound) *bound = t->calls.overdue_at[call];
    t->calls.sent_at[call] = t->seats.called_at[seat] = now;

    const Size earlier = t->seats.latest_call[seat];
    if (is_call(t, earlier, seat, t->seats.booked[seat])) t->calls.later_call[earlier] = (int32_t)call;
    t->seats.latest_call[seat] = (int32_t)call;
    t->calls.seat[call] = (int32_t)seat;
    t->calls.number[call] = ++t->seats.booked[seat];
    t->calls.in_flight[call] = (int32_t)(t->seats.booked[seat] - t->seats.answered[seat]);
}

KERNEL(write_call) {
    Tables *t;
    Pool *l;
    Size call, seat, wants, pieces = 0;
    PyObject *work;
    Items items;
    bool is_reply;
    double now;
    if (!PARSE("TPnnnIpd", &t, &l, &call, &seat, &wants, &items, &is_reply, &now) ||
        !within(call, 1, t->calls.size) || !within(seat, 1, t->seats.size))
        return NULL;
    EACH_ITEM(item, items) {
        if (!is_row_of(t, l, item->row) || !within(0, 64 - __builtin_clzll(item->picks), l->top_k)) return NULL;
        pieces += count_of(item->picks);
    }
    if (!within(0, pieces, wants == PROOFS ? l->max_proofs : l->max_pieces)) return NULL;
    work = t->seats.carrier[seat] ? PyBytes_FromString("") : encode(t, l, items, pieces, wants);
    if (!work) return NULL;
    const Size experts = count_experts(t, l, items);

    if (wants == SUMS) EACH_ITEM(item, items) move_picks(t, *item, SUM_ASKED);
    const double proof_s = t->seats.proof_s[seat], expert_s = t->seats.expert_s[seat];
    double compute_s = (experts + (pieces - experts) * l->repeated_expert_cost) * expert_s;
    const double send_s =
        (wants & SUMS ? items.count * t->seats.sum_s[seat] : 0) + (wants & PROOFS ? pieces * proof_s : 0);
    /* Row by row, an expert's weights are read again for each. And only a reply is worth the frames. */
    const double apart_s = pieces * expert_s, overlap_s = fmin(apart_s, send_s) * (1 - 1.0 / Py_MAX(items.count, 1));
    const bool row_by_row = is_reply && wants == SUMS && t->seats.row_by_row[seat] && overlap_s > apart_s - compute_s;
    if (row_by_row) compute_s = apart_s;
    t->calls.compute_s[call] = compute_s, t->calls.send_s[call] = send_s, t->calls.overlap_s[call] = row_by_row * overlap_s;
    t->calls.pieces[call] = (int32_t)pieces, t->calls.wants[call] = (uint8_t)wants, t->calls.fate[call] = OWED;
    book(t, l, call, seat, now);
    l->booked[wants == PROOFS] += later(compute_s, send_s) / later(proof_s, expert_s);
    if (is_reply)
        t->seats.short_until[seat] = t->seats.replies_until[seat] = now + l->short_batch_trips * t->seats.trip_s[seat];
    return TUPLE(work, PyLong_FromSsize_t(pieces), PyLong_FromUnsignedLong((uint32_t)t->calls.number[call]),
                 PyFloat_FromDouble(t->calls.overdue_at[call]), PyBool_FromLong(row_by_row));
}

KERNEL(note_sent) {
    Tables *t;
    Size call, first;
    PyObject *owed, *run;
    double now;
    if (!PARSE("TnOSnd", &t, &call, &owed, &run, &first, &now) || !within(call, 1, t->calls.size)) return NULL;
    t->calls.first[call] = first, t->calls.tick_at[call] = now;
    Py_SETREF(t->calls.owed[call], Py_NewRef(owed));
    Py_SETREF(t->calls.run[call], Py_NewRef(run));
    Py_RETURN_NONE;
}

KERNEL(note_answer) {
    Tables *t;
    Size call;
    double unread_s, now;
    if (!PARSE("Tndd", &t, &call, &unread_s, &now) || !within(call, 1, t->calls.size)) return NULL;
    if (t->calls.wants[call] & SUMS) t->sum_calls[0]++, t->sum_calls[1] += fmin(now - t->calls.tick_at[call], 1);
    now = fmin(later(t->calls.sent_at[call] + t->calls.expected_s[call], now - unread_s), now);
    t->calls.fate[call] = USED;
    Py_SETREF(t->calls.owed[call], Py_NewRef(Py_None));
    const Size seat = t->calls.seat[call];
    if (!within(seat, 1, t->seats.size)) return NULL;
    t->seats.heard_at[seat] = now;
    t->calls.overdue_at[call] = INFINITY;
    t->calls.took_s[call] = later(now - t->calls.sent_at[call], SHORTEST_S);
    int64_t number = t->calls.number[call];
    if (number <= t->seats.answered[seat]) Py_RETURN_FALSE;
    t->seats.answered[seat] = number;

    double uplink_at = now - t->seats.trip_s[seat], cpu_at = uplink_at - t->calls.send_s[call] + t->calls.overlap_s[call];
    if (!t->calls.cpu_share[call]) cpu_at = fmin(cpu_at, t->calls.cpu_done_at[call]);
    while (is_call(t, call = t->calls.later_call[call], seat, ++number)) {
        cpu_at = later(cpu_at, t->calls.sent_at[call]) + t->calls.compute_s[call];
        uplink_at = later(uplink_at, cpu_at - t->calls.overlap_s[call]) + t->calls.send_s[call];
    }
    t->seats.cpu_at[seat] = cpu_at, t->seats.uplink_at[seat] = uplink_at;
    Py_RETURN_TRUE;
}

KERNEL(note_proofs) {
    Tables *t;
    PyObject *terms;
    Items items;
    if (!PARSE("TIL", &t, &items, &terms)) return NULL;
    Size at = 0;
    bool used = false;
    EACH_ITEM(item, items) {
        EACH_PICK(pick, item->picks) {
            PyObject *value = PyList_GetItem(terms, at++);
            const uint64_t term = value ? PyLong_AsUnsignedLongLong(value) : UINT64_MAX;
            if (term == UINT64_MAX && PyErr_Occurred()) return NULL;
            t->rows.terms[item->row * t->width + pick] = term;
        }
        used |= (t->rows.unproved[item->row] & item->picks) != 0;
        move_picks(t, *item, PROVED);
    }
    return PyBool_FromLong(used);
}

KERNEL(note_sums) {
    Tables *t;
    Size call, sum;
    PyObject *parts;
    Items items;
    bool usable;
    if (!PARSE("TnnILp", &t, &call, &sum, &items, &parts, &usable) || !within(call, 1, t->calls.size) ||
        !within(sum, items.count, t->sums.size) || !within(0, items.count, PyList_GET_SIZE(parts)))
        return NULL;
    PyObject *bundles = PyList_New(0);
    bool any_used = false, any_lacking = false;
    for (Size at = 0; bundles && at < items.count; at++, sum++) {
        const Item item = items.each[at];
        const Size head = t->rows.head[item.row];
        PyObject *part = PyList_GET_ITEM(parts, at), *vector;
        Size fingerprint;
        if (!(PyTuple_Check(part) || refuse("a part is a tuple")) || !within(head, 1, t->rows.size) ||
            !parse(PySequence_Fast_ITEMS(part), PyTuple_GET_SIZE(part), "On", &vector, &fingerprint))
            return Py_DECREF(bundles), NULL;
        const Picks *unsummed = &t->rows.unsummed[item.row];
        t->sums.row[sum] = (int32_t)item.row, t->sums.picks[sum] = item.picks;
        t->sums.call[sum] = (int32_t)call, t->sums.fingerprint[sum] = fingerprint;
        if ((t->sums.used[sum] = usable && !(item.picks & ~*unsummed))) {
            Py_SETREF(t->rows.parts[item.row * t->width + __builtin_ctzll(item.picks)], Py_NewRef(vector));
            move_picks(t, item, SUM_USED);
            if (!*unsummed && !--t->rows.unsummed_rows[head] && PyList_Append(bundles, t->rows.bundle[head])) Py_CLEAR(bundles);
        }
        any_used |= t->sums.used[sum];
        any_lacking |= (*unsummed & item.picks) != 0;
    }
    t->calls.unjudged_sums[call] = (int32_t)items.count;
    return TUPLE(bundles, PyBool_FromLong(any_used), PyBool_FromLong(any_lacking));
}
