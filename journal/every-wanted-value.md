# Keeping every wanted value

[Building a reply from the model's own answer](the-models-own-answer.md) has since replaced this page's comparison.

**Problem.** [Two](values-are-the-models.md) [rounds](values-written-twice.md) had each mended the listed silent changes, and a review then found more. Nine were left, such as `{"MG": 650}` becoming `{"mg": 500}`.
The design asked of each refused token whether it was one of the known harmful kinds, and allowed the rest.

**Decision.** Ask the opposite. After any refused token the model writes its answer to the end, or for 256 tokens. One reader turns that text and the real reply into trees (`lookahead.py`),
and one comparison lists the differences that are harmless (`meant.py`). Any other difference, and any text that can't be read, is a 422.
This deleted the table of states and next characters, the separate account of a list's first item, the rule of an enum's stem, and the record of draws amid a rewrite. The code is about as long as before.

## Evidence

`tests/model/test_kept_values.py` draws a schema, an answer with slips of kind, nesting and keys, and a second answer that the model falls back on. It runs them as content, as a call, and as a call's two tries.
An oracle that shares no code with the product compares the facts.

| code | cases | broke the oracle or the schema | refused, though the second answer had the same facts |
| --- | --- | --- | --- |
| Before | 400 | 35 | 15 |
| After | Those 400, and 2,000 more before the exemptions below | 0 | 29 of the 2,000 |

In the needless refusals that I read, the scripted model had no script for the spelling that it was pushed to. Another 347 replies at temperature 1, half of them with a damaged character,
were each taken over at up to three places. All ended the same.

## Options

| option | why not |
| --- | --- |
| Look ahead only to the end of the refused value | Cheap, but `{"a": "5", "b": 650}` could become `{"a": 5, "b": 500}`, and a key too many can't be told from a renamed one |
| Dictate the wanted values | An engine that takes a reply over knows nothing of the look ahead. Only a call's first try stays in the reply, and is dictated |
| Dictate a first try's value under another key | Built first. Granite's `"days": 20` became `"query": "20"`, a fact of the constraint's own making |
| Let a list's items come again anywhere in an object | It can't see a swap or an insertion. So `["x", "y"]` can no longer become `{"a": "x", "b": "y"}` |
| Let an enum force a choice at a word's first token | `Austria` and `neutral` are values too. This has a price, below |
| Compare what follows a fence or prose | It would double those replies' time, and refuse reworded prose. Not built. A grammar that allows the fence, with a front that hides it, would need no push at all |

## Errors on Granite 3.1 1B

All prompts and right answers are model-written. Each prompt ran at temperatures 0 and 1, with one seed. Changes were chosen on `--prompts unseen`, 312 replies.

| step | errors | right facts, of 240 |
| --- | --- | --- |
| Before | 9 | 198 |
| The rule, with nothing exempt but bare prose | 48 | 200 |
| Another tool's arguments may go; a sentence in quotes is prose; the object's outline is shown | 9 | 199 |
| "A zero-padded 24-hour time" and "a hex colour code" in place of their patterns | 4 | 205 |

I had guessed that pushes were rare once the schema is shown. They were only silent. Among several tools, Granite often writes the weather tool's arguments and then names another, which caused over half of the 48.
For prose it often began with a bare string, which caused a quarter. Of 32 such replies, 13 had tokens taken back after "Begin your answer with {", 7 after a list of the keys, and none after `Answer in this form: {"summary": ...}`.

On 42 replies with times and colours, the two hints took errors from 7 to 1 and right facts from 24 to 31. "With the hour from 00 to 23" left 7. A longer sentence on digits and zeros turned 7:20 into `"20"`.
Before a call has its name, a string that may get a pattern now takes no unlucky draws. That removed two errors of the first row.

`--prompts final` was written before these changes, and run once after them.

| errors; right facts | before | after |
| --- | --- | --- |
| `final`, 306 replies, 234 facts | 12; 197 | 9; 201 |
| `labels`, 360 replies | 8, on an earlier day | 10 |

**The aim of 1% is missed, at 2.9%.** The nine come from four texts.

| the model wrote | replies | needless? |
| --- | --- | --- |
| 900 minutes for an hour and a half, under a maximum of 600 | 5 | No. A mask would have cut it to the right 90, by luck |
| `British pounds` and `London` for codes of three letters | 3 | No |
| A part of the schema as its first try, and then good arguments | 1 | Yes |

Eight of the ten errors in `labels` are an enum's. Three are `neutral` beside `negative` and `positive`. In the other five, a forced choice might have been right, as for `UK` beside `GBR`.
No larger model was measured. To get under 1% with this one, it would have to be told its mistake and asked again.

## Costs

Each refused token has its own look ahead, since an engine that takes over must come to the same verdict without the earlier ones. A scripted list of 50 numbers, each in quotes, took 5,252 passes for 102 tokens.
Granite's 306 replies took 9,828 passes for 9,427 tokens, the refused replies included. A reply that `max_tokens` cuts amid a look ahead shows tokens that its schema forbids.

## An independent review

A review (model-run) tried about 150 new scripted answers, as content and in Qwen3-Coder's and Kimi's calls. These were mended, each with a test that failed before.

| found | cause |
| --- | --- |
| `–5` became `5`, and `€650`, `**650**` or `/etc/hosts` became any value | A lone answer was prose unless it began with a letter, a digit or one of six signs. So was one whose first token was half a character |
| `{"a": 5}, "b": 6}` lost `b`, in five formats | Nothing after a call's arguments was read |
| A string with `</parameter>` and then `</tool>` was cut | The beginning of a call's tag passed for the tag. After a string, it must now be whole |
| `false` became the country `"NO"`, and `"yes"` the rating `"1"` | A boolean's other spellings were tried in any `enum` |
| A reply that ended with 422, or whose caller left, paid nothing for its look aheads | Only the next token told the front of them. Progress and the refusal now do too |

It also ran model-written classifiers on Granite 3.1 1B, at temperature 0, each as a schema and as a forced call.

| classifiers | replies | right | wrong | 422 |
| --- | --- | --- | --- | --- |
| Sentiment, routing, spam, topic and four more | 60 | 41 | 17 | 2 |
| Texts chosen to name something unlisted, with `other` in the `enum` | 42 | 9 | 9 | 24 |
| Those, with "If none fits, choose other" and the labels in the prompt | 42 | 9 | 10 | 23 |
| Those, with the choice forced | 42 | 18 | 24 | 0 |

So the manual's advice to list `other` did not help, and is gone. The reviewer had guessed that an `enum` with such a word could safely force its choice.
But 15 of the 24 forced choices were wrong: `Spanish` became `English`, and `snake` became `cat`. So the error stays, though it costs `kitten` its `cat`.

**Tests.** `tests/model/test_kept_values.py` and `test_rewrites.py`, and `tests/engine/test_doubts.py` for takeovers.
