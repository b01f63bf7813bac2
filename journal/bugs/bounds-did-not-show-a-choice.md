# A postcode still became a number that its tool forbids

Found by a model-run tester of the fixes of revision 10. 0.4.0 did the same.

**How it showed.** With arguments between tags, `90210` came as a number if its type was `["STRING", "null"]` or `"str, optional"`. So it did if the tool's choices were a string of five digits and an integer up to 100, and a strict tool got 422.

**Cause.** Only a type that stood alone was respelled. And a choice was picked by constants, types and required keys, with a number winning among equals.

**Fix.** Each name in a list of types is respelled, also if commas, bars or "or" part them. A choice carries the bounds of its numbers, and of equals the one with the fewest numbers out of bounds wins.

A second tester found `"Optional[str]"` and `"str, optional, default=1"`, which are now read too. A third saw that the default still hid `"string"`, which needs no respelling.

**Cost.** Choices that differ only in patterns, lengths, `multipleOf` or what lies within a list are still not told apart. The types of a single key go by the table in `docs/tools.md`, whatever their bounds.

**Other ways.** To hold each reading to the whole schema would be exact. But a front reads replies on its event loop, which would then compile and match clients' patterns.

**Tests.** `test_the_bounds_of_numbers_may_show_the_choice` and `test_a_string_stays_one_however_its_types_are_spelled`.
