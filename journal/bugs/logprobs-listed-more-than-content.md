# `logprobs` listed more than the content

**Found by** an independent test of replies (model-run).

**How it showed.** A chat's `logprobs.content` had the end token, the thinking and a call's markup, also while `content` was null.
Without `echo`, `text_offset` began at 0. OpenAI's clients describe the list as that of the message's content tokens; that its
offsets count the prompt rests on public reports, since its service could not be asked.

**Cause.** Every token was listed, as nothing recorded where it stood in the text.

**Fix.** A token's score has the span of its characters, and the splitter knows that of the content. A stream lists a token once it is
known to be content. Stored answers without spans are shown as they first were.

**Tests.** `tests/model/test_logprobs.py`.

**Cost.** Two more integers for each stored score. Requests with `logprobs` and no `echo` have revision 2, and thinking is no longer scored in a chat.
