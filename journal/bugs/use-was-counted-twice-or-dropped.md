# An account's use was counted twice, or dropped

Independent tests of the front and the store (model-run) found four ways in 0.3.0. An orderly restart or an old disk added batches again. A stop without the store, or fewer `fronts`, lost some.

The record names only a front's last batch, by a random number, so older batches in a file passed for new. The file was not saved at a stop, and only its own front read it.

Batches now have rising numbers, from the clock and above all random ones. One that comes from a file is skipped if the store has a later one. A front saves last of all, and adopts the files of fronts that no longer run.
New batches are never compared, so a clock that goes back can lose only what a later stop leaves in the file. A file of 0.3.0 keeps the old comparison.

The tests are at the end of `tests/front/accounts/test_usage.py`.
