# Replies broke their schemas

**Found by** independent tests of schemas (model-run), one with the JSON Schema test suite's formats.

| how it showed | cause | fix |
| --- | --- | --- |
| One tool with `multipleOf: 1e-18`, or `a{3,2}`, freed every tool | Any refusal by llguidance was taken for size | Such keywords are enforced or passed over alone. After another refusal, each tool is tried alone |
| `[^\U0001F600-\U0001F64F]` allowed emoji | The class was tried only on ASCII | `\U` and `\N` are tried on all code points |
| A port `abc`, `23:59:60+01:00`, a host name of 259 characters | Loose patterns | RFC 3986's grammar; leap seconds in UTC; 253 characters |
| `const` overrode `enum` | It replaced the list | A value must be in both |
| `^(^a$\|^b$)$` refused "a" (found by reading) | Each anchor used up a quote of the string | A part of a pattern has a terminal for each place where it may stand |

**Tests.** In `tests/model/test_schemas.py`, the table of what a schema allows, and random patterns with anchors against `re`; in
`test_tools.py`, `test_an_odd_tool_frees_no_other`.

**Cost.** A strict `multipleOf` of over eight significant digits gets 400, since llguidance divides in 32 bits. These requests have revision 2.
