#include "thread_pool.h"

#include "expert_threads.h"

typedef struct {
    const ShoalPath *path;
    const ShoalCall *call;
    ShoalPhase phase;
    size_t parts;
} Task;

static void run_part(const void *argument, size_t part, size_t thread) {
    const Task *task = argument;
    task->path->run(task->call, task->phase, part, task->parts);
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
    for (ShoalPhase phase = 0; phase < SHOAL_PHASES; phase++) {
        const Task task = {path, call, phase, threads < 2 ? 1 : parts};
        pool_run(run_part, &task, task.parts, Py_MIN(threads, useful_threads(call, phase)));
    }
}
