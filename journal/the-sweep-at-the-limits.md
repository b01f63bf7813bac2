# The sweep at the limits

**Of six targets, probation and the pause at a death are met on all eleven fleets, and the fault of one primary on nearly all. The rate in an overload, recovery and a batch's share are missed on many.**

## Method

`benchmarks/cluster/limits.py` runs real processes: three coordinators, and a scenario's emulated devices with at least 1% of slow calls and their churn. Ten fleets are seeds 1001 to 1010 of the family, which nothing was tuned on.
Five ran side by side on a VM of 32 cores, **each with six cores for its coordinators, store, devices and clients together.** `real-bytes-small.toml` had 15. Each figure is one run, and 40 replies of each run were checked against the reference.

Requests have 60 tokens of prompt and 20 of reply, one account, and three times as long as one takes alone, which is 3 to 15 s. The best rate is what patient clients get, with no deadline. Overloads are multiples of it. Faults come at 0.9 of it, and recovery is tried at 0.5.

| Column | Meaning |
| --- | --- |
| `rate` | Requests finished over the best rate, in 20 s from one deadline into the overload |
| `quick`, `late` | The share of failures that are 429s within a second; that of the requests let in which miss their deadlines |
| `stall` | The longest gap, or wait for a reply's end, over the usual gap |
| `then_fail`, `then_time` | Of requests that come 10 to 16 s after the end: the share that fails; the median time over a calm fleet's. We ask for 0.01 and 1.25 |
| `pause`, `worst`, `first` | The median and the worst begun reply's longest gap; the median wait of those that had not begun |
| `work` | Requests finished over those that came, in 15 s. A backlog can put it over 1 |
| `cpu`, `door`, `up` | The busy share of the cores; that of fronts, store and clients; that of the fullest layer's uplinks |

**These runs had a bug that they found,** [a margin that could not fall again](bugs/an-overload-was-seen-a-deadline-late.md#a-margin-that-stuck). It lowers rates and spoils recovery below.

## The figures

| Fleet | Best a second; `up` | `rate` at 2, 4, 10 times | `late` | Worst `stall` | `then_fail`: worst overload; slow spell; outage | `work`: thin link; starved | `pause`, s: dispatcher; coordinator | Long over short; batch, % of replies |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1001 | 56; .63 | .37, .26, .26 | 0, 0, 0 | 10 | .18; .30; .08 | .97; .97 | .29; 1.03 | .33; 0.8 |
| 1002 | 23; .93 | .90, .98, .91 | .04, 0, 0 | 7 | 0; 0; 0 | .79; 1.08 | .38; 1.30 | .33; 1.2 |
| 1003 | 15; .73 | .84, .75, .84 | .01, .01, .08 | 9 | 0; 0; 0 | 1.08; 1.37 | .99; 1.61 | .32; 2.4 |
| 1004 | 25; .65 | .84, .68, .64 | 0, .02, .03 | 18 | .03; .20; 0 | 1.09; .97 | .16; 1.01 | .31; 1.7 |
| 1005 | 27; .70 | .69, .49, .45 | .01, .11, .21 | 9 | .12; 0; 0 | 1.01; 1.07 | .22; 1.03 | .29; 2.5 |
| 1006 | 46; .67 | .69, .53, .34 | .02, .03, .08 | 12 | 0; .57; .59 | .73; 1.09 | .19; 1.05 | .26; 2.6 |
| 1007 | 26; .76 | .63, .75, .59 | .32, 0, .01 | 25 | .03; .09; .15 | 1.02; 1.04 | .18; 1.01 | .30; 2.4 |
| 1008 | 38; .82 | .98, .72, .56 | .01, .01, .02 | 11 | 0; .10; .01 | 1.19; .99 | .44; 1.41 | .34; 1.4 |
| 1009 | 44; .61 | .62, .48, .41 | .01, .17, .11 | 16 | 0; 0; 0 | .97; .96 | .21; 1.02 | .29; 1.7 |
| 1010 | 46; .64 | .66, .51, .36 | .05, .02, .12 | 7 | 0; 0; .02 | .95; 1.04 | .25; 1.01 | .25; 1.6 |
| Real bytes | 49; .18 | 1.06, 1.01, .79 | .01, .04, .27 | 121 | 0; 0; 0 | 1.14; 1.05 | .05; 2.26 | .22; 2.4 |

The host disturbed the overloads and shares of 1001 to 1005, whose cores waited 522 s for it.

## The targets

| Target | Verdict | Accounts |
| --- | --- | --- |
| 0.8 of the best rate | **Missed** in 24 of 33 | The one fleet that its uplinks limit met it at every load. On the others the six cores were 76 to 97% busy. Fronts, store and clients took 21 to 30% of them at the best rate, and 30 to 51% at ten times that, while the uplinks fell to 17 to 61%. So refusals take the cores that the work had. That does not explain twice the load, where the margin is the suspect |
| Nine in ten failures are quick 429s | Met in 32 of 33 | 1007 at twice its rate had 0.79, and a third of its chats were late. Not traced |
| No standstill of ten gaps | **Missed** on five of ten, and with real bytes. A sixth was at ten | It is the one worst gap among hundreds of replies or more, and devices' slow calls take 0.5 to 3 s. We did not trace those gaps |
| As before within 10 s | **Missed** on eight of ten | We infer that most failures are the stuck margin's. Requests were at most 1.33 times as slow |
| The median chat pauses under 3 s | Met | The worst paused 2.7 s for a dispatcher, and 7 s for a coordinator. With one of three coordinators gone, 0.51 to 1.2 of the work went on |
| Under 1% on probation | Met | None ever was |
| 0.8 of the work beside a thin link or a starved core | Met in 20 of 22 | A thin link left 0.73 and 0.79 twice, with cores 73 and 85% busy. The same measure reads up to 1.37 elsewhere, so 15 s is short. Not traced |
| Long prompts get a quarter of what short ones do | Met on all ten. Real bytes had 0.22 | That counts only prompts that ended within the 35 s, at 600 tokens each |
| A batch gets one token for 50 of replies | **Missed** on six of ten | It counts finished lines over streamed tokens, with uplinks 91 to 99% full. Not traced |

## Do long prompts get their share at full size?

In virtual time they do. `benchmarks/engine/scheduler.py` played `real-chat-drafted-short.toml` on seed 8801, with `--link-ms 2 --hop-ms 3 --ramp 40 --seconds 60`.

| `--cpu` | Its dispatcher's core | Tokens a second: replies; short prompts; long ones | Long prompts that never began |
| --- | --- | --- | --- |
| 0.6 | 0.89 | 3,962; 4,137; 7,906 | 8 of 13 |
| 1.0 | 1.00 | 2,891; 4,094; 4,215 | 11 of 13 |

That is four to eight times the promised quarter. Most never begin because they ask for more than a dispatcher's core carries. The real runs at full size did not count this share.

**We did not try to fix a layer whose two dispatchers are both starved.** The engine has no third route, since devices dial only those two, and the leader places layers without knowing of starvation.
