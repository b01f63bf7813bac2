/* What can happen to a row's picks. Each state is a mask in tables.Rows, and each move is a tables.Move. */
enum { UNPLACED = 1, UNSUMMED = 2, UNASKED = 4, QUEUED = 8, UNPROVED = 16, UNCHECKED = 32, EVERY_STATE = 63 };

typedef enum {
    CLEARED, OPENED, TO_PROVE, SUM_PLACED, SUM_ASKED, SUM_LOST, SUM_USED, SUM_RIGHT, SUM_WRONG,
    PROOF_PLACED, PROOF_LOST, PROVED, SPARED, DROPPED, MOVE_COUNT
} Move;

/* A move applies to the picks that are in the state `from`, if it names one. */
static const struct { int from, leaves, enters; } MOVES[MOVE_COUNT] = {
    /*                from      leaves                           enters */
    [CLEARED]      = {0,        EVERY_STATE,                     0},
    [OPENED]       = {0,        0,                               EVERY_STATE & ~QUEUED},
    [TO_PROVE]     = {0,        0,                               UNPROVED},
    [SUM_PLACED]   = {0,        UNPLACED,                        0},
    [SUM_ASKED]    = {UNASKED,  UNASKED,                         QUEUED},
    [SUM_LOST]     = {UNSUMMED, 0,                               UNPLACED},
    [SUM_USED]     = {0,        UNPLACED | UNSUMMED,             0},
    [SUM_RIGHT]    = {0,        UNCHECKED,                       0},
    [SUM_WRONG]    = {0,        0,                               UNPLACED | UNSUMMED},
    [PROOF_PLACED] = {0,        QUEUED,                          0},
    [PROOF_LOST]   = {UNPROVED, 0,                               QUEUED},
    [PROVED]       = {0,        UNASKED | QUEUED | UNPROVED,     0},
    [SPARED]       = {0,        UNCHECKED,                       0},
    [DROPPED]      = {0,        UNPLACED | UNSUMMED | UNCHECKED, 0},
};

static inline __attribute__((always_inline)) void move_picks(const Tables *t, Item item, Move move) {
    Picks *const masks[] = {t->rows.unplaced, t->rows.unsummed, t->rows.unasked,
                            t->rows.queued,   t->rows.unproved, t->rows.unchecked};
    if (MOVES[move].from) item.picks &= masks[__builtin_ctz(MOVES[move].from)][item.row];
    for (int state = 0; EVERY_STATE >> state; state++) {
        if (MOVES[move].leaves >> state & 1) masks[state][item.row] &= ~item.picks;
        if (MOVES[move].enters >> state & 1) masks[state][item.row] |= item.picks;
    }
}
