# A few requests passed for a herd

**Found by** the black-box check in CI, for [the third time](a-silent-store-was-blamed-on-a-crowd.md).

**How it showed.** A front that was regaining its store, with about 15 open requests, answered 429, "More requests have come at once".

**Cause.** Five paths gave that error, and none of them counted requests. Each took slowness for a crowd, so a slow store, a pause or a busy core could set it off.
Which one the failed run took is not known, so all five were changed.

| The request | Took for a crowd | Now |
| --- | --- | --- |
| Met its deadline in a key's look-up | Busy turns in half of its time, unless the store had been silent for 0.25 s | The look-up's 503 |
| Was read after its deadline | 17 handshakes at the port, which any pause leaves behind | 504, "before this coordinator could read it" |
| Would not have left the line in time | The line's pace | Refused only in a herd |
| Had stood in line for three quarters of its time | That alone, though 16 open calls to the store stop the line | Refused only in a herd |
| Met its deadline in line | That alone | 504, "in this coordinator's line", or 429 in a herd |

**Fix.** A herd is 128 requests in line together, and lasts until the line is empty. No clock decides that. The line's bound on bytes is unchanged.
The guess in the look-up, and the store queue's count of calm silence that corrected it, are deleted.

**Options that were not built.**

- Another correction to the clocks. Two had failed, and the journal's one traced refusal was in the line, which neither had touched.
- A fixed number of slots at the store. With 256, [a key's look-up had waited for seconds](herd-breaks-deadlines.md), and a small number would throttle a distant store.
  The store's pace still decides how fast the line moves, but no longer who is blamed.
- Refusing only while 128 still wait. A herd's last 127 would then stay until their deadlines, which may fall together, with no moment booked.

The number is that of the arrivals that one turn lets through, and was not tuned. It is well above the check's 15 requests and its greedy account's 30. Ending 127 takes about 60 ms, at the 0.45 ms measured earlier.

**Afterwards**, one run each, on four cores of a busy machine: of 5,000 chats in 3 s, 4,430 were served, 570 got 429 and none `store_away`. Of 12,000 streams with a deadline of 5 s, 11,357 got 429 and none was late.

The check's `nodes` run failed on those four cores both before and after, once each, with checks left idle. At 0.2.1, this 429 was among its 8 errors without a cause.
Afterwards no attempt got it, but 2 deadlines and 10 `slice_uncovered` had no cause, and 2 short chats took over 8 s. Those were not traced.

**Cost.** A herd's request whose deadline goes in waiting for its handshake gets 504, or the look-up's 503, where it got 429. A short line may hold a request for over 30 s, if the store answers that slowly.

**Tests.** The last four in `tests/front/queue/test_herds.py`. They replace two that pinned the deleted guess. Three tests that refused a lone request in a stopped line now set a herd's size to one, and assert what they did.
