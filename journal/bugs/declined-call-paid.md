# A declined call could be paid once, and now always is

**Found by** a review of the project against its documents (model-run).

**How it showed.** A device declines a call, its dispatcher dies before it has stored that, and the device claims the call with a right result. It is paid.

**Cause.** The ticket is genuine, and the only record of the decline died with the dispatcher.

**Fix.** None is possible that keeps the other promises. Take two runs that differ only in the last message before the dispatcher dies: a result in one, a
decline in the other. The store, the other dispatchers and the claim are the same in both, so both claims get one fate. Refusing both would
lose honest work at every crash. Storing declines sooner only narrows the gap, since the device can decline at any moment before the crash.

**Cost.** The device is paid once, for work that a chat asked for and that it did compute rightly, but too late to be of use.

**A second look** tried two ways round the argument. If a decline counts only once it is stored, the call is until then merely unanswered, and its claim is paid
all the same. If the ticket is given only for a result that has arrived, an honest result that was on its way at the crash is never paid. The two runs can
differ in a message that no process ever read, so nothing that a dispatcher does with a decline can tell them apart.

Noting declines on the dispatcher's disk was weighed, and not built. It would pass the test, in which the only dispatcher restarts. But a standby that gets the
claim first has no such note, and a decline that was never read has none anywhere. Nor does a device gain by the gap: to stay silent and claim later pays the same.

**The rule was deleted in 0.3.0.** That last sentence should have ended it: the rule protected nothing. With a healthy store, in a model-run trial, a device
that declined was paid 0 of 64 pieces, and one that stayed silent 40 of 40. So it only taught a cheat to stay silent, which costs the chat a timeout where a decline costs none.
Now every right claim is paid once. The same record barred a right claim after a wrong answer, and that goes too: such a device is still barred, and its wrong pieces still count as refused.

What went: a store record for each run, which was rewritten whole, a store read for each commit with claims, and a wait of two commits (2 s) for each claim.
Paying once never rested on any of them, since the ledger keeps sets of pieces. The records that 0.2.1 wrote lie among the runs, and folding deletes them after a day as before.
During an upgrade an old dispatcher may still refuse such a claim, and none pays twice.

**Tests.** `test_a_declined_call_is_paid_once_however_often_it_is_claimed` and the test after it in `tests/promises/test_minting.py`.
