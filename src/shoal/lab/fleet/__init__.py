"""The emulated fleet: real workers behind slow links, and the audit of their records.

    prefix_table(scenario)                       # for the coordinators' `prefix_table`
    Scale(scenario, toy_slice_bytes).origin_gbit # for their `origin_gbit`, once the warm-up is over
    async with Fleet(FleetPlan(...), folder) as fleet:
        await fleet.joined()                     # the warm-up: downloads take no time, nothing fails
        fleet.begin(time_zero)                   # on the wall clock; the ramp ends then
        await fleet.finished()                   # faults have healed and claims are settled
    summarize(scenario, read_records([folder]), balances, versions, dispatchers)

The names are in `roster`, `scale`, `launch`, `records` and `summary`.

Devices are dealt to processes, called shards, so that each shard gets an equal part of each group. The
product sees budgets and `origin_gbit` scaled down by toy slice over full slice, so just as many slices fit
and flow.

Transfers share the origin max-min fairly across the shards of a machine, and each of N machines has 1/N of
it. An interrupted transfer resumes, and counts as one download. A download is `cached` if the device has the
slice, or has dropped it and downloaded nothing since.

A device that is away keeps its sockets open and sends nothing. After a pause, it sends what was on its way
and answers what it had received. After an outage or churn, it drops both and dials again. A lie flips one
bit, or one time in four up to 64, in a part of the result that is sent, and the claim repeats it. A device
that keeps old weights reports a new slice at once if it had the same experts before, and otherwise downloads
it.

In the report, a live holder is present and connected, has the true weights, and has a lease that has not
ended. Pieces used are those of used calls that wanted sums, so a split proof counts once. The balance of a
liar that is still barred must lie between what was acknowledged and what it sent.
"""
