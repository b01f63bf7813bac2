# Records of clients under faults, for 0.3.1

An independent test (model-run) recorded clients at `94415127`, and checked the records with its own checker.
Twelve runs had 245 faults and steps, 37,236 attempts, 3,002 jobs, 196 batches and 667 lies. It compared 24,752 replies.

| Seeds | Run |
| --- | --- |
| 93101, 93104, 93106 to 93108, 93111, 93112 | Kills, pauses, cuts, clocks, herds, and faults of disks and the store. 93106 had the multi-token module |
| 93102, 93105, 93109 | Upgrades from 0.3.0 under load. The last two also went back |
| 93103, 93110 | Upgrades from 0.2.1 under load |

No run gave wrong content, calls or digests, lost credit, or accepted a lie. They found four bugs, since fixed:
[a thought that differed](bugs/a-thought-differed-whole-and-streamed.md), [a job that waited out an upgrade](bugs/a-job-waited-out-an-upgrade.md), [a stream without its text](bugs/an-old-front-streamed-a-job-without-its-text.md) and [a shared boot](bugs/a-shared-boot-failed-running-jobs.md).

It raised two more flags. Two finished jobs had no `Server-Timing` (93105 and 93111), which was [mended later](bugs/ended-jobs-had-no-timing.md). Retries across 0.2.1 differ in the `metadata` and `tool_choice` that they echo, and nobody followed that up.
The records leave out charges, restores, rotations, the pages, imports and scale.

At the same commit, `python -m checks local --faults surges --seconds 210` passed unchanged on seeds 12861, 12862 and 12863, on ten cores each. Earlier, 12851 and 12853 had passed, and 12852 had failed on crowded cores, untraced.
