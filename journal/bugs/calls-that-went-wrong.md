# Calls came as content, out of thoughts, or without their options

**Found by** independent tests of prompts and schemas (model-run). The lost option was noted in [valid-calls.md](../valid-calls.md).

## `tool_choice: "none"` gave a raw call as content

**Cause.** It was taken for a request without tools, so nothing kept the model from copying its earlier calls.

**Fix.** The tools are shown, and a grammar keeps the marks of calls out of the content, also where the history has calls and no tools
are sent. Forbidding the marks alone failed on Granite, which spells them: it wrote `<tool_call >` or `<TOOL_CALL>` and went on. So such a
model can't begin with `<`. It then wrote bare JSON, or said that it had booked the room. A note in the first system message changed
little; as the last message, it left no call in 15 prompts. Granite still makes up the weather at times.

**Cost.** Such a request needs a parser process, its prompt has the tools, and on Granite its content could not begin with `<`,
[until that was mended](markup-refused-after-calls.md).

## A thought that named the call mark was forced into a call

**Cause.** The first opener began the calls wherever it stood, so that a model might call without closing its thought.

**Fix.** The thought is free text. A second grammar, the old one, only adds a place to end: after valid calls in a thought that is still
open. One grammar can't do both, since llguidance's lexer would keep to the free text. The splitter holds back what may be such a call.

**Cost.** With thinking and tools, compiling takes up to twice as long. A thought that drafts a call is streamed late from there on.
A reply that `max_tokens` cuts in a call inside an open thought shows it as thinking. At first that held for [stored answers](stored-call-replayed-as-thinking.md) too.

## Arguments that were written again lost optional keys

**How it showed.** With four tools whose parameters Granite's first arguments miss, 28 of 40 replies at temperature 0.7 wrote them
again, and 19 of those dropped a key. A `dry_run` could have been among them.

**Fix.** For each tool, the first arguments set a bit for each optional key that is not null, and the second can't close without those.
Of the same 28, none drops a key. It holds for the top level of one plain object, as far as its 64 bits go, and not under `maxProperties`.
The model still writes each value anew.

**Cost.** With 128 tools, a mask between the parts of such arguments takes about 30 ms in place of 11. So requests of over about
1,500 properties go without it.

**Tests.** In `tests/model/test_tools.py`: the table of what a model may write, whose row for "none" had pinned the raw call, and those of
a cut thought, of tools that may not be called, and of arguments that are written again. All these requests have revision 2.
