# A long job paid again

**Found by** a reading of the change to [running time](../running-time.md) (model-run).

**How it showed.** A job that moved to another front paid 16 tokens where it owed 10, if the cluster had by then run for a day since its id was bound.
That takes a deadline that reboots have stretched, or an id that a plain request had used almost a day before.

**Cause.** Each attempt chose its [page](../charges.md) by the time at which it began. That is right for a client's retry, whose answer has gone after a day. But a job's attempts are the cluster's own doing.

**Fix.** A job records the minute in which it was accepted, and all its attempts choose their page as of then.

That alone would make a job free once its page has closed, after two days. So pages now close by a second time, which never passes the acceptance of an open job.
When that job ends, this time catches up at twice the pace of the running time, and does not jump. So the job's last readings have at least half a day to arrive.

**Options that were not built.** These were reasoned through, not measured.

| Option | Why not |
| --- | --- |
| Keep pages for a third day | No number of days is enough, since each reboot of a lone coordinator can stretch a deadline |
| A late attempt takes what the old page has as prepaid | A reading that reaches the old page after that is paid twice |
| Only the open jobs' own pages stay | A total knows its closed minutes by one number |

**Tests.** `test_a_job_whose_attempts_are_days_of_running_apart_pays_once` and `test_a_job_that_came_on_the_last_minute_of_its_ids_day_pays_once` failed without the fix.

**Cost.** Each sweep scans the queue entries of responses and makes one more write. All pages stay for as much longer as the oldest open job has waited.
