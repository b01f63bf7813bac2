# One engine's crash became a lasting outage

**Found by** an independent review across modules, and a test of settings (both model-run).

**How it showed.** After one `kill -9` of an engine, every chat got 503 for good, with nothing in the log. It needed either an edit
of `shoal.toml` that was meant for a later restart, or a first name server that was down.

**Causes.** Each role read the settings and the secret anew, so the new engine listened on the ports of another layout. And a
dial's two seconds included the look-up, which takes five when the first name server is silent. The late answer was thrown away.

**Fix.** The supervisor writes what it started with to each role's standard input. The environment would have put the secret into
crash reports. A dial goes to the last known addresses, and one look-up at a time renews them, with no limit. A name that can't be
looked up is logged. The relay had the same mistake. A name's second address is now tried too if the first stays silent.

At first a restarted steward kept its `cells_per_layer` too, and the black-box check, which changes that by crashing the stewards,
failed. No port or password follows from it, so a steward still reads it at its own start.

**Tests.** `tests/cluster/test_edits.py` and `tests/wire/test_names.py`.

**Cost.** After a name has moved, one dial goes to the old address. A role that crashes between the installation of this release
and the coordinator's restart is not briefed by the old supervisor, and stays down until that restart.
