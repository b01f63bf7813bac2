# A claim that took over 90 s to send was never paid

**Found by** a review of [an earlier fix](workers-that-never-served.md) (model-run).

**How it showed.** On an uplink of 30 kB/s, a claim of 3.6 MB was cut off at each try. Calls waited behind it, and it excused six minutes of a dispatcher's silence.

**Cause.** A claim was one WebSocket message. Nothing overtakes one, and neither a dispatcher nor a relay sees anything of it before its end.

**Fix.** Workers and tabs send a claim in parts of 32 KiB, each after the answer to the last. Results and heartbeats go between them. A dispatcher says in its
welcome that it takes parts, so one of 0.2.0 still gets whole claims. The claim's header goes last, so a claim frame still means that the claim is complete.
A device gives a part 32 s, and the dispatcher holds no more for the parts than it did for a message's fragments.

**Tests.** `test_a_claim_that_takes_two_minutes_to_send_is_paid` and the four after it in `tests/worker/test_core.py`, `test_parts_of_a_claim_do_not_pile_up` in
`tests/dispatch/test_strangers.py`, and `test_a_large_claim_goes_in_parts_which_calls_pass` in `tests/browser/test_join_page.py`.

**Cost.** A claim takes a round trip for each 32 KiB. While one is on its way, a device notices a silent dispatcher up to 32 s later than otherwise. The protocol has
one more frame and one more message, both optional. Workers of 0.2.0 are not helped. The emulated fleet and the black-box check still send whole claims.
