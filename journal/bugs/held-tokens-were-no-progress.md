# A reply whose tokens were held got the final 422

**Found by** an independent test under engine kills (model-run): 2 of 240 chats.

**How it showed.** A reply wrote a long number that its schema's bounds kept in doubt. Its engine was killed three times, 10 s apart, and it ended with `engines_lost`.

**Cause.** An engine sends nothing for tokens that are held or taken back, so the front saw three losses with no progress between them.

**Fix.** The engine repeats `Started` with how far such tokens have got, as it does for a prompt. A new token always counts as new ground, though held ones had reached further.
A chat that kills at one held token is stopped like one that kills within its prompt, after six engines. Held tokens are in no mirror, so six losses within one doubt could still end a healthy chat, until [their places were compared](six-losses-were-taken-for-proof.md).

**Tests.** `test_a_front_hears_of_progress_while_tokens_are_held_or_taken_back` and `test_new_tokens_are_new_ground_though_held_ones_had_reached_further`.

**Cost.** Up to five small messages a second while a reply's tokens are held. No message has changed its form.
