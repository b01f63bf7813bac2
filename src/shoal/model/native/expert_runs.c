/* The tables by which the unary part of a packed vector is read a byte at a time. */
#include "expert.h"

ShoalRuns shoal_runs[256];
uint64_t shoal_ones[256];

void shoal_fill_runs(void) {
    for (unsigned byte = 0; byte < 256; byte++) {
        ShoalRuns runs = {0};
        for (unsigned bit = 0; bit < 8; bit++) {
            if (byte >> bit & 1) {
                shoal_ones[byte] |= (uint64_t)bit << 8 * runs.count;
                runs.lengths |= (uint64_t)runs.zeros_after << 8 * runs.count++;
                runs.zeros_after = 0;
            } else {
                runs.zeros_after++;
            }
        }
        shoal_runs[byte] = runs;
    }
}
