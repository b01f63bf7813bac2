# `shoal init` could open a closed fleet

**Found by** a model-run tester, who saw it once in 0.4.0.

**How it showed.** A host that was added without `closed` took the lead at a restart, and let an uninvited worker in.

**Cause.** Only `tls` and `cells_per_layer` were inherited, and the manual asked the operator to repeat the rest.

**Fix.** A new host takes what its fleet and its cluster must share. It can't be made open in a closed fleet. A site without `main` no longer founds that by default.

**Test.** The one with `must_share` in `tests/deploy/test_site.py`.

**Cost and what is left.** It reads the site's folder, so a setting that was changed only on the hosts is not inherited.

A later model-run tester read the reverse: `--set closed=true` without a fleet's name put a closed host into the open `main`, which it could then close by taking the lead. That is refused too, as `test_a_closed_host_joins_no_open_fleet` shows.
