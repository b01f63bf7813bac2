# Conversations that stay on an old version

## The problem

KV belongs to one version. So once a new one served, each conversation's next turn was read again whole, and all of them came within a few seconds.
With real chats at under half of the fleet's bound, a first token then took 26 s at p99.

## The options

1. **Move at the next turn,** as before. `old_version_s = 0` still does.
2. **Never move.** An endless conversation would keep the old version for good. A plain time limit would bring the same herd at its end. Not built.
3. **Read conversations again in the background.** That pays also for those that never return, and a new tokenizer would need their text, which engines lack. Not built.
4. **Move at a turn that the fleet can spare.** We chose this. A front already knows where a conversation's last turn ran, and what the engines have yet to read.

A conversation moves if it and all unread prompts would take 0.5 s of the spare capacity. That allowance is divided by the square of the share of `old_version_s` that is left,
so longer ones follow by degrees. Neither number was tuned.

Staying must not make a turn fail that the new version would have answered. So the old version must have a running chat, which keeps it from retiring for ten more seconds.
No engine may report a chat of it that waits for a slice, since the market may have given that room away. The front's map must be fresh. A front that has restarted doesn't know when the limit ends, and keeps nobody there.

## Results

The model had six layers and 500 of the collective's devices. There were 41 chats of 8 to 16 turns, and a publish at 35 s of 120 changed 6% of the slices.
That is an eighth of the fleet and the chats that gave 26 s. Each run had two cores of a crowded machine, on seeds 9303 to 9305. No token was wrong.

| | Move at once | Stay |
| --- | --- | --- |
| First token at p99, s: up to 64 new tokens | 35, 58, 40 | 2.2, 2.9, 1.9 |
| More new tokens | 38, 54, 26 | 3.4, 10.6, 3.1 |
| Tokens a second | 188, 171, 214 | 234, 209, 245 |
| p99 gap, s | 0.25, 0.26, 0.30 | **0.33, 0.34,** 0.29 |
| Median gap, s | 0.15, 0.14, 0.12 | 0.13, 0.15, 0.12 |
| A layer at the devices, ms | 13.2, 12.1, 13.4 | 14.3, 14.2, 14.1 |

The p99 gap was worse in two runs of three. More replies run when none waits for its prompt, and two versions share the near devices. We did not tell those causes from the machine's noise.

These runs ended 80 s after the switch, so the end of the limit has only a unit test. No run had a version that changes every slice.

## At full size

The whole scenario, with 4,000 devices and 330 chats, gave a first token of 3.0 s at p99 on a quiet 32-core machine (seed 10203, one run). The aim is 2.5 s.
We infer that the slow ones were the conversations that moved: 0.5 s of that fleet is some 4,500 tokens, and one prompt gets only a small part of it.

So the allowance is now 0.15 s. [Long prompts](one-budget.md) also start under a higher ceiling since that run, 0.8 in place of 0.7.
With both, half of the scenario (three layers, 100 s, seed 10601, eight cores) gave 1.4 s, and 1.8 s for longer prompts. No token was wrong.
The whole one gave 2.8 s, and 5.3 s for longer prompts, on 18 cores of a machine so crowded that a layer took 37 ms (seed 11011). [On 32 cores](drafts-share-calls.md#a-new-version) it met the aim.
