# One machine's faulty check keys would have reached all

**Found by** the author of [the slice store](../slice-store.md), who named it as a price. It was never seen on real machines.

**How it showed.** In a test where one of three coordinators computes wrongly, the other two took its keys. With wrong keys, every honest holder of the slice is barred.

**Cause.** Each slice's keys were made once. Their seal shows that a copy is whole, but not that it was made rightly.
With a slice store there was a second way: all keys were passed on as retired ones, since no slice's file lay beside them.

**Fix.** A coordinator copies keys only if two have them alike, and otherwise makes its own. Since nobody copies from one alone, two equal copies have two makers.
One that is outvoted while it installs a version takes the others' keys, and the log names it. Keys of versions in use are not passed on as retired.

**Test.** `tests/origin/test_key_maker.py`.

**Cost.** Coordinators download each slice from a slice store twice, not once.

**Limits.** A retired slice's keys can't be made again, so one peer's are still taken.
This fix left [two more bugs](check-keys-without-a-second-maker.md).
