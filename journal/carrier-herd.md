# Phones behind a carrier's few addresses

A carrier puts thousands of phones behind one address, and they all return together after its outage.
Figures are single runs on five cores of a crowded machine, unless they say otherwise.

## Downloads collapsed

600 phones of 50 Mbit/s each download a slice over TLS, while another address has an idle connection. An address is promised a third of the origin's core.

| | an address each, Mbit/s | one address, Mbit/s | downloads cut |
| --- | --- | --- | --- |
| Before | 3,571 | 131; 64 in a second run | 531; 528 |
| Now | 4,981 | 1,848 | 0 |

There were three causes. Their fixes were measured only together.

- **Chunks shrank to 16 KiB,** so that unread downloads hold little memory. Each then paid for a trip to a thread and two turns in line.
  Now a chunk may be as large as the room in the kernel's buffer, up to 512 KiB, since the process does not hold what the kernel takes.
  Only Linux tells that room. Elsewhere chunks stay small.
- **Downloads used all of their address's share,** so its handshakes and requests waited behind them and timed out.
  Now four chunks are made at a time, and only while half of the address's burst is unspent.
- **A download that waited its turn looked idle,** and so did one whose client was still reading the kernel's buffer. Neither does now.

We did not build two other options. Chunks that grow with the bytes sent would let a stranger read a little on 4,096 connections, and then pin gigabytes.
A second share for downloads would give one address two thirds of a front.

## A device stayed on the relay

A device tries the direct way and then a front. If its network came back between the two, it stayed relayed: 24 of 1,000 did.
Now a relayed line dials its dispatcher after 4 to 8 s, and then ever more seldom, down to once in ten minutes. If that opens, the line ends and the device dials anew.
On real sockets a worker was direct again after 7 s. The calls that were under way are hedged and claimed, as after any lost connection.

One more direct try just after the relay opens would mend only this race, and not a firewall that is opened later.
Ending relayed lines on a timer would cost their leases to devices that have no other way.

## The whole herd

`benchmarks.worker.carrier_herd`: 3,000 real workers behind four addresses come within a second, over TLS, and a third have no cache. Three coordinators with twelve dispatchers
serve 50 chats of six layers on 400 other devices. These runs had a quiet machine of 32 cores.

| seed | the last with a cache serves, s | the last wiped one, s | downloads, Gbit/s | p99 gap in the worst 15 s, over the usual |
| --- | --- | --- | --- | --- |
| 10701 | 4.1 | 20.6 | 5.5 | 0.98 |
| 10702 | 3.3 | 21.5 | 5.0 | 0.93 |
| 10703 | 3.6 | 16.1 | 7.0 | 1.02 |

No download failed, and no phone stayed relayed. But downloads did not fill the origins. The market gave copies that are not urgent a quarter of the 30 Gbit/s,
and two of the three runs miss nine tenths of even that. We did not measure why. These slices take only 2 s, and a download holds its share from its grant until its report, which may explain it.

The phones come with new identities, and dispatchers don't limit the dials of loopback addresses, so that limit is untested here.
On 11 to 17 crowded cores, the last phone with a cache took 13 s, 14 s, 37 s and over 65 s, and the gap grew 3.6 to 5.5 times. All but the second of those had only two layers,
which we did not run again on the quiet machine. TLS handshakes were about a quarter of a dispatcher's time.

## Filling the origins

Two aims pull apart. This herd should fill the origins. But `herd.toml` allows its one carrier 400 downloads at once, which is half of its origin, and [the whole origin gives 600](pricing.md).
So spare copies now get 90%, and one network gets half of that. Downloads that are better made later keep the quarter: those behind a rollout, and those while a herd with caches is still returning.

| Simulated, seed 12101 | A quarter | Now |
| --- | --- | --- |
| `wiped-herd`: Gbit/s of 30, from 10% of the bytes to 90% | 7.5 | 26.5 |
| Its last download ends at, s | 925 | 360 |
| `herd`: the most downloads at once | 200 | 360 |
| Its last download ends at, s | 180 | 144 |

Of 45 drawn cases from seed 12100 on, the same 36 keep their limits either way. **A carrier that counts as one network gets only 45%,** as it does with a prefix table, or with all of its addresses in one /16.
A device whose network has its share holds up the spare copies that are queued behind it. Passing it over would mean pricing every waiting phone of a large carrier again every 2 s.
We did not build a limit on the bytes under way. It would have filled the origin for the benchmark's small slices, and not for real ones.

**The next limit is the origin's one core.** With 180 phones behind four addresses, on one crowded core:

| How a chunk is sent | Gbit/s | The origin's core |
| --- | --- | --- |
| 512 KiB, read in a thread, as shipped | 4.0, 4.3, 4.3 | 1.00 |
| Read in the loop, into one reused buffer of 512 KiB | 4.8 | 0.93 |
| The same in pieces of 128 KiB; of 64 KiB | 4.5; 3.7 | 0.87; 0.79 |

In the last two rows the client's core was full. The origin's time goes to the kernel (32%), OpenSSL (29%), Python (20%) and copies in memory (17%).
Reading in the loop saves a sixth at best, and would let a slow disk hold the loop, so it was dropped. The kernel's TLS would spare most copies, but this kernel has none.
Several origin processes were not built. 10 Gbit/s would take over two cores from dispatchers and engines, and [a slice store](slice-store.md) already does that job on other machines.

So the default `origin_gbit` of 10 is too high under TLS, which the quarter had hidden. A market that counts on too much takes a full origin for slow links, starts ever more downloads, and pauses none for a first copy (reasoned).
A busy origin now reports what its core could send, and the market goes by the lower figure. That is forgotten within 5 s of the load, so a stranger can lower it only while keeping the origin busy.
A lower default would have been wrong for a slice store, and no help to an operator who enters the speed of the network card.

The benchmark's slices now take a phone 8 s, since the market needs about 4 s to measure a link. One run on a quiet machine of 32 cores, with `--seed 12121 --processes 20`:

| | Result | Aim |
| --- | --- | --- |
| The last phone with a cache serves | 4.2 s | 15 s |
| Downloads | 13.4 Gbit/s, with each origin's loop at 0.87 of its core | The origins' cores are full, but **30 Gbit/s is missed** |
| The p99 gap over the usual, in spans of 15 s that begin 5 s apart | **1.29, 1.29, 1.29,** 1.16, 1.14, 1.14 | 1.2 |

No download failed, and the last wiped phone served after 39 s. **The gap misses its limit, where the three runs above kept it.** The old market was not run with these slices, so we don't know whether the faster downloads are the cause.
The model now has four times the experts. And a wiped phone that serves shares its process with others that still download, which would delay its answers.
