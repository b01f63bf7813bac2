# Replacing the secret forfeited unsettled work

**Found by** a review of the project against its documents (model-run).

**How it showed.** With `shoal rotate secret --honour-tickets`, claims of a version that had already retired were never paid.

**Cause.** Check keys derive from the secret and the slice. A retired version's slices are gone, so its keys could not be made again, and the old ones were ignored.

**Fix.** A claim is checked with the keys of an honoured secret when there are no newer ones. Results that feed a token never are.

Without `--honour-tickets` the work is still forfeited. Whoever has the old secret can make tickets that nothing tells from real ones, and
the plain command exists for a stolen secret. To stop the coordinators in order first settles all that they have checked.

**Tests.** `test_an_honoured_ticket_is_paid_though_its_version_had_retired_before_the_rotation` in `tests/promises/test_claims_end.py`.

**Cost.** None.
