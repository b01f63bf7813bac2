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
