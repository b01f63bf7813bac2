# FP8, YaRN, Qwen3-Coder and Kimi K2

## The problem

Of 16 published configs of large models, the importer took four: DeepSeek V3 and R1, Qwen3-235B and Qwen3-Coder. The last could not use tools,
which are its purpose. Two of the other twelve need nothing new in the forward pass: Qwen3-235B in FP8, and Kimi K2, which has DeepSeek-V3's layers.

**Six are accepted now.** The other ten are refused in a sentence of under 100 characters that names their `model_type`: DeepSeek V3.2 and V4, Kimi K2.5 and K3, GLM-5.3,
gpt-oss, MiniMax M2.7 and M3, Qwen3.5 and Llama 4. The configs were the copies in NVIDIA's `aiconfigurator`. No real weights of any of the 16 were at hand.

## FP8

Four tools write FP8, and all mean "stored value times scale". They differ in the scale's name, in its shape, and in where the settings stand.

| Option | For | Against |
| --- | --- | --- |
| Follow each tool's settings: targets, patterns to ignore, strategy | It is what they do | Four small languages, and `fp8` means blocks in DeepSeek's files and one scale in older ones |
| **Read the scale's shape,** and take only the block's size from the settings | One rule, also for stacked experts and mixed checkpoints | Whatever changes a weight's meaning must be refused by name |

So integers, 4 bits, zero points, rotations and sparsity are refused, as are an FP8 tensor without scales and scales beside any other.
NVIDIA's configs may say nothing at all: that of Qwen3-235B in NVFP4 passes, and only `hf_quant_config.json` tells.

Eight layouts in four families each import to the same files as the weights that they stand for. That test shares our reading of the layouts, so
`compressed-tensors` 0.21 also converted SmolLM2-135M-Instruct itself, and `transformers` 5.27 loaded the result, with activations unrounded. Over 325 tokens:

| Scales | Matrices equal to theirs, which are bfloat16 | Median error of the logits | Same best token |
| --- | --- | --- | --- |
| Blocks | 210 of 210 | 1.8% | 97% |
| Rows | 210 of 210 | 2.1% | 97% |
| Matrices | 210 of 210 | 2.1% | 96% |

The layouts of `modelopt` and `fbgemm_fp8` have not met their tools.

## YaRN for Qwen3

The table was there for DeepSeek. Two things differ. Qwen's scores don't get DeepSeek's extra factor. And its model card has users add `rope_scaling` and
leave `max_position_embeddings` at 40,960, so following that field would have given YaRN's cost and none of its length.

## Kimi's tokenizer

| Option | Cost |
| --- | --- |
| Run the checkpoint's Python | A stranger's code on a coordinator |
| Serve with `tiktoken` | A second kind of tokenizer in the format, the fronts and the grammars |
| **Convert it at the import** | 3 s, once. The pattern that splits text is only in Kimi's code, so other tiktoken files are refused |

We compared it with Moonshot's own class on the real 163,584 tokens. That file was a public copy from Kimi K2.5, with Kimi Linear's settings; K2's own was not at hand.

| Texts | Count | Differ |
| --- | --- | --- |
| This project's pages and code | 1,052 | 0 |
| 30 random tokens, joined | 20,000 | 0 |
| Each code point below U+32000, among letters and digits | 202,752 | 0 |
| Runs of spaces, signs and letters | 10,000 | 0 |
| Past the lengths at which Moonshot's code cuts a text | 3 | 2 |

Those cuts only avoid a crash in `tiktoken`, so we don't copy them. A million letters take 0.7 s.

## Kimi's calls

Kimi writes `functions.NAME:N` where others write a name, and its template shows an earlier call only by its id. With a client's `call_8f3…`, the model would not
see which tool it had called. We could hand out Kimi's ids, but they repeat between chats, and clients and gateways replace ids. So ids stay as for any model, and
are numbered anew in each prompt. Kimi's code also sorts the keys of tools, which no template shows.

## Qwen3-Coder's calls

Each argument stands raw between tags. So `5` is a number or a string, as the schema says, and the template shows `True` and `None` as Python does.

| Option | Why not |
| --- | --- |
| Force JSON | The model was not trained on it, and would have to escape whole files |
| Leave values free, and check each when it ends | A second validator, outside the parsers' limits, and a stream that has sent invalid JSON |
| **The same grammar, with raw strings, and a reader that makes JSON as it goes** | Chosen |

The grammar and the reader share one table of each key's types, and one pattern for what is no string. So a `7` that breaks an integer's maximum can't pass as a string and
then be read as a number. A fuzzer checks that whatever the grammar allows is read as valid arguments. The table is stored with an answer, so a replay needs no schema.
By its code, 0.2.1 fails to decode such an answer. A form that it could decode would be worse, since it would replay the answer without its calls.

Only JSON inside brackets is ever spelled again. Any other refused token in a key or a value ends the reply, which is stricter than for JSON calls. We have no real model to say how often.
The first draft pushed the model at any tag. That would have cut a file that holds `</parameter>` in silence, so text after a string's tags is an error too.

What failed:

- "No closing tag inside", as a negation beside a count, ran out of the lexer's fuel at a `maxLength` of 5,000. A lazy terminal takes 4 ms a token at 100,000.
  A `pattern` still needs the negation, and fails beside a `maxLength` of 10,000, though not of 5,000.
- With one terminal for each whole opening tag, 2,000 keys took 36 ms a token. With `<parameter=` apart they take 9 ms, and 4 ms as JSON.
- With nothing between two members, llguidance panics on `minProperties`. Only the fuzzer found it. We blamed the empty opening and closing first, wrongly.

A plain string's mask takes 0.4 to 0.8 ms, against 0.2 ms as JSON, with Kimi's vocabulary on a shared machine.

## Prompts

Of 200 seeded chats with calls and shuffled results, all had the tokens that `transformers` gives, under each of three published templates: Qwen3-Coder's and Kimi K2's as
`ik_llama.cpp` keeps them, and Kimi Linear's. That project's two edited Kimi templates change a list, which `transformers` refuses too.
Published files stay out of this project, so the tests use stand-ins. Random weights never finish a call, so the cluster's test first teaches a tiny model one.

## Saved files, and long refusals

`shoal reference` called indented JSON "truncated", and UTF-16 "malformed". Settings, scenarios and keys each had their own way to fail on UTF-16. All now share one reader.
One import's refusal had quoted 10 kB. Any library's message may quote its input, so the command line cuts the middle out of any line of over 900 characters.
