# Replies starved prompts at the devices

**Found by** a model-run tester of the limits (`replies_starve_prompts_at_devices`).

**How it showed.** Beside 150 replies, a prompt of 600 tokens that takes 4 s alone was unread after 90 s. So were most prompts of 16 tokens after 30 s.

**Cause.** Prompts had a share only at the engine. A dispatcher gives a prompt's row only to a free holder, and replies may queue at a holder, so none was ever free.

**Fix.** A pool counts the replies' rows that come while prompts wait, less two for each prompt's row that it places. Once that count covers the first waiting bundle, and the bundle has waited four units, its rows go as a reply's.
The long prompt then took 26 s, and all 30 short ones ended in time (emulated devices, crowded cores).

**Rejected,** by reading.

| Option | Why not |
| --- | --- |
| The engine sends its floor as replies' rows, as it does for batch work | A pass that left under a larger allowance is stranded when replies then fill the fleet, and its chat's later passes wait for it |
| Any row that has waited long enough goes as a reply's | A crowd of prompts would then push replies aside, since no share bounds it |
| A share as large as the engine's floors, 2.5 rows for each of a reply | Prompts that wait only briefly, in a sound mixed load, would often be promoted |

**Test.** `tests/promises/test_ranks.py`.

**Cost.** One test and one addition for each reply's bundle. Where prompts get half as many rows as replies anyway, nothing changes. Where they did not, replies lose up to a third of the fleet.
