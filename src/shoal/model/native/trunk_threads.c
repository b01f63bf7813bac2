#include "thread_pool.h"

#include "trunk.h"

#define PRODUCTS_PER_THREAD (4 << 20) /* fewer are done before a thread has woken */

void trunk_spread(const Trunk *trunk, PartWork work, const void *task, size_t parts, size_t products) {
    pool_run(work, task, parts, smaller(smaller(trunk->threads, parts), products / PRODUCTS_PER_THREAD));
}
