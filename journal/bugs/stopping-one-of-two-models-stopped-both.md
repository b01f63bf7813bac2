# Stopping one of `shoal up`'s two models stopped both

**Found by** a model-run tester, in 0.4.0.

**How it showed.** With the second coordinator stopped, the first answered nothing that needs the store.

**Cause.** The store had two members, and so no majority without either. With more coordinators to a model, most members were in the first fleet.

**Fix.** Each member is of another fleet. Beside two models, a third coordinator runs only that, in a fleet `store`. In `main` it would have copied that model's files. With only the first fleet's members, stopping that one would still have stopped both.

**Test.** The one with `the_other_is_stopped` in `tests/cluster/test_fleets.py`. Its first form stopped each fleet in turn. The first passed, and the second left no majority: the log showed that the member which had just returned was still catching up, without a vote. That is two faults at once, so it now stops one, and checks that the three members are of three fleets.

**Cost and what is left.** One more `mongod`, steward and origin, and a third row in the status.

**Folders of 0.4.0.** One with two members gains the third at its first start after the upgrade (`tests/cli/test_members_of_up.py`). Two ways to add it in the upgrade's own run were tried on a real folder of 0.4.0.

| Way | Result |
| --- | --- |
| Start it with the others | It worked, but it joined before the upgrade. That may be declined, and leave 0.4.0 a store with a member that it does not know |
| List it, and start it after the upgrade | The other two waited for it, and the upgrade gave up after 120 s |

A folder with several coordinators for each model has three members already, most of them in `main` (`tests/open/test_fleets.py`). To spread them, `shoal up` would have to replace members, which was not tried.
