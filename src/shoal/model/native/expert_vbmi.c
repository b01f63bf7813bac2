/* The AVX-512 path again, for processors that can also permute and compress bytes: from Ice Lake and Zen 4
 * on. */
#include "expert.h"

#if defined(SHOAL_X86) && defined(SHOAL_GNU_C)
#define PATH shoal_path_vbmi
#define PATH_NAME "avx512vbmi"
#define TARGET SHOAL_TARGET("avx2,bmi2,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,avx512vbmi,avx512vbmi2")
#define NARROW_HEADER "expert_lanes_avx512.h"

#include "expert_avx512.c"
#endif
