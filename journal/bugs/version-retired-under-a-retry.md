# A version retired under a retry

**Found by** an independent test of the request records (model-run).

**How it showed.** A reply broke off, and another version was published. A retry in the old version's last half second got a few tokens,
then 503, and then 410.

**Cause.** Fronts let in retries on any version in the map, and the leader hears of a chat about a second later.

**Fix.** After its 8 idle seconds, the map lists a version as `closing` for 2 s more. Fronts answer its retries with 503 then, and look
again after preparing one. A chat that the leader hears of meanwhile opens it again.

**Tests.** `test_a_version_is_closed_to_retries_before_it_retires` and `test_a_retry_does_not_begin_on_a_version_that_is_closing`.

**Cost.** An old version stays 2 s longer. The map gains a field, which older releases ignore. A coordinator whose heartbeat is over a second
late just then can still lose such a retry.
