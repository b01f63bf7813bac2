# Repairs left the store down

Found by an independent test of the store (model-run).

**How it showed.** One disk from before a restore never healed, and stopped the store at the next restart. A stray `shoal
store serve` killed the running mongod. A new store gave devices no slices. `replace` refused new addresses after
`force-start`.

**Cause.** Logs of different replica sets were compared by term. `serve` took no lock. A new store began at epoch 1, below
what dispatchers remembered. A change was refused if it left one voter, even where there was only one.

**Fix.** Members report their replica set's id, and one whose store is earlier than that of both others sets its data aside.
`serve` takes the folder's lock. A steward raises a new store's epoch above the one that it saved. A change may leave as few
voters as there were.

**Tests.** `tests/store/test_growth.py`, `test_commands.py`, and the epoch in `test_mark.py`.

**Cost.** Members whose stores differ in any other way wait for the operator.
