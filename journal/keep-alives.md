# Keep-alives follow the peer's timeout

**An idle coordinator among 60 sent 8,050 packets a second, and now sends 4,300.** Those are two runs at full size, on the same VMs, before and after this change. Fewer echoes then brought it to 3,900.

## The problem

[Links grow with the square](where-the-time-goes.md#links-grow-with-the-square) of a cluster. On these VMs every packet crosses a tunnel, which took about a core of each, and queued replies' bundles.
We counted one machine's segments by connection, before its engine had dialled the dispatchers:

| Link | Segments a second, both ends | Its dialler gives up after |
| --- | --- | --- |
| Stewards to others' dispatchers, which only test the way | 2,220 | 0.8 s |
| Fronts and other engines to engines | 2,200 | 0.8 and 3 s |
| Stewards to stewards | 1,110 | 5 s |

**We had thought that each end spoke every 0.4 s. It was every 0.2 s,** whatever the timeout. Half of the segments were bare acknowledgements.

## The options

| Option | Verdict |
| --- | --- |
| The dialler names its timeout in its greeting | Stewards of different releases talk, so the greeting can't change |
| The dialler pings, and the server answers | Three packets where there were two |
| A dispatcher is slow with every link | An engine takes 0.4 s of silence for trouble, and a busy dispatcher's report can be that late |
| **Each end speaks five times in the other's timeout. A port states its diallers' least timeout, and a dispatcher is slow only until it gets a message** | Chosen |

The stewards' links to dispatchers now wait 3 s. That silence counts toward a cut, so a cut is still seen after about 6.8 s.

## What it costs, and what is left

A dialler that freezes is dropped after 8 to 10 s, where it was 10. A steward that freezes is dropped after 4 to 5 s, where it was 5. We did not time what the change gains in the gap by itself.

What is left is reports: each engine's to every front and engine, and each dispatcher's to every engine, five times a second.
