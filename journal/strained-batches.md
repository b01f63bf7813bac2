# Longer batches of proofs for a strained dispatcher

## The problem

On slow cores `real-chat-fifth.toml` did 6,000 tokens of work a second, with its dispatchers full and the uplinks half empty. On quick cores a cut of it did 11,200.
The profile was flat, but counting calls was not: 5,400 a second were for proofs, 2,900 for prompts' sums and 3,200 for replies. A call costs a dispatcher about the same whatever it holds,
and a batch was three units long, which on a slow phone is a handful of proofs.

We had [dropped thrift](platoons.md#taken-out-and-put-back), which did this, after it showed no gain. That trial also turned on platoons and shared calls, on 8-core VMs. We should have tried its parts alone.

## What longer batches give alone

Seven units in place of three, at all times. Both have [replies first](replies-first.md). The fifths ran on 32 slow cores, in turn, for 45 s (20 for `fifth`) without their outage.
The family's seeds ran side by side at load 1.5, on five cores each, where two dispatchers serve four layers.

| Three units; seven | Work, a second or over the bound | p99 gap, s | First token, median, s |
| --- | --- | --- | --- |
| `real-chat-fifth`, two pairs | 6,249 and 5,888; 9,865 and 8,908 | 0.45 and 0.38; 0.35 and 0.34 | 1.4; 1.9 |
| `fifth` | 5,897; 5,839 | 0.229; 0.226 | 0.94; 1.41 |
| Seed 9106 | 0.42; 0.62 | 0.21; 0.20 | 10.6; 6.6 |
| Seed 9152 | 0.53; 0.80 | 0.81; 0.58 | 2.5; 2.5 |

So they give half as much again where the dispatcher is the limit, and elsewhere only cost first tokens. The dispatcher already measured how long engines' frames queue, for platoons.
Batches now grow as that goes from a tenth to a fifth of an idle row's time. At a tenth, the two visits of a row cost a fifth of its layer.

## The wrong guess: no limit in seconds

Seed 9203 has far phones, and eight of its units are 0.7 s. Its checks then outlasted the release buffer.

| Seed 9203 | p99 gap, s | Work over the bound |
| --- | --- | --- |
| Before both changes | 0.69, 0.52 | 0.57, 0.59 |
| Replies first | 0.62 | 0.59 |
| And up to eight units | 1.22, 1.33 | 0.64, 0.59 |
| **And up to eight units, or a third of a second** | 0.60 | 0.57 |

## Fresh seeds

Both changes together, side by side with the code before them, on five cores each, for 60 s at load 1.5. Each cell is before; after.

| Seed | p99 gap, s | Median gap, s | Work over the bound | First token p99, s |
| --- | --- | --- | --- | --- |
| 9211 | 0.22; 0.23 | 0.165; 0.141 | 0.47; 0.63 | 7.7; 5.0 |
| 9212 | 0.26; 0.21 | 0.157; 0.140 | 0.73; 0.84 | 4.1; 3.0 |
| 9213 | 0.47; 0.58 | 0.397; 0.377 | 0.70; 0.73 | 20; 17 |
| 9214 | 0.084; 0.071 | 0.065; 0.054 | 0.91; 0.90 | 4.7; 6.1 |
| 9215 | 0.41; 0.44 | 0.308; 0.295 | 0.88; 0.86 | 3.8; 3.8 |
| 9216 | 0.91; **1.46** | 0.408; 0.410 | 0.38; 0.40 | 27; 16 |

Dispatchers were full on all but 9214. On four earlier seeds where they were not (9201, 9202, 9204, 9205), the p99 gap was 0.84 to 0.92 of what it was, at the same work or a little more.
At load 0.5 (9206 to 9208) it was 0.92 to 1.03. Those seven ran without the limit in seconds, and 9201 with half the onset.

**Seed 9216 is worse**, in the window where its best devices slow down: 1.35 to 1.46 s, against 1.03 to 1.06 without longer batches and 0.91 to 1.10 before. Its checks are already near
what the buffer can hide. Seed 9213's difference did not repeat (0.64 against 0.61). We kept the rule for its gain of 15 to 55% of work elsewhere. Growing batches only while proofs don't queue is the next thing to try.

## What gained nothing

| Idea | Measured |
| --- | --- |
| Four times as long a turn for work that no reply waits for, lest a full dispatcher starve its checks | Seed 9216: 1.32 and 1.49 s. Seed 9213: 0.68 and 0.71 |
| Full batches of prompt rows under strain | `real-chat-fifth`: 9,400 against 8,876 in one pair, and 8,252 against 8,720 in another, on a crowded host |
| Longer batches for the near holders too | A layer took 20.0 ms in place of 17.8, for 8% less CPU |
| Sharing replies' calls under strain | 18.1 ms in place of 17.8, for 5% less CPU |
| A long prompt counts as 24 units later, not 240, so that it can't starve | Seed 9106: its first token took 103 s in place of 110 |
