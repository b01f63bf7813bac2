# One bad source stopped all of a device's downloads

**Found by** a review of the project against its documents (model-run).

**How it showed.** A CDN with one wrong byte, or that answered 503, stopped all of a worker's downloads, though the front had the slices. A download that a cache
had compressed never resumed. A worker that was given one URL never came back once that coordinator was retired.

**Cause.** A device retried its first missing slice for ever, at the same pace, and turned to a front only if the origin could not be dialled. It
offered gzip, so ranges counted other bytes than it had stored. It kept the list of coordinators only in memory.

**Fix.** A device keeps to a source while that gets it further, then tries a front, and then goes on to the slice that has failed least. It pauses for
up to 8 s, or 128 s after damaged downloads. Unfinished downloads stay while there is room. The tab does the same. A worker asks for
uncompressed bytes, and remembers the coordinators, which it asks when its own URL does not answer.

**Tests.** `tests/worker/test_shelf.py`, `tests/worker/test_runs.py` and `tests/browser/test_protocol.py`.

**What the first fix missed.** An independent test of it (model-run) found two more cases. A CDN whose copy was wrong and too long, or whose error page broke
off, left wrong bytes in the unfinished file. The front's download went on from them and failed its hash, each time, so a worker held 0 of 16 slices. Fronts now get a
second try, which begins afresh, in the tab too. And a worker read the list of coordinators only when it looked for a dispatcher, so it never heard of
one that joined later. It now asks every ten minutes, which is about 70 small requests a second from 40,000 workers.

**Cost.** When a CDN fails, the fronts carry its traffic.
