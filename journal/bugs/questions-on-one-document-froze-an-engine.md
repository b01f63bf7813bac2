# Many questions about one document froze an engine

**Found by** a model-run tester, in 0.4.0. 0.3.1 had it too.

**How it showed.** One account sent 800 questions about one document of 30,000 tokens. All failed. Another account got no token for over 100 s, and then 422 `engines_lost` and 503s, though no engine had died.

**Cause.** Each time that 32 tokens were read, every waiting question took its own hold on each page so far. The holds filled the cache and evicted each other, so one call of `admit` took seconds, and fronts gave the engine up.

**Fix.** It took four steps, since each showed the next.

1. A waiter notes its reader and where their common prefix ends, and is woken once, there. One turn of the loop goes through at most `turn_pages` pages of waiting prompts.
   All 800 were then answered, and no engine was given up. But the other account still paused for 15.2 s.
2. The budget follows the devices, so all woken questions were started at once, and then queued for the trunk in the order of their start. Now no pass starts while 0.5 s of its kind waits for the trunk. The rest wait where accounts take turns.
   The pause fell to 8.3 s on more crowded cores, but the other account got one 429.
3. The 800 all counted against the room for new chats, whoever asked. Now a chat counts only those whose turns come before its own, and the room of chats that should end within 3 s.
4. An engine's report names its life, with a random number. A loss is no proof against a request if the engine that it lost before is heard again with the same life. Such a request still sits out, and gets 503 after twelve losses.

With all four, the 800 were answered, and the other account had no error and a longest pause of 6.6 s, on crowded cores.

**Tests.** `tests/engine/test_turns.py`, `test_an_accounts_many_short_prompts_do_not_queue_at_the_trunk_ahead_of_anothers`, `test_one_accounts_backlog_on_a_full_fleet_gets_only_its_own_chats_refused` and `test_a_chat_is_not_blamed_for_engines_that_were_only_silent`.

**Cost.** A request that does freeze engines without killing them may now do so twelve times, and not three. `Load` has one more field.

**What is left.** Prompts with `echo` and `logprobs` still take their pages as those come, since their scores leave with them. Their turns are bounded, but hundreds on one long document still evict each other's holds.
