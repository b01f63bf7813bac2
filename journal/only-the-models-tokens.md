# A reply has only the model's tokens

**Problem.** [Building a reply from the model's own answer](the-models-own-answer.md) was never released. Held against the rule of an independent review (model-run), it still guessed.
It turned `"650"` and `[650]` into 650, closed lists that the model had left open, cut a drawn 650 to 65, and replaced a call where none may be made. It also refused text that could have been given as it was.

**Decision.** A constraint forces only a fixed opening. After that, each token is the model's draw or its likeliest, or the reply ends with 422. Nothing is held, taken back or dictated.
`mending.py`, `loose_json.py`, `doubts.py` and the engine's part in them are gone, so a reply takes one pass a token.

What changes no value moved into the grammar: a fence, a raw line break, a trailing comma, an empty list of calls, words around calls, and any exponent.
`reading.py` respells the first three as the text goes by. It does so before a piece is stored, so an earlier release shows the same JSON. `validity.py` checks each whole value once more.

There is one more forced token: the reply's end, where a second call begins though only one was asked for, or where a blank line follows a plain prompt's JSON.

## Options

| option | why not |
| --- | --- |
| Keep mending, less its changes of type | It still reads ahead and dictates. Only 6 of 978 replies had needed it |
| Force the bracket under every schema | `Here it is: {"b": 650}` would be asked again, and could become 500. It is forced only beside tools, where an agent must end with its object |
| Go on taking back a call where none may be made | It replaces a quoted call in silence. The price of the error is high: see below |
| Refuse every draw that the grammar refuses | A draw that begins no value can give way to the likeliest token at no risk to one. Not measured by itself |
| Size every exponent in the grammar | Any count of digits may stand before the point. So 650 is now refused only when it ends, since it might have become `650e-1`, and a stream shows it before its error |

## The rate of errors

Granite 3.1 1B, model-written prompts, temperatures 0 and 1, one seed. No larger model was measured.

| prompts | 422 | right facts |
| --- | --- | --- |
| `office`, with mending (from the earlier page) | 15 of 300 | 325 of 384 |
| `office`, now | 21 of 300 | 323 of 384 |
| `errands`, at first | 13 of 120 | 118 of 138 |
| `errands`, now: a schema; one tool; three tools | 0, 2 and 3 of 40 each | 129 of 138 |
| Tempted to call where it may not | 22 of 36 | |
| Asked for markup where it may not call | 5 of 40 | |

`errands` is new, and leaves calls to the model, which may then write arguments before names. Its first run showed that Granite often opens a right call with `<function_call>`.
That is now one of its openers, so the second figure is no longer from unseen prompts. The other rows were measured before that change.
At most one of `office`'s 100 replies under a schema was refused for leading prose.

The Agents SDK, with one tool and an output type, called once and ended with its object in 6 of 6 runs: three tasks, on chats and on responses.
A plain request for one of those tasks had got 422 until Granite was told the answer's form after the tool's result.

## A trap

Several of the testers' scripts use a scripted model, which picks its script by the prompt's last word. The unreleased code added a sentence after the user's words.
So under a schema that model wrote noise, got 422, and its script passed. The sentence was only ever measured on Granite, and is now added only there.

**Tests.** `tests/model/test_own_tokens.py` shows the rule for random logits and schemas in all six formats of calls.
