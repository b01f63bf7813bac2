# Work that was sent again lost its rank

**Found by** a model-run tester of the limits (`dispatcher_crash_stops_busy_chats`).

**How it showed.** At a fleet load of 0.7, one dispatcher's crash stopped the median chat for 17 to 30 s, though it was back in two.

**Cause.** Bundles that were answered but not checked are computed again. The engine sent those as a prompt's rows, so that they would not delay running replies.
But every reply's tokens waited for just those rows. The replies ran ahead and kept all holders busy, until each had 64 unchecked tokens.

**Fix.** A bundle has its pass's rank, however often it is sent. That deletes a rule.
With emulated devices, the median reply's longest gap was then 2.1 s, against 0.6 s before the crash. A run that shared its cores with another case and with tests gave 7.1 s, against 1.7.

**Test.** `tests/promises/test_ranks.py`.

**Cost.** After a crash, replies' new rows queue with those that are sent again.
