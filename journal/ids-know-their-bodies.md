# An id knows its body

**The problem.** An id held only a hash of the *parsed* request, and its answer was sealed under a key from the same bytes.
So after any fix to the parser, the same body gave another hash: a false 409, and an answer that nobody could open. [That happened](bugs/old-ids-read-otherwise.md).
Each such fix has since left its old reading behind, and by 0.3.1 there were readings for revisions 0, 2, 4, 6, 7 and 8.

## Options

| Option | Why not |
| --- | --- |
| Hash only the body | A respelled retry, with `"n": 1` or a message in parts, gets its answer today, and would get 409. Worse, a later release could not tell that it reads the body otherwise, and would compute a second answer |
| Sort all keys, as canonical JSON usually does | The order of a schema's properties changes the answer. Two requests would share an id |
| Decode and encode the values | It rounds long decimals, which bounds keep |
| A 16-byte root for new seals, wrapped in 32 bytes | It saves 48 bytes an id (derived), but makes two kinds of seal, and a signed id must say which it has. Not built |
| **Keep the parsed hash, and add a spare key** | Chosen |

The **spare key** is the seal's key, encrypted under a hash of the cluster's secret and the canonical body. That is the body's top-level fields in order of name, without spaces, and without `stream`, `stream_options`, `model` and `background`.
The values stay as they were sent. So one field both recognises the body and opens its answer, and the store still holds nothing that opens without the request.

| A retry has | It gets |
| --- | --- |
| The parsed hash | What it always did: the stored answer, or the same one computed again |
| Only the body | The stored answer, or 410. This release reads it otherwise, so it is never computed |
| Neither | 409 |

So a fix to the parser needs no old reading for ids from 0.4 on. Those of earlier releases are in `api/legacy.py`.

## Costs

Microseconds a request, the best of 30 timings on a shared and busy machine. A retry pays for the spare key only if its parsed hash differs.

| Body | Bytes | Parsing | The parsed hash and seal | **The spare key** |
| --- | --- | --- | --- | --- |
| 20 words | 180 | 45 | 10 | **11** |
| 100,000 words in one message | 513,540 | 2,066 | 1,850 | **1,404** |
| The same in 1,000 messages | 544,241 | 8,880 | 2,808 | **1,667** |
| 100,000 token ids | 688,774 | 9,035 | 2,522 | **3,204** |

The spare key has 80 bytes, and 92 with its field's name. So an `Idempotency-Key` takes about 340 bytes for good, and took 250. A signed id has it only in its stored answer.

## Limits

These matter only once a later release changes the parser, and none gives a second answer.

- A signed id has no room for a second hash. Once its answer has expired, a body that is read otherwise gets 409, not 410.
- A respelled retry of such a body gets 409.
- The old readings share most of today's parser. So a fix must still leave the hashes in `tests/front/ids/test_revisions.py` alone, for as long as answers of before 0.4 may be stored.
- A replay needs some reading of the body, for its heading. A body that even the oldest reading refuses gets 400.

**Tests.** `tests/front/ids/test_bodies.py` swaps the parser between an answer and its retry. Its four such cases fail without the spare key.
