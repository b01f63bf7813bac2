# Parameters were dropped in silence, or refused for nothing

**Found by** independent tests of the API and of schemas (model-run).

**How it showed.** A schema beside `json_object`, or directly under `json_schema`, gave status 200 and a reply that broke it.
`/v1/responses` ignored `max_completion_tokens`. `typical_p: 1` got 400, and a body nested 975 deep got 500.

**Causes.** Only the top level of a body was checked for unknown keys. The translation of a response's body wrote over two of a
chat's names. And the limit on nesting was Python's own, which struck wherever the stack happened to end.

**Fix.** Formats, tools, `text` and `reasoning` are checked for keys that would go unheeded, and errors use the names that were
sent. Other servers' common samplers are taken at the values that turn them off. The depth is checked once, at the stated limit,
and Python's own is raised to hold it. No accepted request's reply changes, but for the two names that are now honoured, which
change the request's content: an old id with them gets 409.

**Test.** `tests/model/test_nested_parameters.py`.

**Cost.** A body with over 999 brackets is walked once more.

A review of the fix (model-run) found two more values that ask for nothing and got 400: `"strict": false` beside a tool's `function` or
in a `response_format`, which 0.2.0 took, and `"n": 1` on `/v1/responses`. Both are taken now
(`test_values_that_ask_for_nothing_may_stand_in_any_place`).
