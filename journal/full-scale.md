# Real chats, drafts, faults and 100,000 devices at `5f42106`

Since `e50028a` the dispatcher, the prompt window and the drafts' bar had all changed, and only the main job had run at full size. These are the other runs.
No process crashed, and no token or credit was wrong. [One deadline was missed](#the-missed-deadline), in the soak. Most limits on gap and speed were missed.

## Method

Each file ran once, [in parts](../scenarios/README.md#on-several-machines), on AMD EPYC VMs of 8 cores: 16 coordinators, and 8 for the fleet and the clients.
The large run added 24 and 12. The soak had 3 and 2 of its own. Experts are toys, and drafts are emulated at an acceptance of 0.7.

```sh
shoal bench scenarios/drafted.toml --coordinators 16 --seed 9304 --part coordinator:0 \
    --hosts hosts.toml --start-at TIME --out records      # and so on, for each part
```

| Run | Seed | File |
| --- | --- | --- |
| Real chats | 9301 | `real-chat.toml`, lengthened to 290 s, with the leader killed at 241 s for 30 s. Its first 240 s are the file as shipped |
| Everything | 9302 | `everything.toml` |
| Soak | 9303 | `speed/soak.toml`, with `kv_cache_gb=1` and `store_cache_gb=0.25` |
| Drafted | 9304 | `drafted.toml` |
| Plain | 9305 | `collective.toml`, with a ramp of 60 s, 60 s timed, and no outage |
| Large | 9306 | The plain run with 2.5 times the devices, chats, origin and coordinators |

The VMs' network is tunnelled, and the tunnels take over a core of each. Version 0.1 did not run beside these, so they give no ratio to it.

## Figures

| | Real chats, all 290 s | Everything | Drafted | Plain | Large | Soak |
| --- | --- | --- | --- | --- | --- | --- |
| Exit status | 1 | 0 | 1 | 0 | 1 | **3** |
| Tokens checked | 745,096 | 500,732 | 1,177,243 | 280,445 | 510,675 | 4,215,587 |
| Each of the seven counts of broken promises | 0 | 0 | 0 | 0 | 0 | **One missed deadline**; else 0 |
| Refused results: stale; false | 1; 0 | 1,766; 165 | 1; 0 | 0; 0 | 62; 0 | 0; 0 |
| Streams cut with their front, and excused | 296 | 281 | 0 | 0 | 0 | 0 |
| Gap, s: p99 of the worst 30 s; median | 2.59; 1.88 | 3.36; 1.86 | 1.54; 1.21 | 1.73; 1.56 | 5.36; 2.04 | 0.62; 0.40 |
| Tokens/s | 2,172 | 1,835 | 4,048 | 3,060 | 5,551 | 2,203 |
| Work/s | 9,548 | 6,414 | 5,457 | 4,102 | 7,451 | 9,547 |
| First token p99, s: short; long | 10.5; 184 | 78; 292 | 9.1; 9.8 | 4.9; 5.7 | 13.6; 16.5 | 2.2; 34 |
| A layer, ms | 30.9 | 31.0 | 38.4 | 25.9 | 35.6 | 32.8 |
| Of it: devices; coordinators; network; emulator | 16.2; 4.9; 9.4; 0.4 | 10.4; 5.8; 14.4; 0.4 | 23.0; 6.3; 8.7; 0.4 | 15.5; 3.9; 6.0; 0.4 | 9.4; 8.5; 17.3; 0.5 | 16.4; 8.8; 7.2; 0.3 |
| CPU a row, µs: dispatcher; engine; front; `mongod` | 52; 22; 2; 2 | 81; 25; 3; 3 | 71; 24; 4; 4 | 112; 40; 7; 7 | 102; 57; 14; 5 | 71; 32; 4; 6 |
| Busiest process, cores: dispatcher; engine; `mongod` | 0.67; 0.48; 0.51 | 0.76; 0.43; 0.49 | 0.58; 0.37; 0.61 | 0.52; 0.37; 0.60 | 0.77; 0.44; 0.89 | 0.77; 0.64; 0.26 |
| Uplinks used | 68% | 53% | 50% | 29% | 22% | 66% |
| CPU stolen from the worst VM | 0.2% | 1.2% | 0.3% | 0.7% | 2.1% | 0.1% |

The network's part is what is left of a call's time, so it also holds a frame's wait to be read by a busy process. The devices' part is what is left after that. Trust their sum more than either.

## Real chats

| | Aim | Measured | |
| --- | --- | --- | --- |
| Work/s, first 240 s | 11,000 | 10,185; 11,025 before the outage | Missed |
| p99 gap, first 240 s | 1.5 s | 2.41 s | Missed |
| First token, first 240 s: short; all | 12 s; 240 s | 10.5 s; 185 s | Met |
| Others' p99 gap after the kill, over that of the 30 s before | 1.5 | 1.13 (2.54 s over 2.24) | Met |
| The killed front's chats paused for | 15 s | 6.7 s | Met |

The kill cost about 850 recomputed tokens. It also took `first_try_share` to 0.97, against that file's 0.99. At `e50028a`, on other VMs, the work was 5,594 and the gap 3.71 s.

**The gap** is 60 layers of 31 ms. Without any network the median would be 1.29 s. The plain run, with no long prompts at all, had a p99 of 1.73 s on these VMs.

**The work is lost in the window's slow return.** While nothing happens, the fullest layer's uplinks are 97% booked and engines do 11,300 to 11,800 tokens a second.
Each disturbance cut `window_share` from about 0.9 to 0.3 or less, and it needed 30 to 45 s to come back:

| Disturbance | Lowest share | Work/s in the worst 15 s |
| --- | --- | --- |
| The carrier's outage, which takes 4% of the uplinks | 0.30 | 8,200 |
| One VM was out of reach for 4 s, with its dispatchers at 0.9 of a core | 0.24 | 8,000 |
| The kill | 0.21 | 6,600 |

The share can halve in one pass and takes four to double, and a pass is 2 s here. It also follows the one cell that is furthest behind, so one VM slows all prompts.

## Everything

The new version served at 118 s, 48 s after its publish. The killed leader's chats paused for at most 7.3 s, against 16.5 s at `e50028a`.
There were 736 refusals with 429 and one 503. The drafter hardly ran, since prompts always waited.

| Minute | Work/s | Tokens/s | p99 gap, s | Median gap, s | Short prompts' first token p99, s |
| --- | --- | --- | --- | --- | --- |
| First | 7,502 | 2,028 | 2.31 | 1.70 | 42 |
| Second | 7,934 | 1,794 | 2.49 | 2.00 | 56 |
| Third, with the kill | 5,000 | 1,837 | 3.13 | 1.67 | 88 |
| Last | 5,221 | 1,680 | 2.23 | 1.90 | 86 |

**The last minute is slower than the first:** 0.70 of its work and 0.83 of its tokens, at the same p99 gap. There are two causes.

- Conversations are read again under the new version. Engines did about 6,450 tokens a second in the last minute, of which 5,221 were new. The median first token of short
  prompts went from 9 s to 37 s as the version changed, and was 13 s at the end.
- After the kill, and another 4 s in which the same VM was out of reach, the window's share stayed near 0.4, with the fullest layer 50 to 72% booked. One dispatcher on that VM used 0.95 of its core,
  and took 34 to 38 ms a job against a median of 24. That its cell held the window down is likely, but no metric shows a cell's backlog.

Our mistake: the previous run's audit was still using the fleet's VMs through the ramp, and one of them until 42 s. Calls took twice as long then, and the first minute began with a backlog.
So its first tokens are too late, and its speed is if anything too low.

Memory in GB for all coordinators, in the first and the last 10 s: engines 9.7 and 28.9, dispatchers 9.9 and 10.5, `mongod` 1.7 and 3.4, fronts 2.0 and 2.3, all else 4.4 both times.
The engines' growth is KV, of which they then held 25 GB. It had not reached its limit.

## Drafted

It missed the gap (1.54 s against 1.0) and the tokens (4,048 against 5,500), and met the first token (9.1 s against 10). Beside the plain run it made 1.32 times the tokens, at 0.89 of the p99 gap.

A pass carried 1.8 drafts and gave 2.0 tokens, but took 2.3 s in place of 1.55. Of a layer's extra 12.5 ms, 7.5 were at the devices: the GPUs' share of the pieces fell from 71% to 51%,
and the phones' rose from 0.3% to 18%. Nothing was full. The bar stood at 0.43, and [longer chains gave no more](drafts-under-load.md#what-a-chain-costs) on two layers.
5,500 tokens a second need a layer of 28 ms at this yield, which is about what these VMs take without any drafts.

## 100,000 devices

It made **0.73 of linear**, at 3.1 times the plain run's p99 gap. In its second 30 s it made 0.77, at 1.5 times (2.60 s). The aim was 0.85 at the same gap.

**What breaks first is a layer's one dispatcher.** With the default `cells_per_layer = 1`, 60 of the 160 dispatchers had a cell, and the others idled at 0.08 of a core.
Each of the 60 took 5,700 jobs a second in place of 3,000, with all its layer's traffic on one VM. The busiest reached 0.99 of a core. One VM was then out of reach for 5 s, and
its cells jammed, with up to 9,500 proofs of one slice waiting. That is the gap of 5.36 s. More cells a layer were not tried.

The store is next: the busiest `mongod` used 0.89 of a core. After the timed part, while all devices left and the ledger was read, the leader changed twice in 4 s.

**The fleet had not settled.** The model was published only 41 s before the ramp, and 4,000 downloads were under way from then to the end. A cell had about 950 holders of 1,670 devices, and
dispatchers reported 15,400 tokens a second of a bound of 32,200. So the figures are a floor. A repeat needs a longer warm-up, and two or three cells a layer.

## The soak

No credit was lost or doubled, of 1.55 billion pieces. It missed the gap (0.62 s against 0.4) and the work (9,547 against 10,000). In its first five minutes they were 0.44 s and 11,242.

Resident memory of all three coordinators, in MB, as the peak of 150 s:

| Until, minutes | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Engines, with 6,000 of KV | 6,282 | 6,341 | 6,360 | 6,381 | 6,389 | 6,392 |
| Dispatchers | 1,836 | 1,903 | 1,920 | 1,922 | 1,922 | 1,925 |
| `mongod` | 1,384 | 1,456 | 1,492 | 1,508 | 1,509 | 1,510 |
| Fronts | 414 | 446 | 457 | 470 | 478 | 483 |
| The other four roles | 898 | 899 | 899 | 899 | 899 | 899 |

**Memory levels off**, and KV stays within its limit. Fronts still grew by 0.3 MB a minute each at the end, a sixth of their rate from the fifth minute to the tenth. Each coordinator's disk held 1.4 GB.

Engines' work fell from 11,300 tokens a second in the first five minutes to 8,300 in the last five. That looks like a leak of CPU, but it follows the VMs: the bench's own meter and
the supervisors, whose work is fixed, came to need about 40% more CPU time too, on all three and in step with the other roles. The hosts reported no stolen time. **So stolen CPU does not show that a VM is quiet.**

### The missed deadline

184 attempts ran into their deadline of 360 s. 183 got their 504 in time, and one had none when its client gave up. Its retry finished, exactly.

As that request was sent, the way from its client's VM to its front stalled for 1.8 s. Six requests that took that way between 331.75 and 333.10 s were all accepted at 333.4 to 333.6 s.
Meanwhile the same front accepted the other VM's requests in 0.04 s, and the other fronts accepted this VM's within 0.35 s. A front counts a deadline from the request's arrival, and ends it at most
1 s early. The bench counts from its sending. Another of the six was held up for 0.68 s, and its 504 came 0.56 s later than usual.

So the front did what [the API](../docs/api.md) says, but **promise 2 fails at the client whenever a request takes over a second to arrive**. One lost SYN is enough.

| Option | Cost |
| --- | --- |
| End a deadline of over 100 s a hundredth early, up to 5 s | It would have covered this stall, but no margin covers all. The API promises at most 1 s, and the black-box check enforces that |
| Let a client name the deadline as a time of day | Clocks must agree |
| Say that the promise holds from arrival | Other clients need a timer of their own, as Shoal's has |

We built the first, since a long deadline can spare it, and the API now says that a longer stall makes the error late. The soak was not repeated.

## Small faults, since mended

- Across machines, `busiest_process_cores` adds up the `fleet` and `bench` processes that share a name. It gave 3.3 for fleet processes that used 0.4.
- During the large run's jam, `shoal status` said "No device holds the slice … Add devices", and four lines later "Every slice has a holder". No slice was ever uncovered.
