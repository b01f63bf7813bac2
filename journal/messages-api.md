# Anthropic's Messages API

**Problem.** Anthropic's SDKs, and the agents built on them, got 404. The request path also asked in five places which of OpenAI's APIs it served.

**Choice.** A body is translated into the chat that means the same, as `/v1/responses` already was. So ids, charges, grammars and the prefix cache needed no change.
`api/adapters.py` lists each API's route, format and error object. The tests of a request's kind in `senders.py`, `exchange.py` and `completions.py` are gone.
The key's header is not an adapter's: `X-Api-Key` works on every route, since Anthropic's clients also list `/v1/models` with it.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| `thinking: enabled`, with a model that can't think | 400, as in a chat; or take it as a permission | A permission. At Anthropic a model may also use none of its budget, and agents send it without knowing the model. `disabled` is a demand, so it is honoured or refused |
| No `thinking` | The model's default; or off | Off where there is a switch. Programs read `content[0].text` |
| `effort` | Turn thinking on, as in a chat; or not | Not. At Anthropic it is apart from thinking, and it would have been 400 on Granite |
| `is_error` | Drop it; refuse it; or say it in the text | `Error: `. No template has a place for it, and the model needs to know |
| `usage` in `message_start` | Hold the event until an engine has said what is cached; or zeros | Zeros. Both SDKs take the counts from `message_delta`, and the early event keeps a queued stream alive |
| Which stop string ended the reply | Work it out from the text; or store it | Stored with the answer. The text no longer has it |
| A call's `input` | Parse and write it again; or pass the model's bytes | The bytes, so that long decimals keep their digits. **A wrong guess:** passing them whole put the model's line breaks into `shoal reference`'s JSON lines. White space is now dropped |

## Cost

One core of a busy machine, the best of five, with Granite's tokenizer. Each is the function alone, without sockets.

| µs | Chat completions | Messages |
| --- | --- | --- |
| Parse a one-line request | 66 | 112 |
| Parse 230 rounds of calls, 105,493 tokens | 8,100 | 10,200 |
| Tokenize those, which is the same work | 205,000 | 181,000 |
| Make and encode a token's event, with tools | 27 | 20 |
| A plain token's event, in bytes | 300 | 120 |

A plain token takes the same prepared bytes in both. The translation costs 46 µs a request, or 1% of tokenizing a long one.
