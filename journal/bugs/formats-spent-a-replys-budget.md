# Three formats spent the budget that keeps a postcode a string

**Found by** a model-run tester of 0.4.1's later fixes, with real processes. [That fix](bounds-did-not-show-a-choice.md) had missed these cases.

**How it showed.** A key took a postcode or an integer up to 100. Beside fields of the formats `date-time`, `email` and `uri`, `90210` came as a number from a reply's third call on, or gave 422. It always did under `additionalProperties`, and if the string had lengths in the place of a pattern.

**Cause.** A format's long pattern was read anew for each call, by the counted search, though it could decide nothing. Once the budget was spent, bounds ranked only a tool's choices, and not one key's own. Unlisted keys and lengths never made a value wait for its call's end.

**Fix.**

- Formats go to Python's `re`, since their patterns are fixed and no client's. Only the text's length is counted.
- In a tool without choices at its root, only the keys in question are checked. So a mistake at another key no longer changes a type either.
- Without a budget, a number outside its key's bounds stays a string, if the key takes strings.
- Unlisted keys wait like listed ones. So does a key whose strings have a `maxLength`, or a `minLength` over 1.

A cache of matches was rejected, since it would help only calls that repeat their values.

**Tests.** In `tests/model/test_settling.py`: the cases of lengths and of other keys, and the three tests after the one of a shared budget.

**Cost.** A few more tools stream their arguments only once a call is whole.
