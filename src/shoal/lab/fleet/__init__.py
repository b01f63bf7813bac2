"""The emulated fleet: real workers behind slow links, and the audit of their records.

    prefix_table(scenario)                       # for the coordinators' `prefix_table`
    Scale(scenario, toy_slice_bytes).origin_gbit # for their `origin_gbit`, once the warm-up is over
    async with Fleet(FleetPlan(...), folder) as fleet:
        await fleet.joined()                     # the warm-up: downloads take no time, nothing fails
        fleet.begin(time_zero)                   # on the wall clock; the ramp ends then
        await fleet.finished()                   # faults have healed and claims are settled
    summarize(scenario, read_records([folder]), balances, versions, coordinators)

The names are in `roster`, `scale`, `launch`, `records` and `summary`.
"""
