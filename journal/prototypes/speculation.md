# Which drafts are worth sending?

**Decision: chains and not trees, cut by the drafter's confidence, from the model's own module, a small model or lookup.**
All figures here are a prototype's. [Chains](../chains.md), [drafters](../drafters.md) and [drafts under load](../drafts-under-load.md) have the product's.

Granite 3.1 1B answered 40 model-written prompts in bfloat16, with 14,431 tokens in all. Each drafter then guessed those replies.
A guess is accepted only if it equals the sampled token. Figures are at temperature 0.7, and an acceptance has a standard error of at most 0.023.

## Drafters

| Drafter | Memory, as a share of the experts' | First draft accepted | Verdict |
| --- | --- | --- | --- |
| Lookup in the chat | 0 | 0.15 | Built, since it is free |
| N-grams of other users' replies | Under 1% | 0.19 | It would send one user's text out in another's rows |
| The trunk, with no experts or with their mean outputs | 0 | 0.01 to 0.03 | Useless on Granite, which has no shared expert |
| A linear fit of each layer's experts | 2% | 0.33 | Too weak |
| The hottest 8 of 32 experts | 25% | 0.33 | Too large |
| The model without 6 of its 24 layers | 75% | 0.67 | Too large |
| All experts at 2 bits; at 4 bits | 25%; 50% | 0.72; 0.93 | 164 GB for DeepSeek-V3, at 2 bits |
| A head as in Medusa; as in EAGLE, fitted on 301,000 tokens | 0.3%; 0.9% | 0.24; 0.39 | It needs training, and lost to the next row |
| SmolLM2-135M, with another tokenizer | 11% | 0.56 | Built |

## Chains or trees

With the 2-bit drafter, a chain of four gave 2.76 tokens a pass for 5 rows. Cutting the chain where its chance of being all right falls under 0.2 gave 2.72 for 4.1 rows.
A tree grown by the same rule gave 2.89 for 4.8, which is too little to pay for a KV cache that branches.

Sending each draft as soon as it is made, with passes that overlap, hides only the drafter's own time. It saved 3 to 6% with a quick drafter, and 13 to 27% with a slow one (simulated).

## Sharing the sampler's noise

If drafter and model draw with the same Gumbel noise, more drafts match. The 4-bit drafter went from 0.90 to 0.93, and SmolLM2 from 0.53 to 0.56, where its likeliest token alone scores 0.54.
An exact form worked, at 24 to 160 µs a draw. It was not built, because it would change every sampled reply for so small a gain.

## Drafts need a buffer

Tokens come in bursts, so without a buffer the p99 gap stays at a whole pass. At an acceptance of 0.7, holding the first token back for one pass took the p99 gap from 1.08 passes to 0.59,
and holding it for two took it to 0.49 (simulated). That is why [the release buffer](../release-buffer.md) is deeper for drafted replies.

The simulation held a pass's time constant, which flattered long chains. Under load more rows make a pass longer, and [one draft a pass](../one-scheduler.md) proved best.
