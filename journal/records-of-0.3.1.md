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

## After the last fixes

Another independent test (model-run) used the same clients and checker, on seven crowded cores.
Six runs had 104 faults and steps, 24 publishes, 12,313 attempts and 335 lies. It compared 9,027 replies.

| Commit | Seed | Run | Verdict |
| --- | --- | --- | --- |
| `36abe5c9` | 140501 | Upgrade from 0.3.0 and back, with kills, tools and schemas | Flags 1 to 3 |
| `36abe5c9` | 140502 | Kills, pauses, cuts, and old, empty and full disks | Passed |
| `36abe5c9` | 140503 | Upgrade from 0.2.1, with kills and a pause | Flags 1 and 4 |
| `0ee0fe7c` | 140504 | Ten publishes with the multi-token module, split cells, kills, and late and stale devices | Passed |
| `0436c216` | 140505 | Upgrade from 0.3.0 and back, with kills, a pause and a cut | Flag 5 |
| `f9974354` | 140506 | Kills, pauses, cuts and an empty disk | Passed |

No run gave wrong content, calls or digests, lost credit, or accepted a lie. All three upgrades failed the checker:

1. While another coordinator was down, 26 attempts got the documented 503 of a mixed cluster.
2. Five retries of unfinished requests got the documented 410 for another release's id.
3. A job that 0.3.0 had begun [failed with 410](bugs/upgrade-failed-running-job.md), which is a known issue.
4. Three responses of 0.2.1 were replayed with the same answer in another body. The record has only the bodies' hashes; the likely cause is the echoed fields above.
5. Of three attempts at once, the one at a front of 0.3.0 showed other `cached_tokens`, [as that release does](bugs/retries-showed-other-usage.md).

Trying the latest fixes by hand found two bugs, since fixed: [a version took over without the leader's side of a cut](bugs/a-version-took-over-without-the-leaders-side.md), and [Stop missed a job once its key was refused](bugs/a-refused-message-outlived-its-chat.md).
