# Finished answers were lost

**Found by** independent tests of the API, of clients' records and of faults across modules (model-run).

**How it showed.** After a publish, a retry got 410 in place of its stored answer: if that was over 15 MiB, if its front was killed
just after the reply, or if the clock had been two days ahead for a minute.

**Cause.** The front saved after the reply had gone out, up to half a second later. It dropped in silence what one record could
not hold, and whatever came past 10,000 unsaved ones. The sweep believed one machine's wall clock.

**Fix.** In `front/ids/answers.py`:

- A reply's end waits until its answer is safe. If the store is slow or away, the sealed records go to the front's disk, the
  reply ends, and this process or the next goes on trying without a limit.
- An answer over 15 MiB is written in parts of 1 MiB, with each echo once, and then a record that names them.
- Too many unsaved answers refuse new requests, and none is dropped.
- The store has a clock that only sweeps advance. An answer is stamped with it, and goes once it is a day old by both clocks.
  Checkpoints and unearned deeds are swept by a time that follows no jump ahead.

**Tests.** `tests/front/ids/test_answers.py`.

**Cost.** A reply's last event waits for one write, or for a second while the store is away, and writes are no longer gathered.
With three members on one busy machine's loopback, 40 idle replies ended a median of 3.6 ms after their last token, and at worst 14 ms.
A reply that is computed within 0.25 s of its deadline may get 504 in that wait; its retry has the answer. Time in which no front
runs does not age an answer, and those from earlier releases stay for a day after the upgrade. Records gain fields that
older releases ignore. They compute an answer in parts again.

**What is left.** See [answers on one disk](unsaved-answer-on-one-disk.md).
