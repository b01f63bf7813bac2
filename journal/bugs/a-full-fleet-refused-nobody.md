# A full fleet refused nobody, and its replies stood still

**Found by** a model-run tester, in 0.4.0. 0.3.1 had it too.

**How it showed.** On 42 emulated devices whose uplinks were the limit, none of 300 chats was refused. Over half of the replies stood still for over 10 s, the worst for 66, and work fell by 30 to 45%.

**Cause.** The guard read a pass's time, which needs only sums. Those go before proofs, so passes stayed quick while each reply ran 64 tokens ahead of its checks.

**Fix.** The guard also reads the gap between checked tokens, and replies run less far ahead while checks queue. [The decision](../admission-by-outcome.md) has the options.

**Tests.** `test_chats_are_refused_when_checks_are_the_limit_and_no_reply_stands_still`. In the tester's case, 133 of 300 chats were now refused. The longest standstill was 4 s, and the rate no longer fell, on crowded cores.

**Cost.** A reply whose oldest check is seconds late now waits for it after four passes, and not after 64 tokens.
