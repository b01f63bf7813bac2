# A follow-up that adds a schema

## The problem

What Shoal tells the model of a schema or a required call stood in the system message. So a follow-up that added one changed the prompt's first tokens, and the whole conversation was read again.

## Where the hint goes

| Way | What is read again |
| --- | --- |
| In the system message, as before | Everything, whenever the form changes |
| At the end of every turn | At each turn, the schema and the last reply, also where the form never changes. Extractions with one schema would no longer share it |
| **After the last reply that did without that form** (chosen) | Nothing when a schema is added, kept, or there from the start. Everything when the first turn's is changed or dropped |

A reply did without the form if this request could not have brought it about: it is not JSON, or it calls a tool that may not be called now. The system message is then what it would be with no form.
First turns, and conversations that had the form throughout, keep their tokens. So the tasks that client libraries run in one turn are unchanged, and were not run again. The others are bound under revision 9.

## Measured on Granite 3.1 1B

Greedy replies to the prompts of `benchmarks.model.refusals`, made into follow-ups as its `--follow-ups` does, with 120 tokens at most. Each cell is valid replies, then right facts.

The place was chosen on the first 70 `office` prompts, after a reply in words, which were slightly different ones:

| Hint | 24 schemas, 37 facts | 46 required calls, 74 facts |
| --- | --- | --- |
| In the first system message | 22, 35 | 42, 61 |
| After the user's words | 23, 32 | 40, 63 |
| **Before the user's words** | 22, 34 | 41, 65 |
| In a system message before them | 23, 35 | 38, 58 |
| In one after them | 22, 34 | 41, 63 |

The `final` prompts took no part in that choice:

| Follow-up | Replies, facts | In the first system message | Moved | Shipped |
| --- | --- | --- | --- | --- |
| A schema, after words | 34, 22 | 30, 18 | 32, 21 | Yes |
| A schema, after a tool's result | 17, 17 | 16, 12 | 14, 13 | Yes |
| A required call, after another tool's result | 34, 34 | 2, 1 | 27, 19 | For Granite |
| A required call, after words | 68, 44 | 63, 34 | 57, 27 | **No** |

Over both sets, 68 of 75 replies under a schema were valid either way, with 65 right facts before and 68 now. The samples are small, and no other model was measured.

I had guessed from the first table that a required call could move too. It could not: Granite more often wrote a call in a format of its own.
On 40 of those prompts the system message gave 39 valid calls. Ten other ways gave 18 to 35: before the user's words, in later system messages, in both, reworded, with an example, with the tools listed again, and with an assistant's turn that agrees.
A 422 is worse than a second read, so that demand stays where it was, and [such a follow-up still loses its cache](../README.md#known-issues). A larger model may well heed it anywhere.
