# A slow disk and keyless uploads held a front's loop

**Found by** `test_local[nodes]`, once in ten runs on a crowded machine: a request with a deadline of 0.5 s ended after 0.97 s.
Its record is gone, so nobody knows which of these two it was. Both were found by noting each long turn of a front's loop, and each use of a file on it.

| Cause | How it showed on real programs | Fix | Afterwards |
| --- | --- | --- | --- |
| A deadline that struck while an id was bound wrote that id to a file, on the loop and before the error. The first time, it also made and synced a folder | With each `fsync` delayed by 0.7 s, a deadline of 0.5 s ended after 0.96 s | A thread writes, and the request waits for it for at most 50 ms. Files are removed by threads too | 0.32 s |
| A turn decrypted all that every connection had sent. An address paid for that only afterwards | The check's 100 uploads made two turns in a row take 0.26 and 0.31 s, at a front with a fifth of a core. With 400, on free cores, another client waited 0.55 and 0.73 s | Beyond a message's first 8 KiB, connections without a key share 64 records a turn | With 400: 0.18 and 0.25 s |

The other long turns of that run were the check's own pauses. The longest collection of garbage took 66 ms of the core.

**Tests.** `test_a_slow_disk_holds_up_no_deadline_that_comes_while_an_id_is_bound`, and `test_keyless_uploads_that_come_together_are_decrypted_over_many_turns`.

**Cost.** If the disk takes over 50 ms, and the front is killed between the refusal and the write, that id stays bound.
While strangers send over 1 MiB a turn, large frames through the relay wait their turn.

**Left.** Each connection's first record, and the copying of its bytes from the kernel, are still not spread. A front that gets too little of a core is late whatever it does.
