# A constraint that leaves valid calls alone

## The problem

With llguidance's own JSON grammar, Granite's calls were valid and wrong. That grammar fixes the order of keys, so a model that
wrote `path` first could never add `dry_run`. It allows `\u` only for control characters, so `Z\u00fcrich` became `Z\u0001…`.
Nothing had held constrained replies against unconstrained ones. `python -m benchmarks.model.tools` now does.

## Options

| option | verdict |
| --- | --- |
| Constrain only strict tools | Simple, and what OpenAI does. But the docs promise that every call meets its parameters, and 15 of Granite's 156 unconstrained replies below are no valid call. Not built |
| llguidance's option for general escapes | It covers no `enum`, key or `pattern`, and does nothing for order. Not built |
| Undo escapes in front of the parser | Needs to know, token by token, whether it is in a string, and what a half-written escape may become. Not built |
| A validator of our own, in Python | A mask over 129,000 tokens would need llguidance's trie again. Not built |
| **Our own translation from schema to Lark** | Chosen. A rule's 64-bit parameter remembers keys; each character is a terminal of all its spellings; bounds are compared by digits |

The token is drawn first without the mask, and again, under another seed, only if the mask forbids it. The odds are those of masking,
but a valid reply stays the same token for token, which can be tested.

## Measured

Granite 3.1 1B at temperature 0.7, 12 tools, 52 conversations, on three seeds that were not used while building
(`--seeds 3 --first-seed 10`). A call is changed if its parsed value differs from the valid unconstrained one, or if it is refused.

| | replies | valid unconstrained, at `e50028a` | changed | valid constrained | valid unconstrained, now | changed | valid constrained |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One tool | 36 | 29 | 23 | 26 | 29 | 0 | 36 |
| With a system message | 36 | 26 | 22 | 15 | 31 | 0 | 36 |
| All tools, of which two were refused | 36 | 33 | 33 | 0 | 33 | 0 | 36 |
| After a result with escapes | 24 | 13 | 12 | 12, none with the right city | 24 | 0 | 24, all with it |
| A second call | 24 | 0 | | 0 | 24 | 0 | 24 |

The last two rows gained because the history now has `<tool_call>`, as Granite writes it, and the arguments' own text.
A valid call is not always a complete one: Granite itself leaves optional arguments out at times.

## Wrong guesses

- **That a call begins with its name.** With free keys inside the arguments, dozens of replies still changed: Granite often writes
  `{"arguments": …, "name": …}`. Allowing just that would be dangerous, as arguments that lack a key of `write_file` may suit
  `delete_file`, and the grammar would force that name. So among several tools early arguments are free, the name is the model's own,
  and arguments that don't suit it must be written again. Granite then sometimes omits an optional key that it had written the first time.
- **That all that is valid can be allowed alike.** A toy, or a model that is being pushed, picks among the allowed tokens almost at
  random: padding, `1.0` for an integer, escapes. So the second draw leaves those out. For the same reason, made-up keys wait
  until the required ones are in; that is reasoned, and was not tried the other way.
- An alias rule, `a::_ : b::incr(…)`, did not count. The counter now rises on the comma.

The fuzzer, against `jsonschema`, found two more: `7e-0` passed a maximum of 1, and a constant `1e21` could not be written.

## DeepSeek

Its weights and tokenizer were not to be had, so this rests on copies of its templates in other projects, and the tests use stand-ins.
The first V3 and R1 templates write calls only when `content` is none, and close the list only after a second call; later ones
need text. None lists tools. So we write calls into the content, and leave only results to the template. Its tokens for roles are
not flagged `special`, so any added token that looks like a mark is now shielded, except those of thinking, which templates split on.

## Old ids

Keeping the old grammar for old ids would have kept the fault. A binding now has a revision. An older one gets its stored answer;
without that it is computed again only if it has no tools, calls or schema, and its model neither thinks nor has unflagged marks. Otherwise 410.
