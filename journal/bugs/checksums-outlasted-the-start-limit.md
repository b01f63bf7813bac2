# The first start on a large SQLite store could never end under systemd

Found by reading, in a review of [the checksums](sqlite-damage-was-believed.md) (model-run).

**How it showed.** Filling in the checksums of 4 million records took 144 s on a busy machine, in one transaction. At that rate 17 million pass the unit's 600 s.
systemd would then kill the start, and the next would begin again. That was not run, as the tests have no systemd.

**Cause.** One statement inserted them in random order, and kept nothing until its end.

**Fix.** They are filled in order of key, 10,000 to a commit, and each commit asks systemd for more time. The same store took 36 s; in CPU time, 29 s against 67.

**Tests.** `test_starts_that_are_all_cut_short_still_get_every_checksum_filled_in` in `tests/store/test_damage.py`, and the first start in `tests/process/test_supervisor.py`.

**Cost.** None. The coordinator still serves only once all are filled in.
