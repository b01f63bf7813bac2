# A constraint never changes a value

**Problem.** A mask keeps a reply valid by changing it. Under a maximum of 500, a dose of 650 became 65. Postcode 8004 became 80040, and `maxItems` dropped a payment.
Rounds of [guesses](bugs/what-a-constraint-cannot-tell.md) had each mended some numbers and broken others, since only the prompt tells what was meant.

**Decision.** A value is the model's. If the grammar refuses a token of one, the reply ends with a 422 that names the field and its limits.
`facts.py` finds the token's first refused character, and where in the JSON that stands. That needs only the reply and the mask, so a takeover needs no state.
All guesses about numbers and URIs are deleted.

## Options

A prototype had compared these on 360 deliberately hard replies of Granite 3.1 1B. All prompts and right answers on this page are model-written.

| rule | right | changed by the constraint | the model's own mistake | error |
| --- | --- | --- | --- | --- |
| The guesses of 0.2.1 | 226 | 111 | 23 | 0 |
| A plain mask | 201 | 135 | 23 | 0 |
| Draw the whole number again, up to four times | 206 | 7 | 23 | 124 |
| An error | 190 | 0 | 22 | 148 |
| An error, with the limits in the prompt | 209 | 0 | 29 | 122 |

Drawing again invents numbers. The plain mask stays as the baseline of `benchmarks.model.facts`.

## How often ordinary replies end so

The aim was under 1%, and **it was missed**. `python -m benchmarks.model.refusals MODEL` has three sets of 26 everyday texts. Each is an extraction, a call, and a call among
other tools, at temperatures 0 and 1. The wording was chosen on the first set. The others were run with one seed.

| prompt | set | errors, of 156 | right facts |
| --- | --- | --- | --- |
| Limits in words, then the schema | tuned | 24 | 95 of 138 |
| The schema, then limits with hints, in a last system message | tuned | 12 | 85 of 138 |
| **The same, in the first system message** | tuned | 12 | 106 of 138 |
| **The same** | held-out | 2 | 129 of 150 |
| **The same** | fresh, by a second tester | 3 | 83 of 102 |
| 0.2.1 | held-out | 0 | 123 of 150 |

The hints spell out a format, and turn `maxLength` into words. With them and the new order, errors for prose fell from 4 to 0, as did those for a `date-time` with no zone.
I had guessed that Granite would heed a last system message best, as it does for `tool_choice: "none"`. It then often called the wrong tools too.

Of the 14 errors that are left, six had a wrong value, such as `Austin` for a state, and three a wrong form: `6:45` for `06:45`, and `EURO`. Five listed more than five keywords.
There a cut would have been welcome, but nothing in a schema tells keywords from payments. No larger model was measured.

Showing limits has a cost: told "from 0 to 50", Granite itself wrote 12 for -12. That was one of 11 texts whose fact broke its limit, and the other ten were refused.
A further sentence, to copy values even if they don't fit, changed none of the 11, and was left out.

## Smaller choices

- **Only the likeliest token causes an error.** Otherwise any unlucky draw at temperature 1 would. Its gain was not measured by itself.
- **`1,250` in a last field.** The comma could also lead to a key too many, which must stay harmless. The model goes on for one token, and a digit there is an error. Otherwise the comma is taken back, for two passes.
- **A string's beginning is not forced.** That might turn `Austin` into `TX`, but it would as well drop the 0 of a postcode.
- **An enum's first token stays forced,** since choosing is its purpose, but not its digits. A model-run trial had a rate of `"14400"` come back as `"19200"`.
- **Leading zeros are an error.** The prototype stripped them from the text, which would no longer match its tokens' scores. None of the 14 errors had this cause.
- **Arguments before a tool's name** are written again if they don't suit it. A second try could turn 650 into 500, so the two are compared when the reply ends.
- **Several choices.** A refused choice waits for those before it, or the message would depend on which was quicker. An engine sends all its checked tokens before the error, since they may hold a stop string.
- **The toy is exempt.** Its logits are noise, so hardly any reply under a schema would end well.
- **Tags named as calls** stand unless a call follows. The grammar no longer bans `<tool_call>`, so taking a call back has no limit now. At temperature 0, none of 18 prompts that tempt a call had one.
  One of 20 that ask for markup got a bare `<no_tool>`, which is therefore still taken back.

## What a second tester found

The tester (model-run) asked Granite for its scores, which show each token that was pushed. These values were still changed in silence:

| the model wrote | it became | now |
| --- | --- | --- |
| `"14400"` under an enum of rates | `"115200"` | An error |
| `"unknown"` for an integer | 0 | An error. The quote is held like the comma, and taken back if a digit or a sign follows. Refusing every quote would be simpler, but would fail `"30"` |
| `null` for a boolean | `false` | An error |
| `<tool_call_name>search`, with a tool `search` | Other text | Left alone, unless the reply begins so |
| A bare quote before `#`, `<` or `;` (a scripted model) | The string's end | An error |
| `"Austria"` under an enum that lacks it | `"Australia"` | An error, [once the word is begun](#an-enums-words) |

The new errors left the held-out figures as they were.
All three errors of the fresh set were prose beyond `maxLength` in a call. Two other places for the limits gave more errors, and were dropped:

| the limits stand | errors of 156, tuned and fresh | right facts, of 138 and 102 |
| --- | --- | --- |
| **In the first system message** | 12, 3 | 106, 83 |
| There, and after the user's last message | 18, 7 | 74, 71 |
| There, and in each tool's description | 13, 4 | 103, 88 |

Over all three sets, 17 of 468 replies end with an error, which is 3.6%.

An older script, of a pattern that forbids emoji, expects 200 or 400 from a model that is biased to write one. It now gets the 422, so a copy that accepts this was run.

## What a third reader found

With a scripted model, these were still changed in silence, and are now errors: `null` or a list for a plain string, an enum or an object; `null` for a list; `"unknown"` for a boolean;
the numbers and the length of a list or an object in an enum; and `5;6`, which became 5. The three ordinary sets kept their figures exactly: 12, 2 and 3 errors, and 106, 129 and 83 right facts.
The gain on Granite is small. Of 48 replies whose text lacks a fact (`--prompts gaps`), five now end with an error: one `null`, and four countries.

### An enum's words

`--prompts labels` has 60 texts to classify, in three groups of 120 replies. An error is needless if a push would have given the right label. The first two rows are counted from the pushes.

| an error for | replies | errors | needless |
| --- | --- | --- | --- |
| Any word outside the enum | First group | 7 | 6 |
| One that shares its first letters with a listed word | First group | 4 | 4: `neutral` begins as `negative` does, yet the push gave `positive` |
| One of which a token is written already | First two groups | 3 | 2: `sci-fi` for `scifi` |
| **The same, but not at a hyphen, underscore or space inside a listed word** | All; the third was new | 3 | 0 |

Before a word's first token, a push lets the model choose among all labels. After it, only spelling chooses: the three errors would have turned `MONDAY` into `MONTHLY`, and `fashion` twice into `fintech`.
So the rule depends on the tokenizer. Where `Austria` is one token, the model still has to choose a listed country.
Six more of the 360 replies ended with an error for the `days` of the weather tool, which was the wrong tool to call. So this set has 2.5% errors.

### Which errors could go

| the 17 errors of the three ordinary sets | count | could the value be kept? |
| --- | --- | --- |
| A wrong value: `Austin` for a state, `close` for a ticket's key | 6 | No |
| More keywords than `maxItems` | 5 | No |
| A wrong form: `6:45`, `EURO` | 3 | No. Padding or cutting would be a guess again |
| Prose beyond `maxLength` | 2 | No |
| Prose that fitted in both tries of a call, but was reworded | 1 | Yes |

None was removed, and the last would only take 3.6% to 3.4%. To accept the second wording would also let `Ann` become `Bob`. The right fix is to dictate the fields that fitted in the second try.

### What followed

[Values that are written twice](values-written-twice.md) closes the changes that this left, and lowers the rate of errors.

**Tests.** `tests/model/test_facts.py`, `tests/front/requests/test_refused_values.py`, and that of a refusal in `tests/engine/test_doubts.py`.
