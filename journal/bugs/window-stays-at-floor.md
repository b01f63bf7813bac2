# Prompts stayed at their least pace after the fleet became slower

**Found by** a review of changed tests (model-run).

**How it showed.** In virtual time, replies that took twice as long for other causes kept the prompts' share at 0.005 for as long as a queue
drained. The test for that had been loosened.

**Cause.** Replies' usual pace was learnt anew only when no prompt waited, or when the queue stood still.

**Fix.** After 16 s at the least share, the pace that replies still have counts as their usual one.

**Test.** `test_nor_are_prompts_whose_queue_drains_meanwhile`, which is the case as it was before it was loosened.

**Cost.** Where replies alone overload the fleet, prompts may now slow them by a further quarter. That was not measured on real programs.

**Not fixed here, but [later](long-prompts-passed-at-every-layer.md).** Long prompts that wait over 100 s where short ones fill the fleet ([notes](../prompt-window.md)). A dispatcher counts their
jobs as 240 units late at every layer. Tries to show it in virtual time, with two layers, throttled devices and up to 60 short chats, did
not: a long prompt still had 24% of the work at worst. It probably needs many layers. The order was not changed without a case to measure it
on.

Nor did a real cluster with 12 layers and 60 users of short prompts: a prompt of 1,500 tokens took 1.4 s, or 14 s with larger experts. It had 12% and 19% of the tokens read meanwhile.
