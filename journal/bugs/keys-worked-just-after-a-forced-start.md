# Revoked keys worked for a moment after a forced start

Found by reading, in an independent test of the store's fixes (model-run). It was never released.

**How it showed.** A coordinator that is no member, and had seen nothing that the store lost, served as soon as the forced primary let it in. With real members whose own
step was held back, it read a key as good.

**Cause.** A member suspends the keys with a write of its own, up to a second after clients can connect. Only its own coordinator knew to wait for that.

**Fix.** The forced configuration names the start in a tag, which every client gets with the primary's greeting. A process that finds a start which the store's mark lacks takes that step itself, before it answers.

**Tests.** `test_no_client_takes_a_key_between_a_forced_start_and_its_members_word_of_it` in `tests/store/test_members.py`.

**Cost.** A tag in the replica set's configuration, until the members next change. A start that a member of 0.2.0 leads has none. If a store is forced while it is empty, and
is then restored, its keys may be suspended twice, and must then be reinstated by name.
