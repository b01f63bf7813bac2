# A GPU trunk that is not in the product

DeepSeek-V3's trunk takes a CPU core 3 to 19 ms a row, so it decides [what a cluster costs](../docs/sizing.md). A GPU backend
was written for it. No card could be had to run it on, in tries over an hour and a half, and a backend that has never run is not shipped.

It takes rows of any chats and layers in one batch, in 21 launches a layer, with its products on int8 tensor cores. Weights
stay in the layout of their files, and a page holds its tokens as an export does.

| check | result |
| --- | --- |
| Its source on a CPU, with emulated warps and tensor instructions: 11 rows at full width, through a dense layer, two with experts and the head | NumPy's bits, in rows, caches and logits |
| The same at small widths, with NaNs, subnormals and a context of 70,000 | NumPy's bits |
| NVRTC 13, for Hopper | Compiles |
| Races, a card's own rounding, and any speed | Unknown |

One limit is plain without a card. An engine spends 63 to 115 µs on a row besides the trunk, so it can feed a card at most
9,000 to 16,000 rows a second. A card that is to take 80,000 must be shared by several engines, through one process that holds
the weights.

The backend is kept beside this page as `gpu-trunk.patch`, for `git apply`. No engine uses it yet, and it has no fallback.
