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

No download failed, and no phone stayed relayed. **Downloads do not fill the origins.** The market gives copies that are not urgent a quarter of the 30 Gbit/s,
and two of the three runs miss nine tenths of even that. We did not measure why. These slices take only 2 s, and a download holds its share from its grant until its report, which may explain it.
The quarter stays, since `herd.toml` allows 400 downloads at once, and [the whole origin gives 600](pricing.md).

The phones come with new identities, and dispatchers don't limit the dials of loopback addresses, so that limit is untested here.
On 11 to 17 crowded cores, the last phone with a cache took 13 s, 14 s, 37 s and over 65 s, and the gap grew 3.6 to 5.5 times. All but the second of those had only two layers,
which we did not run again on the quiet machine. TLS handshakes were about a quarter of a dispatcher's time.
