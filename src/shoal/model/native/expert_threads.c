/* A pool of threads, on Python's portable locks. They sleep between phases: a volunteer's cores are not
 * ours to spin on. */
#include <Python.h>
#include <stdatomic.h>

#include "expert_threads.h"

/* Both locks are signals: they are held, except from a release until the other side's acquire. */
typedef struct {
    PyThread_type_lock start, done;
} Helper;

static struct {
    PyThread_type_lock in_use; /* guards all the rest */
    Helper helpers[SHOAL_MAX_THREADS];
    size_t helper_count;
    const ShoalPath *path;
    const ShoalCall *call;
    ShoalPhase phase;
    size_t parts;
    atomic_size_t next_part;
} pool;

bool shoal_threads_init(void) { return (pool.in_use = PyThread_allocate_lock()) != NULL; }

static void take_parts(void) {
    for (size_t part; (part = atomic_fetch_add(&pool.next_part, 1)) < pool.parts;) {
        pool.path->run(pool.call, pool.phase, part, pool.parts);
    }
}

static void help(void *argument) {
    const Helper *helper = argument;
    while (PyThread_acquire_lock(helper->start, WAIT_LOCK)) {
        take_parts();
        PyThread_release_lock(helper->done);
    }
}

static bool take_signal(PyThread_type_lock *lock) {
    if (!*lock && (*lock = PyThread_allocate_lock())) PyThread_acquire_lock(*lock, WAIT_LOCK);
    return *lock != NULL;
}

/* Returns how many helpers there are, of those wanted. */
static size_t hire(size_t wanted) {
    for (; pool.helper_count < wanted; pool.helper_count++) {
        Helper *helper = &pool.helpers[pool.helper_count];
        if (!take_signal(&helper->start) || !take_signal(&helper->done)) return pool.helper_count;
        if (PyThread_start_new_thread(help, helper) == PYTHREAD_INVALID_THREAD_ID) return pool.helper_count;
    }
    return wanted;
}

static void run_phase(ShoalPhase phase, size_t helpers) {
    pool.phase = phase;
    atomic_store(&pool.next_part, 0);
    for (size_t i = 0; i < helpers; i++) PyThread_release_lock(pool.helpers[i].start);
    take_parts();
    /* A helper that has not woken is not waited for: its core may be busy, or it was lost in a fork. */
    for (size_t i = 0; i < helpers; i++) {
        if (!PyThread_acquire_lock(pool.helpers[i].start, NOWAIT_LOCK)) {
            PyThread_acquire_lock(pool.helpers[i].done, WAIT_LOCK);
        }
    }
}

/* How many threads a phase can keep busy. Waking one costs about as much as a few pieces' small steps. */
static size_t useful_threads(const ShoalCall *call, ShoalPhase phase) {
    const size_t values_per_thread = 32768;
    switch (phase) {
    case SHOAL_GATE_UP: return SHOAL_MAX_THREADS;
    case SHOAL_ACTIVATE: return 1 + call->piece_count * 2 * call->intermediate / values_per_thread;
    case SHOAL_DOWN: return call->wants & SHOAL_WANTS_SUMS ? SHOAL_MAX_THREADS : 1;
    case SHOAL_PACK_SUMS: return 1 + call->rows * call->hidden / values_per_thread;
    default: return 1;
    }
}

void shoal_run_phases(const ShoalPath *path, const ShoalCall *call, size_t parts, size_t threads) {
    if (threads < 2 || !PyThread_acquire_lock(pool.in_use, NOWAIT_LOCK)) {
        for (ShoalPhase phase = 0; phase < SHOAL_PHASES; phase++) path->run(call, phase, 0, 1);
        return;
    }
    pool.path = path;
    pool.call = call;
    pool.parts = parts;
    for (ShoalPhase phase = 0; phase < SHOAL_PHASES; phase++) {
        run_phase(phase, hire(Py_MIN(threads, useful_threads(call, phase)) - 1));
    }
    PyThread_release_lock(pool.in_use);
}
