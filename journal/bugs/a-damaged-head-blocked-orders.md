# A damaged head of the log of endings blocked keys and bans

**How it showed.** With one bad byte in `endings/head`, no key could be made or revoked, and no ban given, until all coordinators were stopped for a repair.

**Cause.** The head says which stamps have been given out. A new order with a lower stamp than an old one would have no effect.

**Fix.** The pages bound that: a head begins where the last page ends, and spans under 300 positions. So whoever meets a damaged head finds the last page by bisection, skips 2²⁰ positions, and swaps in an empty head by the damaged record's edition. Of several who try, one wins.

- An empty page notes the skip first. Otherwise a second damage would begin at the same position.
- Thinning keeps the last page, even if it is empty.
- A steward that sees a gap in the positions compares at once, and so gives the head's entries back.

**Options.**

| Option | Verdict |
| --- | --- |
| Delete the head, and put a new one | A slow second mender would delete the first one's new head |
| Go on under another key | After a failover to a member with a sound copy, there would be two heads |
| Begin a new identity, as a repair does | Every folder would apply its whole log again before it serves |

**What is left.** A head that has vanished from SQLite's tree, or whose edition is no number, can't be swapped. That is damage to the database's structure, and takes a repair.

**Tests.** `tests/store/endings/test_damaged_head.py`, and `test_a_key_can_be_revoked_while_the_log_of_endings_is_damaged`, which failed without the fix.
