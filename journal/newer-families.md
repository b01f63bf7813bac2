# GLM, MiniMax, DeepSeek V3.2 and Kimi K2.5

## The problem

NVIDIA's `aiconfigurator-core` 0.12 has 68 published configs of MoE models, or 32 without the requantized copies. 0.3.1 took 8 and 6 of them, and none of the newest.
It refused GLM-5.3, which has nearly the main job's shape.

**Now 32 and 14 are taken.** Each of the rest needs a new kind of layer, or a new kind of expert on the devices: [the manual](../docs/models.md#other-models) has the reasons.
No real weights of the new families were at hand, and a config that passes does not show that its tensors' names do. Those come from `transformers` 5.27.
[Sparse attention](sparse-attention.md) has its own entry.

## A family is a list of parts

| Family | Its parts | New in the forward pass |
| --- | --- | --- |
| GLM-4.7-Flash, Kimi K2.5 | DeepSeek-V3's | Nothing |
| GLM-4.5 to 4.7 | DeepSeek-V3's experts, and grouped attention | Only half of a head turns with RoPE |
| MiniMax M2 | A sigmoid router of one group, and grouped attention | That, and one norm over all heads |
| DeepSeek V3.2, GLM-5 | DeepSeek-V3's | The indexer |

Partial RoPE could have needed no code: with a table of cosine 1 and sine 0 for the rest, and the weights reordered. That would have doubled the table, which has up to a million rows,
and hidden the model's shape from its manifest. It is one field instead.

On tiny random checkpoints, over 281 tokens, the logits' median error against float32 `transformers` was 2.6% and 3.4% for two forms of GLM-4.5, 2.9% for GLM-4.7-Flash and 3.2% for MiniMax. DeepSeek-V3's is 4.3%.

## Four bits

Devices compute with rotated int8, so 4-bit weights are widened at the import. Kimi K2.5 then takes a fleet as much room as K2 does, about 1 TB (derived).
Keeping 4 bits would nearly halve that, but needs new kernels on every kind of device, and new proofs. Rotation would also have to go, since it fills the gaps between a weight's 16 values.

Integers from `compressed-tensors` and NVIDIA's NVFP4 are the same thing: two codes a byte, a table of 16 values, and a scale for each group. So one reader takes both.
We had each maker's tool pack a random matrix and unpack it (`compressed-tensors` 0.21, `nvidia-modelopt` 0.49). Our reader gave the same floats, bit for bit.

A wrong guess: we took the published names of Kimi K2.5's tensors to be the only ones. `transformers` 5.27 saves the language model's `layers` as `blocks`, and moves the projector. Both are read now.

## Calls

All three new formats put each argument between tags, as Qwen3-Coder's does. We could have written three readers, or translated each into Qwen's. A translation can't work, since the grammar sees the model's own bytes.
So one table of tags drives the reader and the grammar. What differs beyond spelling:

| Format | Difference | Without it |
| --- | --- | --- |
| All three | No line break belongs to the tags, and the model is shown `true` and `null` | A file would lose its last line break, and the string `None` would become null |
| GLM | A name follows `<tool_call>` at once | The rule that tells a call from a mention of the tag would take every call for words |
| MiniMax, DeepSeek | One pair of tags holds all calls | With `parallel_tool_calls: false`, the reply could not end where a second call begins |
| DeepSeek | A tag says whether a value is a string | |

DeepSeek V3.2 has Python code in place of a template, and the importer runs no checkpoint's code. So Shoal has its own template.

We rendered 200 seeded chats with tools, calls, results and thinking on or off:

| Template | Compared with | Equal prompts |
| --- | --- | --- |
| GLM-4.6, 4.7-Flash and 5.2, as `ik_llama.cpp` keeps them | `transformers` | 200 each |
| Ours for DeepSeek V3.2 | SGLang's copy of DeepSeek's code | 200 |

SGLang's copy has no blank lines in its instructions about tools, and `llama.cpp`'s template has. We follow the latter, and gave SGLang's code those lines for the comparison.
MiniMax's and Kimi K2.5's published templates were not run. The tests' stand-in for MiniMax has the tags of `llama.cpp`'s copy.

A tiny model of each family was taught one call, quantized, and served by a cluster. Its streamed call passed `shoal reference --check`.

## A second reading

A model that had not written this code read the importer and the new formats. It found no setting of a config that changes the forward pass and is passed over, and no fault in the readers of four bits. Both verdicts are from reading.

It also made about 3,500 random replies in the three formats, with odd white space and with marks inside values and words, and read them in random pieces. That found one wrong answer, which was in no release.
For GLM and MiniMax, a tool that is not strict got the string `"False"` for a boolean, which is true, and `"None"` for null. A strict tool got the right value. Python's words are now read wherever a key takes no string.

After that fix, 3,839 replies gave exactly the calls that were written. Another 285 were refused, all of them GLM's with white space after a `<tool_call>`, where the name must stand.
