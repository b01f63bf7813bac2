# A download whose device had gone raised in the origin

**Found by** the black-box check with models of real width, on seed 71201. Its slices have 5.5 MB, so a device could be killed between two chunks.

**How it showed.** The origin logged a traceback, and went on. The check calls that a broken promise.

**Cause.** Before each chunk the origin asks the kernel how much the socket would take. Once uvloop has closed a socket it raises `ValueError` for that, where asyncio's own loop, which most tests use, raises `OSError`.

**Fix.** All four questions in `ingress/arrival.py` take that error for no answer.

**Test.** `test_a_connection_that_uvloop_has_closed_tells_nothing_and_raises_nothing`.

**Cost.** None.
