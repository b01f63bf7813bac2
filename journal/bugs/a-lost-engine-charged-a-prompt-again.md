# After a lost engine, a retry paid for its prompt again

Left open by [an earlier fix](retries-paid-for-a-prompt-again.md), whose author (model-run) noted it.

**How it showed.** An attempt hung up before its first token, and its engine was lost. The retry paid for the prompt too.

**Cause.** Until the first token there was no checkpoint, so only the engine knew of the payment.

**Fix.** A reply that has started has a checkpoint, if need be without tokens. A retry that finds one pays for no prompt.

**Test.** `test_a_retry_pays_nothing_again_though_its_engine_was_lost_in_the_prompt`.

**Cost.** A front's record of checkpoints also lists the prompts that are being read.

Two later fixes cover [a quicker retry](a-quick-retry-paid-again.md) and [choices that had ended](finished-choices-were-paid-again.md).
