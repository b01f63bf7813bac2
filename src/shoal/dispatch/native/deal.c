/* The scan that deals queued proofs to free holders. */
#include "plan.h"

typedef struct {
    Item *next, *end;
    bool reserved; /* A holder waits for it to fill. */
} Queue;

/* Lays out a queue for each slice, in the rows' order. Returns the memory of their items. */
static Item *sort_by_slice(const Plan *p, const int64_t *rows, Size count, Queue *queues) {
    const Pool *l = p->l;
    const Tables *t = p->t;
    Size total = 0;
    for (Size slice = 0; slice < l->slice_count; slice++) {
        if (!l->queued[slice]) l->served_at[slice] = l->emptied_at[slice] = p->now;
        l->queued[slice] = 0;
    }
    for (const int64_t *row = rows; row < rows + count; row++) {
        EACH_PICK(pick, t->rows.queued[*row] & all_picks(l->top_k))
            l->queued[t->rows.slices[*row * t->width + pick]]++, total++;
    }
    Item *items = PyMem_Malloc((total + l->most_proofs) * sizeof(Item)), *start = items + l->most_proofs;
    if (!items) return NULL;
    for (Size at = 0; at < l->slice_count; start += l->queued[at++]) queues[at].next = queues[at].end = start;
    for (const int64_t *row = rows; row < rows + count; row++) {
        EACH_PICK(pick, t->rows.queued[*row] & all_picks(l->top_k))
            *queues[t->rows.slices[*row * t->width + pick]].end++ = (Item){*row, (Picks)1 << pick};
    }
    return items;
}

/* How long a slice's queue is, at its share of the pool, or how long it has gone unserved. */
static inline double wait_s(const Plan *p, Size slice) {
    return later(p->l->queued[slice] / p->l->slice_pieces_per_s[slice], p->now - p->l->served_at[slice]);
}

static inline bool may_prove(const Plan *p, Size holder, Size slice) {
    return held_by(p, holder)[slice] && (!SEAT(handicap_s, holder) || p->l->uncovered[slice]);
}

/* The slices whose proofs this prover may take. The longer they wait, the higher the ranks that do. */
static Size find_offers(const Plan *p, const Queue *queues, Size prover, double standing_share, Size *offers) {
    const Pool *l = p->l;
    const Size holder = l->provers[prover];
    Size found = 0;
    for (Size slice = 0; slice < l->slice_count; slice++) {
        if (!may_prove(p, holder, slice) || !l->queued[slice] || queues[slice].reserved) continue;
        const double waited_s = later(wait_s(p, slice), standing_share * (p->now - l->emptied_at[slice]));
        if ((l->ranks[prover] - l->lowest_rank[slice]) * l->rank_units * l->unit_s <= waited_s) offers[found++] = slice;
    }
    return found;
}

/* With one proof go its row's others that the holder can make, up to `most` in all, so the row travels once. */
static Item take_row(const Plan *p, Size holder, Item item, Size most) {
    const uint16_t *slices = p->t->rows.slices + item.row * p->t->width;
    EACH_PICK(pick, p->t->rows.queued[item.row] & all_picks(p->l->top_k))
        if (may_prove(p, holder, slices[pick]) && count_of(item.picks) < most) item.picks |= (Picks)1 << pick;
    EACH_PICK(pick, item.picks) p->l->queued[slices[pick]]--;
    move_picks(p->t, item, PROOF_PLACED);
    return item;
}

/* Takes up to `size` proofs, of the rows in the longest wait first. Returns (holder, items). */
static PyObject *take_batch(const Plan *p, Queue *queues, Size holder, Size *offers, Size found, Size size,
                            Item *batch) {
    Size count = 0, pieces = 0;
    while (found && pieces < size) {
        Size *longest = offers;
        for (Size *offer = offers + 1; offer < offers + found; offer++)
            if (wait_s(p, *offer) > wait_s(p, *longest)) longest = offer;
        const Size slice = *longest;
        *longest = offers[--found];
        p->l->served_at[slice] = p->now;
        for (Queue *queue = &queues[slice]; queue->next < queue->end && pieces < size; queue->next++) {
            if (!(p->t->rows.queued[queue->next->row] & queue->next->picks)) continue;
            batch[count] = take_row(p, holder, *queue->next, size - pieces);
            pieces += count_of(batch[count++].picks);
        }
    }
    p->t->proof_room[SEAT(carrier, holder)] -= pieces;
    return planned_call(holder, batch, count);
}

static PyObject *deal_queues(const Plan *p, Queue *queues, double standing_share, Item *batch) {
    const Pool *l = p->l;
    Size *offers = (Size *)(queues + l->slice_count), open = 1;
    PyObject *calls = PyList_New(0);
    for (Size prover = 0; calls && open && prover < l->holder_count; prover++) {
        const Size holder = l->provers[prover];
        const double growth = is_short(p, holder) || SEAT(next_door, holder) ? 1 : l->proof_growth;
        const double piece_s = later(SEAT(proof_s, holder), SEAT(expert_s, holder));
        /* Prompts may queue for half a usual batch. A longer queue holds up checks, and one call keeps it busy. */
        const double usual_s = batch_s(p, holder) / 2, enough_s = later(l->most_proofs * piece_s, l->harmless_queue_s);
        const double longest_s = later(usual_s, sooner(growth * usual_s, enough_s));
        if (isinf(SEAT(handicap_s, holder)) || queue_s(p, holder) >= longest_s) continue;
        if (p->t->proof_room[SEAT(carrier, holder)] <= 0) continue;
        const Size found = find_offers(p, queues, prover, standing_share, offers);
        const double fit = batch_s(p, holder) / piece_s;
        const Size size = (Size)fmin(later(fit + 0.5, 1), (double)l->most_proofs);
        const Size most = (Size)fmin(later(growth * fit + 0.5, 1), (double)l->most_proofs);
        Size offered = 0;
        bool is_due = false;
        for (const Size *slice = offers; slice < offers + found; slice++) {
            offered += l->queued[*slice];
            is_due |= p->now - l->served_at[*slice] >= l->linger_batches * l->batch_s;
        }
        if (offered >= size || is_due) {
            if (!append(calls, take_batch(p, queues, holder, offers, found, most, batch))) Py_CLEAR(calls);
        } else {
            for (const Size *slice = offers; slice < offers + found; slice++) queues[*slice].reserved = true;
        }
        open = 0;
        for (Size at = 0; at < l->slice_count && !open; at++) open = l->queued[at] && !queues[at].reserved;
    }
    return calls;
}

KERNEL(deal) {
    Plan p = {.long_units = INFINITY};
    Slots rows;
    double standing_share;
    if (!PARSE("TPRdd", &p.t, &p.l, &rows, &standing_share, &p.now)) return NULL;
    Queue *queues = are_rows_of(&p, rows) ? PyMem_Calloc(p.l->slice_count, sizeof(Queue) + sizeof(Size)) : NULL;
    Item *items = queues ? sort_by_slice(&p, rows.each, rows.count, queues) : NULL;
    PyObject *calls = items ? deal_queues(&p, queues, standing_share, items) : NULL;
    PyMem_Free(items);
    PyMem_Free(queues);
    return calls || PyErr_Occurred() ? calls : PyErr_NoMemory();
}

KERNEL(soonest_prover) {
    Plan plan = {0}, *p = &plan;
    Size slice, pieces, best = -1;
    if (!PARSE("TPnnnd", &p->t, &p->l, &slice, &pieces, &p->avoided_seat, &p->now) || !fits(p->t, p->l) ||
        !within(slice, 1, p->l->slice_count))
        return NULL;
    double best_s = INFINITY;
    for (Size holder = 0; holder < p->l->holder_count; holder++) {
        if (!held_by(p, holder)[slice] || p->l->seats[holder] == p->avoided_seat) continue;
        if (SEAT(handicap_s, holder) || is_short(p, holder) || queue_s(p, holder) >= p->l->batch_s) continue;
        const double takes_s = later(queue_s(p, holder), 0) + SEAT(trip_s, holder) + pieces * p->l->piece_s[holder];
        if (takes_s < best_s) best = holder, best_s = takes_s;
    }
    return best < 0 ? Py_NewRef(Py_None) : PyLong_FromSsize_t(best);
}
