# A job with a schema waited out a whole upgrade

Found by an independent test of upgrades (model-run).

**How it showed.** An upgraded coordinator accepted 16 such jobs, and ran none while an old one served. They failed by their deadlines, and took all of their account's chats until then.

**Cause.** Each attempt was refused because an older front might get the retry, but the acceptance did not ask that.

**Fix.** The `POST` gets that 503, so its client can try an old coordinator. A job that has not started also frees its chat after a 503 `unavailable`, if the fleet has room.
Running the job at once was rejected, since an old coordinator that took it over would fail it.

**Test.** `test_no_job_is_accepted_that_would_wait_for_the_upgrades_end`.

**Cost.** A client that knows only upgraded coordinators must send such a job again later.
