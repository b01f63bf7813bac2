# DeepSeek-V3's architecture, and an importer for 700 GB

## The problem

The importer refused the model that Shoal is for. It also took other weights than `transformers` does: it read every
`model*.safetensors`, so an old shard beside a new one could win.

## The options

| question | options | chosen |
| --- | --- | --- |
| How the rest of the system sees dense layers | As layers without slices, or not at all | Not at all. They run within the step at layer 0, so no dispatcher, market or engine has a case for them, and a drafter is a model of no layers that takes one call. The price is that dense layers must come first, as they do in this family. |
| A new revision of the arithmetic | Raise it, or add keys that are left out at their defaults | Keys. An earlier folder keeps its version, and an earlier Shoal refuses a new folder by the unknown key's name. |
| The gates' factor of 2.5 | In the router, or in `experts_scale` | The scale, like every other constant. |
| `tools is not none` in templates | Define `tools` when rendering, or in the manifest | The manifest. Defining it for all would have changed earlier versions' replies. |
| Has a checkpoint changed? | Hash it, or take sizes and change times | Times: hashing would read 700 GB at each resume. A needless import keeps the earlier date, and so gives the same version. |
| All cores | Processes or threads | Threads. NumPy drops the lock, and a kill leaves no orphans. |
| What a resume keeps | Each slice, or each layer | Each layer, with the calibration's state. Files are hashed again, since a power cut may have emptied them. |

The rewritten importer gives Granite the same files as before, hash for hash.

## Is the error only rounding?

A tiny checkpoint's logits were 4.1% from float32 `transformers`, just over the limit of the other families. The
median over 281 positions, of:

| | |
| --- | --- |
| Shoal | 4.1% |
| `transformers` with only its weights rounded to int8 | 3.8% |
| `transformers` in bfloat16 | 2.1% |
| Shoal with a gates' factor of 2.2 for 2.5 | 9.6% |
| with a YaRN factor of 6 for 8 | 20% |
| with no limit on groups; with no YaRN; with RoPE in halves | 57%; 80%; 87% |

So it is rounding, and a limit of 5.5% still catches a small mistake. The mean is less steady than the median: in one
other rounding to FP8, 8% of the rows were off by over 15%, against 4% with only the weights rounded, probably where the router picked
another expert. The tests' reading of FP8 was checked once against the loader of `transformers`, which gave the same weights.

## What I had wrong

- I took a tied head to be the embedding. If both are stored and differ, `transformers` keeps both.
- `transformers` 5.27 drops SmolLM2's rule for digits, and so splits `"\n\n1"` otherwise than its `tokenizer.json` does.
  Shoal follows the file, which is what the model was published with.
- Importing again was not enough for `shoal up`. With one or two workers, none had room for the new version beside the
  old, and the start waited for ever. Their budgets now cover both.
