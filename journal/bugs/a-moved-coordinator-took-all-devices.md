# A moved coordinator took all its old fleet's devices

**Found by** a model-run tester, in 0.4.0.

**How it showed.** One of two coordinators of `main` changed its fleet. All devices followed, even with `--fleet main`, and that model got 503 for good.

**Cause.** The old map still named its dispatcher. Nothing in a dial named a fleet, and devices compared epochs that each fleet counts for itself.

**Fix.** A dispatcher's URL has its fleet as a path, as a trial's has. A device signs the URL that it dials, so another fleet refuses it. A name in the welcome was the tester's proposal, but would have protected only new workers. This needs no change in any worker or tab.

**Test.** The one with `dials_one_fleets_dispatcher` in `tests/cluster/test_fleets.py`.

**Cost and what is left.** The URLs of dispatchers outside `main` change at the upgrade, and devices look them up again.
