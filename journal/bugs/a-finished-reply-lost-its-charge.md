# A finished reply lost its charge

**Found by** five runs under faults or an upgrade, in which accounts paid 1 to 151 tokens less than their replies showed (model-run). Those compared only each account's sum.

**How it was traced.** A new run compared each request with its entry in the store's pages: 553 requests and batches on three coordinators with toy weights, under ten faults. Two more runs upgraded from 0.3.1 under load.
The second of those gave each request an account of its own, so that no prefix was cached by chance.

| Cause | Seen now | Earlier shortfalls that fit it |
| --- | --- | --- |
| The answer was in the store, and its last reading on one front alone | 42 tokens of a job, whose coordinator lost its disk. 3 of a reply, just after its fronts were killed | 108 and 59. In both records, replies ended in the 10 s before their coordinator's disk was lost |
| The reply had no `cached_tokens`, and the recorder took that for 0 | Two jobs, by 3 each. Their charges were right | 88 and 1, in batches. That run had 44 such replies |
| An id was begun under 0.3.1, and finished under 0.4 with `cached_tokens` 0. But 0.3.1 had given a discount | 1 to 5 in five accounts, each with such an id. With an account for each request, all such ids were exact | 1 to 3, and perhaps 4 |
| 0.3.1 itself charged too little after a hang-up. Its engines called a token or a prompt paid that no front had heard of (by reading) | 10 of 278 requests, by 1 to 20. All ten had ended before the upgrade | 20 and 151, each about one whole prompt |

The last column is inferred, since those runs' stores are gone. The last cause went with [the new charges](../charges.md).

**Cause.** A reply ends only once its answer is safe. Its charge took 0.1 s to reach the front's disk, and 10 s to reach the store. We had counted on a retry to pay for lost tokens, but a finished answer is replayed, and a replay paid nothing.
A batch had the same gap: its sum was in its record, but no front reads that once it has ended.

**Fix.** An answer's record carries its attempt's reading, so one write makes both safe. Merging a reading twice changes nothing, so anyone may do it:

- A front that starts merges those of the ids of the last ten minutes.
- The sweep merges each before it deletes the answer. That covers older ids, and a coordinator that never returns, a day late.

A batch ends only once its sum is in its page and the total. A reply that an earlier release began leaves `cached_tokens` out, since the old checkpoint does not have it.

**Options that were not built.** These were reasoned through, not measured.

| Option | Why not |
| --- | --- |
| Write the page before the reply ends | Two more writes in a row at each end, to records for which all fronts of a busy account compete |
| A record of debt beside each answer | It is never late, but costs a write and a delete for each request |
| Sync the front's file before the reply ends | It covers a kill, and not a lost disk, which lost the most |
| One front follows all answers, a minute behind | Their keys go by when the id was bound, and a real reply takes longer than that |

**Tests.** Four in `tests/front/accounts/test_lost_readings.py` failed without the fix, and one in `tests/front/ids/test_checkpoints.py`. The [black-box check](../../checks/README.md) now has the rule `charges`.

After the fix, a run of 995 requests and batches met 13 faults: four empty disks, two old ones, and killed fronts and coordinators. No finished one paid less than it showed.
Three paid more, since they [showed another attempt's `cached_tokens`](a-retry-found-its-own-work-cached.md).

**Cost.** No write for a request, and about 70 bytes in its answer's record (derived). A front that starts reads ten minutes of all fronts' answers: 8,000 records at 13 requests a second (derived). A batch's end waits for two writes.

**What is left.** A reply that broke off and is never retried shows no usage. Its last 0.1 s is free after a kill, and up to 30 s after a lost disk. In that run, two accounts that always hung up were 587 of 12,106 and 247 of 13,233 tokens short. We thought that only a replicated write before each token would close that. [A copy that follows the token](../copies-of-readings.md) closes nearly all of it.
