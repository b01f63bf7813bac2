# A worker that people leave on

**The problem.** A new user found no pause, status, schedule or monthly cap, and the worker ran at normal priority. The join page lent on mobile data at 5% of battery.
The guide never said that a GPU uploads half a terabyte a day. BOINC and Folding@home set what volunteers expect.

All figures are single runs on two cores of a busy AMD EPYC VM. Windows, macOS, a GPU and a real phone were not tried.

## Reaching a running worker

| option | why not |
| --- | --- |
| A local port or socket | A port needs a secret, and asyncio has no Unix sockets on Windows. A pause needs a file anyway, to outlast a restart |
| A status file, written every second | It writes all day for a reader who comes once a week, and may be stale |
| **A status file that is written when it is missing** | Chosen. The command deletes it and waits, so an answer is fresh, and a suspended worker shows |

`benchmarks/worker/resting.py` gives medians of five rounds, beside a running chat. The commands only touch the folder, so the fleet's size does not enter. We did not time them at 40,000 devices.

| | toy model, two other workers | Granite, 1.2 GB of slices |
| --- | --- | --- |
| `status`, s | 1.2 | 1.1 |
| `pause`, until the credit is settled, s | 1.9 | 2.3 |
| `resume`; until it serves, s | 0.7; 0.8 | 1.0; 2.7 |
| A round's longest gap while it serves; while it pauses, s | 0.034; 0.027 | It is the only holder, so the chat waits |

A last holder leaves at once too. Lingering until its slice has been downloaded elsewhere could take minutes, and its owner has asked for the machine now.
Many volunteers will choose the same hours, and leave in the same minute. We did not measure that.

## Giving memory back

| Granite | resident at rest, MB |
| --- | --- |
| Serving | 1,310 |
| Drop the shelf, and collect garbage | 1,330, and 2,540 after `resume` |
| The same, with slices in anonymous mappings | 1,333 |
| Empty the shelf and the closed lines, with slices in `bytes` | 1,312 |
| **Both** | 97 |

We first blamed `malloc`, and then only a reference, and each hid the other. A callback kept the last worker, whose cancelled tasks kept the slices.
Slices of 25 MB are also below the size that glibc always maps, so their freed memory stayed in the heap.

## Credit at rest

A rest used to end at midnight or with a charger. Now it can last a month, and a receipt is good for a day. So whatever the 8 s of leaving don't settle is claimed during the rest, after pauses
that double up to half an hour. That may pass a cap by the size of the receipts. We chose the credit.

Past 128 MiB of unsettled results, a receipt has only its work, and needs its slices. A worker with `--memory-only` freed those when its rest began, so a long rest lost that credit. It now keeps just those slices until the claims are settled.

That still lost the credit after a restart, and also that of a worker whose slices had been deleted from its disk.

| Option | Verdict |
| --- | --- |
| Compute all results at a stop | It could take 4 GB, and a kill gives no time for it |
| Write the needed slices to disk | `--memory-only` promises not to, and again a kill gives no time |
| **Download them at rest, through a front** | Chosen. It reuses the borrowing that a serving worker does |

A download can pass a cap by the whole budget. So past a cap it waits until the receipts are half a day old, by when a daily cap has often ended. Receipts that a kill left unsaved have no date, and don't wait.

## Priority and the share of the CPU

One core ran a busy loop, and the only holder of Granite:

| niceness | the loop's share | the chat's tokens/s |
| --- | --- | --- |
| 0 | 67% | 11.5 |
| **10** | 90% | 2.4 |
| 19, as in BOINC | 98% | 0.4 |

BOINC's results are due in days, and ours in milliseconds. The last 8% for the owner would cost six times the delay. `shoal up` and the tests keep normal priority, since there the other
programs are the ones that wait. Linux compares niceness only within a scheduling group, so the systemd unit also has `CPUWeight=10`. We leave a terminal's own group alone, since the owner's shell is in it.

BOINC keeps to a share by stopping for seconds, which a dispatcher would take for a lost device. Here each call waits until the process's CPU time is within its share.
Asked for 3%, a toy's worker took 3.1% (6.0% without). Asked for 10%, Granite's took 10.25% (21.6%).

## Counting traffic

A provider counts packets, so each message counts 6% and 130 bytes more. Against the kernel's counts of bytes and segments, at an MTU of 1,500 and without TLS, that was 2% high for Granite's calls,
9 to 12% for the toy's, and 10 to 25% when idle. Under a cap of 500 MB, a worker that was killed during its downloads had saved 189 MB for 177 MB of slices. Started again, it rested at 500.02 MB.

One total for the month would be erased by a clock that starts in 1970, so each day keeps its own. Saving every 10 s could forget 600 MB on a fast line, so a thousandth of the cap is saved at once.

## Not needed

The market grants every device a slice, so "no grant" would tell nobody. Little work alone is no test either: a slice's only holder is needed, though nobody chats.
So a device is not needed if three others serve all of its slices, and it does under a piece a second. As such devices leave, the last three are needed again.
On a running cluster with four holders, a tab and a worker said so after a minute, and the tab took it back when the others left.

At first the dispatcher judged the first half, and the device the second. The operator's list needed a verdict too, and took a minute without any call. So a phone with a call now and then said "not needed" and was listed as serving.
The device could have reported its verdict in each heartbeat. Instead the dispatcher now judges both halves, and says the result in each renewal. That deleted the rule's two copies, in Python and in JavaScript.
Each of a device's two dispatchers counts only its own pieces, and the device is needed if either says so.

We expected phones to do about 0.1% of the work under short chats. That holds only while GPUs and laptops have room. In one simulated layer, phones did 0.3% at 2,730 tokens a second,
which is near what real coordinators have reached, and 14% at 4,830. So [the guide](../docs/volunteering.md#what-a-device-sends-and-earns) gives three loads: `collective.toml` with half of its sessions, with all, and `real-chat.toml`.

## The join page

A resting tab ends its threads, since WebAssembly's memory never shrinks, and lets the screen sleep. On a running cluster it rested 0.9 s after a low battery, the chat's longest gap was 0.06 s,
and its credit equalled the ledger's. The tests use Chromium's own emulation of mobile data, and a stand-in for the battery.

"Credit in all" was the ledger's last answer, less all unsettled work, plus what came later. If the ledger did not yet have that work, the total stayed short by it. Each answer gives a lower bound, so both workers now keep the best one.
