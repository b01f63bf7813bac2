# A hung front failed its sibling's requests

Found by an independent test of the front (model-run).

**How it showed.** One of two fronts was stopped during a write to the embedded store. Requests with a deadline of 4 s at the other got 504.

**Cause.** It held the store's lock until the supervisor killed it, after 5 s. Only its end can free that lock.

**Fix.** A front with siblings is killed once it has been silent and idle for 1 s, if the kernel says that it holds the lock. One that waits for its disk still sends its pulse, and is left alone.

**Test.** `test_an_idle_process_is_given_up_sooner_while_it_holds_the_stores_lock`.

**Cost.** Siblings still wait for up to 2 s, and on other systems than Linux for 5 s. A front that is paused for that long during a write loses its connections.
