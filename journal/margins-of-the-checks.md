# How near the black-box runs come to failing

The suite's three runs in `tests/checks/test_local.py` fix their faults, but not their timing. One [failed after it had passed twice](bugs/a-rollout-waited-for-a-still-fleet.md).
So after that fix they were repeated for 90 minutes, and each record was measured against its limits. No check was changed.

All were model-run, on eight cores of a busy machine, on commits from the fix to `92f452ef`, with an added log line for each tick of a rollout. Two had other seeds than the suite's.

| Run | Played | Failed |
| --- | --- | --- |
| `harms` | 10 | 0 |
| `nodes` | 8 | 1 |
| With jobs | 10 | 0 |

Five of them shared their cores with a whole second suite, and are called crowded here. The first two left no record.

| The worst seen | Fails at | Others | Crowded |
| --- | --- | --- | --- |
| Load left once the new version served: `harms`; `nodes`; jobs | 0 s | 21 s; 56 s; 11 s | 32 s; 54 s; 6 s |
| A request's end, after its deadline | 250 ms | -92 ms | **369 ms** |
| Time to spare for a first token that no fault would excuse | 0 s | 5.0 s | 3.7 s |
| A bystander's short reply | 8 s | 2.5 s | 3.1 s |
| The devices stayed after the last front had recovered | 0 s | 9.2 s | 8.9 s |
| Mending files; hangs; cells | 40 s; 20 s; 60 s | 3.4 s; 7.3 s; 13 s | 3.5 s; 7.9 s; 14 s |
| Cases of `exact: choices`; `accounts: volunteers` | 0 | 4; 5 | 3; 4 |

**The one failure** was a crowded run. A front answered nothing for about a second, while it got the greedy account's 100 uploads, so one error was late.
Starvation is the likely cause, but that was not shown. Its request lines are written by a thread, so they did not hold it.

**The second suite's run with jobs failed too.** The driver's own first step took about 40 s, so it published after the load had ended. The rollout then took 2 s. Two such runs don't fit on eight cores.

**The thinnest margin is the rollout in the run with jobs.** Its downloads wait for a paused origin for 6 s. The bar is then sometimes still missed, perhaps since the new version's expected heats differ, which costs 5 s more.
The next thing to try is a switch as soon as every holder of an old slice has the new one.

## An earlier 504 was true

A `nodes` run of `5d3d048` on six crowded cores broke `ends: true errors`, with a 504 that had no text and no fault. I first suspected admission, since the engines had logged a backlog.
But the request had a tool. Its reference has 831 tokens of prompt and 64 of reply, which come only as far as the call's name and three characters. Its neighbours took about 0.2 s a token, so it could not end in 14 s.

The judge excuses a reply that has begun, but a call shows nothing until it is named. So the check can still fail this way when tokens are four or five times slower than usual. It was left, since any cure would excuse more.

A 422 for a value would also fail these runs. The reference gave none to 400 drawn requests with their schemas and tools.

## A check that had no case

A full run of 0.4.0's suite failed in `compact`, with no promise broken: `compact: colluding` had no case, and a check without one fails.
A ring's devices lie in whatever they are asked first, and are then barred. Only those that are asked for a compact proof before any sum give a case. In one record that was 4 of the 8 accomplices that met any load.

So the run now has three lurkers too, as the ring's own test does. Each lies in its first compact proof, however long it must wait. In the one record that we looked at, all three had done so within 4 s, before any fault.
Two runs without them had 6 and 5 cases, and two with them 9 and 12. The ring, the faults, the seed and the judge are as they were.
