# Grammars in processes that can be lost

## The problem

llguidance ran inside fronts and engines. 2,500 chained references overflowed its stack, and the front carried the chat from engine to
engine. A pattern of 200 folded classes took seconds to compile, once for each choice, on the thread that reads prompts.

## Options

| option | verdict |
| --- | --- |
| Limits on a schema's shape | Each mends one case. We count steps too, but only to make refusals quick and the same everywhere |
| Try it in a child of the front, and then trust it | A mask deep in a reply can cost what the first did not. Not built |
| One helper for each engine | One grammar still stalls or kills all constrained replies. Not built |
| **A process for each version, which forks one for each grammar, which forks one for each reply** | Chosen |

A fork shares the token index and the compiled grammar, which llguidance can't serialize. The kernel enforces the limits, in processor
time, so a frozen or crowded machine fails nothing. A lost process is replaced, from the reply's tokens. Once was too few: when all three
are killed, the replacement can be asked of a parent that is still dying. So quick losses get five more tries, and slow ones one.
The engine parks a pass until its masks have come, so no batch waits.

Whether a tool is loosened never depends on time, since two coordinators would then give two answers. Running out of time is always an error.

## Measured

With Granite's tokens, one run each on a shared machine:

| | first mask, with compiling | a later mask, mean | the same, while arguments come before the name |
| --- | --- | --- | --- |
| The first grammar of a process | 0.43 s | 0.4 ms | 0.4 ms |
| 10 tools of 5 properties | 38 ms | 0.5 ms | 0.6 ms |
| 128 tools of 8 | 0.29 s | 1.7 ms | 12 ms |
| 128 tools of 30 | 0.57 s | 1.5 ms | 25 ms |

A grammar that is kept gives its first mask in 5 to 9 ms, and holds 4 to 32 MB. The 2,500 references now compile in 0.04 s, and 5,000
folded classes in 0.09 s. The dearest monster in the tests is a key that makes a pattern backtrack: it uses up 4 s twice, and gets 400.
On a toy, 32 constrained replies of 100 tokens took 2.5 and 2.7 s, against 1.7 s for plain ones.

## A chat that kills engines

A front can't see why an engine went. Counting every loss would fail innocent chats whenever two coordinators go together, since a
chat moves to a mirror that is dead but not yet known to be. So losses count only since the chat's last token, not while it waits
in line or for a slice, and the second only if that engine had answered, or was chosen a second after the last loss. The price: a
chat that kills an engine before it answers takes three. The error is 422, as clients would retry a 5xx, and kill two more.
