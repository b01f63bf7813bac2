# Prototypes of a real-size trunk

The trunk is all of the model but its routed experts, and coordinators run it. Three studies decided how to run DeepSeek-V3's.
All figures here are those prototypes'. **No GPU could be had, so every GPU time is derived.** [The CPU trunk](../cpu-trunk.md) and [the GPU trunk](../gpu-trunk.md) have the product's.

## The integer recipe

This is the relative error of one attention block against float32, in percent, with random weights at full width. With a "sink", the first token takes 91% of the attention.

| Variant | Plain, 4,096 tokens | A sink, 16,384 tokens |
| --- | --- | --- |
| **Chosen:** an 8-bit cache, 16-bit inputs, 22-bit attention weights | 3.0 | 7.9 |
| A 16-bit cache, at twice the memory | 2.8 | 6.9 |
| 8-bit inputs | 4.2 | 12.9 |
| 16-bit attention weights | 3.0 | 8.7 |
| 8-bit attention weights | 4.9 | 57.2 |
| For comparison: bfloat16; FP8 inputs | 1.6; 8.2 | 2.7; 20.3 |

Smaller check keys were tried in the same study. They took a row's checks from 87 to 98 µs down to 62 to 85, since over half of that time is not dot products.

## The limit of a CPU

At `faaec0d`, one real-width layer ran on 8 cores of a busy Zen 5 VM. These are a batch's milliseconds, for 32 rows at a context of 200.

| Change | ms |
| --- | --- |
| None | 22.4 |
| Huge pages alone | 22.0 |
| Keeping scratch memory between batches, alone | 15.9 |
| Both, with a team of pinned, spinning threads | 14.7 |
| The team, with weights repacked as planes of bytes | 11.8 |
| The team, with each row's float steps in parallel | 12.9 |
| The team, with one attention head in each vector lane | 14.0 |
| All of them | 9.0 |
| The processor's peak | 6.5 |

Winograd's trick gained nothing. On the six large matrices alone, the prototype took 5.6 to 6.1 ms, oneDNN 9.3 to 11.7, and llama.cpp's Q8_0 28.

Batching mattered as much as the kernels. Eight engines of one thread each did 410 to 590 rows a second together, since each row read the layer's 233 MB alone.
One engine with eight threads did 1,560 with the same kernels, and 3,760 with the prototype's. So the product runs a wide trunk in one engine, with rows that travel together.
Even so, 5,000 chats would need 17 to 30 servers of 64 cores (derived), which is why a GPU trunk was written.

The same run showed a 1 GB worker peaking at 1,484 MB while it changed slices ([mended](../bugs/worker-passed-its-budget.md)), and every coordinator storing the whole model ([mended](../slice-store.md)).

## How to write it for a GPU

| Option | Result on a CPU |
| --- | --- |
| CUDA C, with emulated tensor instructions | 0 of 160 full-width rows differed from NumPy. With the compiler's default of fused multiply-adds, 157 did |
| `torch._int_mm` | Held to AVX2, it got nearly every sum wrong. It also takes only one matrix a call |
| **Triton,** in 930 lines | Its interpreter gave NumPy's bits at full width, and at a context of 163,840 at a small width |

Triton's interpreter passed three planted mistakes of rounding, and reading the compiled instructions caught all three. So the tests do both.

No proof covers the trunk, so a bad card must be caught by known rows. Of 1,000 flipped bits in the weights, one known row showed 900 if its hidden state was compared too, and 359 if only its bytes for the experts were.

With a pretended card, ten processes fed one owner 117,000 to 150,000 rows a second through shared memory. The product [does not do that yet](../gpu-trunk.md#what-the-first-backend-lacked).

## Whole chats or ranges of layers

A card that serves whole chats reads every layer's weights in each round. One that owns a range of layers reads only its own.
For four cards and 5,000 tokens a second, a queue with assumed step times added 4.3 to 6.3 ms to each layer with whole chats, and 1.4 to 2.2 with ranges.
The first study therefore advised ranges. We [decided against them](ring-of-layers.md#why-we-chose-whole-chats), since one lost card would then stop every chat.
