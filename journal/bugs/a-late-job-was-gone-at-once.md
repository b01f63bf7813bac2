# A job that ended late was gone at once

Found by a review of the lone coordinator's clock, and shown on the real programs (model-run).

**How it showed.** A lone coordinator slept for 60 hours while a job waited. The job then ran and was charged, and the next fetch got 404.
A job that failed for its deadline after such a stop vanished too, with its error. A sweep could also delete a job that was still open, or an open batch's input.

**Cause.** A job's expiry was fixed at its acceptance, with room for the longest deadline. But a job can end later than its deadline, whenever nobody runs meanwhile.

**Options.**

| Option | Verdict |
| --- | --- |
| Count all of the time from the end | Every job would outlast its keys, so each sweep would ask about a day's jobs again. The `expires_at` of stored results would change |
| Write the parts again under a later expiry | Up to 1 GiB for a batch, and a kill between the copies needs its own repair |
| Keep the keys, and let the sweep ask the head | Chosen. Only a job that ended over a day after its acceptance is asked about twice |

**Fix.** A head notes when its job ended, and is kept for as much longer as that was late. The expiry in a part's key now only says when the sweep begins to ask.
It passes over what is still needed, without reading its other parts: an open job, a late one, the input of a batch that has a ticket, and anything whose head is damaged. It gives an open job without a ticket a new one, or that would stay for good.

No clock hides a job any more. It is there until the sweep deletes it. Otherwise a machine that woke with its clock behind, finished the job and then corrected the clock would have shown the same 404.

**Stored data.** A response of an earlier release has no time of its end, and keeps its expiry. Batches always had one.

**Cost.** After a stop, expired responses and batches can be fetched until the sweeps have caught up, which takes a quarter of the stop. They were always stored for that long. The sweep opens each head that it deletes.

**Tests.** `tests/front/jobs/test_keeping.py`.
