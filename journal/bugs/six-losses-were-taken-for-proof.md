# Six lost engines were taken for proof

**Found by** a reading of [the fix for held tokens](held-tokens-were-no-progress.md) (model-run).

**How it showed.** Held tokens and scores are in no mirror, so each new engine computes them again. A reply with `logprobs` had 2,800 tokens, and its engine was killed five more times,
between its 260th and its 1,400th. It got the final 422. It now finishes. Held tokens were shown with scripted engines only.

**Cause.** Any six losses without new ground counted as proof, wherever they came.

**Fix.** Engines compute alike, so a chat that kills them does so at one place. The front now notes between which positions each engine was lost, and six are proof only if they share one.
From the third such loss on the chat sits out for a random time, so that a fault with a rhythm of its own meets it elsewhere.

Losses at different places prove nothing. But a chat that exhausts memory may look like that, so the twelfth without new ground ends the attempt, with a 503 that may be retried.

**Tests.** `test_only_losses_at_one_place_are_proof_and_others_end_an_attempt_at_last` and the next.

**Cost.** A chat that kills at scattered places takes twelve engines in place of six, and its client may retry it. Six kills that are aimed at one place of a healthy reply still give 422: a front sees just what a deadly chat would show.
