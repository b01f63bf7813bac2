# Devices never left a lost or closed fleet

**Found by** two model-run testers, in 0.4.0.

**How it showed.** A worker that was given its own fleet's URL never joined another, even after `fleet forget`. One that was given the URL of a fleet which was later closed dialled only that, and its open fleet had no device.

**Cause.** A worker kept only its own fleet's fronts. A closed fleet took every caller to be invited.

**Fix.** An open fleet's directory lists the other open ones' fronts. A worker keeps them, on disk too, and asks them while its own fail. It also shows which key it has, and a closed fleet offers the open ones to a worker with none, or with only the cluster's. An ended invitation still gets its refusal, so that no invited volunteer drifts to an open fleet.

**Test.** Those with `finds_another` and `without_an_invitation` in `tests/front/fleets/test_devices.py`.

**Cost and what is left.** Workers of 0.4.0 do neither.

**Tabs** got the same two rules later, and `test_a_tab_leaves_a_lost_fleet_whose_page_it_is` tests them against scripted fronts. A tab keeps the other fleets' fronts only in memory, since it can't reload its page from a lost fleet anyway.
