# Charges go by running time

**The problem.** Attempts at a request meet in the [page](charges.md) of the minute in which its id was bound, and pages close after two days. Both went by the coordinators' clocks.
[Two fixes](bugs/clocks-changed-charges.md) made that hold against one wrong clock among three, and for new readings under a lone one. These cases were left, each now a test that failed before:

| Case | Charged | Owed |
| --- | --- | --- |
| A batch, after a lone clock went back nine days | 0 | 8 |
| A killed front's last readings, after the same | 0 | 56 |
| A request that spans a jump of nine days ahead, as when such a clock is put right | 108 | 56 |
| A batch that stays open while its page closes, as it may if its deadline moves with the clock | 8 | 16 |

The cause is one. A total knows which minutes are closed by a single number, so minutes must never go back, and all attempts must count days alike. No clock that can be set gives that.

**The design.** The store counts the cluster's **running time**. Each sweep adds the uptime since the last, which is about a minute, and at most two. Pages are named by it and close by it.

- A front reads it along with an account's key, and keeps it for 10 s. So whoever may serve an account knows the time, and there is no state of not knowing it.
- An idempotency record has the minute in which it was bound. A signed id has no record, so it carries that in eight more characters. Ids of earlier releases count as bound at the upgrade.
- A batch's record sums its lines' price for each day of running time, so it needs no page that is over a day old.
- If the record is damaged or lost, the time is the last minute that any total shows. That is never a closed one.

A front that starts also charges the latest answers, in case its disk was lost. That search now has no upper end, since a clock that went back put them all beyond it.

**What it deleted.** The moving of new readings out of closed pages, with its three guards and its `peek`; the sweep's rule for catching up; and a job's time of acceptance in its attempts. Time stands still while a cluster is off, so a job that goes on after a stop needs no rule.

**Options that were not built.** These were reasoned through, not measured.

| Option | Why not |
| --- | --- |
| Move batches and inherited readings to open pages too | Nobody knows what a closed page had of them, so they would pay twice |
| The highest wall time seen so far | One clock that is ahead closes the present, and then holds the time still |
| Keep the wall minute as a mere name, and let each page age by itself | No id changes. But a name can then come back after its page was deleted, the store has no conditional delete, and a sweep must read all pages |
| A front adds its own uptime to what it last read | After an outage of the store, fronts that restarted disagree with the others by its length |

**Cost.** One `get` at a front every 5 to 10 s while it serves accounts, beside the key's, and one in each sweep. About 10 bytes in an id's record. Nothing was timed.
A cluster that is often off keeps its pages for longer by the calendar, and a late retry is free for longer.

**Two faults of the first version**, found by reading. Each has a test that failed.

- Two coordinators whose maps differ may both sweep. Both added their minutes, so a retry paid again after half a day. Now each counts on from its own last result, and the higher time stands. Only a process's first sweep, of at most two minutes, can still be counted twice.
- Answers are filed by the clock. Those of a clock that was days ahead were swept after their pages had closed, so a lost disk's last replies went uncharged unless a front started. Now the sweep charges what is dated over half a day ahead, once an hour. That is one empty scan while the clocks are right.

**What is left.**

- A job's attempt that began over a day of running after its id was bound paid again. [That is mended](bugs/a-long-job-paid-again.md).
- Where two attempts truly started a prompt, and the request never got an answer, the fronts' clocks still say whose price counts. It is paid once either way.

**Deadlines do not use it.** It could end a job on a [lone unsynchronised clock](lone-clock.md) after a reboot, as 0.3.1's sweeps did. But it may run a little fast, as above, and a job must never end early.

**Tests.** `tests/front/jobs/test_charges_and_clocks.py`. The drawn histories of `tests/front/accounts/test_histories.py` now set the clock by up to 400 days each way, and still want the exact price. They failed when the wall clock was planted in a front's minute.
