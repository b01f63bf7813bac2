# A tool that is not strict gets its call as written

## The problem

Shoal held every call to its tool's parameters, as far as it could enforce them, and ended the reply with 422 otherwise. An agent can't recover from that:
it never sees the call, so it can't tell the model what was wrong, and OpenAI's Agents SDK does not retry a 422. The same agent on OpenAI or vLLM checks the call itself, and goes on.

Granite 3.1 1B also lost right calls to the object around them. It writes `{"arguments": {}, "name": "weather", "arguments": {"city": "Oslo"}}`, or adds `"label": "weather_args"`.

## Measurements

Ten model-written tasks with four tools, none strict, three seeds each, through the Agents SDK at the default temperature, on a cluster with Granite. Each row ran once.

| Calls are | Runs that ended with 422 | With another error | Right | Wrong |
| --- | --- | --- | --- | --- |
| Checked, as before | 10 | 0 | 16 | 4 |
| Passed on by a proxy that checks nothing, not even the name | 0 | 1 | 16 | 13 |
| Passed on as now | 1 | 0 | 16 | 13 |

So this model finishes no more of these tasks. Nine runs that ended with an error now end with a wrong answer: the model called the wrong tool, or made up its arguments.
The gain is that the agent decides. Whoever prefers the error sets `strict`. The one 422 left is a call of `list_files_args`, which is no tool.

Ten other tasks with four other tools, written after the change, had 422 in 3 of 30 runs. One call had a stray key with `{}`, so empty lists and objects are now left out too.
The others had no name, or `parameters` in place of `arguments`. Those 30 runs then had 2, and 30 with new seeds had 4. That missed the aim of at most 2 in 30.
Of those four, one gave two sets of arguments, and the texts of the other three were not looked at. Taking `parameters` for `arguments`, and passing unknown names on, are the next things to try.

Thirty runs say little about a rate of one in twenty. So the release's code, which also takes the slips of [the second reading](#a-second-reading), played two more sets of ten model-written tasks, each with four new tools.
Both were written before either ran, and nothing was changed after.

| Tasks | 422 in each 30 runs, on new seeds | In all |
| --- | --- | --- |
| The first ten | 1 | 1 of 30 |
| A library's | 1, 0, 1, 2, 2, 1 | 7 of 180 |
| A railway's | 2, 1, 3, 0 | 6 of 120 |

**That is 1.3 in 30 on new tasks, so the aim is met on average, and was missed in one batch of ten.** Three of the 13 gave two different sets of arguments. The others were no call in the model's format, or named no tool.

Of six questions about the weather at temperature 0, four got 422 before, and none does now.

## The choices

- **Arguments are any JSON object.** OpenAI may also return text that is no JSON. But then nothing says where the call ends, and Anthropic's `input` must be an object. So that still gets 422.
- **An unknown name still gets 422.** vLLM passes it on. The Agents SDK then raises an error of its own, and a client that dispatches by name, or has limited `tool_choice`, relies on the check.
- **The prompt still states each tool's limits.** They help the model whether or not they are enforced, and prompts stay as they were.
- **A stray key is left out only if it can't be an argument.** Leaving out every one was the first plan. It would turn `{"name": "weather", "arguments": {"city": "Boston"}, "unit": "fahrenheit"}` into a call in Celsius.
  For the same reason two different sets of arguments get 422, where a JSON parser takes the last.
- **Empty arguments give way only if they stand before the name.** After it they are already streamed. Holding them back would also let a strict tool's grammar take a drawn `{}`, where now the likeliest token replaces it.
- **Strict tools get the same freedom around a call,** since it changes no value. So every request that may call a tool has revision 9.
- **Between tags,** a key that takes no string gets every type, if its tool is not strict. Otherwise `2 million` for an integer would have become invalid JSON.
- **The toy is still led by the schema,** if all of it can be enforced. It never ends a value by itself, so under "any object" it would write until `max_tokens`.

## What was deleted

Every place where the grammar passed over a part of a schema: keywords, patterns, steps, depths, and objects with too many keys. So was the search for the tools to free when a grammar was too large, which compiled each tool alone.
Only the hints, and the types of arguments between tags, still read a schema leniently.

The reader of a call's object emits a call at the same character as the old one, for every text that the old grammar allowed. So stored answers need no reader of their own.
On 4,000 random texts of revisions 5 to 8, whole or cut, and fed in random pieces, it gave the same parts as 0.3.1's.

## A second reading

A model that had not written this code read it, and tried scripted replies. It found two wrong answers, neither of them in a release.

- **An argument beside `arguments` was left out,** with status 200, for strict tools too. The test for a map looked only at the truth of the root's `additionalProperties`.
  So it missed `{}`, which is how Zod spells "any value", a bare `{"type": "object"}`, and a map behind `$ref`, `allOf` or `anyOf`. A key that only `required` names, a key in another case, and arguments in a string were lost as well.
  The test now goes through the schema's cases, as the hints do. `"properties": {}` still counts as no map, since that is how most tools without parameters are declared.
- **Between tags, white space changed a value's type.** A key that takes no string had been given every type, and with that a string's rule for white space. So `False` and a space became a string, which is true, and so did an indented list. A strict tool got the right value.
  Such a key now has the mark `PADDED` among its types, which an answer stores. More white space than the grammar takes gets 422, as for a strict tool.

After the fixes, 2,413 random replies in the five JSON formats, fed in random pieces, gave exactly the calls that were written, streamed and whole, and in the objects of all three APIs. So did 1,820 random texts between tags.
Another 323 and 160 were refused, and only samples of those were looked at. They and a few written by hand gave needless 422s: for a comma before the bracket that closes a call or its list, for `arguments` twice before the name, and for a key twice between tags.
The grammar now takes those. Of 1,435 random envelopes, it let through none whose arguments were in doubt, and read the 415 that it took rightly. It also refused 146 whose arguments agreed. Half of the runs had strict tools, which many of those would break, but nobody looked at them.

On a cluster with Granite, three prompts at temperature 0 gave the same calls through OpenAI's and Anthropic's SDKs, in all three APIs, streamed and whole. A dose of 650 or 2.5 came as written, and got 422 if the tool was strict.
