# One address took more of a port than its share

**Found by** reading, in earlier work on [greed](../greed.md) and [deadlines](../deadlines.md). All three then showed on a coordinator from `shoal init`, with TLS.

**Cause.** An address was charged for its handlers, and TLS and the sending of a file happen outside them.

**Fix.** The port's TLS objects report their work. Decrypting is charged, and a keyless connection that wastes 3 ms on tiny records while its address
owes time is dropped. A second hello can't be made to wait, so those past 50 ms of the core at once are refused. A download is paced like a handler,
but only while another address uses the port, so a fleet on one machine is as fast as before.

Limiting an address's unfinished handshakes was not built: a few stalled ones would have shut out its neighbours.

One run each, on five cores that other work also used. The machine was more crowded in the first.

| one address sends | another's request | before, s | after, s |
| --- | --- | --- | --- |
| 60 uploads in records of one byte | The slowest `/healthz` | 0.72 | 0.001 |
| 886 second hellos at once | The same | 2.76 | 0.11 |
| 100 downloads from the origin | The median slice of 25 MB, which takes 0.035 s alone | 0.41 | 0.057 |
| 100 downloads from the front | The median `/healthz` | 0.027 | 0.002 |

**Tests.** `tests/ingress/test_tls_costs.py`.

**Cost.** Where there are others, one address's downloads, a CDN's too, get a third of the loop's core. A neighbour's handshake can be refused while second hellos are.

**Left.** The share is of the core. On an uplink that fills sooner, TCP shares by connection, so an address with many still gets more of it. The threads that read the files are not charged.
