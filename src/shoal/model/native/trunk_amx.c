/* The kernels for AVX-512, with AMX for products of several rows. */
#include "trunk.h"

#ifdef CAN_BUILD_AMX
#include <cpuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#define TARGET __attribute__((target("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,avx512vbmi,amx-tile,amx-int8")))
#define HAS_MATRICES

#include "trunk_avx512.h"
#include "trunk_pass.h"
#include "trunk_sample.h"

enum { AMX_INT8_BIT = 25, REQUEST_PERMISSION = 0x1023, TILE_DATA = 18 };

/* Linux lets a process use the matrix registers only once it has asked. */
static bool is_supported(void) {
    static int answer = -1;
    unsigned a, b, c, d;
    if (answer < 0) {
        answer = has_avx512() && __builtin_cpu_supports("avx512vbmi") && __get_cpuid_count(7, 0, &a, &b, &c, &d) &&
                 d >> AMX_INT8_BIT & 1 && !syscall(SYS_arch_prctl, REQUEST_PERMISSION, TILE_DATA);
    }
    return answer;
}

const Kernels trunk_amx = {"amx", is_supported, advance, logits, sample};
#endif
