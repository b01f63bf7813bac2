# A carrier hung up without a word

**Found by** one full run of the suite, in which a flooding stranger's connection ended with no refusal. It passed 248 times alone.

**Cause.** A dispatcher refuses a device after about 4,000 messages that nobody asked for. A carrier has a cruder limit of 2,048 between two pings, and then only closed the socket.
Which came first depended on how quick the flood was. That this ended the failed run's connection is inferred, as it left no log.

**Fix.** The carrier sends a refusal too, with the same time to wait.

**Test.** `test_a_carrier_that_ends_a_flood_before_its_dispatcher_would_says_why` failed without the fix, in the same way. The older test is unchanged.
