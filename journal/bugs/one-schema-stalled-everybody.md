# One request's schema or tools stalled everybody

**Found by** independent tests of the engine, the front and schemas (model-run), in 0.3.0.

| how it showed | cause | the tester's script now |
| --- | --- | --- |
| A wrong label under 4,000 stopped other streams for 38 s | Hundreds of candidates were compared on the engine's thread | A gap of 0.6 s |
| 40,000 `allOf` parts stopped them for 36 s | Each comparison walked the schema | 0.6 s |
| 600 names of earlier calls froze the loop for 6 s a request | A pattern was compiled from them | 0.2 s |
| Half an emoji in a key cut an engine's link | The error could not be encoded | No other chat fails |
| 18,000 fields that shared a huge `enum` killed a front | It was written out for each | The front stays ready |
| KV and sockets leaked at temperature 1 | The exception that took tokens back held its frames | 3 MB in 192 requests |
| A reply could take 256 passes a token before it was charged | Reading ahead | It has no script |

**Fix.** Comparing and taking back [are gone](../only-the-models-tokens.md). Names are looked up in a set behind fixed patterns. A look at a schema for a sentence or an error has 5,000 steps, and an `enum` is read once and counts by its size.
The last check of a value has 20 more steps for each of its characters. Qwen3-Coder's types of parameters had the same flaw as the sentences, and now share one budget among all tools.

**Cost.** In a very large schema, later fields get no sentence, and an error may not give the limits.

**Later.** Such a message now [fails only its stream](a-bad-message-ended-its-link.md). An error's text is cleaned where it is made.

**Tests.** `tests/model/test_stated_limits.py` and `test_stray_calls.py`. `test_own_tokens.py` asserts one pass a token.
