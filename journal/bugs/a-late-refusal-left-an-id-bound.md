# A late refusal left an id bound

**Found by** an independent test of the core (model-run).

**How it showed.** An engine with a long line was paused for 2.5 s. Twenty streams each got status 200, no token, and then the door's 429. After a publish, six retries of six got 410. Now all six get 200.

**Cause.** A front waits 2 s for an engine before it opens a reply, and from then on took the reply to have begun. A deadline, a stop, a hang-up and a 400 never freed an id, however early they came.

**Fix.** When an attempt fails, its chats are closed for good, and no further one can open. If no engine had taken any of them, it has no token to show or to checkpoint, and gives up [its claim](overlapping-refusals-left-an-id-bound.md).
A late error does not wait for the store: the claim goes into `<dir>/unsaved/unwanted`.

The id stays bound if a stream has shown its echo, if its client left after status 200 and so never heard otherwise, or if [an older front could run it](an-id-was-freed-behind-an-older-front.md).

**Tests.** `tests/front/ids/test_binding.py`, since [a refusal no longer binds](../binding-late.md). The black-box check took every status 200 for a lasting binding, so its judge [changed](../changed-tests.md).

**Cost.** For each such error, a line in a file, for which it waits at most 50 ms, and then a read and a write of the store. The opening event of such a stream names a version that its retry may not have.
