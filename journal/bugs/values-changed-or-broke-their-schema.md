# Values changed, broke their schema, or were refused though valid

**Found by** independent tests of schemas and earlier leads (model-run) in 0.3.0, and in our own notes.

| how it showed | cause | now |
| --- | --- | --- |
| Grams became mg, `MW` became `mW`, and keys were dropped | The model was pushed, and the two texts compared | [422](../only-the-models-tokens.md) |
| A drawn 650 became 65 | A refused draw gave way amid a value | 422 |
| A key written twice met `minProperties: 2` | The grammar counts members | `validity.py` refuses any repeat |
| An overlapping `oneOf` under `propertyNames` was taken as `anyOf` | Its check was not called there | 400 |
| `10000000000000000` passed a maximum of `9999999999999999.99` | The bound was read as a float | Its digits travel in a key beside it |
| A thought that its budget closed amid a character freed the reply of its schema | Outside its grammar, a reply went on unchecked | 422 |
| `0.5e-3`, `-0.0` and `1e6` got 422 under bounds | The grammar sized only some spellings | It takes them all, and `validity.py` sizes them |
| A valid number was refused under `anyOf` with a long step | The steps of all choices were applied | One choice must hold |

**Failed try.** The long bound first got 400. That only narrowed a promise, and failed the tester's control. Reading all decimals exactly would change the bytes that ids hash.
A decimal of up to 17 digits is still taken to mean its float, as is one in `enum` or `const`.

**Tests.** `tests/model/test_slips.py`, `test_long_steps.py`, `test_stated_limits.py` and `test_words_and_calls.py`. The testers' scripts pass unchanged.
The control for the thinking budget expects prose to be pushed into JSON, and now stops at the 422. That for keywords stops at the 400 for its overlapping `oneOf`.
