# A schema changed the model's numbers

**Found by** an independent test of prompts and schemas on Granite 3.1 1B (model-run).

**How it showed.** Age 30 came as 300, or with zeros until `max_tokens`. Growth of 15 came as -15. Under `multipleOf`, 10.0 became
1000. Under bounds of 0 to 1, 80% became 8e-05, or a mantissa without end.

**Causes.** A second draw could not be white space, which is Granite's only way to a closing brace or to a digit. llguidance's
`multipleOf` allows only as many decimals as the step has. And any first digit passed the bounds, since an exponent might follow.

**Fix.**

- The rule against white space is gone, but for a fourth blank token in a row. That alone is a plain mask, which still turned
  "Porto" into "Porto, Portugal, by air" when `",` was refused. So a second draw ends a number that may end, and keeps the refused
  token up to its quote.
- Multiples are terminals of our own, by long division. Steps with over 100 remainders stay with llguidance, where the rule above keeps the value.
- A first digit that only an exponent could bring within the bounds is allowed only if the prompt has or names scientific notation, or
  the upper bound is absent or far from 1. A mantissa that can't end yet has at most 30 decimals, and a bounded fraction under 30 zeros in a row.

**Not built.** Keeping `8e-1` for every prompt. A token depends only on its logits and the tokens before it, so at the 8 nothing
tells 80 from 8e-5, and after it Granite wrote `8e-05` or digits without end. Pushing it to a capital `E`, as a sign that only the
nearest exponent may follow, would have changed a valid `5E-5` in silence.

**Measured** with `python -m benchmarks.model.facts MODEL`: 129 new, model-written prompts (43 texts, each as two extractions and a
call) with 153 facts, one seed each, 120 tokens at most. They were written before the fix, and nothing was tuned on their results.

| | right at temperature 0 | ran on | right at temperature 1 | ran on |
| --- | --- | --- | --- | --- |
| 0.2.0 | 112 | 28 | 121 | 18 |
| A plain mask of 0.2.0's grammar | 144 | 11 | 143 | 8 |
| A plain mask of the new grammar | 147 | 0 | 147 | 0 |
| Now | 149 | 0 | 150 | 0 |

What is still wrong is wrong under the plain mask too: 0.6 for a lamp dimmed to 40%, 1 for 92%, and one made-up sum of interest.

On 22 further prompts, a first form of the rule also refused the `6.` of Avogadro's number under a minimum of 100, and let a tiny mass run on
in zeros. So it now needs an upper bound, and zeros are limited under any bounds. A count of 12 under `multipleOf: 5` still goes on, to 120 or
further: no value is right there.

Valid calls are still left alone, by `python -m benchmarks.model.tools`: [the figures](../figures-of-0.2.md#a-lone-chat-and-long-prompts). It had counted an empty list as a valid call.

**Tests.** In `tests/model/test_schemas.py`, those of a push, of multiples and of a bounded number.
The test of a model that is pushed all the way had pinned the old rule. It now allows three blank tokens between the parts of a call,
and a fourth only to finish a line break. It demands that the number ends.

**Cost.** A model that would write `8e-1` by itself, with no such notation in its prompt, is pushed to a number that begins within the
bounds: that reply is no longer the same token for token. If the prompt has such notation and also a percentage, the old trap is
still there, but ends within 30 digits. These requests have revision 2.

## Later

The rule that read the prompt for scientific notation changed valid small numbers, and [is gone](small-numbers-were-changed.md).
