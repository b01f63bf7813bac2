# A GPU without memory of its own took twice the budget

**Found by** a model-run tester of 0.4.0, with Mesa's software Vulkan.

**Cause.** The worker holds each slice, to check the GPU and to stand in for it. The GPU's process holds a copy, which on such a GPU is in the same memory.

**Fix.** A `wgpu` GPU that is not discrete lends half of the budget, and says so.

**Cost and what is left.** The worker maps a slice of 64 MiB or more from its file, and the system can take those pages back. So for large models, half is less than it could lend. But the budget is told before any slice's size is known. `--device cuda` does not ask whether its GPU is discrete, and none that is not has been tried.

**Test.** `test_a_gpu_that_shares_the_hosts_memory_gets_half_of_the_budget`.
