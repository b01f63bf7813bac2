# A drain cut a whole reply that was still being read

Found by an independent test of the front (model-run).

**How it showed.** After SIGTERM, a slow client got status 200 and only part of its 500 kB.

**Cause.** The drain waited only for responses that are sent as they are made. Any other's rest was still in the process when that ended.

**Fix.** At its end, the drain waits for every connection that has a reply's bytes on their way, while its reader keeps the pace that `docs/api.md` asks for.
A draining front asks the client to close the connection, and no longer closes it itself.

**Test.** `test_a_drain_waits_for_the_reader_of_a_whole_reply`.

**Cost.** A client that has stopped reading makes a drain 30 s longer.
