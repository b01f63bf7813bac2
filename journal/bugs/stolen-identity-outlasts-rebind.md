# A stolen identity from 0.1 outlasted `shoal store rebind`

**Found by** reading, in the work on [identities](../device-identity.md). It then showed on a running cluster: the thief stayed connected as that device.

**Cause.** Dispatchers trust a deed's seal and never read the store, and `rebind` changed only the store.

**Fix.** `rebind` also puts the old deed among the banned devices, as `DEVICE/KEY`, which reaches every dispatcher and outlasts restarts and the store's absence.
Its connections are ended, and its hellos refused. Giving the id back lifts that.

**Test.** `tests/cluster/test_rebinding.py`.

**Cost.** An entry in the list of bans. Dispatchers of 0.2.0 ignore it. An API key that the thief got as a volunteer works until the owner asks for one, or the operator revokes it.
