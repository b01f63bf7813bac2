# 7/2 became 0.75, and 007 became 12345

**Found by** an independent test of clients (model-run). Both are gaps in [an earlier fix](unfinished-numbers-were-cut.md).

**How it showed.** Under a plain `number`, Granite 3.1 1B gave 0.75 for 7/2 and 0.125 for 11/8. Granite 4.0 350M, rewritten as a mixture of two experts, has up to three digits in a token, as DeepSeek has.
It gave 12345 for order 007, and 88888 for 08812.

**Causes.** Every fraction was begun anew with a 0, before its denominator was known. And leading zeros were noticed only if the first was a token by itself.

**Fix.** The model writes either number to its end, outside its grammar, while it is held. A fraction is then begun anew with its quotient's first digit, and its numerator returns unless that whole part and decimals follow.
A number with zeros is begun with its first token without them.

**Failed try.** Beginning `120/60` anew with a 2 made a blood pressure into 2.5. So a fraction that leaves no rest keeps its first number.

**Measured** on model-written texts, each as an extraction and as a call, at temperatures 0 and 1. No reply that was right became wrong.

| replies | before | now |
| --- | --- | --- |
| 52 fractions above 1, that are right | 0 | 18 |
| Of those, with invented decimals below 1 | 25 | 0 |
| 64 pairs such as 120/80, whose first number is wanted | 63 | 64 |
| 48 with leading zeros, a digit a token | 47 | 47 |
| 48 with leading zeros, three digits a token | 14 | 30 |

The 494 replies to the prompts of `benchmarks.model.facts` and `benchmarks.model.doubts` are the same, with their digests.

**Still open.** Only one token can be steered, since an engine may take the reply over after it. The other fractions mostly end as their numerators, and the other numbers with zeros mostly gain digits, as 73101 for 00731.
Such numbers now [end the reply](../values-are-the-models.md).

**Tests.** In `tests/model/test_doubts.py`, those of a fraction's whole part, of zeros that share a token, and of odd numbers, which also moves each reply. Rows of the test of a move in `tests/engine/test_doubts.py`.

**Cost.** Under any grammar, a number with decimals is streamed once it has ended. A reply that `max_tokens` cuts may end in `7/2` or `007`. A fraction costs the passes of its denominator.
These requests have [revision 3](steps-lists-and-an-element.md).
