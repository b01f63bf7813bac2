# A very large reply delayed the endings of others

**Found by** an independent test of the API (model-run).

**How it showed.** One request for 128 choices of 1,200 tokens with 20 `logprobs` gives a reply of 256 MB. In six runs a short chat
beside it waited 2.0 to 4.5 s. In one run of 0.2.0, on a busy machine, it waited 3.8 s.

**Cause.** Not the disk, as we had guessed: the large answer was stored in 0.75 s. The wait came while the reply was being sent. One small write to SQLite then took 2.57 s,
of which 0.04 s were on a processor, 0.05 s in line for one, and under 0.1 s in its commit. The thread waited for Python's global lock, and kept other roles from the store meanwhile.

A thread demands that lock only after 5 ms without a release. A busy loop releases it at each call to the kernel, and has it back before the thread wakes, so the 5 ms begin anew.
In a small experiment, a thread beside a loop with turns of 0.7 or 3 ms did not run once in a second. The threads that tokenize, and the one that writes to `unsaved`, are starved alike, whatever the store.

**Fix.** A front's threads demand the lock after 10 µs. In that experiment the thread then ran over 5,000 times a second, down to turns of 0.08 ms. The script's short chat waited 0.23 s, in one run on SQLite.

**Test.** `tests/front/requests/test_busy_loop.py`.

**Cost.** While a thread and the loop both run Python, they switch more often. That was not measured.
