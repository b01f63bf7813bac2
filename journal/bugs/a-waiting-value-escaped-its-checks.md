# A value that waited for its type escaped its checks

**Found by** a model-run tester. It came with [the fix for unions](an-unlisted-key-became-a-number.md) of this release, so 0.4.0 does not have it.

Between tags, a value whose type depends on a choice is read as a string until its call is whole. Two things that the grammar and the reader do for other values were lost that way:

- A strict tool with a look-ahead or an overlapping `oneOf` there got no 400. The model's forbidden `root` then came with 200. With `uniqueItems` further in, the reply got 503.
- A list with a comma before its bracket, or a raw line break in a string, came as a string, or got 422.

**Fix.** The grammar is still made for such a key's real schema, for the sake of its refusals. The text is mended as it gets its type.

**Cost.** A strict tool's grammar has rules that it never uses.

**Tests.** Two in `tests/model/test_settling.py`, for a value "that waits".
