# A message that could not be encoded ended its link

**Found by** an independent test of schemas (model-run), with [half an emoji in a key](one-schema-stalled-everybody.md).

**How it showed.** One chat's refusal cut the link between a front and an engine, and so every chat on it. That text has since been cleaned, but any other such value would have done the same.

**Cause.** A link encodes all of a turn's messages at once, and had no way to leave one out.

**Fix.** If that fails, the link tries each message alone. One that belongs to a stream is replaced by that stream's failure, which both ends hear. Its caller gets 503.
Messages that carry a link's own state, such as a report of load, still end the link. None of those holds a caller's words.

**Test.** `test_a_message_that_cannot_be_encoded_fails_only_its_stream`, in `tests/wire/test_peers.py`.

**Cost.** None. The messages' bytes are unchanged.
