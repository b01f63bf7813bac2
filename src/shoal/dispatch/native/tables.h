/* The kernels' view of arrays that Python owns. Their classes say what each means, and _kernels.pyi what
 * each kernel does. Throughout, `t` is the tables, and `l` a pool with its ranking. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdbool.h>
#include <stdint.h>

enum { SUMS = 1, PROOFS = 2, USED = 0, OWED = 5 };
enum { MAX_PICKS = 64, HEADER_BYTES = 8, COUNT_BYTES = 2, PICK_BYTES = 6, MAX_VIEWS = 96 };
enum { RUN_SLOTS = 64 }; /* Scans pass over a run of slots at once. */

typedef Py_ssize_t Size;
typedef PyObject *Object;
typedef uint64_t Picks; /* A bit for each of a row's experts. */

typedef struct {
    int64_t row;
    Picks picks;
} Item;

/* X(type, name, values for each slot) */
#define SEATS(X)                                                                                          \
    X(double, trip_s, 1) X(double, sum_s, 1) X(double, proof_s, 1) X(double, expert_s, 1)                  \
    X(double, slack, 1) X(double, cpu_at, 1) X(double, uplink_at, 1) X(double, short_until, 1)             \
    X(double, replies_until, 1) X(double, handicap_s, 1) X(double, heard_at, 1) X(double, called_at, 1)    \
    X(double, room_s, 1) X(int32_t, planned, 1) X(bool, next_door, 1) X(int64_t, booked, 1)                \
    X(int64_t, answered, 1) X(int32_t, latest_call, 1) X(uint8_t, carrier, 1) X(bool, row_by_row, 1)       \
    X(int32_t, party, 1)
#define CALLS(X)                                                                                          \
    X(int32_t, seat, 1) X(int64_t, number, 1) X(int32_t, later_call, 1) X(int32_t, pieces, 1)              \
    X(uint8_t, wants, 1) X(int32_t, in_flight, 1) X(double, sent_at, 1) X(double, compute_s, 1)            \
    X(double, send_s, 1) X(double, cpu_done_at, 1) X(double, expected_s, 1) X(double, cpu_share, 1)        \
    X(double, overdue_at, 1) X(double, took_s, 1) X(int32_t, unjudged_sums, 1) X(uint8_t, fate, 1)       \
    X(double, overlap_s, 1)                                                                               \
    X(double, run_overdue_at, 1) X(Object, owed, 1) X(Object, run, 1) X(int64_t, first, 1) X(double, tick_at, 1)
#define ROWS(X)                                                                                           \
    X(Object, data, 1) X(int64_t, offset, 1) X(int32_t, head, 1) X(int32_t, pool, 1) X(double, order, 1)   \
    X(int32_t, unsummed_rows, 1) X(Picks, unplaced, 1) X(Picks, unsummed, 1) X(Picks, unasked, 1)          \
    X(Picks, queued, 1) X(Picks, unproved, 1) X(Picks, unchecked, 1)                                       \
    X(Object, bundle, 1) X(bool, is_head, 1) X(bool, is_reply, 1) X(int32_t, bundle_rows, 1)                     \
    X(uint16_t, slices, width) X(uint64_t, terms, width) X(Object, parts, width)
#define SUMS_TO_JUDGE(X)                                                                                  \
    X(int32_t, row, 1) X(Picks, picks, 1) X(uint64_t, fingerprint, 1) X(int32_t, call, 1) X(bool, used, 1) \
    X(bool, taken, 1)

/* X(owner, name), and X(type, name, values, owner) */
#define POOL_SIZES(X)                                                                                     \
    X(pool, number) X(ranking, holder_count) X(layer, slice_count) X(layer, experts) X(layer, top_k)        \
    X(layer, input_bytes) X(layer, floor) X(layer, max_pieces) X(layer, max_proofs)                        \
    X(pool, most_proofs) X(rules, most_passed_over)
#define POOL_REALS(X)                                                                                     \
    X(ranking, unit_s) X(ranking, reply_s) X(ranking, batch_s) X(rules, deadline_stretch)                     \
    X(rules, queue_weight) X(rules, longest_queue_units) X(rules, call_cost_rows) X(rules, least_unit_s)   \
    X(rules, short_batch_units) X(rules, short_batch_trips) X(rules, linger_batches) X(rules, rank_units)  \
    X(rules, harmless_queue_s) X(rules, bundle_stretch) X(rules, bundle_queue_weight) X(rules, bundle_call_cost_rows) \
    X(rules, repeated_expert_cost) X(rules, least_slack_s) X(pool, proof_growth)
#define POOL_ARRAYS(X)                                                                                    \
    X(int32_t, seats, holders, ranking) X(double, idle_s, holders, ranking) X(double, ranks, holders, ranking) \
    X(int32_t, provers, holders, ranking) X(bool, holds, holders * slices, ranking)                          \
    X(bool, uncovered, slices, ranking) X(bool, unserved, slices, ranking) X(double, booked, 2, pool)        \
    X(double, lowest_rank, slices, ranking) X(double, slice_pieces_per_s, slices, ranking)                   \
    X(int64_t, asked, slices, pool) X(int64_t, queued, slices, pool) X(double, served_at, slices, pool)    \
    X(double, piece_s, holders, ranking) X(bool, takes_prompts, holders, ranking)                           \
    X(double, emptied_at, slices, pool) X(uint16_t, slice_of, l->experts, layer)

#define ARRAY(type, name, ...) type *name;
#define SIZE(owner, name) Size name;
#define REAL(owner, name) double name;

typedef struct {
    int count;
    Py_buffer each[MAX_VIEWS];
} Views; /* They keep the arrays alive. */

typedef struct {
    Views views;
    Size width;
    double *sum_calls, *proof_room;
    struct { Size size; SEATS(ARRAY) } seats;
    struct { Size size; CALLS(ARRAY) } calls;
    struct { Size size; ROWS(ARRAY) } rows;
    struct { Size size; SUMS_TO_JUDGE(ARRAY) } sums;
} Tables;

typedef struct {
    Views views;
    Size least_seats;
    POOL_SIZES(SIZE) POOL_REALS(REAL) POOL_ARRAYS(ARRAY)
} Pool;

typedef struct {
    const Item *each;
    Size count;
} Items;

typedef struct {
    const int64_t *each;
    Size count;
} Slots;

/* Reads a kernel's arguments, a letter each: T tables, P a pool, I items of the tables before them, R rows,
 * S bytes, B bytes or a view of some, L a list, O any object, n a size, d a double, p a bool. It takes no references. */
bool parse(PyObject *const *args, Size count, const char *letters, ...);
#define PARSE(...) parse(args, arg_count, __VA_ARGS__)

/* These raise, and return false, unless what is named lies within the tables. */
bool refuse(const char *complaint);
bool fits(const Tables *t, const Pool *l);
bool is_row_of(const Tables *t, const Pool *l, int64_t row);
static inline bool within(Size first, Size count, Size size) {
    return (first >= 0 && count >= 0 && first <= size - count) || refuse("no such slot");
}

#define KERNELS(X)                                                                                        \
    X(load) X(write_work) X(write_call) X(note_sent) X(note_answer) X(note_proofs) X(note_sums)                          \
    X(move) X(move_rows) X(take_parts)  X(judge_sums) X(take_checked) X(find_waiting) X(take_overdue)      \
    X(cover) X(fill) X(deal) X(soonest_prover) X(use_huge_pages) X(new_errands) X(add_errand)            \
    X(cancel_errand) X(errands_done) X(run_errands)
#define KERNEL(name) PyObject *name(PyObject *Py_UNUSED(module), PyObject *const *args, Size arg_count)
#define DECLARE(name) KERNEL(name);
KERNELS(DECLARE)

#include "moves.h"

#define EACH_ITEM(item, items) for (const Item *item = (items).each; item < (items).each + (items).count; item++)
#define EACH_SET(slot, flags, size) \
    for (Size slot = 0, size_ = (size); (slot = next_set(flags, slot, size_)) < size_; slot++)
#define EACH_PICK(pick, picks) \
    for (Picks rest_ = (picks), pick; rest_ && (pick = __builtin_ctzll(rest_), true); rest_ &= rest_ - 1)

static inline Size next_set(const bool *flags, Size from, Size size) {
    if (from >= size || flags[from]) return from;
    const bool *found = memchr(flags + from, true, size - from);
    return found ? found - flags : size;
}

static inline Size run_end(Size run, Size size) { return Py_MIN((run + 1) * RUN_SLOTS, size); }
static inline double later(double a, double b) { return a > b ? a : b; }
static inline int count_of(Picks picks) { return __builtin_popcountll(picks); }
static inline Picks all_picks(Size count) { return ~(Picks)0 >> (MAX_PICKS - count); }
static inline Size row_bytes(const Pool *l) { return l->input_bytes + COUNT_BYTES + PICK_BYTES * l->top_k; }

/* Of what `parse` took as B. Nothing releases a view that the tables hold. */
static inline const uint8_t *start_of(PyObject *data) {
    return PyBytes_Check(data) ? (const uint8_t *)PyBytes_AS_STRING(data) : PyMemoryView_GET_BUFFER(data)->buf;
}
static inline Size length_of(PyObject *data) {
    return PyBytes_Check(data) ? PyBytes_GET_SIZE(data) : PyMemoryView_GET_BUFFER(data)->len;
}

/* Appends, and takes over the reference. False if there was none, or no memory. */
static inline bool append(PyObject *list, PyObject *value) {
    const bool done = value && !PyList_Append(list, value);
    Py_XDECREF(value);
    return done;
}

/* Takes over the references. NULL if one is missing. */
static inline PyObject *tuple_of(Size count, const Object *values) {
    PyObject *tuple = PyErr_Occurred() ? NULL : PyTuple_New(count);
    for (Size at = 0; at < count; at++) {
        if (tuple) PyTuple_SET_ITEM(tuple, at, values[at]);
        else Py_XDECREF(values[at]);
    }
    return tuple;
}
#define TUPLE(...) tuple_of(sizeof((Object[]){__VA_ARGS__}) / sizeof(Object), (Object[]){__VA_ARGS__})
