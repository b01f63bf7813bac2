# The black-box check's devices went mute

**Found by** a model-run search for tests that fail by chance, which ran `carriers` in `tests/checks/test_local.py` after workers had begun to send early sums. No release had it.

**How it showed.** Cells were jammed for up to 44 s without a fault, with "0 of 8 holders take calls". None of 10 bystanders was served.

**Cause.** The check's tap reads the wire for itself, and took every frame that is no result or claim for JSON. The first early sum ended its sending task in silence. The product was right to stop calling those devices.

**Fix.** The tap joins a call's early sums to its result, lets its liars change any row, and sends the parts as they were cut. They leave together, so the check does not show what early sums gain.

**Test.** `tests/checks/test_tap.py`.
