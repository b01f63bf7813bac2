# Replacing the secret forfeited unsettled work

**Found by** a review of the project against its documents (model-run).

**How it showed.** With `shoal rotate secret --honour-tickets`, claims of a version that had already retired were never paid.

**Cause.** Check keys derive from the secret and the slice. A retired version's slices are gone, so its keys could not be made again, and the old ones were ignored.

**Fix.** A claim is checked with the keys of an honoured secret when there are no newer ones. Results that feed a token never are.

Without `--honour-tickets` the work is still forfeited. Whoever has the old secret can make tickets that nothing tells from real ones, and
the plain command exists for a stolen secret. To stop the coordinators in order first settles all that they have checked.

**Tests.** `test_an_honoured_ticket_is_paid_though_its_version_had_retired_before_the_rotation` in `tests/promises/test_claims_end.py`.

**Cost.** None.

## Stopping in order did not settle all that was checked

A second review (model-run) found that the last sentence above holds only while the store is up. When all coordinators stop, the store goes with the second of its members, and
the other dispatchers can't store their last credit. Devices would claim it after any other restart, but not after this one.

**Fix.** A dispatcher that stops writes what it could not store to its disk, and its next start stores it (`dispatch/unstored.py`). That needs no ticket.
**Test.** `test_credit_that_a_stop_could_not_store_outlasts_a_rotation`. **Cost.** One more file, only after such a stop.

## A crash lost all that waited for the store

A fresh look at this page's limits (model-run) found that only an orderly stop wrote that file. A crash during an outage of the store lost the whole outage's checked work, if a rotation followed.

**Fix.** A dispatcher also writes the file after each commit that fails, on a thread.
**Test.** `test_credit_that_waits_for_the_store_outlasts_a_crash` in `tests/dispatch/test_unstored.py`. **Cost.** One synced write for each failed commit.

## What is left

That is work which no dispatcher had checked at its stop or crash. [Checked work is on its disk](work-that-fed-a-token-went-unpaid.md). A dispatcher issues tickets without the store, so the last ones before a crash are
recorded nowhere. A thief with that coordinator's folder can issue the same, so to pay the one is to pay the other, and the old secret must not earn. Recording each ticket before its call leaves
would put the store on the token path.

Since 0.4 dispatchers [record their unpaid calls](../unpaid-calls.md), off that path. Only those of a crash's last moment are left.
