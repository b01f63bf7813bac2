# One client's short deadlines got other clients refused

**Found by** a model-run tester of the new admission (`hasty_client_gets_others_refused`). No release had it.

**How it showed.** At a load of 0.17, one client asked for 500 tokens within 4 s, and 6 of 60 ordinary requests got 429. Of requests for one token within 1.2 s, which all could finish, 45 of 80 did.

**Cause.** Every chat that ended within a second of its deadline was a miss, even if it succeeded or an idle fleet would have missed it too. Misses make admission book less.

**Fix.** A miss is a chat that did not finish, that an idle fleet would have finished, and that lost over half of its time and over a second to the load.
The last condition is for deadlines that an idle fleet misses narrowly, where the estimate of its time may err either way.

**Test.** `test_deadlines_that_are_too_short_for_any_load_get_nobody_refused`.

**Cost.** An overload shows later if its requests have under twice the time that they need alone.

**Not done.** One vote for each account. With two accounts, one would still have over a third of the votes.
