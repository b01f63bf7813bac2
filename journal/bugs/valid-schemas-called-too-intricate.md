# Valid schemas got "too intricate" in mid-reply

**Found by** an independent test of schemas, and a review of the code (both model-run).

| how it showed | cause | fix |
| --- | --- | --- |
| A record with listed keys failed after its last one | A comma was allowed for a key that no text could spell | Strings with several demands are tried alone, the first 500 in a request, and left out if they match nothing |
| A string under `maxLength` failed after 7,000 to 42,000 characters | The lexer keeps every state that a mask has visited | A process that is full after 64 masks is replaced, and the new one reads the reply without masks |
| Six kills or two freezes in one reply, or no room to start a process | Losses were never forgotten, and looked like limits | A parent answers for a child that met a limit. Other losses are retried after a pause, and ten in a row give 503 |
| Any exception in the sampler | The engine had one word for both | It says whose fault it was, and the front gives 503 |

Replacing the process was not enough at first. Reading a long reply used up the lexer's fuel, which only a mask renews, and llguidance
then refused the next token without an error. That looks like a wrong draft, so the reply went on with no constraint at all. 0.2.0 does
the same when it takes up a long string in its middle. Now a mask is computed every 256 tokens, and after any refused token.

**Tests.** In `tests/model/test_parsers.py`, those of losses, of processes that can't start or have filled up, and of a long string;
`test_no_comma_is_allowed_where_no_member_could_follow`; and the tests of a failed sampler at the engine and at the front.

**Cost.** A replacement stalls its reply for up to 2 s in strings of up to 45,000 characters. A counted string still fails past about 200,000
characters, or 100,000 under a large pattern. The engine's `Failed` message has a new last field, which older fronts ignore.
