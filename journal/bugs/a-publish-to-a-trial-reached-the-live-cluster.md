# A publish to a trial switched the live cluster's model

**Found by** an independent test of the operator's tools (model-run), with `publish_to_trial_switches_live_model`. Release 0.3.0 has it too.

**How it showed.** A trial ran on a spare machine, with a copy of the live settings. A publish to the trial's URL went to the live cluster, and exited with 0. `shoal keys rotate --config` with the trial's settings ended a live key.

**Cause.** These commands follow the addresses in a status or in the settings, and a trial has the live admin key. Only devices could tell the two clusters apart.

**Fix.** A trial's URLs for publishing end in `/trial`, as its dispatchers' do. An origin refuses a publish that is meant for the other kind of cluster. The publisher reads a trial's status only at the URL that it was given, and ignores a status of the other kind.
With the settings of a folder that has served a trial, `shoal keys` and `shoal ban` first ask whether a trial answers at its address.

**Tests.** `tests/origin/test_trials.py`, and `test_a_trials_settings_revoke_no_live_key` in `tests/store/test_trials.py`.

**Cost.** A trial needs its own `public_host` for these commands.
