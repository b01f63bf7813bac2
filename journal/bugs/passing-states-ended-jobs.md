# Passing states ended jobs for good

Found by independent tests of jobs, of the front, and of clients' records (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An accepted job failed as "not found" | Its ticket was seen before its head, and that 404 was stored as its outcome | A missing head is no outcome. `FINAL_CODES` lists what ends a job at once |
| A restart of the largest coordinator gave a false 400 | Fronts forgot an engine that left the map | The store keeps each engine's contexts for a day |
| One wrong clock ended and deleted jobs | The sweep began from the sweeper's clock, and each front judged by its own | Fronts tell their clocks, and judge by the lower median. Storing a job starts the sweep's clock |
| A reply was confirmed on a full disk | A failed write counted as safe, at an heir too | It gets 503 unless the store or some disk has it |
| A file was deleted under a batch | Each looked first, and then wrote | The batch is stored and then noted in its file, whose head the delete swaps |
| A finished job failed for its deadline | Its outcome was dropped while the store was away | Only the write is repeated. An overdue job takes its stored answer |
| A started job lost its version, or failed with 401 | Both were looked up anew for each attempt | Its ticket holds the version, and it outlives its key |
| An outage of the store stopped jobs and dropped lines | Some calls were not repeated, and fronts turned unfit a tick apart | Calls wait in place. A front yields only to one that has been well for 3 s |
| A batch outlived its deadline | Only its own front closed it, in a time that ignored its size | Any front that is asked closes it. A deadline that is too short is refused |

**Tests.** `tests/front/jobs/test_passing_states.py`. `test_every_store_call.py` beside it fails, delays and pauses each call to the store in turn.

**A wrong step.** The first form let a waiting job of a revoked key wait for ever. An existing test caught it.

**Cost.** A hindered front hands its jobs on 3 s later. What only a removed engine held gets 429, and not 400, for a day.
