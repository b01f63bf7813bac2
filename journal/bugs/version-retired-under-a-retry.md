# A version retired under a retry

**Found by** an independent test of the request records (model-run).

**How it showed.** A reply broke off, and another version was published. A retry in the old version's last half second got a few tokens,
then 503, and then 410.

**Cause.** Fronts let in retries on any version in the map, and the leader hears of a chat about a second later.

**Fix.** After its 8 idle seconds, the map lists a version as `closing` for 2 s more. Fronts answer its retries with 503 then, and look
again after preparing one. A chat that the leader hears of meanwhile opens it again. Those 2 s count only while every coordinator in the map has a heartbeat
of under a second ago, which says that it knows of the closing. Without that, a late heartbeat still lost such a retry.

**Tests.** `test_a_version_is_closed_to_retries_before_it_retires`, the three that follow it, and `test_a_retry_does_not_begin_on_a_version_that_is_closing`.

**Cost.** An old version stays about 3 s longer, or until a dead coordinator has left the map. The map and the heartbeat gain a field, which older releases ignore.
