# Giving a GPU back to its owner

A worker gave its GPU up only when a call failed. A game that fitted beside the slices never made one fail, so it shared the card for as long as the worker ran. No system has a low priority for a GPU that WebGPU or CuPy can ask for.
**No real GPU has run any of this.**

## The signal

| Signal | Why, or why not |
| --- | --- |
| Our own calls get slower | It needs no platform code. But it is silent while no call comes, and a worker that rests can't tell when the game ends |
| The card's free memory falls | WebGPU can only probe it by allocating, which takes memory from the game. Windows pages and never refuses |
| The whole card's load | It includes ours |
| Windows' "a full-screen program runs" | One call, but a film counts, and a render or a game in a window does not |
| **Each process's load, as the system's own monitors read it** | It leaves ours out, and works at rest. It takes three readers, and macOS has none that is public |

These were reasoned, and only the last was built. Its readers are PDH's `GPU Engine` counters on Windows, `nvidia-smi pmon` for NVIDIA on Linux, and the kernel's `fdinfo` for AMD and Intel.
NVML's Python package would save starting a program every 5 s. But an install of 0.3.1 that is upgraded as the worker tells it to would lack it, and `nvidia-smi` comes with the driver.

A quarter of the card, two looks 5 s apart, and two minutes of calm are guesses. A desktop's compositor should stay below the first, and a loading screen within the last.

## What giving way is

It is one more reason to rest. A rest already settles the credit, leaves the cluster and drops the slices, and `wgpu`'s process ends with the last of them. CuPy keeps its context and its scratch space.
We did not let the CPU stand in: a game wants the cores and the uplink too, and the dispatcher would go on expecting a GPU's pace.

Three cases would make a worker rest and wake for ever, so none counts as the owner's load:

- Another worker on the same card. Each would see the other, rest, and come back together.
- A coordinator's trunk on the same card, which idles once the worker's slices are uncovered. The first version missed this, and a reading (model-run) found it.
- A process that the worker can't find. In a container, NVIDIA's driver names the worker itself by the host's number. So a worker there does not give way.

A program that asks for all the memory at once is refused before it has made any load. Nothing tells us of that.

## What was tried

The suite runs a whole worker on Mesa's software GPU, with a script in place of `nvidia-smi`. When that names a busy process, the GPU's process ends and the worker leaves the cluster. Afterwards it computes exact replies on the GPU again.
The other two readers get counts in the forms that their makers document.
Under Wine 8, which lacks the counter, the Windows worker said once that it can't tell, and went on lending. With a stand-in for `pdh.dll`, compiled against MinGW's `pdh.h`, it read the planted loads and skipped an invalid one (model-run, once).
