# A key that another choice lists became a number

**Found by** a model-run tester, at `8f7715eb`. `b11a650b` has it too. **It is open, and no fix has been tried.**

One choice of a tool takes any key as a string, through `additionalProperties`. Another lists `port` as an integer. With arguments between tags, a call of the first gets `8080` as a number, or 422 if the tool is strict.

`listing` in `kinds.py` leaves out the choices that don't list a key. The fix to try: count their `additionalProperties` as that key's schema.

**Test.** `tests/open/test_arguments.py`, which is expected to fail.
