# System prompts that all accounts share

## The problem

KV was shared only within an account, since a hit shows in `cached_tokens` and in the time to the first token, and would let anyone
test guesses at another's text. So a chat page whose volunteers each have a key paid for its system prompt once for each of them, at each engine.

## The choices

| question | options | chosen |
| --- | --- | --- |
| Who finds the named tokens | The front, which tells the engine; or the engine | The engine, when it loads a version. No message changes, and a mirror needs no word of it. |
| How the operator names one | Files, an admin call, or text in the settings | Text. TOML has strings of many lines, and nothing else must be copied or stored. |
| Where it ends | At the end of the system message, or of its text | Where two renderings part: one with the text alone, and one that goes on. So a user's addition, a schema or tools may follow it. |
| A request that has only a part of it | Shares that part, or nothing | Nothing. Otherwise `cached_tokens` would spell the operator's prompt out, token by token. |
| Its last, partial page | Left private, or shared up to the named end | Shared. Left private, it would cost 32 tokens an account on average, and a prompt under 64 tokens would gain nothing. |
| Waiting for another account that is reading it | Yes, or no | No. That reader may be a long document at the back of the queue, and the wait would tell of it. A cold engine may read the prompt a few times over. |

The partial page also holds its maker's private KV. The taker copies the page, and writes over the rest before attention reads it. Only settled positions go to a mirror.

With a [multi-token module](multi-token.md), one token fewer is shared: the module's KV at a position depends on the next token, which may be a user's.

## What it gains, and what it tells

Each further account's first chat reads the named tokens fewer. `python -m benchmarks.engine.shared_prompts` ran Granite on four cores of a very crowded machine, so trust only the ratio:

| Three further accounts | Tokens read | First token, s |
| --- | --- | --- |
| Private | 1,184 | 40, 39, 52 |
| Shared | 16 | 0.85, 0.92, 0.90 |

The digests were equal. No fleet under load was timed, since the bench's chats all have one account.

An account that knows a named prompt can tell whether somebody used it at that engine within the hour. In the tests, a right guess at another
account's message and a wrong one get the same `cached_tokens` and the same waits, and cost the fleet the same rows.
