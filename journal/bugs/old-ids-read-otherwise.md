# An old id lost its answer to a stricter parser

**Found by** a reading of the request records (model-run). It was in no release.

**How it showed.** Release 0.2.0 passes over some keys, such as `text.verbosity`, a `schema` in the wrong place, or `max_completion_tokens` on `/v1/responses`.
After the upgrade, the retry of such a request got 400 or 409, though its answer was stored. With `"prefix": true` it got 400 once the answer was gone.

**Cause.** Every body was read by the present rules before its id was looked at, and a binding did not say who had read it. The other way round, a response with
`max_completion_tokens` was bound under revision 0, so an old front would have answered its retry with 409.

**Fix.** A binding has the revision of the front that made it. The retry of an earlier release's binding is read as that release read it (`parse_as_before`),
also if the body is refused now. So it gets its stored answer, the same answer again, or 410 if its kind of reply has changed. A new id still gets 400.
A response that uses a chat's names is bound under revision 2.

**Tests.** The last three in `tests/front/ids/test_revisions.py`.

**Cost.** A binding gains a field, which older releases ignore. A refused body with an id is parsed twice, and may cost a read of the store.

## The first two releases

An independent test of upgrades (model-run) retried 129 kinds of body. Of the 63 that `2974171` had answered, 12 were refused, and 1 of 110 from `e50028a`.
The first release took a value that asks for nothing in any type, such as `"n": 1.0` or `"tool_calls": {}`, and the second did not read a function's `namespace`.
Both are now read as they were then. The same tests have their rows, and the script now gets 59 of 63, and all 110.

**Open.** The other four have a `model` of twelve hex digits, which was a mere name in 0.1.0. Its binding can't be told from one of `e50028a`, where such a retry asks for another
version than the one that answered. So it gets 409, and not an answer that may be from the wrong version.
