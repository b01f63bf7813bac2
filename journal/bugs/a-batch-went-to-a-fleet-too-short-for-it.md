# A batch went to a fleet that was too short for it

**Found by** a model-run tester, in the first fixes of fleets for 0.4.1.

**How it showed.** Two fleets served one version. At the one with a small KV cache, a long chat and a long background response were passed on. The same bodies as a batch all failed as too long.

**Cause.** A batch is accepted unread, so no refusal sent it on, and its home's refusals are final.

**Fix.** A batch is passed to the fleet with the longest context. If that can't be reached, the one that accepts it names that fleet as its home, and so is only a stand-in, whose refusals wait. Answering 503 then would have refused batches for the whole of an outage.

**Test.** `test_a_batch_belongs_to_the_fleet_with_the_longest_context` in `tests/front/fleets/test_later_changes.py`.

**Cost and what is left.** Where fleets of one model differ in context, the longest gets all batches, however busy it is. If it is live but was unreachable at the submission, it finds the batch at its next scan, within 60 s.

**A fault of the fix.** A model-run tester took the longest fleet's only worker away, and left its coordinator up. A batch of three short lines expired there after 75 s, where the other fleet needed 3 s. A stand-in took over only from a fleet that was away, and a card did not say whether its fleet was covered. Background responses had the same fault, and so had fleets of equal context.

**Its fix.** A leader writes `is_stalled` on its card once some slice of the serving version has had no holder for 15 s, and takes it off when all have one. A stalled fleet ranks last as a job's keeper, and as the fleet that is asked to accept one. It stays the batch's home, so a line that fits only there waits, and the batch goes back.

| Other way | Verdict, by reasoning |
| --- | --- |
| Pass a batch only to a fleet that is ready | It mends the tester's script, but not a fleet that loses its devices afterwards. The shorter fleet would be the home, and fail the long lines |
| Go by the neighbours' `is_ready` | Each front hears that for itself, so two fleets could each leave the job to the other. It also flips with the queue's length |
| Read the card's `uncovered_slices` | Those figures change all the time, and only leaders have them |

**Its cost.** A move repeats the prefill of what was running. A job that fits only the stalled fleet waits, even if it would never have picked the missing slice. A fleet that is covered but full still keeps its batches. A response that an engine has taken moves only to a fleet with its version.

**Found on the way, by reading.** A stream of a job that moved to another fleet read the store in a loop without a pause, until the job ended. It now reads every 2 s.

**Its tests.** The two with `lacks_devices` in the same file, `test_a_fleet_is_stalled_from_when_it_has_long_lacked_a_slice_until_it_has_all`, and `tests/cluster/test_moving_jobs.py` with real processes.
