# A reply could go on from a token that had come without its digest

**Found by** a reading of the engine (model-run). It was shown with a real engine's logic and with a real front, each alone, and not on a cluster.

**How it showed.** One attempt resumes at an engine with six tokens. Another attempt of the same id joins with two, and gets the four that it lacks. If it lost the engine or its client
among those, it went on with the right tokens, and ended with a wrong `logits_digest`. That answer would have been stored.

**Cause.** A resumed attempt brings only the digest of its last token, so the engine sends the earlier ones with none. The front took that for a digest.

**Fix.** A front resumes and checkpoints only up to the last token that had a digest, and skips what is sent again. It passes over an earlier release's checkpoint that has none.

**Tests.** `test_no_reply_goes_on_from_a_token_that_came_without_its_digest` and the one after it, in `tests/front/ids/test_checkpoints.py`.

**Cost.** Those few tokens may be computed twice. A front that is not upgraded still has the bug.
