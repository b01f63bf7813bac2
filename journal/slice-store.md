# Coordinators that keep no slices

## The problem

Nobody could run DeepSeek-V3 whole, and reading the code showed why. Every coordinator needed 688 GB of disk and made all 928 slices' check keys itself.
Publishing needed the whole folder, and loaded the 20 GB trunk beside the engine's copy. Import wrote one folder. The reference held the trunk and read every slice again for
every token. A worker kept each slice both in memory and on disk, and toys stopped at 16 GiB.

## Where slices live

| Option | Disk of three coordinators | Why |
| --- | --- | --- |
| Every coordinator has all | 2,064 GB | Stays the default: a small model then needs nothing else |
| Coordinators share the slices out, with two copies | 1,370 GB | We would be writing an object store, with its repair and rebalancing |
| **Any HTTP store, by hash** | 66 GB | Devices already fetched `<origin>/<hash>` and checked the hash, so they need no change |

These sizes are derived. Reading is plain HTTP, since 40,000 strangers must read the store anyway, and so no coordinator holds a key to it. Only uploads speak S3, through `obstore`: one
wheel, which also does HTTP PUT. Without keys that library would ask the cloud's metadata address, so we refuse first.

## Making each key once

A key needs its slice's bytes, so each repeat costs 705 MB of download.

| Option | Downloads of a slice | Why |
| --- | --- | --- |
| Each makes its own | One for each coordinator | |
| The coordinator that takes the publish makes all | 1 | One link would carry 654 GB |
| Random orders, copying what a peer has finished | 1, or more by chance | Two meet on a slice near the end, and always on a small model |
| Each makes its share, and waits for the others' | 1 | A coordinator that answers its peers but can't hear the leader, or reach the store, would hold up all |
| **Ask the coordinators in the slice's own order** | 1 | |

The order is a rendezvous hash. Whoever is asked first looks for a peer that has the keys, and else makes them; any failure passes the turn on. No state is shared, so a crash or
a split view costs a repeat and nothing else. `tests/origin/test_slices_elsewhere.py` counts exactly one download of each slice with three coordinators. The other rows were reasoned, not built.
The built-in origin copies keys by the same code. The price is that one machine's faulty key would now reach all.

Two things followed that we had not expected:

- **A retired slice's keys were dated by the removal of its file.** With no file, the keys of a version older than a day would have gone at once, and late claims with them.
  They are now dated when the version retires.
- A publish used to make all keys before the version became wanted. With a store it only asks for each slice's first byte, so that all coordinators can share the work.
  Wrong bytes then show later, so the publisher commits again, and that commit retries the failed slices and returns the cause.

## Checking with one layer in memory

A sweep takes all known sequences through a layer, and then drops the layer. But a recorded reply has text, not tokens. Adding tokens to the API would have changed it for one tool, and
trusting the tokenizer would call a right reply wrong whenever the model spelled a word in other pieces. So the encoded text is only a draft. The reference's own decoding runs on the swept logits,
with its grammars, stop strings and tokens that are taken back, and asks for another sweep where it leaves the draft while its text still agrees.

## The seeded model

It is the toy with DeepSeek-V3's shape. The safetensors library writes a file only whole, so `ToySlice` writes the header itself, and the weights in chunks of 1 MiB. PCG64 can jump ahead, so a download resumes at any byte.
All toys are now made so. A test holds the bytes equal to the library's, and no toy's version changed.

## What it costs

Each figure is from one run, on four cores of a crowded AMD EPYC VM, with slices of 705 MB and revision 1 of the arithmetic. They show sizes, and are no benchmark of speed.

`python -m benchmarks.whole_model.rehearsal FOLDER --layers 2` served two layers of 32 experts from three coordinators, with workers that kept slices in memory alone:

| Step | Seconds | |
| --- | --- | --- |
| Publish, and make the keys | 17 | A library has 0.6 GB of the model's 3.4. The origin that we watched peaked at 0.8 GB |
| Workers fill | 13 | One with a budget of 1.4 GB peaks at 1.4 GB, and writes no slice |
| 8 replies of 24 tokens, while a worker and then the leader are killed | 9 | |
| Check all 8 in C | 11 | All are equal |
| Check one in NumPy | 32 | It is equal |

Two layers of all 256 experts, which are 22.6 GB:

| | Core-seconds | Peak memory | 58 layers (derived) |
| --- | --- | --- | --- |
| `shoal model seeded` | 39 | 1.3 GB | 19 core-minutes, so hashing needs no second machine |
| One sweep in C, of 32 made-up replies of 64 tokens, generating the slices | 94 | 12.4 GB | 46 core-minutes, and 17 GB with the whole vocabulary |

**Drafts from text are good for prose, and poor for calls.** Of eleven Granite replies of up to 64 tokens, eight took one sweep, one took two, and one three. The last took 21, and we put that down to
its being the one tool call, whose markup is in no recorded field. All were found equal. Rendering the recorded message through the chat template should draft the markup too; we have not tried it.

## Not done

- [The whole model has since been served](whole-model.md), from generated slices. No real store but SeaweedFS has been tried, and none over TLS. Uploads were tested with slices of 13 MB.
- Coordinators reach the store directly, and not through a proxy.
