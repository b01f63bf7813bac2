/* A pool of threads, on Python's portable locks. Include it in one file of a module.
 *
 * The cores are shared with other processes. So no thread is pinned or spins for long, nobody waits for a
 * helper that has not come, and those that have come take over its parts. Several tasks may run at once. */
#pragma once
#include <Python.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <time.h>

#define POOL_MAX_THREADS 64
#define POOL_MAX_TASKS 4     /* at once. Any more get no help */
#define POOL_SPIN_NS 100000 /* about what it takes to wake a thread */
#define POOL_OWN_LINE _Alignas(64)
#define POOL_NO_THREAD ((unsigned long)-1) /* the stable ABI has no name for it */

/* `thread` is below the number of threads asked for, so it can index the task's scratch memory. */
typedef void (*PoolWork)(const void *task, size_t part, size_t thread);

/* ---- Signals, for which one thread waits ---- */

enum { POOL_QUIET, POOL_RAISED, POOL_ASLEEP };

typedef struct {
    POOL_OWN_LINE atomic_int state;
    PyThread_type_lock lock; /* held, except from when a sleeper is woken until it runs */
} PoolSignal;

static bool pool_prepare(PoolSignal *signal) {
    if (!signal->lock && (signal->lock = PyThread_allocate_lock())) PyThread_acquire_lock(signal->lock, WAIT_LOCK);
    return signal->lock != NULL;
}

static void pool_raise(PoolSignal *signal) {
    if (atomic_exchange(&signal->state, POOL_RAISED) == POOL_ASLEEP) PyThread_release_lock(signal->lock);
}

static unsigned long long pool_now_ns(void) {
    struct timespec now;
    timespec_get(&now, TIME_UTC);
    return now.tv_sec * 1000000000ull + now.tv_nsec;
}

/* The phases of a call follow each other within microseconds, so a thread spins a moment before it sleeps. */
static void pool_await(PoolSignal *signal) {
    const unsigned long long start = pool_now_ns();
    while (atomic_load(&signal->state) == POOL_QUIET && pool_now_ns() - start < POOL_SPIN_NS) continue;
    int quiet = POOL_QUIET;
    if (atomic_compare_exchange_strong(&signal->state, &quiet, POOL_ASLEEP)) {
        PyThread_acquire_lock(signal->lock, WAIT_LOCK);
    }
    atomic_store(&signal->state, POOL_QUIET);
}

/* ---- Tasks ---- */

/* Each thread begins with its own range of the parts, so that it reads memory in order. */
typedef struct {
    POOL_OWN_LINE atomic_size_t next;
    size_t end;
} PoolRange;

enum { POOL_OWNED = 1, POOL_OPEN = 2, POOL_ONE_HELPER = 4 };

typedef struct {
    /* The sum of those. Helpers enter only while it is open, and the rest is rewritten only once all have left. */
    POOL_OWN_LINE atomic_int state;
    atomic_size_t next_to_call;
    PoolSignal all_left;
    PoolWork work;
    const void *argument;
    size_t threads;
    PoolRange ranges[POOL_MAX_THREADS];
} PoolTask;

static struct {
    atomic_flag is_hiring;
    atomic_size_t helpers;
    PoolSignal calls[POOL_MAX_THREADS]; /* by thread. Thread 0 is a task's owner */
    PoolTask tasks[POOL_MAX_TASKS];
} pool = {.is_hiring = ATOMIC_FLAG_INIT};

static void pool_take_parts(PoolTask *task, size_t thread) {
    /* Waking a thread takes a system call, so those that are awake share that too. */
    for (size_t other; (other = atomic_fetch_add(&task->next_to_call, 1)) < task->threads;) {
        pool_raise(&pool.calls[other]);
    }
    for (size_t i = 0; i < task->threads; i++) {
        PoolRange *range = &task->ranges[(thread + i) % task->threads];
        while (atomic_load(&range->next) < range->end) {
            const size_t part = atomic_fetch_add(&range->next, 1);
            if (part < range->end) task->work(task->argument, part, thread);
        }
    }
}

static void pool_visit(PoolTask *task, size_t thread) {
    int state = atomic_load(&task->state);
    do {
        if (!(state & POOL_OPEN)) return;
    } while (!atomic_compare_exchange_weak(&task->state, &state, state + POOL_ONE_HELPER));
    if (thread < task->threads) pool_take_parts(task, thread);
    if (atomic_fetch_sub(&task->state, POOL_ONE_HELPER) == POOL_OWNED + POOL_ONE_HELPER) pool_raise(&task->all_left);
}

static void pool_help(void *argument) {
    PoolSignal *call = argument;
    for (;;) {
        pool_await(call);
        for (size_t i = 0; i < POOL_MAX_TASKS; i++) pool_visit(&pool.tasks[i], (size_t)(call - pool.calls));
    }
}

/* Returns how many helpers there are, of those wanted. */
static size_t pool_hire(size_t wanted) {
    if (atomic_load(&pool.helpers) < wanted && !atomic_flag_test_and_set(&pool.is_hiring)) {
        for (size_t thread = atomic_load(&pool.helpers) + 1; thread <= wanted; thread++) {
            PoolSignal *call = &pool.calls[thread];
            if (!pool_prepare(call) || PyThread_start_new_thread(pool_help, call) == POOL_NO_THREAD) break;
            atomic_store(&pool.helpers, thread);
        }
        atomic_flag_clear(&pool.is_hiring);
    }
    const size_t helpers = atomic_load(&pool.helpers);
    return Py_MIN(helpers, wanted);
}

static PoolTask *pool_own_task(void) {
    for (PoolTask *task = pool.tasks; task < pool.tasks + POOL_MAX_TASKS; task++) {
        int unused = 0;
        if (!atomic_compare_exchange_strong(&task->state, &unused, POOL_OWNED)) continue;
        if (pool_prepare(&task->all_left)) return task;
        atomic_store(&task->state, 0);
    }
    return NULL;
}

/* Does every part of a task, on the caller's thread and up to threads - 1 others. Needs no GIL. */
static void pool_run(PoolWork work, const void *argument, size_t parts, size_t threads) {
    PoolTask *task = threads < 2 ? NULL : pool_own_task();
    if (!task) {
        for (size_t part = 0; part < parts; part++) work(argument, part, 0);
        return;
    }
    task->work = work;
    task->argument = argument;
    task->threads = 1 + pool_hire(Py_MIN(threads, POOL_MAX_THREADS) - 1);
    for (size_t i = 0; i < task->threads; i++) {
        atomic_store_explicit(&task->ranges[i].next, parts * i / task->threads, memory_order_relaxed);
        task->ranges[i].end = parts * (i + 1) / task->threads;
    }
    atomic_store(&task->next_to_call, 1);
    atomic_fetch_add(&task->state, POOL_OPEN);
    pool_take_parts(task, 0);
    atomic_fetch_sub(&task->state, POOL_OPEN);
    while (atomic_load(&task->state) != POOL_OWNED) pool_await(&task->all_left);
    atomic_store(&task->state, 0);
}
