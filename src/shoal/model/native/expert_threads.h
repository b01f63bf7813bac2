#ifndef SHOAL_EXPERT_THREADS_H
#define SHOAL_EXPERT_THREADS_H

#include "expert.h"

#define SHOAL_MAX_THREADS 64

/* Runs all of a call's phases, in `parts` parts each, on up to `threads` threads. Needs no GIL. */
void shoal_run_phases(const ShoalPath *path, const ShoalCall *call, size_t parts, size_t threads);

#endif
