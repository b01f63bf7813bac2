# Prompts in a deep model

## The problem

At full size a short prompt's first token took 12 s, and prompts got little while the uplinks were half full. The accounts are in [where the time goes](where-the-time-goes.md).

Unless a figure says that it is from full size, it is from `benchmarks/engine/scheduler.py` in virtual time, one run each:

```sh
python -m benchmarks.engine.scheduler scenarios/real-chat-drafted-short.toml \
    --cpu 0.6 --link-ms 2 --hop-ms 3 --ramp 40 --seconds 60 --seed 8801 --starved 11000 15
```

That is one engine of 60, without the outage. It has only 10 to 15 long prompts, so its work is coarse. `--starved` models one layer that carries 11,000 rows a second, and is another every 15 s.
"Work" is the tokens that were computed. Nothing was refused in any of these runs. We tuned on seeds 2 and 3.

## A short prompt's 12 seconds

These are medians for prompts of up to 48 new tokens. The first column is four seeds with longer hops, which gave the 12 s of full size. The last is seed 8802 with the rule below, shorter hops, and [a shorter hold](needed-pace.md).

| Seconds | `b11a650b` | Now |
| --- | --- | --- |
| A reply's pass, for comparison | 2.5 | 1.8 |
| Admission | 0 | 0 |
| **Prefill** | 7.1 to 7.9 | 3.6, and 2.7 for one that goes as a reply |
| Its check | 0.6 to 1.0 | 0.7 |
| The rest of its hold | 3.8 to 4.1 | 1.9 |

At full size, finding an engine took 0.06 to 0.13 s, and the store 0.1 to 0.2.

A prompt's bundle took three times a reply's. It waits for a free holder, which may be a far phone, and is computed in a batch. A reply's goes at once to those that will answer soonest. On seed 2, for prompts of up to 64 tokens:

| Option | Prefill, s | First token: median; p99 | Gap: median; p99 |
| --- | --- | --- | --- |
| As a prompt | 6.1 | 8.2; 11.6 | 1.01; 1.50 |
| In passes of 8 tokens, not 32 | 5.7 | 8.2; 10.0 | 1.02; 1.42 |
| **As a reply** | 2.7 | 4.8; 5.2 | 0.99; 1.54 |
| Both | 2.6 | 4.9; 5.6 | 1.00; 1.54 |

We had guessed that the bundle's size was the cause. It was only its lane.

### Where that did harm

The first rule let any prompt of up to 96 tokens go as a reply, up to 1.5 such tokens in flight for each reply. It cost nothing in the main job, `real-chat-small.toml` or `drafted-tenth.toml`. Fleets of `shoal family`, which have four layers, then showed otherwise.
We infer that a reply's row costs their uplinks more, since it is split among more holders.

| Seed, load | Work a second: before; the first rule | Worst p99 gap, s | Median first token, s |
| --- | --- | --- | --- |
| 8811, 1.5 | 4,723; 4,567 | 0.29; 0.30 | 1.9; 1.8 |
| 8812, 1.5 | 5,099; **4,363** | 0.59; **2.41** | 2.9; 2.2 |
| 8813, 1.5 | 2,276; 2,246 | 0.43; 0.55 | 2.6; 2.3 |
| 8811, 0.3 with bursts | 1,616; 1,556 | 0.15; 0.21 | 1.0; 0.9 |
| 8812, the same | 2,769; 2,635 | 0.24; 0.26 | 1.8; 1.7 |
| 8813, the same | 908; 896 | 0.23; 0.25 | 2.0; 1.8 |

So now such prompts may have only half as many rows in flight as replies, none goes while devices are 85% booked, and none where it would save under a second.
With the first two of those limits alone, seed 8812 did 5,182 at a p99 gap of 0.67 s. The third turns the rule off in most shallow models. In the main job the three cost at most 0.5 s of the median first token.

A first version also put these prompts first at the trunk. That let one account's pass another's, which a test caught.

## Prompts came in waves, or not at all

In a run at full size (`4f0c02d2`), the load was over 1.15 about half of the time, though the uplinks were 37% full. Long prompts' window then fell to a tenth, and came back within seconds. Two things did that.

- **The load was the worst layer's.** A queue of 0.8 s at any of 60 layers was enough, though a long prompt's pass takes 15 s or more. At twice that, short prompts stopped too.
- **The window grew as if its load showed at once.** It takes a prompt many seconds to reach a deep layer. With even layers too, long prompts swung between nothing and 30,000 tokens a second.

On seed 2, with a starved layer. "Growth" is the share of the spare capacity that long prompts are given at each review, and "cut" the same for an excess.

| Backlog that counts | Growth; cut | Work a second | Gap: median; p99 | Short prompts' median first token, s |
| --- | --- | --- | --- | --- |
| The worst | 1; 1 | 14,500 | 0.85; 1.25 | 15.2 |
| The fourth root of the mean fourth power | 1; 1 | 15,400 | 0.90; 1.35 | 5.5 |
| The root of the mean square | 1; 1 | 16,500 | 0.90; 1.43 | 5.0 |
| That for short prompts, the worst for long ones | 1; 1 | 12,300 | 0.84; 1.27 | 4.8 |
| The same | 0.25; 0.25 | 12,700 | 0.81; 1.27 | 4.6 |
| The root of the mean square | 0.25; 0.25 | 15,500 | 0.89; 1.32 | 4.9 |
| The same | 0.12; 0.5 | 14,300 | 0.85; 1.26 | 4.8 |

We took the root of the mean square, a growth of 10 over the layers, which is 0.17 here, and the old cut. A layer that stays slow still stops prompts, once its queue is eight times as long as before.

### Each change by itself

Each cell has seeds 8801 and 8802. The rule for small prompts was still the first.

| With a starved layer | Work a second | Median gap, s | p99 gap | Short prompts' median first token | Long prompts that never began |
| --- | --- | --- | --- | --- | --- |
| Before | 13,900; 13,900 | 0.81; 0.83 | 1.17; 1.25 | 13.7; 13.2 | 9 of 13; 10 of 14 |
| Small prompts as replies | 14,300; 14,600 | 0.80; 0.86 | 1.19; 1.33 | 10.3; 9.3 | 10; 10 |
| And the mean square | 17,800; 16,700 | 0.91; 0.94 | 1.33; 1.43 | 4.7; 4.9 | 8; 7 |
| **And gentle growth** | 16,200; 16,300 | 0.88; 0.90 | 1.24; 1.38 | 4.8; 4.8 | 8; 9 of 15 |

| With even layers | | | | | |
| --- | --- | --- | --- | --- | --- |
| Before | 15,900; 17,100 | 0.88; 0.88 | 1.31; 1.24 | 8.7; 9.0 | 8 of 13; 8 of 14 |
| **All three** | 15,100; 14,500 | 0.84; 0.86 | 1.30; 1.25 | 4.9; 4.8 | 8; 9 |

**Work is not free.** Beside a starved layer, 17% more of it cost 6 and 11% of the p99 gap. With even layers, gentle growth loses 5 and 16% of the work, and the median gap is 2 to 5% shorter. `felt_layers` trades one for the other.

`benchmarks/engine/overload.py` on `smoke.toml` finished 1.3 to 1.9 requests a second at loads of 1 to 10 with the first rule for small prompts, and 1.6 to 1.7 before. At 4 and 10, 93% or more of the failures were 429s within a second, as before.

## What stands in the way

A run at full size with these changes and others (`323f42e5`) had a p99 gap of 1.80 s and a median first token of 6.3 s, and refused nothing. **Its work was only 7,800 a second,** and 566 of 662 long prompts never began.

- **Dispatchers' cores were the limit.** Primaries used 0.9 of a core, and the load stood at 1.1 to 1.3 where it used to swing, so long prompts stayed near their floor.
- **Gentle growth holds work back too.** A later run (`12009016`) had a p99 gap of 1.53 s, a first token of 5.8 s and 8,050 of work, with 588 of 679 long prompts unbegun. Its load was mostly 0.8 to 0.95, so the ceiling had room.
  But a pass took about 2.2 s with that window and 2.1 at the floor. So doubling `felt_layers` should give 1,000 to 2,000 more work for 3 to 5% of the gap (derived), which its target could not spare.
  We doubled it all the same, since the gap should not be bought with long prompts. [Later runs](full-size-0.4.1.md#every-run) were too disturbed to show what that did.
- **Each layer's standby has an idle core.** Prompts could go there, but the two would book the same devices. [The split by role](several-cores-a-layer.md) needed them to tell each other, or proofs took over half of the GPUs' uplinks. We did not build that again.
  Engines now leave a full primary only if it is [twice as slow as other layers](routes-by-time.md).
- **A short prompt that does not go as a reply still takes long:** the first token's p90 was 20 s.
- **One layer that carries 1,500 rows a second still holds the whole fleet to that,** short prompts too. That happened in one run, on a VM that lost two thirds of its CPU.

We did not change the engine's own cost. It was 0.6 to 0.8 ms of a layer's 42 to 72. An engine sends about 600 reports a second to fronts and other engines, of its machine's 8,000 packets (derived), and half of those could go.
