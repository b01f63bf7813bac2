# A copy of the leader's folder fought the live market

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A copy of the leader's folder was started at other addresses, and waited for its own store. For as long as it ran, the live status flapped between
0 and 16 uncovered slices, and 28 of 60 chats with a deadline of 4 s got 503 `slice_uncovered` from a whole fleet.

**Cause.** The copy had neither a store nor a leader, so it stood in for the market at every dispatcher of its saved map, under the live epoch. A dispatcher followed whoever
had last shown that epoch, so each closed the other's link, and both redialled. A live steward that lost only the store and the leader would do the same to its own dispatchers.

**Fix.** A stand-in says that it is one, and a dispatcher takes it only while it has no other link of that epoch. A market always displaces it. The same run then had 60 of 60 chats answered.

**Test.** `test_a_stand_in_leads_only_where_no_market_of_its_epoch_does` in `tests/promises/test_fenced.py`.

**Cost.** `Lead` has one more field, which earlier releases ignore. If the leader freezes or is cut off while the store is away, a dispatcher takes its stand-in only once the
old link has been silent for 10 s. Grants last through that, and a dispatcher that restarts has no old link.
