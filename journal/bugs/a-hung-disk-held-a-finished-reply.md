# A hung disk held a finished reply

**Found by** an independent test of the core (model-run).

**How it showed.** The disk under the store's primary was frozen. At that coordinator's front, streams that ended during the failover had all their tokens, and then no end until their deadline's 504, in 4 of 4 hangs.
A retry at another front got the stored answer at once.

**Cause.** An answer that the store does not take within a second is also written to the front's disk. The reply waited for that write, though the store had taken the answer meanwhile.
Each such write also held one of the threads that the front needs for name servers and for models' files.

**Fix.** The reply ends as soon as the store has its answer. Those writes have threads of their own.
While the store is away too, the reply still waits for the one or the other. The front's other writes, of use and of refused ids, already had their own thread and a limit.

**Cost.** None was measured.

**Test.** `test_a_reply_ends_once_the_store_has_its_answer_though_this_disk_hangs`.
