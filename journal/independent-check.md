# The independent check

**The problem.** The promises had to be checked again after the last fixes, and each changed test read by someone who did not change it.

## The runs

One at a time, each once, on eight cores of a 32-core VM whose other cores were in use. Each passed all the checks that its options seek.

| options of `python -m checks local` | commit | verdict | exact replies | attempts; excused, as their front was away | least time left at a 504 |
| --- | --- | --- | --- | --- | --- |
| `--seed 701 --seconds 380 --calm-s 40` | `dbd1ca9` | Passed | 2,678 | 6,196; 1,278 | 170 ms |
| `--seed 405 --seconds 420` | `0e45573` | Passed | 2,662 | 6,283; 1,542 | 191 ms |
| `--seed 811 --seconds 300 --calm-s 40 --lease-s 8 --fleet small --crowd 100 --set kv_cache_gb=0.004` | `0e45573` | Passed | 2,885 | 6,855; 2,461 | 180 ms |
| `--seed 812 --seconds 360 --calm-s 40 --lease-s 5 --faults all+limps --crowd 60` | `6fceb21` | Passed | 4,507 | 8,010; 1,438 | 185 ms |
| `--seed 813 --seconds 300 --calm-s 40 --lease-s 11 --fleet whole --faults all+limps --crowd 100` | `5e528ba` | Passed | 5,385 | 8,388; 1,878 | 69 ms |

The last column leaves out the recorder's own stalls. [Seed 701 had failed](deadlines.md) on crowded cores, where the recorder stood still for up to 3.6 s.
Here it stood still for at most 0.18 s of an attempt. Its 3 s for connecting are unchanged, and still ignore its stalls, so a crowded machine can fail a sound cluster.

From the second run on, the check also compares alternatives' scores and unfinished replies' scores with the reference, and holds a reply's id and seed against
its headers. [Its page](../checks/README.md#not-checked-here) names what it leaves to tests. The largest gap is that outside a calm any documented error in time passes.
No run was on several machines.

## The runs after the last fixes

These were at `6785283`, whose code is that of `8c7ef30`. Each ran once, all four side by side, on seven or eight cores each. The machine's load reached 69,
which includes six simulations at idle priority on the same cores.

| options of `python -m checks local` | verdict | exact replies | attempts |
| --- | --- | --- | --- |
| `--seed 405 --seconds 420` | Passed | 2,515 | 6,285 |
| `--seed 821 --seconds 380 --calm-s 40 --lease-s 8 --fleet small --crowd 100 --set kv_cache_gb=0.004` | Passed | 3,123 | 7,864 |
| `--seed 822 --seconds 380 --calm-s 40 --lease-s 5 --faults all+limps --crowd 60` | Passed | 4,027 | 7,866 |
| `--seed 823 --seconds 380 --calm-s 40 --lease-s 11 --fleet small --faults all+limps` | Passed | 2,650 | 5,621 |

Runs on one machine form no platoons, and none has a deadline of over 30 s. Only tests guard those, and the longer margin past 100 s.

**Work in parts.** Since [replies come first](replies-first.md), frames and faults can come between the parts of a dispatcher's step. The tests' rig does three parts a turn,
and meets that only by chance. So the three simulations of `tests/promises/` were also played with one part a turn and longer gaps, by a script that was not kept. It added hang-ups, revocations, declines,
retired pools and cut links while a step or a sweep was under way, and checked the tables whenever a dealt batch waited. All 145 seeds passed, with 4,412 such faults. 644 dealt batches had lost their holder, and were queued again.

**Left:** only a tick notes when a platoon must leave. One that begins in a step's last turn can so stay until the next step, a third of a unit at most; in the rig the dispatcher asked to wake up to 0.9 ms late.
That takes a crowded network and a reply that may not run ahead. A retired pool still sends the proofs of a deal that was under way.

## Tests that were changed

| test | change | as strict? |
| --- | --- | --- |
| `test_cadence`; the market's `test_failures` and `test_versions` | Back at 0.40; 25 and 30 s; four holders each. The delay's limit has a test again | Yes |
| `test_credited` | Back at 3 s, and looks at balances 3 s later still | Stricter |
| The check's `_judge_account` | Allows 11 cached tokens, and not 63. It skips a long prompt while an engine may have been lost: 32 of 125 cases on seed 701 | Not for those, and can't be: one had 96 of 161 cached, as a moved chat's own passes are. Short prompts are still judged then |
| `_cut_short` | No longer cuts rushes and crowds. A cut attempt still has its time and its text judged | Yes |
| Boot time | A pause adds to the 15 s only if the front was not yet listening | Yes |
| The recorder's patience | Leaves out its own stalls, as the judge already did | Yes |
| 422 `engines_lost` | Accepted after two faults that can take an engine, which includes cuts | A new error. All 53 on seed 812 met engines that were crashed in turn |
| `_drawless` | It is gone | |
| `da53ffc`, `77db3c2` | Five more checks, and `bystanders: served` is sought beside crowds too | Stricter. `exact: moved` counts replies that began during a limp with moves, and not only those that moved |
| `broken_guards.py` | The guards are taken out where they now stand | Yes |
| `test_window`: a fleet that has become slower | Its queue now stands still, and its idle time doubles too | **No.** The old case ends at a share of 0.005, where it wanted over 1. With the queue alone it is 0.007, and with the idle time alone 0.005 |
| `test_policy`: the wait for one busy slice | New, within 50% | It tells the fault: 2.5 s are reported for a true 4.0 s, and 0.18 s by the old rule |
| `test_policy`: holders next door | Answered within 1 ms as before, but checked within 16 ms and not 1 | No. Checks now come three times a unit |
| `test_policy`: who proves | Laptops, and not phones, by the same factor of 20 | Yes, for the new rule |
| `test_chains`: a long gap does not stop drafts | Replaced by: drafts cost under 3% where rows are scarce, and gain half on a slow network | Yes, for the new rule |
| `test_door`: long prompts behind a backlog | Now in `test_window` | The window is tested, but not through the door |
| A strained or lagging dispatcher; company; the outbox; the plan; the preimage proof | Removed with their code | Platoons, the twins and the deeds have tests of their own |
| `test_takeover`, `test_memory`, `test_pace`, `test_runner`, the simulations, `invariants.py` | New interfaces, with the same limits or more faults | Yes |
| `test_twins` | One case needs two seeds to call each kernel 20 times | The comparison is the same |
| `test_strangers`: unread downloads | See below | Stricter |
| `station.py`, `invariants.py` | Three parts a turn. A dealt batch answers for its proofs, and its rows must be taken | Yes, though nothing there asserts that a step is under way to send it |
| The dispatcher's `test_strangers`: a far holder | No longer bounds the rest after a tick, which is gone | Yes |

## Fixes in the front

**Collections.** Thirty attempts at one request with `n=128`, `echo` and 20 `logprobs`, four times over, under `shoal up`. A collection met up to 155,000 young objects:
128 chats and tasks for each attempt, of which 16 run, and three objects for each scored token that waited. Old and new ran alternately, on three seeds each.

| change | the longest collection, ms of CPU: before | after | all collections: before | after |
| --- | --- | --- | --- | --- |
| A choice's chat exists only while it runs (beside a full test run) | 50, 92, 64 | 32, 52, 36 | 630, 979, 751 | 543, 977, 708 |
| That, and one chore for each chat and not for each token | 58, 49, 36 | 12, 23, 17 | 683, 567, 568 | 115, 86, 105 |

The 120 to 220 ms of [the crowded check](deadlines.md) were not reached by this load, and the check's fronts were not traced again. Scored replies now take turns, so a short one passes another's burst.

**Handshakes.** A sender that withheld its hello's last byte got 60 of 60 handshakes into one turn, also with the hello in two records. The port now waits for the whole hello,
and the test allows 16. It peeks at doubling intervals, since a low-water mark on the socket can wake early. A hello of over 32 KiB or 16 records times out.

**The test of unread downloads** wanted another address's download among the last 200 of 301. On a crowded core the flood waits for its turns, and the other
came 46th in one of six tries, as it should be able to. The test now names the address, and also wants the flood's last 200 chunks small.

**Left:** a client that is asked for a second hello can still line those up. Keyless uploads are decrypted uncharged. Each reply's `Splitter` refers to itself, so only a collection frees it.
