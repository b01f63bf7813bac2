/* The kernels for AVX-512 with VNNI. */
#ifdef __x86_64__
#define TARGET __attribute__((target("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")))

#include "trunk_avx512.h"
#include "trunk_pass.h"
#include "trunk_sample.h"

const Kernels trunk_avx512 = {"avx512", has_avx512, advance, logits, sample};
#endif
