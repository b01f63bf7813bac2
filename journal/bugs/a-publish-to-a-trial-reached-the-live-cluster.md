# A publish to a trial switched the live cluster's model

**Found by** an independent test of the operator's tools (model-run), with `publish_to_trial_switches_live_model`. Release 0.3.0 has it too.

**How it showed.** A trial ran on a spare machine, with a copy of the live settings. A publish to the trial's URL went to the live cluster, and exited with 0. `shoal keys rotate --config` with the trial's settings ended a live key.

**Cause.** These commands follow the addresses in a status or in the settings, and a trial has the live admin key. Only devices could tell the two clusters apart.

**Fix.** A trial's URLs for publishing end in `/trial`, as its dispatchers' do. An origin refuses a publish that is meant for the other kind of cluster. The publisher reads a trial's status only at the URL that it was given, and ignores a status of the other kind.
With the settings of a trial's folder, `shoal keys` and `shoal ban` first ask whether a trial answers at its address.

**A gap.** An independent test of the fix (model-run) rotated a key before the trial's first start, when its folder had no mark yet. The restore now leaves a note there: see `test_a_trial_that_has_not_started_rotates_no_live_key`. The trial's other folders still learn of it only when they first serve.
The same test found that a trial at a stopped coordinator's address swallowed a revocation made with the live settings. The check now goes both ways, and [`--url` has one too](a-trial-took-orders-by-url.md).

**Tests.** `tests/origin/test_trials.py`, and `test_a_trials_settings_revoke_no_live_key` in `tests/store/test_trials.py`.

**Cost.** A trial needs its own `public_host` for these commands.
