# What a constraint cannot tell

The numbers and the XML below were settled in 0.3.0, by [a rule in place of the guesses](../values-are-the-models.md). A quoted call is [an error](../admitted.md#fixed) since 0.3.1.

**Found by** reviews of [the tokens in doubt](small-numbers-were-changed.md) (model-run), and repeated on Granite 3.1 1B. Each reply meets its schema.

## 150 under a maximum of 100 becomes 15

The 0 is refused, and the 15 may end. No valid value is the model's own, but 100 would be nearer.

**Failed try.** Taking the number back, and dictating the bound that it had passed. That gave the bound in 12 of 12 replies that had been cut to 15, 50 and -15.
But it steers several tokens, and an engine that takes the reply over after the `1` of `100` can't know that. It wrote another reply than the reference, which a test of moves showed.
It also turned "80 out of 100" under a maximum of 10 from 8 into 10.

**A second failed try** steered only one token at a time, so it survived a move. The model could write one digit beyond the grammar. If its number ended there, with as many digits as the bound,
the first digit that differed from the bound's was replaced. A maximum of 10 was left alone, and so was 5000 ms under one of 30 s. On Granite, with model-written texts, each as an extraction and as a call, at temperatures 0 and 1:

| replies | before | with it |
| --- | --- | --- |
| 168 over their maximum, that end at it | 0 | 95 |
| Of those, further from it than before, as 1 for 250 under 100, where it had been 25 | | 29 |
| 20 in a unit ten times the text's, such as `length_cm` for "150 mm", that are right | 20 | 0 |

Granite copies the 150 of "150 mm" just as it does that of "volume 150". So any rule that mends the one spoils the other, and only the 15 can be a true answer. The code was left alone.

## 1.5% under a maximum of 1 becomes 1

The model writes the same `1.5` as for an opacity that is a little too high, where 1 is the best value.

**Failed tries.** Beginning anew with a 0 got 2 of 12 percentages right, and turned an opacity of 1.2 into 0.2 in all 4 replies. The logit of `%` after the number was 8.3 to 17.4 below the best for
percentages, and 18.0 to 23.9 for other numbers. That gap is too narrow for a rule that would make 1.2 into 0.012 when it errs, on any model.

"92 percent" becoming 1 is the model's own text. In one of three prompts Granite wants a string, then begins with 3, 2 and 1, and never with 92.

## A call that is quoted, and one that comes late

Where no tool may be called, the same tokens are a call if the model wants a tool, and content if the user asked to see one. Only the prompt tells, and
[guessing from its words](markup-refused-after-calls.md) failed. So a call's JSON is kept from the beginning, where it is nearly always a call. After other text, where it may
be an explanation, it is left alone, and so is a tag of one word. No call is made in either case.
A tag that is named as a call goes too, even in XML that the user asked for, since it is also how Granite begins a call that it may not make.
[`<tool_calls>` after other text](steps-lists-and-an-element.md) now stays.

## 80 under a minimum of 100 becomes 8000

No valid value is the true one there. But the model writes the same tokens for a fact in a larger unit, such as 5 seconds under a minimum of 100 ms, where more digits are right.

**Failed try.** Taking such a number back. Of 36 replies that had all gained digits, 16 became the nearest valid value. But an independent test (model-run) then found six right answers
made wrong: 5 seconds became 60000, and 1.85 m became 72. The change was undone, since it traded answers that can be right for ones that can't.

## 2 / 3 becomes 2

A refused `/` begins a fraction anew, but a token that is a space and a `/` does not. Granite wants that one after some numerators, also where the text has `2/3`.

**Failed try.** Treating both alike. Of 40 fractions, 16 were then right in place of 6. But of 28 scores, which were all right, three became wrong: 18 / 20 points gave 0.8 and 0.9.

## Steps and listed numbers

Under `multipleOf: 0.5`, marks of `3/25` end as 0.0. That is the nearest multiple, which is right for a quantity, and only the prompt tells the two apart.
A decimal that the model writes by itself is pushed to its likeliest allowed digit, so 0.7 can end as 0.0. The nearest digit was not tried: it would make marks of `3/20` into 0.0, [where they now keep their 3](steps-and-exponents-far-off.md).

Under `enum: [0.05, 0.5]`, 50% can end as `50.0e-3`. The model is pushed to the `e`, and then likes that 3 by itself. An engine that takes over can't tell it from a number that the model meant, as in `1.0e-3`.

**Failed try.** Not pushing it to the `e`, as before. Of 76 replies that mended 6, and spoiled 4.

**Tests.** `tests/model/test_facts.py` and `tests/model/test_doubts.py`.

## Two leads that showed nothing

- A reply can be steered to have tokens taken back at every number. The toy, under biases that ruled its logits, had 6 and 9 for each token that stayed. They are limited at each place, and a chat
  computes them at its usual pace, so its deadline and its key's limit on chats hold. Tokens a minute did not count them, [and now do](taken-back-tokens-were-free.md).
- Fuzzing patterns with nested anchors had timed out. In 665 further patterns of up to five levels, no grammar was refused or took over 3 s. The backtracking matcher that
  judges them took over a second in 7, and agreed in all the others.
