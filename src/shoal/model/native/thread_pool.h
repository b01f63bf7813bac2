/* A pool of threads, on Python's portable locks. Include it in one file of a module.
 * Threads soon sleep between jobs: the cores are shared with other processes. */
#pragma once
#include <Python.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <time.h>

#define POOL_MAX_THREADS 64
#define POOL_SPIN_NS 100000 /* about what it takes to wake a thread */

/* `thread` is below the number of threads asked for, so it can index scratch memory. */
typedef void (*PoolWork)(const void *job, size_t part, size_t thread);

/* Both locks are signals: they are held, except from a release until the other side's acquire. */
typedef struct {
    PyThread_type_lock start, done;
} PoolHelper;

static struct {
    atomic_flag in_use; /* guards all the rest */
    PoolHelper helpers[POOL_MAX_THREADS];
    size_t helper_count;
    PoolWork work;
    const void *job;
    size_t parts;
    atomic_size_t next_part;
} pool = {.in_use = ATOMIC_FLAG_INIT};

static void pool_take_parts(size_t thread) {
    for (size_t part; (part = atomic_fetch_add(&pool.next_part, 1)) < pool.parts;) {
        pool.work(pool.job, part, thread);
    }
}

static unsigned long long pool_now_ns(void) {
    struct timespec now;
    timespec_get(&now, TIME_UTC);
    return now.tv_sec * 1000000000ull + now.tv_nsec;
}

/* The phases of a call follow each other within microseconds, so a thread spins a moment before it sleeps. */
static bool pool_await(PyThread_type_lock signal) {
    for (const unsigned long long start = pool_now_ns(); pool_now_ns() - start < POOL_SPIN_NS;) {
        if (PyThread_acquire_lock(signal, NOWAIT_LOCK)) return true;
    }
    return PyThread_acquire_lock(signal, WAIT_LOCK);
}

static void pool_help(void *argument) {
    const PoolHelper *helper = argument;
    while (pool_await(helper->start)) {
        pool_take_parts(1 + (size_t)(helper - pool.helpers));
        PyThread_release_lock(helper->done);
    }
}

static bool pool_take_signal(PyThread_type_lock *lock) {
    if (!*lock && (*lock = PyThread_allocate_lock())) PyThread_acquire_lock(*lock, WAIT_LOCK);
    return *lock != NULL;
}

/* Returns how many helpers there are, of those wanted. */
static size_t pool_hire(size_t wanted) {
    for (; pool.helper_count < wanted; pool.helper_count++) {
        PoolHelper *helper = &pool.helpers[pool.helper_count];
        if (!pool_take_signal(&helper->start) || !pool_take_signal(&helper->done) ||
            PyThread_start_new_thread(pool_help, helper) == PYTHREAD_INVALID_THREAD_ID) {
            return pool.helper_count;
        }
    }
    return wanted;
}

/* Does every part of a job, on the caller's thread and up to threads - 1 others. Needs no GIL. */
static void pool_run(PoolWork work, const void *job, size_t parts, size_t threads) {
    if (threads < 2 || atomic_flag_test_and_set(&pool.in_use)) {
        for (size_t part = 0; part < parts; part++) work(job, part, 0);
        return;
    }
    const size_t helpers = pool_hire(Py_MIN(threads, POOL_MAX_THREADS) - 1);
    pool.work = work, pool.job = job, pool.parts = parts;
    atomic_store(&pool.next_part, 0);
    for (size_t i = 0; i < helpers; i++) PyThread_release_lock(pool.helpers[i].start);
    pool_take_parts(0);
    /* A helper that has not woken is not waited for: its core may be busy, or it was lost in a fork. */
    for (size_t i = 0; i < helpers; i++) {
        if (!PyThread_acquire_lock(pool.helpers[i].start, NOWAIT_LOCK)) pool_await(pool.helpers[i].done);
    }
    atomic_flag_clear(&pool.in_use);
}
