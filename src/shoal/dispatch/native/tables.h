/* The kernels' view of arrays that Python owns. tables.py and planning/lineup.py say what each means, and
 * _kernels.pyi what each kernel does. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdbool.h>
#include <stdint.h>

enum { SUMS = 1, PROOFS = 2, OWED = 5 };
enum { MAX_PICKS = 64, HEADER_BYTES = 8, COUNT_BYTES = 2, PICK_BYTES = 6, MAX_VIEWS = 64 };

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
    X(int64_t, answered, 1) X(int32_t, latest_call, 1)
#define CALLS(X)                                                                                          \
    X(int32_t, seat, 1) X(int64_t, number, 1) X(int32_t, later_call, 1) X(int32_t, pieces, 1)              \
    X(uint8_t, wants, 1) X(int32_t, in_flight, 1) X(double, sent_at, 1) X(double, compute_s, 1)            \
    X(double, send_s, 1) X(double, cpu_done_at, 1) X(double, expected_s, 1) X(double, cpu_share, 1)        \
    X(double, overdue_at, 1) X(double, took_s, 1) X(int32_t, unjudged_sums, 1) X(uint8_t, fate, 1)
#define ROWS(X)                                                                                           \
    X(Object, data, 1) X(int64_t, offset, 1) X(int32_t, head, 1) X(int32_t, pool, 1) X(double, order, 1)   \
    X(int32_t, unsummed_rows, 1) X(Picks, unplaced, 1) X(Picks, unsummed, 1) X(Picks, unasked, 1)          \
    X(Picks, queued, 1) X(Picks, hedged, 1) X(Picks, unproved, 1) X(Picks, unchecked, 1)                   \
    X(uint16_t, slices, width) X(uint64_t, terms, width) X(Object, parts, width)
#define SUMS_TO_JUDGE(X)                                                                                  \
    X(int32_t, row, 1) X(Picks, picks, 1) X(uint64_t, fingerprint, 1) X(int32_t, call, 1) X(bool, used, 1)

#define LINEUP_SIZES(X)                                                                                   \
    X(number) X(holders) X(slices) X(experts) X(top_k) X(input_bytes) X(floor) X(max_pieces)               \
    X(most_passed_over)
#define LINEUP_REALS(X)                                                                                   \
    X(stretch) X(queue_weight) X(longest_queue_s) X(call_cost_s) X(short_units) X(short_trips)             \
    X(least_unit_s) X(batch_s) X(linger_s) X(rank_s) X(repeated_cost) X(least_slack_s)
/* X(type, name, values) */
#define LINEUP_ARRAYS(X)                                                                                  \
    X(int32_t, seats, l->holders) X(double, idle_s, l->holders) X(bool, holds, l->holders * l->slices)     \
    X(int32_t, provers, l->holders) X(double, ranks, l->holders) X(uint16_t, slice_of, l->experts)         \
    X(bool, uncovered, l->slices) X(bool, unserved, l->slices) X(double, lowest_rank, l->slices)           \
    X(double, pieces_per_s, l->slices) X(int64_t, asked, l->slices) X(int64_t, queued, l->slices)          \
    X(double, served_at, l->slices) X(double, emptied_at, l->slices) X(double, booked_pieces, 2)

#define ARRAY(type, name, count) type *name;
#define SIZE(name) Size name;
#define REAL(name) double name;

typedef struct {
    int count;
    Py_buffer each[MAX_VIEWS];
} Views; /* They keep the arrays alive. */

typedef struct {
    Views views;
    Size width;
    struct { Size size; SEATS(ARRAY) } seats;
    struct { Size size; CALLS(ARRAY) } calls;
    struct { Size size; ROWS(ARRAY) } rows;
    struct { Size size; SUMS_TO_JUDGE(ARRAY) } sums;
} Tables;

typedef struct {
    Views views;
    Size least_seats;
    LINEUP_SIZES(SIZE) LINEUP_REALS(REAL) LINEUP_ARRAYS(ARRAY)
} Lineup;

typedef struct {
    const Item *each;
    Size count;
} Items;

/* Converters for PyArg_ParseTuple. */
int to_tables(PyObject *capsule, Tables **tables);
int to_lineup(PyObject *capsule, Lineup **lineup);

/* These raise, and return false, unless what is named lies within the tables. */
bool within(Size first, Size count, Size size);
bool read_items(const Tables *t, PyObject *bytes, Items *items);
bool fits(const Tables *t, const Lineup *l);
bool is_row_of(const Tables *t, const Lineup *l, int64_t row);

#define KERNELS(X) X(load) X(write_call) X(note_answer) X(note_proofs) X(note_sums) X(cover) X(fill) X(deal)
#define KERNEL(name) PyObject *name(PyObject *Py_UNUSED(module), PyObject *args)
#define DECLARE(name) KERNEL(name);
KERNELS(DECLARE)

#define EACH_PICK(pick, picks) \
    for (Picks rest_ = (picks), pick; rest_ && (pick = __builtin_ctzll(rest_), true); rest_ &= rest_ - 1)

static inline double later(double a, double b) { return a > b ? a : b; }
static inline int count_of(Picks picks) { return __builtin_popcountll(picks); }
static inline Picks all_picks(Size count) { return ~(Picks)0 >> (MAX_PICKS - count); }
static inline Size row_bytes(const Lineup *l) { return l->input_bytes + COUNT_BYTES + PICK_BYTES * l->top_k; }

/* Appends, and takes over the reference. False if there was none, or no memory. */
static inline bool append(PyObject *list, PyObject *value) {
    const bool done = value && !PyList_Append(list, value);
    Py_XDECREF(value);
    return done;
}
