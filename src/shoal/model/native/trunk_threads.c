/* Threads live for one job. That costs tens of microseconds, so only large jobs are spread. */
#include <pthread.h>

#include "trunk.h"

typedef struct {
    ShareWork work;
    const void *job;
    size_t share, shares;
    pthread_t thread;
    bool started;
} Share;

static void *run_share(void *argument) {
    const Share *share = argument;
    share->work(share->job, share->share, share->shares);
    return NULL;
}

void trunk_spread(ShareWork work, const void *job, size_t shares) {
    Share others[MAX_THREADS];
    for (size_t i = 1; i < shares; i++) {
        others[i] = (Share){.work = work, .job = job, .share = i, .shares = shares};
        others[i].started = pthread_create(&others[i].thread, NULL, run_share, &others[i]) == 0;
    }
    work(job, 0, shares);
    for (size_t i = 1; i < shares; i++) {
        if (others[i].started) {
            pthread_join(others[i].thread, NULL);
        } else {
            run_share(&others[i]);
        }
    }
}
