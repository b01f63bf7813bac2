# All the testers' cases, run on 0.3.1

Independent tests (model-run) left a script for each bug that they found. The scripts are not part of the project. We ran 347 of them at `8166528e`, twelve at a time, on a crowded machine.
That is all the cases of the bugs that were known when work on 0.3.1 began, and some later ones. We left out `default_deadline_cuts_healthy_reply`, which takes over half an hour.

| Verdict | Scripts |
| --- | --- |
| The promise holds | 313, of which 7 are mended copies |
| A regression from 0.3.0 | 1 |
| A [known issue](../README.md#known-issues) | 7 |
| The script is stale, or lacked something on this machine | 26, each of which holds once that is mended |

## The regression

In `old_disk_from_before_restore`, one of three members comes back with its disk from before a restore, and then another member restarts. The store stays down, though two disks are good. Its status asks the operator to move the old folder away.
The case holds at `5d41ffb5` (0.3.0), where the old disk catches up. It fails at `65f49ecb`, `94415127` and `8166528e`, in one run each.

The cause is [the fix that stopped the gate from choosing between two stores](bugs/the-store-picked-a-winner.md), whose wrong choices destroyed live data. We kept that fix, and tried no other.
Letting two of three disks start would end this outage, but would also start two old disks against the live one. It was [fixed later](bugs/a-disk-from-before-a-restore-stayed-out.md), in another way.

## Known issues

| Script | Issue |
| --- | --- |
| `upgrade_fails_running_job_with_tools`, `rolling_upgrade_keeps_jobs` | A job with tools that 0.3.0 had begun fails with 410. Without the tools, the second script holds |
| `older_release_in_mongo` | 0.2.0 gives a second answer over an upgraded store |
| `second_upgrade_refuses_latest_secret`, `upgrade_keeps_stolen_admin_key` | Where two admin keys from 0.2.1 meet, the latest is refused too |
| `tunnel_opens_keyless_up_to_strangers` | A stranger can chat. He also reads and deletes a file, because [the script gives him its id](bugs/keyless-cluster-open-to-other-sites.md) |
| `burst_makes_deadlines_late` | A front that is short of CPU misses deadlines, here by up to 1.5 s |

The burst of 12,000 streams fills even a core that the front has to itself. With one, it was late in two of three runs, and under 0.3.0 in one of two, by up to 0.4 s for both.

## Stale scripts

Each mended copy ran once, and held. The first four rows' copies were among the 347. The others ran at `41530fb3`.

| Script | Why it failed | Its copy |
| --- | --- | --- |
| `lost_delete_goes_unseen` | The steward's module has moved | Finds the process by its new name |
| `restore_with_old_secret_lets_thief_earn` | An import has moved | Has the new import |
| `retried_batch_runs_twice` | Listing batches needs a key | Makes one |
| `long_string_too_intricate` | The opening quote is no longer forced | Has the model write it |
| Five of `deepseek_*`, `schema_formats`, `thinking_mentions_call_mark`, `a_slow_restore`, `one_bit_loses_receipts`, `other_cluster_drops_receipts` | An import has moved | Has the new names |
| `backup_of_half_restore` | A restore now fills a draft | Times its interruption by the draft's WAL. The backup is refused |
| `honoured_tickets_end_in_a_bar` | Receipts are in a folder | Looks there |
| `missing_slice_alarm_sticks` | It takes "slice" in `Server-Timing` for the alarm | Reads the comment before that one |
| `continued_thought_loses_space` | `logprobs` lists no thinking | Checks its set-up by the count of tokens |
| `tool_choice_none_leaks_call`, `pattern_long_escape_ignored`, `record_schema_dead_end` | The model writes what is forbidden, which gets [422](../docs/tools.md#values-are-never-changed) | Accepts that error. Under 0.3.0, the first got three replies |
| `one_tool_frees_all_tools` | A required call is no longer forced | Has the model write whole calls. One with the required key must pass, and one without must get 422 |
| `proxy_cut_stream_looks_whole` | nginx found no group `nobody`, under 0.3.0 too | Names a group, and asks for HTTP/1.0, which this nginx no longer speaks by default |
| `second_import_guts_first` | The cases' network reaches no hub | Imports a local checkpoint |
| `lowest_click_breaks_worker`, `mongod_7_crash_loops` | They need a registry, and MongoDB 7 | None. They hold unchanged with those |

### A second reading of the copies

An independent review (model-run) read each copy against its original. These ask for less, and the rest are as strict.

| Copy | What it no longer shows |
| --- | --- |
| `tool_choice_none_leaks_call` | It holds if all three requests get 422. So no call leaks, but the original also wanted a message, as OpenAI gives |
| `record_schema_dead_end` | It holds if both replies get 422 where they got 400. The original wanted them to end as valid JSON |
| `long_string_too_intricate` | It asks for a completion, not a chat. The string, its schema and its 3,600 tokens are the same |
| `second_import_guts_first` | The two imports share no download. The bug was in the folder that they write |

`one_tool_frees_all_tools` is as strict. The bug would let the call without its key pass, and a refusal of every call fails the other half.
`pattern_long_escape_ignored` already allowed a refusal, and the emoji still may not pass.

## A later run

We ran the cases again at `36abe5c9`, in the same way. With the mended copies there were 373. Every case that held at `8166528e` held again, one of them only when it was rerun.

| Verdict | Scripts |
| --- | --- |
| The promise holds | 340, of which 30 are mended copies |
| A [known issue](../README.md#known-issues) | 5, which are those above without the first row |
| The script is stale, and its copy holds | 25 |
| The script lacked a registry or MongoDB 7, and we did not run it with them | 2 |
| The set-up failed by chance | 1 |

- `old_disk_from_before_restore` and `rolling_upgrade_keeps_jobs` now hold.
- `upgrade_fails_running_job_with_tools` is now stale. It expects the old stream to be refused, but the job goes on. Its copy asks for the old release's very events.
- The copy of `upgrade_keeps_stolen_admin_key` asks for less than its original: it allows a rotation before a key must work.
- `second_offence_gets_first_bar` needs its liar to be given another dispatcher. That failed in two runs of five, and the other three held. The second bar had the right length in all five.

We also ran 59 scripts that tests of this release's fixes had left, and 56 held. Two fail in their set-up, because their job gets the known 410 after an upgrade. Their copies are among the 340.
The third, `chat_cuts_line_after_ctrl_z`, showed [a bug that we had counted as fixed](bugs/a-pasted-line-was-cut.md), in three runs of three. It holds at `f9974354`, which has the new fix.

The replacement for `tunnel_opens_keyless_up_to_strangers` was not among the scripts, so we wrote one. Its stranger is given no id. He asks for the lists and the public routes, and tries to read and delete whatever they name.
It holds at `36abe5c9` and `f9974354`, where he can only chat. Under 0.3.0 he lists, reads and deletes. An independent review (model-run) [read and ran it](changed-tests.md#the-last-changes-of-031).
