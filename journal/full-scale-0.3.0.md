# The main job on many machines, for 0.3.0

## The questions

One machine of 32 cores holds a fifth of the collective. It leaves three questions that only more machines can answer.

1. **Does today's code hold 40,000 devices and 60 layers, and is it quicker there than 0.2.1?** The scheduler, the dispatchers' roles, the front and the
   engines' reports were all rewritten, and none has met 16 coordinators or a real network. On a fifth, an engine has 12 dispatchers to write to, and here it has 60.
2. **Do drafts halve the first release's gap at that size?**
3. **Do 100,000 devices make 0.9 of linear?** They made 0.73, since a layer had one dispatcher. The split by role should help there, as standbys are idle.

The first two take 24 machines of 8 cores, as the earlier figures did: a fifth fills 32 cores, and the tunnels take one core in eight. The third takes 60, once.

## Method

Runs are [in parts](../scenarios/README.md#on-several-machines), with default settings, on shared AMD EPYC VMs: 16 coordinators, and 8 for the fleet and the clients.
`scenarios/speed/collective-short.toml` and `drafted-short.toml` keep the load and the outage of the whole files, and cut 240 timed seconds to 90, so that a run takes five minutes and not nine.
Give the parts 150 s before the ramp: publishing to 16 coordinators takes 85 s, and the first 90,000 copies another 55.

## A first look, at `cc223dd`

We ran this while there was still time to change the code. All runs have seed 12011, and none broke a promise.

| Run | Tokens/s | p99 gap, s | Median gap, s | First token at p99, s | A layer, ms | Of it: devices; coordinators; network | Most CPU stolen from one VM |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cc223dd`, not settled | 2,078 | 2.89 | 2.32 | 5.8 | 38.6 | 21.4; 4.7; 11.8 | 12% |
| 0.2.1 | 2,343 | 2.42 | 2.05 | 6.2 | 34.3 | 18.1; 5.1; 10.5 | 13% |
| `cc223dd` | 2,164 | 2.92 | 2.22 | 4.9 | 37.0 | 18.7; 5.0; 12.8 | 22% |
| `cc223dd` with drafts | 2,627 | 3.62 | 1.91 | 14.6 | 64.1 | 28.4; 13.6; 21.5 | 11% |

**Nothing that we had gained on one machine showed here.** We had worked on the dispatcher's core and the uplinks. Here the busiest dispatcher uses half a core, so no cell splits,
and the uplinks are a fifth full even without compact proofs. What is full is each VM's tunnel: its two processes use two thirds of a core each, and a packet waits there for milliseconds.
Dispatchers see that, and [hold answers and share calls](platoons.md) to send fewer packets, which is much of the devices' 18 ms against a roofline of 13.

**Drafts were a loss in the gap, and one machine had hidden that.** On a tenth, drafts fill the dispatchers, so the budget cuts chains to one or two. Here it read a load of 0.57 and allowed four.
The bar that should have stopped them compares a pass with an idle one, but the idle time comes from measured round trips, which held the tunnels' queues. So it read a slowdown of 1.8, where the roofline says 4.6.
That bar cut chains to three drafts, which made a pass 73% longer for 2.5 tokens. If each costs alike, two drafts yield as much, in smaller bursts.
We also suspected the release pace of holding tokens far too long, but had not measured the rate at which they were made.

## The release, at `6f97817`

These ran in this order on other VMs. 0.2.1 had the release's emulator, and 0.1 its own. Every fleet had settled, no run broke a promise, and all exit 1 on the file's limits.

| Version, seed | Tokens/s | p99 gap in each 30 s | Median gap, s | First token at p99, s | A layer, ms | Devices; coordinators; network | Dispatcher's µs a row | Busiest `mongod`, cores | Most CPU stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 with drafts, 12031 | 2,790 | 2.82, 2.16, 2.15 | 1.78 | 12.2 | 54.9 | 25.8; 10.3; 18.3 | 101 | 0.79 | 12% |
| 0.2.1, 12031 | 2,357 | 2.43, 2.42, 2.47 | 2.03 | 6.2 | 34.0 | 18.5; 5.1; 9.9 | 161 | 1.17 | 9% |
| 0.3.0, 12031 | 2,423 | 2.48, 2.25, 2.17 | 1.99 | 4.4 | 33.0 | 18.0; 4.5; 10.0 | 140 | 0.66 | 3% |
| 0.1, 12031 | 2,045 | 2.81, 2.78, 2.95 | 2.29 | 10.1 | | | | 0.70 | 13% |
| 0.2.1, 12032 | 2,232 | 2.86, 2.63, 2.49 | 2.12 | 6.3 | 36.1 | 19.0; 5.5; 11.0 | 164 | 1.04 | 19% |
| 0.3.0, 12032 | 2,285 | 2.69, 2.41, 2.33 | 2.11 | 4.8 | 34.9 | 18.6; 4.6; 11.2 | 145 | 0.87 | 16% |
| 0.2.1, 12033 | 2,405 | 2.49, 2.32, 2.28 | 1.99 | 6.2 | 33.1 | 18.0; 4.9; 9.7 | 155 | 1.14 | 6% |
| 0.3.0, 12033 | 2,325 | 2.63, 2.34, 2.27 | 2.07 | 4.7 | 34.4 | 18.0; 4.6; 11.3 | 142 | 0.82 | 11% |

1. **The code holds that size, but its gap and tokens are 0.2.1's.** The aims were 0.6 and 1.4 times. In each pair, the version with less stolen CPU made more tokens. Only the first token is clearly earlier, by a quarter.
   Our worst window is always the first, just after the ramp's prompts.
2. **Drafts don't halve the gap.** It is 0.96 of the first release's, in one run each, with 1.36 times its tokens. Shorter chains may have helped since the first look, but the machines differed too.
   The first token still takes 12 s, against under 5 without drafts.

These VMs can't tell what a real network would give. On one machine the same load takes 17 ms a layer.

## 100,000 devices

`hundred-thousand.toml` ran once, with seed 12021, on 40 coordinators and 20 other VMs. No promise broke in 503,125 tokens, and cells split by their own load: we counted 41.
It made 4,640 tokens a second, which is **0.80 of linear** against the median above, where the aim was 0.9. The p99 gaps of its windows were 5.2, 3.1 and 2.9 s; one coordinator was out of reach as the first began.
Of a layer's 43 ms, the network took 20. The busiest dispatcher averaged 0.56 of a core, so that limit of last time is gone. The store's primary took 1.4 cores.

We spoiled this run twice. It had [a patch](proofs-by-device.md) that we expected to land, and that did not. And the fleet had again not settled: we allowed 310 s, but publishing took 215, and the market then placed only 700 devices a second.
So a third of the devices held nothing, though GPUs still did 95% of the work. Allow 400 s. Why publishing is so slow beside a waiting fleet is not traced. Nor is why a cold start of 40,000 takes 55 s, against 0.2.1's 30, when downloads take no time.
