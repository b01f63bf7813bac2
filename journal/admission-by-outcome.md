# Admission judges by what users get

## The problem

Model-run testers overloaded small fleets in four ways. [A full fleet refused nobody](bugs/a-full-fleet-refused-nobody.md), [one read prompts and finished none](bugs/overload-wasted-all-work.md), and two went on refusing after [a slow spell](bugs/a-past-slow-spell-refused-for-ever.md) or [an outage](bugs/a-past-outage-refused-prompts.md).
Each time admission trusted a stand-in for what users get: a pass's time, or the moment at which a prompt starts.

All real runs below had five cores of a crowded machine. The others are in virtual time.

## The gap between checked tokens

The tests' stand-in fleet checks about 30 tokens a second, sums go first, and four chats come each second.

| Option | Chats let in | Longest standstill |
| --- | --- | --- |
| Time each pass from its start to its check, over the tokens checked meanwhile, and take the median | 27 | 7.5 s |
| The same, and a reply also stops while its oldest check is seconds late | 27 | 7.0 s |
| The same without a reply's first tokens | 56 | 14.8 s |
| **Replies' time over their checked tokens, in the last second or so** | 32 | 6.1 s |

The first two took the wait for a reply's first check for a gap. So they refused replies of two tokens on an idle fleet whose checks were only late.
The third mends that, but its samples come only once the queue of proofs has passed, which is when they are no longer needed. The fourth shows the load at once, and needs no state in a pass.
It counts no time in which nothing is checked, so a fault is not taken for load.

A reply now runs ahead only as far as checks get in 2 s or 60 units, and at least four passes. The gap of 0.5 s still overshoots to about 1 s in that test, since a chat that is let in stays.

## Whether a chat can still end

`benchmarks/engine/overload.py` puts the real engine before a real dispatcher with 84 emulated devices. Requests have 60 tokens of prompt and 20 of reply, and three times as long as one takes alone.
A load is a multiple of the capacity that the dispatcher reports when idle. The table has the requests finished a second, over 40 s that begin one deadline into the overload. Each figure is one run.

| Option | Load 1 | 2 | 4 | 10 |
| --- | --- | --- | --- | --- |
| Count the prompts ahead and in flight at the queue's pace, and the reply once deadlines are missed | 2.7 | 2.0 | 0.3 | 0.3 |
| The same, whether or not the fleet counts as full | | | 0.2 | |
| And take the time in flight from Little's law | | 2.8 | 1.9 | 1.2 |
| **And book less with each miss** | 2.7 | 2.3 | 2.75 | 3.05 |

The wrong guess was that prompts wait at the engine. Short ones may raise the fleet's load to 2, so they mostly wait at devices, for about 4 s here, while the engine's queue is empty and looks quick.
Even the right mean leaves out the long tail, so the last option closes the loop on the misses themselves.

The same fleet with other requests:

| Prompt and reply | Load 0.7 | 1 | 2 | 4 | 10 |
| --- | --- | --- | --- | --- | --- |
| 60 and 20: finished a second | 2.2 | 2.7 | 2.3 | 2.75 | 3.05 |
| Share of failures that are 429s within a second | | | 0.68 | 1 | 1 |
| 400 and 1: finished | 0.35 | 0.5 | 0.53 | 0.7 | 0.85 |
| Quick 429s | | | 0.41 | 0.9 | 0.99 |
| 5 and 60: finished | 2.0 | 3.1 | 1.3 | 0.8 | 0.8 |
| Quick 429s | | | 0.66 | 1 | 1 |

In none of these did a request fail that came 10 s after the overload, and no gap was ten times the median.

**A reply's length counts only on evidence.** At first it counted on any full fleet. A black-box run on crowded cores then refused requests with `max_tokens` 64 and 15 s, as a token took 0.2 s.
Most other chats were ending in time, and those replies might have been short, so the judge rightly called the errors untrue. Now a third of the chats must miss their deadlines first.

## What that misses

- **The first wave of long replies.** The evidence comes one deadline late. With 5 and 60 tokens at a load of 4, about 200 chats were let in, and nearly all missed 21 s. The rate was near 2.4 a second only from two deadlines on.
  Their tokens are kept for a retry with the same id. To try: count a running reply as missed once its pace shows that it will be.
- **Twice the capacity.** The rate is 0.4 to 0.75 of the best, and a third or more of the failures are slow. The misses there hover near the third that turns the margin on.
- The sweep has run on one fleet, with one account and no drafts. A fleet of the family took over 100 s of wall time for one load.

## False refusals

A model-run tester then had nearly idle fleets refuse requests, for [other prompts' round trips](bugs/round-trips-counted-as-load.md) and for [another client's short deadlines](bugs/short-deadlines-got-others-refused.md).
A false 429 hits plain use, and a late one only an overload. So the time in flight now also counts only on evidence, and a miss is evidence only if the load caused it.
The same sweep, one run each, before and after:

| Prompt and reply | Load 2 | 4 | 10 |
| --- | --- | --- | --- |
| 60 and 20: finished a second | 2.3, 2.23 | 2.75, 2.83 | 3.05, 3.17 |
| Quick 429s | 0.68, 0.52 | 1, 0.99 | 1, 1 |
| 400 and 1: finished | 0.53, 0.53 | 0.7, 0.53 | 0.85, 0.68 |
| Quick 429s | 0.41, 0.07 | 0.9, 0.72 | 0.99, 0.95 |

So an overload of prompts with tight deadlines (5 s) finishes up to a quarter fewer, and more of its failures are slow. No request failed that came 10 s after it.
With real processes and deadlines of 15 s, `overload_wastes_all_work` finishes 1.98 a second, and all its failures are 429s.

## The main job

`benchmarks/engine/scheduler.py`, one run each. Its chats have no deadlines, so this shows the guard and the limit on running ahead, and not the refusals.

| Scenario | Engine | Work a second | Median gap | First token, median and p99 | Long prompts' p99 |
| --- | --- | --- | --- | --- | --- |
| `real-chat-fifth.toml` | 0.4.0 | 13,609 | 0.257 s | 2.10 s, 2.58 s | 37.8 s |
| | With the second option of the first table | 13,297 | 0.252 s | 2.10 s, 2.67 s | 39.1 s |
| `real-chat-drafted-small.toml`, 60 s | 0.4.0 | 12,920 | 0.048 s | 1.50 s, 1.84 s | 18.1 s |
| | With the last | 13,046 | 0.047 s | 1.49 s, 1.82 s | 18.7 s |

With real processes on crowded cores, one pair of runs had fallen from 1,554 to 1,231 of work a second. **That loss of a fifth was not real, but one of 4% is.**
`real-chat-small.toml` ran alternately on a quiet machine of 32 cores, with a ramp of 15 s and 25 timed seconds, without its outage. Both releases had the same bench. Each cell is 0.4.0; `b11a650b`.

| Seed | Work a second | Reply tokens | p99 gap, ms | First token at p99, s: short | Long |
| --- | --- | --- | --- | --- | --- |
| 88101 | 14,899; 14,189 | 3,228; 3,318 | 87; 81 | 2.05; 1.76 | 7.8; 9.0 |
| 88102 | 14,181; 13,387 | 3,618; 3,642 | 77; 75 | 1.89; 1.72 | 8.8; 9.9 |
| 88103 | 14,072; 13,744 | 3,434; 3,425 | 80; 78 | 1.79; 1.69 | 9.9; 11.1 |

Nothing was refused, and no link was avoided. Long prompts wait about a second longer, and the gap is 2 to 7% shorter for it. We did not find which rule does that, and left it, since the gap comes first.

### With passes of seconds

We suspected the rules that count in seconds. `real-chat-drafted-short.toml` ran in virtual time for 60 s without its outage, on seeds 1 to 4. Links took 3 ms each way and results 6 ms more, so a pass took 2.5 s.

| | 0.4.0 | `b11a650b` |
| --- | --- | --- |
| Reply tokens a second | 3,090 to 3,195 | 2,950 to 3,130 |
| Work a second. One engine has only about ten long prompts, so this is coarse | 15,400 to 23,300 | 15,200 to 22,500 |
| p99 gap of the worse window, s | 1.42 to 1.73 | 1.52 to 1.59 |
| Passes that `unchecked_s` held back | | 0 of 8,705 |
| Prompts' passes that `trunk_backlog_s` held back. The trunk is free here | | 0 of 4,831 |
| Refusals | 0 | 0 |

Two runs at full size refused nothing either, with p99 gaps of up to 7.6 s. **The rule that did bite there was the one for [thin links](routes-by-time.md).**
