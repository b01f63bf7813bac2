# A key that another choice lists became a number

**Found by** a model-run tester, at `8f7715eb`. `b11a650b` has it too.

One choice of a tool takes any key as a string, through `additionalProperties`. Another lists `port` as an integer. With arguments between tags, a call of the first got `8080` as a number, or 422 if the tool was strict.

**Cause.** A key's types came only from the choices that list it.

**The same mistake elsewhere.** A key that matches one of `patternProperties` got the types of all the patterns, and any type if other keys were free. So `s_zip` became a number under `{"^s_": {"type": "string"}}`, in a tool with no choices at all.

**Fix.** A choice counts for a key if it lists it, or gives other keys a type. A value whose type may come from its key's pattern waits for the whole call, and is then checked against the schema, as those of unions are.
That alone left 16 of the 20 strict random unions refused, since the grammar kept other choices' keys out of a map. A map now names them too.

| Option | Verdict |
| --- | --- |
| Count every choice | A choice that says nothing of other keys allows any type. Every union that Pydantic writes would then stop streaming its strings |
| Count choices that give other keys a type | Chosen. By itself, it would make a number of a listed string if a map of numbers suits the call too. So of equal choices, the one that lists more keys wins |
| Match the patterns as each key arrives | The grammar and the reader would both have to, and clients' patterns would run outside a reply's budget |

**Cost.** Such calls' arguments are streamed only once they are whole.

**Two leads were mended with it.** `typing.Optional[str]` and `Union[str, None]` were read as any type. And a hash such as `12e4567` was read as a number where its key takes strings too, which gave 422 since no grammar takes such an exponent.

**Tests.** In `tests/model/test_settling.py`: four cases, and 40 random unions, of which 24 failed before. The leads are in `test_every_tag.py`.

## What the fix broke

Another model-run tester found these within half an hour. All are mended, each with a test in `test_settling.py`.

| Bug | Cause | Fix |
| --- | --- | --- |
| A null beside a pattern's key became `"null"` | A wrong choice's reading, all strings, was tried before the right one's second try | Readings that miss by least get their second tries first |
| 80 keys of a pattern came as numbers. That was older | One key was retried at a time, which spent the reply's budget | All keys that a choice fails at are retried together |
| A strict union of 30 maps got 400 | Each map named every other choice's keys | A tool's maps name 500 keys at most. Beyond that, a map refuses other choices' keys with 422, as under 0.4.0 |
| A union of 80 maps was too intricate | Each key was worked out for each map | A map's types are worked out once |
