/* The scans that find holders for rows' sums. */
#include "plan.h"

/* A bundle in another's call would hold that one up for all its rows. Only next door is that worth it. */
static inline bool may_share(const Plan *p, Size holder, int32_t party, int32_t other) {
    return party == other || SEAT(next_door, holder);
}

static inline bool joins_a_call(const Plan *p, Size holder) {
    return SEAT(planned, holder) && may_share(p, holder, p->party, SEAT(party, holder));
}

/* If a call is computed whole before any of it is sent, a row that joins it also puts off its upload. */
static inline double sent_from(const Plan *p, Size holder, int pieces) {
    const double compute_s = pieces * SEAT(expert_s, holder);
    const bool is_whole = !(p->for_replies && SEAT(row_by_row, holder));
    if (is_whole && joins_a_call(p, holder)) return SEAT(uplink_at, holder) + compute_s;
    return later(later(SEAT(cpu_at, holder), p->now) + compute_s, SEAT(uplink_at, holder));
}

/* Next door, time goes on reading weights, which a holder does once for all the rows of a call. */
static inline bool joins_freely(const Plan *p, Size holder) {
    return SEAT(next_door, holder) && SEAT(planned, holder) && SEAT(planned, holder) + p->l->top_k <= p->l->max_pieces;
}

static inline double finish_s(const Plan *p, Size holder, int pieces) {
    if (joins_freely(p, holder)) return 0;
    const double before_s = sent_from(p, holder, pieces) - p->now;
    const double passed_on_s = p->queue_weight * (before_s - pieces * SEAT(expert_s, holder));
    return before_s + passed_on_s + SEAT(sum_s, holder) + SEAT(trip_s, holder) + SEAT(handicap_s, holder);
}

static inline Picks picks_in(const Plan *p, const bool *slices) {
    Picks found = 0;
    for (Size pick = 0; pick < p->l->top_k; pick++) found |= (Picks)slices[p->slices[pick]] << pick;
    return found;
}

/* Books a share for now, so that the next row sees it. */
static void give(Plan *p, Size holder, Item item) {
    const int pieces = count_of(item.picks);
    p->shares[p->count] = (Share){holder, p->count, item, SEAT(cpu_at, holder), SEAT(uplink_at, holder), p->party};
    p->count++, p->farthest = Py_MAX(p->farthest, holder);
    SEAT(uplink_at, holder) = sent_from(p, holder, pieces) + SEAT(sum_s, holder);
    SEAT(cpu_at, holder) = later(SEAT(cpu_at, holder), p->now) + pieces * SEAT(expert_s, holder);
    SEAT(planned, holder) += pieces, SEAT(party, holder) = p->party;
}

static inline int bundle_rows(const Tables *t, int64_t row) {
    const Size head = t->rows.head[row];
    return head >= 0 && head < t->rows.size ? Py_MAX(t->rows.bundle_rows[head], 1) : 1;
}

static bool cover_row(Plan *p, Item item) {
    const Pool *l = p->l;
    /* A bundle waits only for its slowest row, so a wait counts for less the more rows it has. */
    const double rows = bundle_rows(p->t, item.row), longest_s = l->longest_queue_units * l->unit_s;
    p->party = rows > 1 && p->for_replies ? p->t->rows.head[item.row] + 1 : 0;
    p->queue_weight = (p->party ? l->bundle_queue_weight : l->queue_weight) / rows;
    const double call_cost_s = rows * (p->party ? l->bundle_call_cost_rows : l->call_cost_rows) * l->reply_s;
    const double stretch = p->party ? l->bundle_stretch : l->deadline_stretch;
    double earliest_s[MAX_PICKS], latest_s = INFINITY, deadline_s = INFINITY;
    Size earliest[MAX_PICKS], found = 0;
    int pieces[MAX_PICKS]; /* That share the pick's slice. */
    EACH_PICK(pick, item.picks) {
        earliest_s[pick] = INFINITY, pieces[pick] = 0;
        for (Size other = 0; other < l->top_k; other++)
            pieces[pick] += p->slices[other] == p->slices[pick] && item.picks >> other & 1;
    }
    for (Size holder = 0; holder < l->holder_count && l->idle_s[holder] <= deadline_s; holder++) {
        const Picks held = picks_in(p, held_by(p, holder)) & item.picks;
        if (!held || l->seats[holder] == p->avoided_seat) continue;
        if (isinf(SEAT(handicap_s, holder)) || (queue_s(p, holder) > longest_s && !joins_freely(p, holder))) continue;
        p->candidates[found++] = (Candidate){holder, held};
        if (finish_s(p, holder, 1) >= latest_s) continue;
        EACH_PICK(pick, held) {
            const double takes_s = finish_s(p, holder, pieces[pick]);
            if (takes_s < earliest_s[pick]) earliest_s[pick] = takes_s, earliest[pick] = holder;
        }
        latest_s = 0;
        EACH_PICK(pick, item.picks) latest_s = later(latest_s, earliest_s[pick]);
        deadline_s = stretch * latest_s;
    }
    if (isinf(deadline_s)) return false;

    Candidate chosen[MAX_PICKS];
    int count = 0;
    for (Picks left = item.picks; left;) {
        Candidate *best = NULL, next = {earliest[__builtin_ctzll(left)], left & -left};
        int most = 1, at = 0;
        double best_s = INFINITY;
        for (Candidate *each = p->candidates; each < p->candidates + found; each++) {
            int fit = count_of(each->picks & left);
            while (fit >= most && finish_s(p, each->holder, fit) > deadline_s) fit--;
            if (fit < most) continue;
            const double takes_s = finish_s(p, each->holder, fit) + (joins_a_call(p, each->holder) ? 0 : call_cost_s);
            if (fit > most || takes_s < best_s) best = each, most = fit, best_s = takes_s;
        }
        if (best) {
            Picks beyond = best->picks & left;
            while (most--) beyond &= beyond - 1;
            next = (Candidate){best->holder, (best->picks & left) ^ beyond};
            best->picks = 0;
        }
        while (at < count && chosen[at].holder != next.holder) at++;
        if (at < count) chosen[at].picks |= next.picks;
        else chosen[count++] = next;
        left ^= next.picks;
    }
    for (int at = 0; at < count; at++) give(p, chosen[at].holder, (Item){item.row, chosen[at].picks});
    return true;
}

/* Whether there are more than `count` holders to try. One that is not free stays so during a scan. */
static inline bool has_open(Plan *p, Size count) {
    for (; count == p->open_count && p->examined < p->l->holder_count; p->examined++) {
        const Size holder = p->examined;
        if (!p->l->takes_prompts[holder]) continue;
        if (!SEAT(handicap_s, holder) && (SEAT(next_door, holder) || is_free(p, holder))) p->open[p->open_count++] = holder;
    }
    return count < p->open_count;
}

static bool fill_row(Plan *p, Item item) {
    if (picks_in(p, p->l->uncovered) & item.picks) return cover_row(p, item); /* Which takes a last resort. */
    Size found = 0;
    Picks reachable = 0;
    for (Size at = 0; has_open(p, at); at++) {
        const Size holder = p->open[at];
        const bool begun = SEAT(planned, holder);
        if (!(begun ? SEAT(room_s, holder) > 0 || joins_freely(p, holder) : is_free(p, holder))) continue;
        const Picks held = picks_in(p, held_by(p, holder)) & item.picks;
        if (held) p->candidates[found++] = (Candidate){holder, held};
        reachable |= held;
        if (held == item.picks && (begun || holder >= p->farthest) && !is_short(p, holder)) break; /* None is better. */
    }
    if (reachable != item.picks) return false;
    for (Picks left = item.picks; left;) {
        Candidate best = {0};
        int best_merit = 0;
        for (const Candidate *each = p->candidates; each < p->candidates + found; each++) {
            int merit = 4 * count_of(each->picks & left);
            if (!merit || merit + 3 < best_merit) continue;
            merit += 2 * (SEAT(planned, each->holder) > 0) + !is_short(p, each->holder);
            if (merit > best_merit || (merit == best_merit && is_short(p, each->holder)))
                best_merit = merit, best = (Candidate){each->holder, each->picks & left};
        }
        const Size holder = best.holder;
        const double takes_s = later(SEAT(sum_s, holder), count_of(best.picks) * SEAT(expert_s, holder));
        const double room_s = (SEAT(planned, holder) ? SEAT(room_s, holder) : batch_s(p, holder)) - takes_s;
        SEAT(room_s, holder) = room_s > takes_s / 2 ? room_s : 0;
        give(p, holder, (Item){item.row, best.picks});
        left ^= best.picks;
    }
    return true;
}

static int by_holder(const void *first, const void *second) {
    const Share *a = first, *b = second;
    return (int)(a->holder != b->holder ? a->holder - b->holder : a->serial - b->serial);
}

/* Takes the bookings back, since writing the calls makes them for good, and lists (holder, items) for each. */
static PyObject *list_calls(Plan *p, Item *items) {
    for (const Share *share = p->shares + p->count; share-- > p->shares;) {
        SEAT(cpu_at, share->holder) = share->cpu_at, SEAT(uplink_at, share->holder) = share->uplink_at;
        SEAT(planned, share->holder) = 0, SEAT(room_s, share->holder) = 0;
    }
    if (p->count > 1) qsort(p->shares, p->count, sizeof(Share), by_holder);
    PyObject *calls = PyList_New(0);
    for (const Share *share = p->shares, *end = share + p->count; calls && share < end;) {
        Size holder = share->holder, count = 0, pieces = 0;
        const int32_t party = share->party;
        while (share < end && share->holder == holder && may_share(p, holder, party, share->party) &&
               (pieces += count_of(share->item.picks)) <= p->l->max_pieces)
            items[count++] = share++->item;
        if (!append(calls, planned_call(holder, items, count))) Py_CLEAR(calls);
    }
    return calls;
}

static PyObject *place(Plan *p, Slots rows, Size most, bool (*place_row)(Plan *, Item)) {
    const Pool *l = p->l;
    const Size count = rows.count, most_shares = Py_MIN(count, Py_MAX(most, 0)) * l->top_k;
    const Size bytes = most_shares * (sizeof(Share) + sizeof(Item)) + l->holder_count * (sizeof(Candidate) + sizeof(Size));
    PyObject *result = NULL;
    if (are_rows_of(p, rows) && (p->shares = PyMem_Malloc(bytes))) {
        Item *items = (Item *)(p->shares + most_shares);
        p->candidates = (Candidate *)(items + most_shares);
        p->open = (Size *)(p->candidates + l->holder_count);
        Size placed = 0, passed_over[2] = {0}; /* Rows of an unserved slice count apart, and block no others. */
        for (Size at = 0; at < count && placed < most && passed_over[0] < l->most_passed_over; at++) {
            const int64_t row = rows.each[at];
            const Item item = {row, p->t->rows.unplaced[row] & all_picks(l->top_k)};
            p->slices = p->t->rows.slices + row * p->t->width;
            const bool stuck = picks_in(p, l->unserved) & item.picks;
            if (!item.picks || passed_over[stuck] >= l->most_passed_over) continue;
            if (place_row(p, item)) move_picks(p->t, item, SUM_PLACED), placed++;
            else passed_over[stuck]++;
        }
        result = TUPLE(list_calls(p, items), PyLong_FromSsize_t(placed));
        PyMem_Free(p->shares);
    }
    return result || PyErr_Occurred() ? result : PyErr_NoMemory();
}

KERNEL(cover) {
    Plan p = {.for_replies = true};
    Slots rows;
    Size most;
    if (!PARSE("TPRnnd", &p.t, &p.l, &rows, &most, &p.avoided_seat, &p.now)) return NULL;
    return place(&p, rows, most, cover_row);
}

KERNEL(fill) {
    Plan p = {.avoided_seat = -1};
    Slots rows;
    Size most;
    if (!PARSE("TPRndd", &p.t, &p.l, &rows, &most, &p.long_units, &p.now)) return NULL;
    return place(&p, rows, most, fill_row);
}
