# The lead went to a cut-off coordinator, or round for ever

**Found by** an independent try of [the fix that moves the lead](a-cut-off-leader-kept-the-lead.md) (model-run). That fix had brought both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| In an upgrade, one of two coordinators of 0.2.0 was cut off. The healthy leader left its seat, and the cut-off one took it for good. After some churn, every chat got 503 | Two that don't say whom they hear passed for linked, so one looked better than the leader. And 0.2.0 does not wait for an heir | The leader stays if any such coordinator may be cut from more than it is |
| With the store on a network of its own, a follower lost the peers' network. The other two then swapped the lead every 17 s | A steward dialled the leader at its `peer_host`, and others at their `store_members` address. So whoever led looked worse linked | All are dialled at their `peer_host`, once the state has it |

On real programs the lead now stayed through seven such cuts in an upgrade, and through 75 s of the second kind, in which `/v1/status` never failed. A leader that is cut from all still leaves.

**Tests.** In `tests/steward/test_cut_off_leader.py`: the case `ac-bc-None`, and `test_whom_a_steward_hears_does_not_depend_on_who_leads`.

**Cost.** While two coordinators run an earlier release, a leader that is cut from only one of them stays: it can't tell that from the first case.
While the store is away, a steward hears no news from a member that has moved since its last state.

**Since 0.3.0** no coordinator of 0.2.0 can run beside the others, and 0.2.1 says whom it hears. So the first fix, its cost and its test cases are gone.
Until it is upgraded, a leader of 0.2.1 still has [that release's two cuts](cuts-that-move-no-lead.md).
