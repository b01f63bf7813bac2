# A full disk or a paused terminal ended a worker, or stuck it

**Found by** an independent test of workers and the join page (model-run).

**How it showed.** A worker whose log was on a full disk exited, and Ctrl-S froze it. One whose disk filled never fetched a new version, though it held retired
slices. One whose `slices` was deleted while it started exited.

**Cause.** It wrote its output on the event loop, unguarded. It made room by its budget alone. It looked at each stored file long after it had listed them.

**Fix.** A thread writes the output, and lines are dropped when they can't be written. A download that finds the disk full deletes spare slices
until it fits. Files that vanish are skipped. A worker no longer says that its receipts are kept if it could not write them.
A second Ctrl-C drops the calls that are queued, which by reading it used to wait for.

**Tests.** `test_it_serves_and_can_be_stopped_whatever_becomes_of_its_output` in `tests/worker/test_command.py`, and `tests/worker/test_shelf.py`.

**What the first fix missed.** An independent test of it (model-run) stopped a worker whose terminal was paused. It waited to write its last lines, kept its folder
locked, and ignored every further SIGTERM. It now frees the folder first, and once all is saved another SIGTERM ends it.

**Cost.** Lines of output are lost while it is blocked.
