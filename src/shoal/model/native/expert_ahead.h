/* Memory that is soon needed. A dispatcher has more keys than its cache holds, and reading them takes about as
 * long as the arithmetic. So every loop asks for a little at each step, which arrives while it works. */
#ifndef SHOAL_EXPERT_AHEAD_H
#define SHOAL_EXPERT_AHEAD_H

#include "expert.h"

typedef struct {
    const uint8_t *next, *end;
    const ShoalBytes *later; /* up to an empty one */
} Ahead;

SHOAL_INLINE void fetch_ahead(Ahead *ahead, size_t lines) {
    if (ahead->next < ahead->end) {
#ifdef SHOAL_GNU_C
        for (size_t i = 0; i < lines; i++) __builtin_prefetch(ahead->next + i * SHOAL_CACHE_LINE, 0, 2);
#endif
        ahead->next += lines * SHOAL_CACHE_LINE;
    } else if (ahead->later) {
        const ShoalBytes *span = ahead->later;
        *ahead = (Ahead){span->data, span->data + span->size, span[1].size ? span + 1 : NULL};
    }
}

#endif
