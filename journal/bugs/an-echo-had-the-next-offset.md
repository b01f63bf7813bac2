# An echoed token had the next character's offset

**Found by** an independent test of the clients (model-run).

**How it showed.** With `echo` and `logprobs`, the prompt `" xé"` gave its last token the `text_offset` 3, which is where the reply begins. A scorer that splits by offsets counted that token with the reply.

**Cause.** With an echo, an offset was the count of characters begun before the token, also if the token only ended one. A space that the tokenizer puts first was counted too.

**Fix.** Such a token has the offset of the character that it goes on with, and that space counts for nothing. The reply's tokens have the offsets that they have without an echo. Stored answers are shown as they first were.

A front of 0.2.0 that returns shows a newer stored answer with its own offsets, as a second independent test (model-run) found. That is in the old code.

**Cost.** Requests with `logprobs` and `echo` have revision 3. So in an upgrade an older coordinator must serve those with an id, and an unfinished one gets 410 afterwards.

**Test.** `test_with_an_echo_each_token_has_its_own_characters_offset_too`.
