# Request ids

## The problem

A retry under the same id must never give a second, different answer: on any coordinator, during the first
attempt or long after it, across a publish and a restart of everything. Replies take minutes, so retries in
mid-reply are the normal case. At full load about 5,000 chats stream 4,000 tokens a second, through a store
whose writes wait for a majority's disks.

## What is stored

| option | store writes for a 200-token reply | verdict |
| --- | --- | --- |
| Log each token before it is sent | 200, on the token path | A store failover would stall every chat. |
| One owner for each id, under a lease | 2, and renewals | A retry waits for a dead owner's lease, and a paused owner needs fencing. |
| Store only the finished answer | 1 | Two attempts with different seeds or versions could both stream before either ends. |
| **Bind the inputs first** | 2, neither on the token path | Chosen. |

These are counts, not measurements: only the last was built. Exact arithmetic makes the answer a pure function of
version, content and seed, so one put-if-absent of those three is the whole guard. Attempts need no lock, and two
may run at once. The stored answer only saves work, so it is written in the background, and may be lost.

## What the id is bound to

The first plan was a hash of the token ids and the resolved parameters. That depends on the version: after a
publish, a retry would be tokenized by another template, or get another default `max_tokens`, and see a false 409.
Tokenizing under the bound version mends that only until the version retires. After that, a front could not tell
a true retry, which is owed the stored answer, from other content, which must not get it.

So the hash is of the parsed request, before tokenizing. Version and content fix the token ids, so nothing is lost.
For the same reason answers are stored as text, not as tokens. The hash is keyed by the cluster's secret, because
short prompts are easy to guess. The record's key is not: with a changed secret, an old id gives 409, where a keyed
name would give a second answer.

## Looking an id up

This section and the next describe 0.2.1. [Binding late](binding-late.md) replaced both.

Reading the id first costs every request two round trips to the store, though nearly all are new. The front instead
treats each as new, and the put-if-absent returns any earlier binding. It reads only when it is about to refuse,
since overload, an uncovered slice or a shorter context in a new version must not refuse a request that was
accepted before. The price: under overload, each refusal of a request with its own id costs one read, and a retry
across a publish is tokenized twice.

## How soon a 429 comes

`benchmarks/front/surge.py` sends 3,000 requests at once to three fronts. The slow refusals were the 300 that each front looks up: one
store command each, in the same queue as the bindings of the accepted. With reads sharing a command, p99 went from 566, 618 and
689 ms to 233, 271 and 261 ms, in alternate runs. What remains is 1,000 new connections at about 0.3 ms each; by a profile,
two thirds of that is aiohttp and the kernel.

Looking up 2,000 at all times was tried, for a lost front's retries. A second surge then took 338 to 961 ms at p99, against
206 to 246. So the larger allowance applies only while an engine cannot be reached. The lookup has no shorter
timeout than other calls: on a slow store that would refuse the very retries that it is for.

## Nulls in streamed chunks

OpenAI's types (`openai` 3.77.0) ask for a null `usage` in every chunk but the last. They allow no null `finish_reason` in a plain
completion, but OpenAI's own streams send it ([openai-openapi#100](https://github.com/openai/openai-openapi/pull/100) shows one),
and any other value would tell a client that the reply had ended. So the chunks stay as they are.

## What was guessed wrong

- A thread was expected to keep tokenizing off the streams. `Tokenizer.encode` holds the interpreter's lock: a 1 MB
  prompt stalled the other thread for 604 ms. With `encode_batch_fast` it was 43 ms, yet on a busy machine such
  prompts still added 525 ms to the p99 gap of 5,000 streams. Counting by pieces, and refusing as soon as the prompt
  is far too long, brought that under 60 ms.
- The first 1,500 seeded requests passed. A longer run found a 500: a token id beyond 64 bits broke the hash that
  picks an engine. After the fix, 200,000 passed.
- Keep-alives after two quiet one-second ticks also fired inside a quarter of ordinary 1.25 s gaps. They now wait
  for a third.
- Keep-alives can do harm. A front that is cut off from the other coordinators is alive, so it would hold its
  clients until their deadlines. It now ends a stalled chat with 503, and the client goes elsewhere.

## Without the record

A lone coordinator that came back with an old disk had lost its bindings, drew new seeds, and gave a second answer to 10 of 10
retries. Seeds now derive from the cluster's secret, the account and the id. The binding still matters, since it holds the
version and refuses other content.

## Sealing

Replies quote prompts, and lay in the store and its backups as plain text. A key from the cluster's secret alone would open
them all for whoever has a coordinator's disk. So the key is a second keyed hash of the request's content, apart from the one
that is stored: only a retry can make it. The digest is sealed too, since it would confirm a guess at a prompt.

AES-SIV needs no nonce, so an unchanged checkpoint stays unchanged and costs no write. Sealing 1,700 checkpoints (`benchmarks/front/checkpoints.py`) took a write
from 11 to 19 ms of CPU. With 5,000 streams, all that the front gained together took a token from 52-57 to 55-64 µs, and the
p99 that it adds to a gap from 11-17 to 20-32 ms (three runs each, side by side, on an overloaded machine). The first
measurement showed ten times that, and was wrong: a slow shared disk had pushed the ramp's admissions into the timed window.
