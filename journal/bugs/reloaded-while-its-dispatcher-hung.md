# A tab that was reloaded while its dispatcher hung lost work

**Found by** an independent test of the clients (model-run).

**How it showed.** One tab served four chats. Its dispatcher was paused, and later killed by its supervisor. The page was reloaded 2 s into the pause.
The replies needed 25,600 pieces, and the ledger had 23,240. None of the lost work had been confirmed.

**Cause.** A tab saved its receipts only after two unanswered heartbeats, a closed line, or 10 s without a fate. A reload ends the thread that holds them.

**Fix.** While a receipt is unsaved, a dispatcher that owes fates and is quiet for half a second gets a heartbeat. If it is quiet for another half, the tab saves.
A receipt's age could not tell, since a healthy dispatcher keeps a few fates for the next heartbeat. The extra heartbeat does not count towards hanging up.
The same steps now leave 26,876 and 28,324 in the ledger; drafts make the surplus. `shoal worker` had no such gap: it saves at Ctrl-C and at SIGTERM.

**Test.** `test_work_for_a_hung_dispatcher_is_saved_before_the_next_heartbeat_is_due` in `tests/browser/test_join_page.py`.

**Cost.** With a chat of one token every 2 s, a tab sent 18 heartbeats in 20 s, and before 4. Busy or idle, it sent as many as before. It wrote nothing in any of the three.
A tab whose round trip is over half a second may save when it need not.

**What is left.** A tab that is reloaded or closed in the first 1.5 s or so of a hang is like [one that is killed](killed-with-its-dispatcher.md).

## A surplus that was no double credit

One of the test's runs was credited 7,444 pieces more than its replies needed, just after a round that was 5,524 short. That run kept no record of its calls.
In two more, with ten hangs between them, each ticket that the tab answered was noted. Surpluses of 4,819 and 5,533 came back, and the tab had answered those pieces under
distinct tickets. The ledger never passed what it had answered.
