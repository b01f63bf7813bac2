# A live worker joined a trial

**Found by** a model-run tester, in 0.4.0.

**How it showed.** With several fleets, a volunteer computed a trial's chats, for no credit. Behind one proxy, `--fleet` joined another fleet than it named, and so `shoal up` with two models and a `front_url` never finished starting.

**Cause.** The worker checked only the first directory, and took whatever answered at an offered URL for that fleet.

**Fix.** The offer names its fleets. An answer from a trial, or from another fleet, counts as silence. `shoal up` refuses one `front_url` for several models, since a tunnel leads to only one front.

**Test.** The one with `counts_as_silence` in `tests/front/fleets/test_devices.py`, and that with `front_url` in `tests/cluster/test_fleets.py`. The tester's script needed `--trial` in its set-up's publish, and is otherwise unchanged.

**Cost and what is left.** Workers of 0.4.0 still have this bug (`tests/open/test_trials.py`). A trial could hide its dispatchers from them. But one that an operator gave the trial's URL sends the very same request, and must keep working.
