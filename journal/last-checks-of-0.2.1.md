# The last checks of 0.2.1

## Records of clients under faults

Two independent tests (model-run) recorded clients on real clusters, and judged the records with a checker of their own. Nodes were killed, paused, cut off and restarted, with old, empty, full and hung disks.

| Commit | Runs | Attempts | Faults | Found |
| --- | --- | --- | --- | --- |
| `28df3b4` | 7 | 59,077 | 242 | [A manifest that was never fetched](bugs/a-whole-partial-manifest.md), and [a reply that a hung disk held](bugs/a-hung-disk-held-a-finished-reply.md) |
| `779eab0` | 5, on seeds 910701 to 910705 | 34,489 | 150 | Nothing |

Neither had a wrong reply, a second answer or lost credit. The second checker flagged eight errors, which its tester explained from logs and did not repeat: four were 429s to deadlines of under 0.14 s, just as the store or a frozen front came back.
These records have no herds, upgrades, restores, rotations, browsers, drafters or thinking models. Other tests tried all but the herds at `28df3b4`, the thinking model with random weights. [The check with a herd](surges.md) fails.

After `779eab0`, only two things changed in the source: which copy of a secret `shoal up` and `shoal rotate` take, and what a worker does with another cluster's receipts.

## The scripts that first showed the bugs

At `779eab0`, 145 of 149 held. One shows [the declined call](bugs/declined-call-paid.md). Three fail in their set-up, for reasons that [two](bugs/continued-thoughts.md) [pages](bugs/upgrades-mix-releases.md) give, and mended copies of them held.
One of the 145 was run twice: its publish failed on a disk of 200 MB, and it held on one of 4 GB. A further script, of over half an hour, was not run.

## Leads that nobody followed

- A steward saves on its event loop, so a hung disk may delay a ban at its coordinator. Eighteen bans showed no delay.
- A front whose disk had just thawed once said that a version was about to retire, which was untrue. It is a 503.
- `slice_uncovered` came for about 2 s when a publish met the dropping of a hung coordinator.
- A primary whose disk hangs twice in five minutes has its good data set aside, and copies it anew.
- When all members moved and their old addresses dropped packets, the store once took 95 s to start.
- A paused restore that another has overtaken says to run the restore again.
