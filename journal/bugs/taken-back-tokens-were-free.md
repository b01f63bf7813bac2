# Tokens that were taken back were free

**Found by** a review of [the tokens in doubt](small-numbers-were-changed.md) (model-run).

**How it showed.** On the toy, an array of numbers from 0 to 1 had a `logit_bias` for the digits 2 to 9. Its 30 tokens took 254 passes, and the key was charged
for the 30 and the prompt alone. So a key could get 8 times its tokens a minute. The limit of 64 holds for each place, so a model that goes on longer at each try would get more.

**Cause.** A front counts the tokens that it gets, and never heard of the others.

**Fix.** The engine says with its next token how many it has computed in vain, and the front adds them to what the key has used. On a cluster, that request now costs 259 tokens in place of 35, and the key's next one waits.
`usage` is as before, so that it is the same for every attempt.

**Not built.** A limit for each reply. An engine that takes a reply over can't know how much of it is spent, and would write another reply.

**Tests.** `test_a_front_hears_once_how_many_tokens_were_taken_back` in `tests/engine/test_doubts.py`, and that of such tokens in `tests/front/accounts/test_keys.py`.

**Cost.** `Token` has a new last field. Earlier fronts ignore it and earlier engines don't send it, so beside them these tokens are still free. A percentage that is begun anew costs its key about three tokens more.
