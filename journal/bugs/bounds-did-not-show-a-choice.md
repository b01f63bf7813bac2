# A postcode still became a number that its tool forbids

Found by a model-run tester of the fixes of revision 10. 0.4.0 did the same.

**How it showed.** With arguments between tags, `90210` came as a number if its type was `["STRING", "null"]` or `"str, optional"`. So it did if the tool's choices were a string of five digits and an integer up to 100, and a strict tool got 422.

**Cause.** Only a type that stood alone was respelled. And a choice was picked by constants, types and required keys, with a number winning among equals.

**Fix.** Each name in a list of types is respelled, also if commas, bars or "or" part them. A choice carries the bounds of its numbers, and of equals the one with the fewest numbers out of bounds wins.

A second tester found `"Optional[str]"` and `"str, optional, default=1"`, which are now read too. A third saw that the default still hid `"string"`, which needs no respelling.

**What that left.** Choices that differed only in patterns, lengths, `multipleOf` or what lies within a list were still not told apart. Nor were a single key's own choices, such as a postcode or an integer up to 100.

**The second fix.** Each reading is held to the tool's whole schema, by the code of the last check, and the first valid one wins. A value at which a choice fails gets a second try as a string. A key that takes only some numbers, and strings of a pattern or of listed digits, now waits for its call's end too. At first any string counted, but `test_a_value_that_breaks_its_schema_ends_the_reply` demands 422 for a 7 where free text or an integer up to 5 is wanted. That is likelier a wrong number than a string, so it stays.
The old ranking only orders the readings, and decides if none is valid, which a tool that is not strict allows.

A front reads replies on its event loop, and an engine must read them alike. So the check counts its steps, 25,000 for a whole reply, and the question was how to match a client's pattern:

| Matcher | Verdict |
| --- | --- |
| `regex` with a timeout | Two fronts could give one id two answers |
| llguidance, as in the last check | The pattern of a tool that is not strict has never been through a process that can be lost, and its work can't be counted from outside |
| The engine decides, and sends the types | It needs a new field in the stream, in mirrors and in checkpoints |
| **Sets of places, as the bits of an integer** | Chosen: `text/schema/searching.py`. It shares the grammar's reader of patterns, and never backtracks |

A budget for each call was tried first, and dropped: a reply of 500 short calls could spend it 500 times.
What both the grammar and the checks need of a schema moved to `text/schema/`, since the reader of replies lies below the grammar.

**Cost.** CPU time to settle one call, as the best of three on a busy machine:

| Tool | Before, ms | After, ms | Steps |
| --- | --- | --- | --- |
| Two choices, one with a pattern | 0.06 | 0.7 | 113 |
| 12 choices | 0.2 | 1.0 | 225 |
| 102 choices | 0.9 | 3.1 | 1,541 |
| `^(a+)+$` against 200 letters and a `!` | 0.03 | 0.4 | 167 |
| The worst of 29 hostile patterns and schemas | 0.05 | 73 | All of its reply's |

An answer keeps such a tool's schema. A call that comes after the budget is spent, or whose schema has over 250,000 characters, goes by the ranking alone. A pattern that no grammar takes, such as one with a lookahead, counts as met.

**Found on the way.** The first version refused the keywords that no grammar takes, since `Validity` and `Document` have an attribute of one name. A pattern of 8,000 unclosed `\p{` took 193 ms to read, so a pattern's length now counts squared.
Random patterns (211,000) and calls of random schemas (68,000) raised two errors, both older than this fix: `\p{inf}` overflowed in `regex`, and a client's own `x-exact-enum` brought an invalid `enum` back. Both are mended.

**Tests.** `test_the_bounds_of_numbers_may_show_the_choice` and `test_a_string_stays_one_however_its_types_are_spelled`, and for the second fix `tests/model/test_settling.py`.
