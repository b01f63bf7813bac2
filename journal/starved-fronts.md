# A front that is short of CPU

**Problem.** In [the black-box check](surges.md#with-each-front-traced), every herd of 2,000 was partly late if its front had under 0.52 of a core. That breaks the promise that a request ends by its deadline.

**Cause.** We had guessed that the front started too many chats. But most late requests had never been read: their connections still waited for a handshake. A front could refuse only what it had heard,
and hearing a request and ending it took about 2.5 to 3.5 ms. Also, a turn of the loop had four handshakes however long it was, so their share fell as other work lengthened the turns.

**Roofline.** No error can be sent before a handshake, which took 0.6 to 0.8 ms with cold caches. So 2,000 need 1.2 to 1.6 s, or 0.11 to 0.15 of a core within a deadline of 12 s, beside the running streams.

| Option | Verdict |
| --- | --- |
| Start fewer of the herd's chats | A starved front started only 29 to 145 of 2,000, so little was left to save. [Tried later](#starting-fewer-chats), and not kept |
| Give the front priority over the other roles | It takes the CPU from running replies, and does nothing against other programs. Not built |
| Close the connection before its handshake | Free, but no explicit error |
| Refuse after the loop's TLS transport, before aiohttp | About 2 ms by the profile. Not built |
| **A bare handshake and a fixed 429, with no transport, parser or handler** | Chosen. About 1.1 ms |

A connection is shed if 128 or more waited with it, and hearing them would take over 4 s at the pace of its own wait. An address whose turn comes within half a second is never shed.
Nothing is shed unless most new connections show keys, since a carrier's phones have no deadline and would only come again.

**Its price.** The front does not know whom it refuses, so a shed request leaves a count but no line in the log. One with a long deadline gets 429 where it could have waited.

## Figures

`python -m benchmarks.front.starved --share 0.3` gave the front about 0.37 of a core. These are seeds 12821 to 12823, alternating, on three cores of a crowded machine.

| | Late, of 2,000 | Served | Late, of another account's 120 | Running streams' p99 gap, at a pace of 0.35 s |
| --- | --- | --- | --- | --- |
| Shedding off | 939, 975, 850 | 46, 62, 67 | 0, 0, 0 | 0.43 to 0.45 |
| On, with 32 in a turn | 0, 0, 0 | 47, 73, 33 | **1, 1, 1** | 0.47 to 0.49 |

With `--share 0.15`, which gave about 0.22 of a core, 1,375 were still late. The 200 streams and the other account take much of that share, and the handshakes need the rest. That is the limit.

**The black-box check, at first.** One run of 85 s, seed 12801, had 16 in a turn, on five cores that another check used too. Its front got 0.19 to 0.34 of a core.
Of the herd, 328 were late, with up to 4.8 s of the recorders' stalls excused, and so were 4 of 767 others. That is no better than an earlier run at such a share. Shares of 0.35 to 0.5 were not tried.

### How many in a turn

| `--share 0.25`: late of the herd; of the others | Crowded machine, one run | Quiet machine, seeds 12831 to 12833, alternating |
| --- | --- | --- |
| 4, as for other handshakes | 869; 0 | |
| 16 | 154; 3 | 0, 0, 0; 0, 0, 0 |
| 32 | 0; 2 | 0, 0, 0; 0, 0, **9** |

A new connection needs about ten turns until it is heard, so long turns make a deadline of one second late. We first chose 32 by the crowded run, which was a mistake. It is now 16.

The first try shed a connection once it had waited for 2 s. Those seconds went to hearing requests that were refused anyway, so the rule now looks ahead.
The first rig starved the front with two busy loops, and gave it 0.14 of a core and not a third: Linux shares a core out by session.

## Starting fewer chats

We tried it for 0.3.1. While the port was behind, an account's requests got 429 as soon as they were read, once it had sent 16 in a second. These runs had `--share 0.15`, on four cores of a crowded machine.

| Seed | Late, of the herd and of the others | The same, with fewer starts |
| --- | --- | --- |
| 12841 | 810; 4 | 1,002; 6 |
| 12842 | 823; 15 | 443; 4 |
| 12843 | 1,771; 120, while two other clusters ran on those cores | 486; 7 |

Hundreds were late in every run, and the other account now got 429s too. Without the change, the front served at most 21 of the herd, so there was little to save. It was not kept.

## The black-box check for 0.3.1

`python -m checks local --faults surges --seconds 210` ran unchanged, on four cores of a crowded machine. It asks for six. These are all the seeds that we ran.

| Seed | Verdict |
| --- | --- |
| 12851 | Passed |
| 12852 | **Failed.** A bystander with a deadline of 0.5 s got its 504 after 1.08 s. Two requests with a revoked key got a herd's 429 and not 401. The seed also drew five herds and no restart, so that check was idle. Unit tests shared the cores for part of the run |
| 12853 | Passed |
