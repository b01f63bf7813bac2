# A push garbled backslashes and line breaks, and some formats never ended

**Found by** an independent test of clients on Granite 3.1 1B (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `CORP\jsmith` became `CORP`, a line break and `smith`. `\d+` in a command became a backspace, or ran on | After a lone backslash, the rule against escapes forbade the second backslash | The push is to the longest token that spells the refused text as JSON |
| A poem's line breaks became ` *`, at times until `max_tokens` | The escape was allowed, but not preferred | The same |
| Under `format: "uri"`, `acme.com` went on with `.au.com` until `max_tokens` | It is a valid scheme, which can't end the string | It is taken back once, and begun with `http`. Six of six replies then had the site behind a scheme |
| A `duration` ran on in zeros | Its digits had no limit | Each part of a format that can't end the string has a limit |

**Measured.** Of 32 replies that should copy a text with backslashes, 8 did before, and 22 do now.

**Failed try.** The limit alone, for `uri`. It ended in `www.python.org.ru.ru.ru.ru.ru.ru.ru.ru.r:80`.

**Tests.** In `tests/model/test_schemas.py`, rows of the test of a push, that of a lone backslash, and `test_a_format_has_no_part_that_can_neither_end_nor_run_out`.
In `tests/model/test_doubts.py`, that of an address that lacks its scheme.

**Cost.** [A few valid spellings](../../docs/tools.md#what-a-constraint-changes) are refused. A model that does not know a format still writes a wrong value: Granite gave
`P24000000000000000000D` for two hours. Where a schema has a `uri`, a string's first word is streamed once it has ended. These requests have revision 2.
