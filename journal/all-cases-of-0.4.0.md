# All the testers' cases, run on 0.4.0

Independent tests (model-run) left a script for each bug that they found. The scripts run the real programs, and are not part of the project.
A model that had written none of this release ran all 351 at `13e6a516`, eighteen at a time on eight cores. 23 of them had shown a bug of 0.3.1, and the rest bugs that were fixed earlier.

| Verdict | Scripts |
| --- | --- |
| The promise holds | 345, many of them [mended](#what-was-mended) |
| It holds, unchanged, when it runs [with fewer others](#the-crowded-machine) | 5 |
| A [known issue](../README.md#known-issues) | 1 |
| A regression, a loss or a wrong answer | 0 |

The known issue is `burst_makes_deadlines_late`. Of 12,000 streams, about 11,000 got their 504 late, by up to 1.1 s. Its front ran for 7.4 s, and waited 12 s for a core.

In the first pass 329 held. 13 more held once they were mended, and 3 once they had a package cache, MongoDB 7 or a local checkpoint.
One held by luck: [a later run](#a-later-run) showed an outage that 0.3.1 has the code for too.

## The bugs of 0.3.1

These are the losses, wrong answers, holes and regressions that had scripts. All those exit 0.

| Bug | Script | What it shows now |
| --- | --- | --- |
| One damaged record cost all later writes | `one_bit_costs_all_later_writes` | After the repair, credit is 2,532 as before, and the id has its first answer |
| A late job's result was gone at once | `finished_job_is_gone_at_once` | It can be read |
| An old release gave a second answer | `older_release_gives_second_answer` | 0.2.0 answers nothing, and this release then gives the first answer |
| A restore brought back a key or a file | `restore_revives_revoked_key`, `delete_is_lost_with_one_disk` | 401, and 404 for both files |
| A tunnel opened `shoal up` | `tunnel_opens_keyless_up_to_strangers`, `tunnel_lets_stranger_compute_chats` | 401 on four routes. The far worker computed 0 of 9,900 pieces |
| A replaced admin key worked again | `upgrade_keeps_stolen_admin_key`, `second_upgrade_refuses_latest_secret` | Every key of 0.2.1 gets 401, and that of the next rotation works |
| A service made a new identity | `absent_drive_gives_service_new_identity` | No other identity earns |
| A failover put honest devices on probation | `failover_puts_veterans_on_probation` | 4.2 chats a second before the kill, and 3.6 after |
| A hung disk stopped credit and deletes | `hung_disk_stops_credit`, `hung_disk_never_answers_delete` | 20 chats earn 12,920, against 12,960 before. The delete gets 200 |

The other twelve never had a script, so this run says nothing of them: begun jobs at an upgrade, a damaged upload, a wrong import, a nameless directory, two bugs of charges, forced JSON, a lone clock, two of unpaid work, conda-forge's Python, and unsafe defaults. The project's own tests cover those.
The scripts of the 11 smaller bugs of 0.3.1 exit 0 too.

## The crowded machine

The eight cores had no idle time. Each of these failed once so, and held unchanged with seven at a time.

| Script | Crowded | With seven at a time |
| --- | --- | --- |
| `failover_puts_veterans_on_probation` | In its set-up, a liar had too little work within 60 s | It holds |
| `engine_crashes_when_wide_version_retires` | A status took over the script's 1.5 s. Its processes logged 24 times that they were starved, or no longer so, and none crashed | No engine crashes |
| `downloads_behind_one_address` | Its control got 269 Mbit/s, and needs 300 | One address gets 1,841 Mbit/s |
| `retries_hold_large_bodies` | One of 175 chats ended 0.55 s late | None of 221 |
| `burst_blames_store` | A connection was closed without a response | All 5,000 get a reply or 429 |

We repeated the last with timing, on the crowded cores. The client wrote its request 2 s after it had dialled, on each of the 357 connections that were closed.
That fits the [limit of 4,096 connections](../docs/deployment.md) for an address that has shown no key, which 0.3.1 has too.

## What was mended

58 scripts and their shared helpers were changed. Another model [has read these mends](#a-second-reading-of-the-mends).

| Why | The mend |
| --- | --- |
| A restore needs `--replace` | It is given, except to an old release |
| `shoal up` needs its key | The two scripts of tunnels keep the defaults, and only their owner sends the key. `retried_batch_runs_twice` sends it too. The others ask for the old default |
| Modules, a function's arguments, a prompt and the table `records` have changed | They have the new ones |
| The error about damage now names `shoal store repair` | The script checks that it does, and runs that in place of a restore |
| A restore on a new machine waits for the other folders | `old_store_serves_after_real_restore` runs `shoal store stop-waiting` |
| An upload reads each slice back, by a signed address | The stand-in for S3 ignores the signature |
| `systemd_oom_stops_coordinator` looked in the working folder | It looks in the checkout |
| They were [stale under 0.3.1](all-cases-of-0.3.1.md#stale-scripts) | As there. `one_tool_frees_all_tools` now makes its checked tool strict |

Eight scripts upgraded without the command, or went back. Those that upgrade now run `shoal store upgrade`, or `shoal up`, which does that itself.

| Script | What it demands now |
| --- | --- |
| `going_back_bars_honest_worker`, `going_back_serves_staged_version`, `retry_after_going_back_gets_409`, `second_upgrade_refuses_latest_secret` | 0.2.1 stops by itself with an error, and no byte of the store changes. This release then starts, and must pass the script's check. A retry must get its first answer, where 410 was allowed |
| `up_cannot_go_back` | 0.2.1 stops with an error. Credit and an id's answer are kept through both starts of this release |
| `upgrade_keeps_stolen_admin_key` | The upgrade is refused while the other old coordinator runs, which goes on serving. The stolen key never works, at either |
| `upgrade_forgets_real_restore` | As before: the revoked key gets no answer from the old store |
| `older_release_gives_second_answer` | As before, and this release must then give the first answer |

These ask for less than their originals, since the product has changed by decision:

- The two scripts of admin keys accept that the latest key of 0.2.1 gets 401, if the upgrade says to rotate it, and the new key works.
- `tool_choice_none_leaks_call` got 422 for all three requests, and `record_schema_dead_end` for one of two. [As under 0.3.1](all-cases-of-0.3.1.md#a-second-reading-of-the-copies), they accept that.
- `one_tool_frees_all_tools` no longer shows that a tool which is not strict is checked.

**A script can hold for the wrong reason.** `going_back_serves_staged_version` first held with "staging is refused", because its admin key had ended at the upgrade. It now rotates the key, and staging must work.
So we read the last line of each script that held. One more looked wrong. In `store_pause_throws_batch_work_away`, the account paid 160 tokens less than its results' totals, and they showed only 152 as cached.
Without the pause they show all 160. A line that ends while the store is away leaves `cached_tokens` out, and still gets its cached tokens free.

## Changes that nobody else had read

| Change | How it was tried | Found |
| --- | --- | --- |
| [An id that a restore forgot](bugs/a-forgotten-id-paid-twice.md) (`113c525d`) | Six streams and a job, a kill of every process, the restore of a backup from two minutes before, and retries. Once each in SQLite, and with two coordinators on MongoDB | Before the fix, the client's own ids paid 5,462 tokens for 5,020. With it, each account pays what its replies show. Without a restore, streams that nobody retries are still charged |
| The uninstaller (`dbb7a631`) | Its command, on Linux, with a linked folder that held other files, a subfolder and links with slices' names. Not on Windows | It deletes only slices, and follows no link to a file |
| Python's words between tags (`d63aebc0`) | 22 texts under 7 schemas, strict and not, in four formats, whole and by the character | Nothing. `None of them` stays a string, and so does `True` where a string is allowed and no tag says otherwise |
| Slips around a call (`4e06db94`) | 382 random replies of one to three calls, with stray commas, keys and repeated arguments | Nothing wrong passed. 192 gave exactly the calls that were written. 190 were refused, of which 151 had a conflict put in on purpose |
| Whole rows under strain (`4c8d48b7`) | Read only | Nothing. It only narrows who is asked, is made anew with each ranking, and needs large holders of every slice |

## A later run

We ran 151 of the scripts again at `813bd250`, sixteen at a time: those of dispatchers, workers and engines, and the longest. 145 held, and `burst_makes_deadlines_late` showed as before.
Three of the crowded five above failed again, and held again with fewer others. `tls_burst_dropped_as_idle` gave no verdict twice, because its own client stalled for 25 and 8 s. It had held in the first run.

**`restart_fails_accepted_long_jobs` showed a real outage.** One of two coordinators is stopped for 40 s, and jobs that fit only there must wait for it. Once it was back, it stayed out of the map for 345 s. The jobs then ended well.
We first took that for the crowd. But on idle cores, no line of the batch had ended after 95 s, in two runs of two at `13e6a516`, and two of two at `813bd250`.

The leader deletes the record of a coordinator that has been silent for long. It also took the first new record for that old one, and deleted it. So the coordinator was mapped only if it happened to write again between a delete and the next reading.
The mend gives a record that was not in the last reading time to change. With it, the first line ended 12 to 17 s after the return, in four runs of four. Nobody else had read it when this was written.

## A second reading of the mends

A model that had written neither the release nor the mends read the whole diff, and the logs of the five laxer scripts. **None hides a loss, a wrong answer or a hole.**

| Script | What it asks less | Verdict |
| --- | --- | --- |
| `second_upgrade_refuses_latest_secret` | The latest key of 0.2.1 may get 401. It no longer goes back, since that is refused | [Documented](../docs/secrets.md#if-copies-of-the-secret-differ), and the upgrade says so. It also demands that both old keys stay dead |
| `upgrade_keeps_stolen_admin_key` | The same. Before the rotation it also gives the stale coordinator the latest secret, and restarts it | Documented. We ran it without that step, as below |
| `tool_choice_none_leaks_call` | All three requests get 422, so it sees no message at all | [Documented](../docs/tools.md), and so since 0.3.1. No call leaks, but OpenAI would give a message. It would also hold if every such request were refused |
| `record_schema_dead_end` | The format gets 422. The tool is not strict, so its call now comes with the forbidden key, and that half tests nothing | Documented. We ran it with a strict tool, which gets 422 with the field's name |
| `one_tool_frees_all_tools` | Its checked tool is now strict | [Documented](../docs/tools.md#tools-that-are-not-strict). The bug would still show, and so would a refusal of every call |

Without its extra step, the rotation is refused, and says that the copies differ. After the copy and a rotation, the stale coordinator answers 400 to every admin key until it is restarted.
The manual says to restart it, but that error names only the copy. No old key worked at any time.

The other mends are as strict, or stricter, but for these:

- Those that ask `shoal up` for its old default no longer try the new one. That matters only for `other_sites_page_reads_local_chats`. We ran it with the defaults too, and the page got no slice and no row.
- `upgrade_forgets_real_restore` would now hold if the upgrade merely failed. In both logs that we read, the upgrade ended well, and the revoked key got 503.
- `long_string_too_intricate` and `second_import_guts_first` differ [as they did under 0.3.1](all-cases-of-0.3.1.md#a-second-reading-of-the-copies).

## Installed as users do

At `42a28c5e`, we installed a wheel that was built by way of the source distribution, and a git URL, each in a new environment outside any checkout.

| In each | Result |
| --- | --- |
| `shoal up`, with its key, the toy model and two cores | Five chats of 40 tokens equal `shoal reference`, in text and digest |
| `shoal bench` on a copy of `smoke.toml` | It exits 0, with 69 replies, no wrong answer, and no credit lost or doubled |

`tests/packaging/test_install.py` already runs `shoal up` and one chat in both, against the checkout's reference. It runs neither the installed `shoal reference` nor `shoal bench`.

## The last run

We ran the mended scripts at `42a28c5e` for 20 minutes, 22 to 52 at a time on 12 to 16 cores, which was far too many. The last eight minutes had `57e46c55`, which differs only in `worker/rest.py`.

| Verdict | Scripts |
| --- | --- |
| The promise holds | 260 |
| It failed at first, and held unchanged in a later try | 25 |
| The known issue, `burst_makes_deadlines_late` | 1 |
| It failed, and time ran out before a quiet try ended | 0 |
| It did not run, or did not end | 65 |

None showed a loss or a wrong answer. All scripts of 0.3.1's bugs ran. Those that did not run are mostly of schemas, rollouts, keys and the front's memory.
Of those that held later, seven had lacked their templates in our copy. Most others had failed in their set-up, two of them twice. In `no_replace_after_force_start`, a member was still starting.

- `retries_hold_large_bodies` twice had one chat of 88 or 182 end late, by 0.9 and 0.25 s, as in the first crowded run. It held on quiet cores.
- `burst_blames_store` lost a connection, as in the first crowded run. It held on quiet cores.
- `long_prompts_starve_short_lane` had no later long prompt answered, so its set-up failed. We did not trace that. It held on quiet cores.

**`late_sums_hold_up_prompts` showed its fault once,** while the process that plays all its devices was starved. Chats waited for the holder whose sums grew slower, and three missed their 10 s before it was called slow.
It had measured 102 pieces a second at the start, against 690 to 3,890 in four runs that held. Two of those were new tries of the same source. We did not trace why its calls went unhedged.
