# Calls go unpaid after a lost disk and a new secret (open)

**Found by** a reading of what the journal admitted (model-run). We had said that no fix was possible. That was wrong: [anchors](../unpaid-calls.md#hash-chains) are made ahead of their use, so they could go to the store too.

**The attempt.** We had `ChainLog` also give each anchor to the ledger's writer, as a start after a crash does. 200 devices were asked for 5.12 million pieces, with a store in memory.

| | The run's records | CPU of one fold |
| --- | --- | --- |
| As it is | 7.8 kB | 6 ms |
| With the anchors | 1,178 kB | 149 ms |

So a run's record would pass the store's 15 MiB at 114,000 pieces a second, where one layer of the main job has 206,000. The main job would add about 240 GB a day. Both are derived. A record that is too large would stop the folding of all credit, so this was not kept.

**Left to try.** Each dispatcher could keep only the anchors in hand in a record of its own, and rewrite it every second. That is a fourth place for unsettled calls, with its own sweep and repair.
It would save the last second or two of one coordinator's calls, for devices that don't claim before the secret is replaced. `--honour-tickets` pays those if the secret was not stolen.

**Test.** `tests/open/test_charges.py`.
