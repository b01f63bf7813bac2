# Any GPU, through `wgpu`, and never trusted

Only NVIDIA's GPUs could be lent, through CuPy. `wgpu` is a 3.5 MB wheel that reaches Vulkan, Metal and Direct3D 12 with one file of WGSL.
**No real GPU has run any of this.** Every figure is from Mesa 26.2's software Vulkan, on four cores of a busy machine.

## The kernels have no floats

WGSL lets a driver round either way, reorder products and flush subnormals. Kernels that used Mesa's own products failed [the known-answer test](known-answer-test.md), at its subnormal scales.
So about 40 lines of integer code multiply, convert and round. They run once for each output of a product, not for each weight. A 64-bit sum is two atomic additions.

A wrong guess: WGSL promises that a workgroup's memory starts at zero. With `wgpu` 0.33 it did not, and seven of the eight known calls had wrong sums until the kernel cleared its peaks itself.

## How no wrong result is sent

The dispatcher bars a device for one wrong result. A GPU can give one with no error: a refused submit leaves the last call's bytes in the buffer, and a reset may wipe the weights.

| Option | Catches | Cost |
| --- | --- | --- |
| Trust the library's errors | Neither of those | None |
| Number each call, and read the number back | A refused submit. Not lost weights, a race or overclocking | Nearly none |
| Add a known row to each call | Also a whole wipe. Not one bank's, or a flipped bit | A second row |
| **The dispatcher's own check, with a secret of the worker's** | Any wrong result, but for a chance of 2^-60 | 96 µs for a row of eight full-size experts. Keys take 0.56 s for 352 MB |

We chose the check, and did not build the others. It was already written, and it covers drivers that nobody here has tried. With it switched off, the tests of a refused submit and of wiped weights get wrong answers.
It does not cover a slice that is damaged in the host's memory before its keys are made, which misleads the CPU too.

## A child process

`wgpu` can abort its process when a device is lost, and a driver can hang. So the GPU lives in a child, behind pipes, and only a daemon thread ever waits for it. An empty round trip takes 52 µs.
Weights cross the pipe an expert at a time: 0.85 s for 352 MB. Mapping the slices' files in the child would be quicker, but a worker with `--memory-only` has none.

CuPy's backend uploads a slice inside its first call. Here a start takes over a second, and a dispatcher waits 0.5 to 2 s. So a thread starts the child and uploads, while the CPU takes the calls.
A hang still makes calls late for up to 5 s. The dispatcher then asks others, and lateness bars nobody.

A test found that a logged exception kept a call's slices alive, and with them the child. The log now gets only the text.

## Free memory

WebGPU has no call for it. Asking each system would take three pieces of platform code that we can't run. Instead `wgpu` is told to refuse allocations beyond 90% of the system's budget, and the worker allocates until it is refused or has enough.
At 1%, Mesa refused the device itself, so the setting works. But a limit 2% above what was in use did not stop 8 GB, probably since Mesa counts only pages that were touched. So a probe that stops half way is tested only against a simulated limit.
Metal has no such setting. There, and on any GPU that is not discrete, the budget is held to 80% of the host's memory.

## Why it is off by default

Its speed is unknown. On the software GPU, a row of eight full-size experts took 108 ms, against 29 ms on one core, which says nothing of a real one.
CuPy's experts stay until a gaming GPU has timed both. If one row of eight takes under 1.2 ms here, delete them, and make `auto` the default. `benchmarks.worker.gpu` gives that figure.

Not built: choosing among several GPUs, and choosing again after the start. [Giving way to a game](giving-way.md) came later. If the free memory at the start is less than a slice, the worker says that its budget is too small, and does not take the CPU.

## Granite on failing cards

A model that had not written this code read it, and ran Granite 3.1 1B on three workers with the software GPU. For four minutes, three clients asked for replies of six tokens.
The GPU processes of two workers got 16 signals: 8 kills, 5 freezes, and 3 pauses of 3 to 5 s. The third worker's was made to flip a bit, return noise, skip a submit or refuse memory, with its rests cut to 2 s.
That worker withheld 6 wrong results, and ran out of memory 3 times. All 576 replies equal the reference, in text and digest, and nobody was barred. The slowest took 6.7 s, and the median 1.2 s.
The CPU computed a share of the calls, which was not measured.

That worker's child also died three times with no signal from us. The likely cause is the noise: `pack_all` packs in place, and given random 64-bit values it overruns its buffer and aborts.
Here that only ends the child. With `--device cuda` the same code runs in the worker itself, so it is a [known issue](../README.md#known-issues).

## Granite with the Windows build (model-run, once each)

At `fb85f700`, or one commit before, Granite 3.1 1B ran on two Linux workers with the software GPU, and on the installed Windows build under Wine 8. Each lent 500 MB, so each was the only holder of some slices.
Three clients asked for replies of six tokens, on three cores of a busy machine. Every 12 s a Linux worker's GPU process was killed or frozen, if it had one.

| The Windows worker | Its faults | Signals on Linux | Replies equal to the reference | Slowest | Linux calls that the GPU computed |
| --- | --- | --- | --- | --- | --- |
| Under its keeper, with **Lend the GPU** | Killed once | 9 | 36 of 36, in 150 s | 82 s | 52% |
| Under its keeper, on the CPU | Killed once | 12 | 136 of 136, in 150 s | 28 s | 18% |
| With `--device gpu`, through Vulkan | Its GPU process was frozen twice and killed twice | 9 | 59 of 59, in 120 s | 24 s | 50% |

Text and digest were compared. All three workers earned credit in each run, and nobody was barred. The CPU's share is what it computed while a failed GPU rested or was loaded again.

The first run's 82 s are Wine's doing. Without a Vulkan loader its Direct3D 12 fails an assertion, and the worker waited its full 60 s for that process before it took the CPU.
With Mesa's loader, Wine also offers a made-up GeForce through Direct3D 12, whose device is lost at once. So the third run had `WGPU_BACKEND_TYPE=Vulkan`, and **Direct3D has still never computed anything.**

## Still no card

Two more requests for an H200 got none. So `benchmarks.worker.gpu`, `benchmarks.model.gpu` with today's packing, and `benchmarks.model.gpu_trunk` have not run on one. CuPy's experts stay.
