# Two tools of one name broke a job's stream

Found by an independent test of jobs (model-run).

**How it showed.** With `tool_choice` none, such a job was accepted and ran, but its stream got 400.

**Cause.** A stream parses the job's tools again, and did so as if they could be called.

**Fix.** It parses them as tools that can't be, since it needs only their names.

**Test.** `test_a_job_streams_though_tools_that_it_cannot_call_share_a_name`.

**Cost.** None.
