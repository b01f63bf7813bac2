/* Each thread keeps its scratch memory. Mapping it anew for each batch took a quarter of a wide trunk's time. */
#include <pthread.h>
#include <stdlib.h>

#include "trunk.h"

typedef struct {
    size_t size;
    char bytes[];
} Scratch;

static pthread_key_t own_scratch;

__attribute__((constructor)) static void make_key(void) { pthread_key_create(&own_scratch, free); }

void *trunk_scratch(size_t bytes) {
    Scratch *scratch = pthread_getspecific(own_scratch);
    if (!scratch || scratch->size < bytes) {
        const size_t size = bytes + bytes / 4; /* contexts grow by a little at a time */
        free(scratch);
        pthread_setspecific(own_scratch, scratch = malloc(sizeof *scratch + size));
        if (!scratch) return NULL;
        scratch->size = size;
    }
    return scratch->bytes;
}
