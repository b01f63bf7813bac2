# Replies' times choose between a primary and its standby

## The problem

Engines left a primary that called itself starved, or whose echoes were late. Neither says that the standby would do better. At full size, on 60 shared VMs (`3138880d`), both rules misfired:

- **Engines logged 12,654 times that a link "is avoided",** about 40 times a second on the idle cluster too. The median queue in those lines was 0.05 s. The rule took the least queue of all links for the engine's own, and the least of 120 is 0. No release had it.
- **Nearly every dispatcher called itself starved,** and a grade is held for up to 320 s. Only 59% of the devices' bytes went to their primaries.

The table has the median time of a reply's bundle at a dispatcher that had nearly all of its layer, in spans of 6 s (`4f0c02d2`, one run). The count of spans is in brackets.
We took each machine's first dispatcher for a primary and its second for a standby, and paired them by their counts of devices.

| CPU withheld from its VM | Under 5% | 5 to 15% | 15 to 30% | More |
| --- | --- | --- | --- | --- |
| A primary, ms | 25 (318) | 27 (179) | 33 (58) | 38 (3) |
| A standby, ms | 43 (123) | 50 (72) | 95 (17) | 70 (2) |

So a primary that lost a quarter of its time was still quicker than a sound standby. **Much of that is the bench's doing:** a layer's devices run on its primary's VM, so they starve with it, and the standby reaches them through a tunnel.
With real devices a standby may well be the quicker. No threshold is right for both, so the engine measures.

## The options

| Option | Verdict |
| --- | --- |
| Raise the grades' thresholds | It would tune the product to the bench |
| Send a sixteenth of the bundles to the other dispatcher | An engine sends a layer 22 a second, so a verdict would take about 10 s, and every limp would keep costing gaps. Not built |
| Compare the idle rows that both report | Those know nothing of queues, or of a crowded network. Not built |
| **Move as before, and let the times overrule that** | Chosen. A wrong move ends within about a second |

## The rule

Twice a second, an engine takes each route's mean time for replies, over its cell's idle row, and divides that by the median route's. So a change of load moves nothing, and neither does a layer whose devices are far away.
The figure rests on about 32 bundles. That of a route without work fades towards 1, in about 20 s, so the route is tried again.

- Work returns to the primary if the standby's figure is 1.2 times its own.
- Work leaves a primary that is starved, avoided or 90% busy, if its figure is twice the standby's. That is new for a full core.
- A primary that is none of these keeps its work. Its devices are then the cause, and two dispatchers would book them blind to each other.

Echoes now count only on a link with work, beyond twice the median link's queue and at least 40 ms. A link without work gets one in 10 s.

## What it gained

These are single runs at full size. Other changes came between them, and the last had calmer hosts, so only the count of lines is this rule's alone.

| | `3138880d` | `4f0c02d2` | With the rule, `323f42e5` |
| --- | --- | --- | --- |
| Lines that say "is avoided" | 12,654 | Over 5,000 | 62 |
| Devices' bytes that went to their primaries | 59% | 71% | 90% |
| The slowest dispatcher's mean, over the median one's, ms | 484; 47 | | 160; 27 |

The slowest was still a standby. An engine tries it again whenever its figure has faded.

`thin_link_slows_whole_fleet` ran again four times, on four cores. Tokens a second before and after the link narrowed were 611 and 337, 637 and 611, 685 and 652, and 668 and 645.
The thin link had under 2% of the pieces in each. We did not trace the first run's loss. The host withheld no CPU in the others, and we did not record that for the first. `limping.toml` has not run with this rule.
