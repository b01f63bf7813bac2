// The experts on any GPU, with the bits of expert_numpy.py. webgpu.py runs gate_up, activate and down in turn.
//
// A driver may round floats either way, reorder their products and flush subnormals. So no float type appears
// here: a `Float` is the bits of a float32, and integer code rounds it.

alias Float = u32;
alias Bytes16 = vec4<u32>;

struct Piece {
    row: u32,
    proof: u32,  // its place in the order of the work
    step: i32,  // accumulators are rounded to multiples of this
    scale: Float,
    gate: Float,
    down_scale: Float,
    expert: u32,  // where that starts in its bank
}

// Up to BATCH neighbouring pieces that share an expert, whose weights are then read once.
struct Batch { first: u32, count: u32 }

// What one dispatch is told. Its batches are those of the bank that is bound.
struct Run { hidden: u32, intermediate: u32, least: i32, sums_at: u32, first_batch: u32 }

@group(0) @binding(0) var<storage, read> rows: array<Bytes16>;
@group(0) @binding(1) var<storage, read> pieces: array<Piece>;
@group(0) @binding(2) var<storage, read> batches: array<Batch>;
// The accumulators. Then, from `sums_at`, each value of each sum as a low word and a high one.
@group(0) @binding(3) var<storage, read_write> results: array<atomic<u32>>;
@group(0) @binding(4) var<storage, read_write> activations: array<Float>;  // [pieces, intermediate]
@group(0) @binding(5) var<storage, read_write> quantised: array<Bytes16>;  // each piece's bytes, then its shift
@group(0) @binding(6) var<uniform> run: Run;
// The sigmoid's table, and then for each expert: gate_up, down and gate_up_scales.
@group(1) @binding(0) var<storage, read> bank: array<Bytes16>;

const THREADS = 128u;
const LANES = 32u;  // threads that share two lines of a matrix, whatever the GPU's own width
const BATCH = 4u;

// ---- float32 ----

const SIGN = 0x80000000u;
const INFINITY = 0x7f800000u;
const FLOAT_127 = 0x42fe0000u;

fn pow2(k: i32) -> Float { return u32(127 + k) << 23u; }
fn magnitude(v: Float) -> Float { return v & ~SIGN; }  // magnitudes are ordered as their bits are
fn clip(v: Float, limit: Float) -> Float { return min(magnitude(v), limit) | (v & SIGN); }

// |v| = digits(v) * 2^exponent(v)
fn digits(v: Float) -> u32 { return (v & 0x7fffffu) | (u32(magnitude(v) >= 0x800000u) << 23u); }
fn exponent(v: Float) -> i32 { return max(i32(magnitude(v) >> 23u), 1) - 150; }

// m / 2^count, with ties to even. count >= 1. A shift takes its count modulo 32.
fn divide(m: u32, count: i32) -> u32 {
    if count > 32 { return 0u; }
    let half = 1u << u32(count - 1);
    let whole = m >> u32(count - 1) >> 1u;
    let rest = m & (half | (half - 1u));
    return whole + u32(rest > half - (whole & 1u));
}

// The float nearest to m * 2^e. If the digits round up to 2^24, that carries into the exponent.
fn nearest(m: u32, e: i32) -> Float {
    if m == 0u { return 0u; }
    let zeros = countLeadingZeros(m);
    let field = e - i32(zeros) + 157;  // the exponent's, less the 1 that the leading digit adds
    if field > 253 { return INFINITY; }
    return (u32(max(field, 0)) << 23u) + divide(m << zeros, 8 - min(field, 0));
}

fn float_of(v: i32) -> Float { return nearest(u32(abs(v)), 0) | select(0u, SIGN, v < 0); }

// |v| < 2^23
fn rint(v: Float) -> i32 { return i32(divide(digits(v), -exponent(v))) * select(1, -1, v >= SIGN); }

// The digits are widened to 24 bits each. The top 32 bits of their product are kept, and the last of those
// also says whether any lower one was set. Both factors are finite.
fn times(a: Float, b: Float) -> Float {
    let negative = (a ^ b) & SIGN;
    if magnitude(a) == 0u || magnitude(b) == 0u { return negative; }
    let up = countLeadingZeros(vec2(digits(a), digits(b))) - 8u;
    let both = vec2(digits(a), digits(b)) << up;
    let high = both >> vec2(8u);
    let low = both & vec2(255u);
    let below = ((high.x * low.y + low.x * high.y) & 255u) * 256u + low.x * low.y;
    let top = high.x * high.y + ((high.x * low.y + low.x * high.y) >> 8u) + (below >> 16u);
    let e = exponent(a) + exponent(b) + 16 - i32(up.x + up.y);
    return negative | nearest(top | u32((below & 0xffffu) != 0u), e);
}

// ---- the two products ----

fn dot16(a: Bytes16, b: Bytes16) -> i32 {
    return dot4I8Packed(a.x, b.x) + dot4I8Packed(a.y, b.y) + dot4I8Packed(a.z, b.z) + dot4I8Packed(a.w, b.w);
}

fn bank_word(start: u32, at: u32) -> u32 { return bank[start + at / 4u][at % 4u]; }

var<workgroup> parts: array<array<vec2<i32>, THREADS>, BATCH>;

// Two lines of the bank, each `width` long, times each piece's operand. Lane j gets piece j's products.
fn multiply(thread: u32, batch: Batch, lines: vec2<u32>, width: u32, is_down: bool) -> vec2<i32> {
    let lane = thread % LANES;
    var starts: array<u32, BATCH>;
    var dots: array<vec2<i32>, BATCH>;
    for (var j = 0u; j < BATCH; j++) {
        let piece = batch.first + min(j, batch.count - 1u);
        starts[j] = select(pieces[piece].row * width, piece * (width + 1u), is_down);
    }
    for (var column = lane; column < width; column += LANES) {
        let a = bank[lines.x + column];
        let b = bank[lines.y + column];
        for (var j = 0u; j < BATCH; j++) {
            if j < batch.count {
                var x: Bytes16;
                if is_down { x = quantised[starts[j] + column]; } else { x = rows[starts[j] + column]; }
                dots[j] += vec2(dot16(a, x), dot16(b, x));
            }
        }
    }
    for (var j = 0u; j < BATCH; j++) { parts[j][thread] = dots[j]; }
    workgroupBarrier();
    var total = vec2(0);
    if lane < batch.count {
        for (var i = 0u; i < LANES; i++) { total += parts[lane][thread - lane + i]; }
    }
    return total;
}

fn scaled(accumulator: i32, piece: Piece, scale: Float) -> Float {
    let rounded = (accumulator + piece.step / 2) & -piece.step;
    return clip(times(times(float_of(rounded), scale), piece.scale), pow2(40));
}

@compute @workgroup_size(THREADS)
fn gate_up(@builtin(workgroup_id) group: vec3<u32>, @builtin(local_invocation_index) thread: u32) {
    let n = run.intermediate;
    let width = run.hidden / 16u;
    let batch = batches[run.first_batch + group.x];
    let expert = pieces[batch.first].expert;
    let line = (group.y * THREADS + thread) / LANES;
    let dots = multiply(thread, batch, expert + vec2(line, n + line) * width, width, false);
    if thread % LANES >= batch.count { return; }

    let number = batch.first + thread % LANES;
    let piece = pieces[number];
    atomicStore(&results[2u * n * piece.proof + line], bitcast<u32>(dots.x));
    atomicStore(&results[2u * n * piece.proof + n + line], bitcast<u32>(dots.y));
    let scales = expert + 3u * n * width;
    let g = scaled(dots.x, piece, bank_word(scales, line));
    let u = scaled(dots.y, piece, bank_word(scales, n + line));
    let sigmoid = bank_word(0u, u32(4096 + rint(clip(times(g, pow2(8)), pow2(12)))));
    activations[number * n + line] = times(times(g, sigmoid), u);
}

// Adds value * 2^shift to 64 bits. Whoever makes the low word overflow adds the carry, in whatever order.
fn add_to_sum(at: u32, value: i32, shift: u32) {
    let low = bitcast<u32>(value) << shift;
    let carry = u32(atomicAdd(&results[at], low) + low < low);
    atomicAdd(&results[at + 1u], bitcast<u32>(value >> 1u >> (31u - shift)) + carry);
}

@compute @workgroup_size(THREADS)
fn down(@builtin(workgroup_id) group: vec3<u32>, @builtin(local_invocation_index) thread: u32) {
    let width = run.intermediate / 16u;
    let batch = batches[run.first_batch + group.x];
    let line = (group.y * THREADS + thread) / LANES * 2u;
    let start = pieces[batch.first].expert + (2u * run.hidden + line) * width;
    let dots = multiply(thread, batch, vec2(start, start + width), width, true);
    if thread % LANES >= batch.count { return; }

    let number = batch.first + thread % LANES;
    let shift = quantised[number * (width + 1u) + width].x;
    let at = run.sums_at + 2u * (pieces[number].row * run.hidden + line);
    add_to_sum(at, dots.x, shift);
    add_to_sum(at + 2u, dots.y, shift);
}

// ---- between the products ----

var<workgroup> peaks: array<atomic<u32>, 2>;
var<workgroup> tile: array<i32, THREADS>;

// As in arithmetic.py, from each thread's own peak.
fn ex(which: u32, peak: Float) -> i32 {
    atomicMax(&peaks[which], max(peak, pow2(-40)));
    workgroupBarrier();
    return exponent(atomicLoad(&peaks[which])) + 24;
}

fn four_bytes(at: u32, unit: Float) -> u32 {
    var word = 0u;
    for (var i = 0u; i < 4u; i++) {
        let value = rint(clip(times(activations[at + i], unit), FLOAT_127));
        word |= (bitcast<u32>(value) & 255u) << (8u * i);
    }
    return word;
}

@compute @workgroup_size(THREADS)
fn activate(@builtin(workgroup_id) group: vec3<u32>, @builtin(local_invocation_index) thread: u32) {
    let n = run.intermediate;
    let piece = pieces[group.x];
    let start = group.x * n;
    if thread < 2u { atomicStore(&peaks[thread], 0u); }  // WGSL promises zeros, but `wgpu` 0.33 does not give them
    workgroupBarrier();
    var peak = 0u;
    for (var i = thread; i < n; i += THREADS) { peak = max(peak, magnitude(activations[start + i])); }
    let k = ex(0u, peak) - 15;

    // The Hadamard transform, of THREADS values at a time.
    let size = min(1u << countTrailingZeros(n), 64u);
    peak = 0u;
    for (var base = 0u; base < n; base += THREADS) {
        let at = start + base + thread;
        if base + thread < n { tile[thread] = rint(times(activations[at], pow2(-k))); }
        workgroupBarrier();
        if base + thread < n {
            var total = 0;
            for (var j = 0u; j < size; j++) {
                total += tile[thread - thread % size + j] * (1 - 2 * i32(countOneBits(thread & j) & 1u));
            }
            let weighted = times(times(times(float_of(total), pow2(k)), piece.down_scale), piece.gate);
            activations[at] = weighted;
            peak = max(peak, magnitude(weighted));
        }
        workgroupBarrier();
    }
    let shift = clamp(ex(1u, peak) - 7 - run.least, 0, 24);
    storageBarrier();

    let unit = pow2(-run.least - shift);
    let width = n / 16u;
    for (var i = thread; i < width; i += THREADS) {
        let at = start + 16u * i;
        quantised[group.x * (width + 1u) + i] = Bytes16(
            four_bytes(at, unit), four_bytes(at + 4u, unit), four_bytes(at + 8u, unit), four_bytes(at + 12u, unit),
        );
    }
    if thread == 0u { quantised[group.x * (width + 1u) + width] = Bytes16(u32(shift)); }
}
