# Tools, schemas, scores and slow replies

## The problem

Plain chat worked in the common clients, and little else did. Whatever was added had to be exact, the same in the
reference, safe under rollback, drafts and failover, and had to leave every released request's reply and id alone.

## One sampler, without state that callers see

A stateful sampler (advance, roll back) would have put a second tape beside the engine's, to be kept in step through lies,
drafts and mirrors. So `pick` takes the whole sequence and a position. The grammar's parser does have state, but it finds
the common prefix with its last call and rolls back by itself. A wrong draft can leave the grammar, so that must not raise.

Options only change the logits, and the old draw does the rest. So the C kernel did not change, and nor did any plain reply.

llguidance can force tokens where the text is fixed, which needs the tokenizer's canonical split. That is turned off: a mask
is then just the tokens that keep the text valid. Its version is pinned, since its JSON grammar is part of a reply.

Log-probabilities could have come from the sampler's table, whose steps of 1/256 err by up to 0.002. A second-order
correction, an integer sum and a decimal logarithm come within 1e-8 of float64, and call no platform's `exp` or `log`.

## Scoring a prompt

| option | verdict |
| --- | --- |
| A second kind of pass, with logits for every row | New code in the engine, its prefix cache and its mirror. Not built |
| **The prompt as a dictated reply** | Chosen. The sampler returns the known token with its score, and the engine feeds the known tokens as drafts that never miss |

The price is that a scored prompt shares no prefix, and does not wait in the line for long prompts.

## Calls

The guess was that Granite 3.1 opens its calls with `<|tool_call|>`, as its own template tells it to. In six of six trials it
spelled `<tool_call>`, and every framework got plain text. Either opener now counts, and six of six became calls. The grammar
fixes the order of a call's keys, so the splitter can stream the arguments by counting braces.

## Old ids and new defaults

An id's hash takes the new parameters only where they ask for something, so released requests hash as they did. A model's
own default temperature made a hole: "absent" and "1" hashed alike, but no longer gave one reply. The hash is now taken after
the defaults are filled in, and the binding keeps those defaults, since it outlives the version.

`reasoning_effort: "none"` used to be ignored. Honouring it would change a released request's reply on a thinking model, so
it is honoured only for models imported since.

## A whole reply that takes minutes

| option | verdict |
| --- | --- |
| `102 Processing` | Keeps the true status, but can't be sent to a proxy that asks in HTTP/1.0, as nginx does. Not built |
| White space, and an error as JSON | Clients take a 200 with any JSON for success. Not built |
| **White space after 45 s; a failure is no JSON, and breaks off** | Chosen |

The guess that this was enough was wrong: Node's client limits the whole request to ten minutes, body included, and retries
without an id. So a request adopts the id of an identical one whose client has just hung up.

## A reply that outgrows the memory

Without `max_tokens`, a reply may need more than `kv_cache_gb` holds. Cutting it at "length" would give another answer than
the reference. Refusing at once would refuse replies that end early and worked before. So it runs, and fails if it gets there.

## Finding a prefix

Rendezvous hashing alone can't spread long prompts evenly, and a prompt that is placed by load can't be found again by
another front. Asking engines costs a round trip and several copies of each prompt, and the store would cost a write a turn.
So fronts tell each other through an engine, 50 ms late, and fall back on rendezvous. Prefixes are marked at doubling lengths,
which finds at least half of any shared one with a dozen hashes. These options were reasoned about, and only the last was built.
