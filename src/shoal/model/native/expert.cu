// The experts on a GPU, with the bits of expert_numpy.py. cuda.py compiles this file when a worker starts,
// and launches gate_up, activate and down in turn. The host packs the results.

typedef long long i64;
typedef unsigned long long u64;

constexpr int WARP = 32;
constexpr unsigned ALL_LANES = 0xffffffff;
constexpr int MAX_WIDTH = 32768;
constexpr int WIDE_BLOCK = 1024;  // threads of activate

struct Piece {
    const int4 *gate_up, *down;
    const float *scales, *sigmoid;
    float down_scale, scale, gate;
    int row, index;  // `index` is the piece's place in the work
    int step;        // to which its accumulators are rounded: a power of two
};

struct Call {
    const int4 *inputs;   // [rows, hidden] bytes
    const Piece *pieces;  // sorted by expert
    const int *batches;   // where each run of pieces that share an expert starts, and then piece_count
    i64 *proofs;          // [pieces, 2 * intermediate], in the order of the work
    i64 *sums;            // [rows, hidden]
    char2 *activations;   // [pieces, intermediate] bytes
    int *shifts;          // [pieces]
    int hidden, intermediate, piece_count, floor;
};

// A warp multiplies LINES lines of a matrix by the up to OPERANDS vectors of a batch. It asks for DEPTH
// loads of each line before it uses one, to keep the memory busy.
template <bool DOWN, int OPERANDS, int LINES, int DEPTH>
__device__ void multiply(const Call &call) {
    const int lane = threadIdx.x, line = (blockIdx.y * blockDim.y + threadIdx.y) * LINES;
    const int first = OPERANDS == 1 ? blockIdx.x : call.batches[blockIdx.x];
    const int count = OPERANDS == 1 ? 1 : call.batches[blockIdx.x + 1] - first;
    const int width = (DOWN ? call.intermediate : call.hidden) / sizeof(int4);
    const Piece *pieces = call.pieces + first;
    const int4 *weights = (DOWN ? pieces->down : pieces->gate_up) + (i64)line * width;
    const int4 *vectors = DOWN ? (const int4 *)call.activations : call.inputs;
    int starts[OPERANDS], dots[OPERANDS][LINES] = {};
#pragma unroll
    for (int j = 0; j < OPERANDS; j++) starts[j] = j < count ? (DOWN ? first + j : pieces[j].row) * width : 0;

#pragma unroll 1
    for (int column = lane; column < width; column += DEPTH * WARP) {
        int4 w[DEPTH][LINES] = {};  // zeros past the end
#pragma unroll
        for (int d = 0; d < DEPTH; d++) {
            const int at = column + d * WARP;
#pragma unroll
            for (int i = 0; i < LINES; i++)
                if (at < width) w[d][i] = __ldcs(weights + i * width + at);
        }
#pragma unroll
        for (int j = 0; j < OPERANDS; j++) {
            if (j >= count) break;
#pragma unroll
            for (int d = 0; d < DEPTH; d++) {
                const int4 x = __ldg(vectors + starts[j] + min(column + d * WARP, width - 1));
#pragma unroll
                for (int i = 0; i < LINES; i++) {
                    dots[j][i] = __dp4a(w[d][i].x, x.x, __dp4a(w[d][i].y, x.y, dots[j][i]));
                    dots[j][i] = __dp4a(w[d][i].z, x.z, __dp4a(w[d][i].w, x.w, dots[j][i]));
                }
            }
        }
    }
#pragma unroll
    for (int j = 0; j < OPERANDS; j++) {
        if (j >= count) break;
        i64 mine = 0;  // lane i writes line i
#pragma unroll
        for (int i = 0; i < LINES; i++) {
            int dot = dots[j][i];
            for (int step = 1; step < WARP; step *= 2) dot += __shfl_xor_sync(ALL_LANES, dot, step);
            if (lane == i) mine = dot;
        }
        if (lane >= LINES) continue;
        if (DOWN) {  // integer additions commute, so their order can't change a bit
            u64 *sum = (u64 *)call.sums + pieces[j].row * call.hidden + line + lane;
            atomicAdd(sum, (u64)mine << call.shifts[first + j]);
        } else {
            call.proofs[pieces[j].index * 2 * call.intermediate + line + lane] = mine;
        }
    }
}

extern "C" __global__ void gate_up_single(Call call) { multiply<false, 1, 2, 7>(call); }
extern "C" __global__ void gate_up_batched(Call call) { multiply<false, 8, 4, 1>(call); }
extern "C" __global__ void down_single(Call call) { multiply<true, 1, 2, 4>(call); }
extern "C" __global__ void down_batched(Call call) { multiply<true, 8, 4, 1>(call); }

// CuPy compiles with subnormals flushed to zero, which would change bits. This product keeps them.
__device__ float times(float a, float b) {
    float product;
    asm("mul.rn.f32 %0, %1, %2;" : "=f"(product) : "f"(a), "f"(b));
    return product;
}

__device__ float clip(float value, float limit) { return fmaxf(fminf(value, limit), -limit); }

__device__ float pow2(int k) { return __int_as_float((k + 127) << 23); }

// Combines a value from every thread of a wide block, and gives all of them the result.
template <typename T, typename Combine>
__device__ T across_block(T value, Combine combine) {
    __shared__ T of_warp[WIDE_BLOCK / WARP];
    for (int step = 1; step < WARP; step *= 2)
        value = combine(value, __shfl_xor_sync(ALL_LANES, value, step));
    __syncthreads();
    if (threadIdx.x % WARP == 0) of_warp[threadIdx.x / WARP] = value;
    __syncthreads();
    value = of_warp[threadIdx.x % WARP];
    for (int step = 1; step < WARP; step *= 2)
        value = combine(value, __shfl_xor_sync(ALL_LANES, value, step));
    return value;
}

struct Larger {
    __device__ float operator()(float a, float b) const { return fmaxf(fabsf(a), fabsf(b)); }
};

__device__ int ex(const float2 *pairs, int count) {
    float peak = pow2(-40);
    for (int i = 0; i < count; i++) peak = Larger()(peak, Larger()(pairs[i].x, pairs[i].y));
    return (__float_as_int(across_block(peak, Larger())) >> 23) - 126;
}

__device__ float swiglu(const Call &call, const Piece &piece, int at) {
    if (at >= call.intermediate) return 0;
    const i64 *accumulators = call.proofs + piece.index * 2 * call.intermediate;
    float halves[2];
    for (int half = 0; half < 2; half++, at += call.intermediate) {
        const int rounded = ((int)accumulators[at] + piece.step / 2) & -piece.step;
        const float scaled = times(times(__int2float_rn(rounded), piece.scales[at]), piece.scale);
        halves[half] = clip(scaled, pow2(40));
    }
    const int step = __float2int_rn(clip(times(halves[0], 256), 4096));
    return times(times(halves[0], piece.sigmoid[step + 4096]), halves[1]);
}

// The Hadamard transform of blocks that lie two values to a lane.
__device__ int2 butterflies(int2 pair, int block) {
    pair = make_int2(pair.x + pair.y, pair.x - pair.y);
    for (int step = 1; step < block / 2; step *= 2) {
        const int sign = threadIdx.x & step ? -1 : 1;
        pair.x = __shfl_xor_sync(ALL_LANES, pair.x, step) + sign * pair.x;
        pair.y = __shfl_xor_sync(ALL_LANES, pair.y, step) + sign * pair.y;
    }
    return pair;
}

// A block for each piece, and then one for each row, which clears the row's sum.
extern "C" __global__ void __launch_bounds__(WIDE_BLOCK) activate(Call call) {
    const int row = (int)blockIdx.x - call.piece_count, n = call.intermediate;
    if (row >= 0) {
        for (int i = threadIdx.x; i < call.hidden; i += WIDE_BLOCK) call.sums[row * call.hidden + i] = 0;
        return;
    }
    const Piece piece = call.pieces[blockIdx.x];
    const int count = (n / 2 + WIDE_BLOCK - 1) / WIDE_BLOCK;
    float2 pairs[MAX_WIDTH / 2 / WIDE_BLOCK];  // zeros past the end
    for (int i = 0; i < count; i++) {
        const int at = 2 * (i * WIDE_BLOCK + threadIdx.x);
        pairs[i] = make_float2(swiglu(call, piece, at), swiglu(call, piece, at + 1));
    }
    const int k = ex(pairs, count) - 15;
    for (int i = 0; i < count; i++) {
        const int x = __float2int_rn(times(pairs[i].x, pow2(-k))),
                  y = __float2int_rn(times(pairs[i].y, pow2(-k)));
        const int2 sums = butterflies(make_int2(x, y), min(n & -n, 64));
        pairs[i].x = times(times(times(sums.x, pow2(k)), piece.down_scale), piece.gate);
        pairs[i].y = times(times(times(sums.y, pow2(k)), piece.down_scale), piece.gate);
    }
    const int shift = min(max(ex(pairs, count) - 7 - call.floor, 0), 24);
    const float unit = pow2(-(call.floor + shift));
    for (int i = 0, at = threadIdx.x; at < n / 2; i++, at += WIDE_BLOCK) {
        call.activations[blockIdx.x * n / 2 + at] =
            make_char2(__float2int_rn(clip(times(pairs[i].x, unit), 127)),
                       __float2int_rn(clip(times(pairs[i].y, unit), 127)));
    }
    if (threadIdx.x == 0) call.shifts[blockIdx.x] = shift;
}
