// Runs expert.cu on a CPU, so that machines without a GPU test its logic. A block's threads are fibers
// that take turns between barriers, which is faithful because all of them meet the same barriers.
#include <ucontext.h>

#include <algorithm>
#include <cmath>
#include <cstring>

using std::max;
using std::min;

struct Index {
    unsigned x, y;
} threadIdx, blockIdx, blockDim, gridDim;
struct alignas(16) int4 {
    int x, y, z, w;
};
struct int2 {
    int x, y;
};
struct float2 {
    float x, y;
};
struct char2 {
    signed char x, y;
};

constexpr int MAX_THREADS = 1024;
static ucontext_t scheduler, fibers[MAX_THREADS];
static char stacks[MAX_THREADS][16384];
static unsigned current, finished;

void __syncthreads() { swapcontext(&fibers[current], &scheduler); }

template <typename T>
T __shfl_xor_sync(unsigned, T value, int step) {
    static T offered[MAX_THREADS];
    offered[current] = value;
    __syncthreads();
    value = offered[current ^ step];
    __syncthreads();
    return value;
}

int __dp4a(int a, int b, int sum) {
    for (int place = 0; place < 32; place += 8) sum += (signed char)(a >> place) * (signed char)(b >> place);
    return sum;
}

#define __device__
#define __global__
#define __shared__ static
#define __launch_bounds__(threads)
#define __ldg(pointer) (*(pointer))
#define __ldcs(pointer) (*(pointer))
#define __int2float_rn(value) float(int(value))
#define __float2int_rn(value) int(lrintf(value))
#define __int_as_float(value) __builtin_bit_cast(float, value)
#define __float_as_int(value) __builtin_bit_cast(int, value)
#define atomicAdd(pointer, value) (*(pointer) += (value))
#define make_int2(x, y) \
    int2 { x, y }
#define make_float2(x, y) \
    float2 { x, y }
#define make_char2(x, y) \
    char2 { (signed char)x, (signed char)y }
#define asm(...) product = a * b

#include "expert.cu"

static void (*running)(Call);
static Call argument;

static void run_thread() {
    running(argument);
    finished++;
}

static void run_block() {
    const unsigned threads = blockDim.x * blockDim.y;
    for (unsigned i = 0; i < threads; i++) {
        getcontext(&fibers[i]);
        fibers[i].uc_stack = {stacks[i], 0, sizeof stacks[i]};
        fibers[i].uc_link = &scheduler;
        makecontext(&fibers[i], run_thread, 0);
    }
    for (finished = 0; finished < threads;) {
        for (current = 0; current < threads; current++) {
            threadIdx = {current % blockDim.x, current / blockDim.x};
            swapcontext(&scheduler, &fibers[current]);
        }
        if (finished % threads) std::abort();  // some threads missed a barrier
    }
}

extern "C" void launch(void (*kernel)(Call), const Call *call, unsigned grid_x, unsigned grid_y,
                       unsigned block_x, unsigned block_y) {
    running = kernel;
    std::memcpy(&argument, call, sizeof argument);
    gridDim = {grid_x, grid_y};
    blockDim = {block_x, block_y};
    for (blockIdx.y = 0; blockIdx.y < grid_y; blockIdx.y++) {
        for (blockIdx.x = 0; blockIdx.x < grid_x; blockIdx.x++) run_block();
    }
}
