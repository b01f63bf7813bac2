/* A queue of work in C that another thread does without the interpreter's lock, and so without any wait for it.
 * One thread adds errands and asks how many are done. One other runs them, in order. */
#include "tables.h"

#include <stdatomic.h>
#include <time.h>

enum { MOST_ERRANDS = 256, NAP_NS = 1000000, IDLE_NAPS = 20 };
static const char QUEUE[] = "errands", ERRAND[] = "errand";

/* The start of what an errand's capsule points to. model/native/expert_module.c makes them. */
typedef struct Errand {
    void (*run)(struct Errand *errand);
} Errand;

typedef struct {
    struct {
        PyObject *capsule; /* It keeps all that the errand reads and writes. */
        Errand *errand;
        atomic_bool is_wanted;
    } slots[MOST_ERRANDS];
    atomic_size_t added, done;
    size_t freed;
} Queue;

static void free_until(Queue *q, size_t count) {
    while (q->freed < count) Py_DECREF(q->slots[q->freed++ % MOST_ERRANDS].capsule);
}

static void drop_queue(PyObject *capsule) {
    Queue *q = PyCapsule_GetPointer(capsule, QUEUE);
    free_until(q, q->added);
    PyMem_Free(q);
}

KERNEL(new_errands) {
    if (!PARSE("")) return NULL;
    Queue *q = PyMem_Calloc(1, sizeof *q);
    PyObject *capsule = q ? PyCapsule_New(q, QUEUE, drop_queue) : PyErr_NoMemory();
    if (!capsule) PyMem_Free(q);
    return capsule;
}

KERNEL(add_errand) {
    PyObject *queue, *capsule;
    Queue *q;
    Errand *errand;
    if (!PARSE("OO", &queue, &capsule) || !(q = PyCapsule_GetPointer(queue, QUEUE)) ||
        !(errand = PyCapsule_GetPointer(capsule, ERRAND)))
        return NULL;
    const size_t number = q->added, at = number % MOST_ERRANDS;
    if (number - q->freed == MOST_ERRANDS) Py_RETURN_NONE;
    q->slots[at].capsule = Py_NewRef(capsule), q->slots[at].errand = errand, q->slots[at].is_wanted = true;
    q->added = number + 1;
    return PyLong_FromSize_t(number);
}

KERNEL(cancel_errand) {
    PyObject *queue;
    Queue *q;
    Size number;
    if (!PARSE("On", &queue, &number) || !(q = PyCapsule_GetPointer(queue, QUEUE))) return NULL;
    if ((size_t)number >= q->freed && (size_t)number < q->added) q->slots[number % MOST_ERRANDS].is_wanted = false;
    Py_RETURN_NONE;
}

KERNEL(errands_done) {
    PyObject *queue;
    Queue *q;
    if (!PARSE("O", &queue) || !(q = PyCapsule_GetPointer(queue, QUEUE))) return NULL;
    free_until(q, q->done);
    return PyLong_FromSize_t(q->freed);
}

/* It naps between errands, since to wake it for each would cost the other thread a system call. */
KERNEL(run_errands) {
    PyObject *queue;
    Queue *q;
    if (!PARSE("O", &queue) || !(q = PyCapsule_GetPointer(queue, QUEUE))) return NULL;
    PyThreadState *state = PyEval_SaveThread();
    for (int naps = 0; naps < IDLE_NAPS; naps++) {
        for (size_t number = q->done; number < q->added; naps = 0) {
            const size_t at = number % MOST_ERRANDS;
            if (q->slots[at].is_wanted) q->slots[at].errand->run(q->slots[at].errand);
            q->done = ++number;
        }
        nanosleep(&(struct timespec){.tv_nsec = NAP_NS}, NULL);
    }
    PyEval_RestoreThread(state);
    Py_RETURN_NONE;
}
