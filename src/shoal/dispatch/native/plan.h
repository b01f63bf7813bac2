/* What the scans of plan.c and deal.c share. A holder is named by its place in the ranking. */
#include "tables.h"

/* Some of a row's picks for one holder, and how its seat stood before. */
typedef struct {
    Size holder, serial;
    Item item;
    double cpu_at, uplink_at;
    int32_t party;
} Share;

typedef struct {
    Size holder;
    Picks picks;
} Candidate;

typedef struct {
    Tables *t;
    const Pool *l;
    double now, long_units;
    bool for_replies;
    Size avoided_seat, count;
    Size farthest; /* No later holder has a share. */
    Share *shares;
    Candidate *candidates;
    Size *open, open_count, examined; /* Of the first so many holders, those that a batch may go to. */
    const uint16_t *slices; /* Of the row that is being placed, */
    double queue_weight;    /* what a queue weighs for it, */
    int32_t party;          /* and with whom it may share a call: its bundle's head + 1, or 0 for lone rows. */
} Plan;

#define SEAT(column, holder) (p->t->seats.column[p->l->seats[holder]])

static inline double sooner(double a, double b) { return a < b ? a : b; }

static inline double queue_s(const Plan *p, Size holder) {
    return later(SEAT(cpu_at, holder), SEAT(uplink_at, holder)) - p->now;
}

static inline const bool *held_by(const Plan *p, Size holder) { return p->l->holds + holder * p->l->slice_count; }
static inline bool is_short(const Plan *p, Size holder) { return p->now < SEAT(short_until, holder); }

/* No batch is longer than one of proofs, so a holder that is free for prompts is free for proofs. */
static inline double batch_s(const Plan *p, Size holder) {
    const double unit_s = SEAT(trip_s, holder) + SEAT(proof_s, holder) + SEAT(expert_s, holder);
    const double units = is_short(p, holder) ? p->l->short_batch_units : p->long_units;
    return sooner(later(unit_s, p->l->least_unit_s) * units, p->l->batch_s);
}

/* A near holder may have a queue, as long as it still answers before a usual one would. */
static inline bool is_free(const Plan *p, Size holder) {
    const double lead_s = is_short(p, holder) ? 0 : later(p->l->unit_s - p->l->idle_s[holder], 0);
    return queue_s(p, holder) < sooner(batch_s(p, holder) / 2 + lead_s, p->l->batch_s / 2);
}

static inline bool are_rows_of(const Plan *p, Slots rows) {
    bool all = fits(p->t, p->l);
    for (Size at = 0; all && at < rows.count; at++) all = is_row_of(p->t, p->l, rows.each[at]);
    return all;
}

static inline PyObject *planned_call(Size holder, const Item *items, Size count) {
    return TUPLE(PyLong_FromSsize_t(holder), PyBytes_FromStringAndSize((const char *)items, count * (Size)sizeof(Item)));
}
