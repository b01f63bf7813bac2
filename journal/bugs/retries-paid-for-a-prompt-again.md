# Retries paid for a prompt again

Found by an independent test of the front (model-run).

**How it showed.** A client timed out four times while its prompt was read. A request of 16,004 tokens was charged about 50,000.

**Cause.** An attempt pays for all of its uncached prompt when it starts. An engine freed only attempts that overlapped, so each later one paid for the unread rest.

**Fix.** An engine tells only a chat's first attempt to pay, and remembers the keys of its last 50,000 chats. An attempt that resumes from a checkpoint pays for no prompt, and a move makes no new payer.
Charging only what has been read was rejected: progress is reported now and then, so a client that hangs up in between would get its prompts read for nothing.

**Tests.** `test_only_the_first_attempt_is_told_to_pay_for_a_prompt`, and `tests/front/ids/test_one_bill.py`.

**Cost.** A few MB at each engine. A retry at another engine needed [a later fix](a-lost-engine-charged-a-prompt-again.md).
