# A device that redialled and fell silent stayed a holder

**Found by** an independent test of leases, credit and the market (model-run).

**How it showed.** Chats got 503 for 91 s, or for ever if only pongs were lost, while the status showed a holder.

**Cause.** The new connection was not reported until it was timed, and the old one was not reported gone, since its id was still there. First pings had no time limit.

**Fix.** A device is reported gone until its connection is timed. One that leaves a first ping unanswered for 60 s is dropped.

**Test.** `tests/dispatch/test_reports.py`.

**Cost.** None.
