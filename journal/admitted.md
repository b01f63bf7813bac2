# What 0.3.0 admitted, and what became of it

Two independent readings (model-run) listed the bugs that the manual and the journal of 0.3.0 mentioned as limits, and its weakened tests.
A third (model-run) held each against 0.3.1, mostly by reading its tests. An item that both had is here once. † marks an open one without a test.

## Fixed

| In 0.3.0 | Test |
| --- | --- |
| A schema renamed or dropped keys, and respelled an enum's value | `test_no_key_or_word_is_added_dropped_or_replaced`, `test_no_shape_is_forced_on_a_value` |
| An answer after prose or a fence, or a call in another format, was replaced unseen | `test_a_reply_has_only_the_models_own_tokens_and_meets_its_schemas`, `test_a_required_call_does_not_replace_what_the_model_would_have_said` |
| A quoted call became other text. It is now an error | `test_a_call_that_may_not_be_made_is_an_error_and_is_not_replaced` |
| A cut reply showed tokens that its schema forbids | `test_a_reply_that_is_cut_shows_nothing_that_breaks_its_schema` |
| One token could cost 256 passes | None, since [looking ahead is gone](only-the-models-tokens.md) |
| A valid multiple of 9.99 was refused under `anyOf` | `test_long_steps.py` |
| An order that no folder had was confirmed, and a restore undid it | `test_an_order_outlasts_a_restore_although_every_steward_was_down` |
| A restore revived deleted files and cancelled jobs | `test_a_deleted_file_stays_deleted`, `test_a_cancelled_job_stays_cancelled_after_a_restore` |
| A restore gave a moved identity back to its old secret | `test_a_moved_id_stays_with_its_key` |
| The store that a restore by 0.2.1 had replaced could serve again | `test_a_restore_that_a_folder_served_before_trials_were_declared_is_real` |
| The order of an upgrade could keep a replaced admin key | `test_a_key_from_between_two_rotations_stays_replaced` |
| One wrong clock ended jobs | `test_one_coordinators_clock_ends_hides_and_replaces_no_job` |
| Anybody could list a keyless cluster's files | `test_without_a_key_nothing_is_listed` |
| Some cuts left new devices without slices | `test_a_new_device_gets_a_slice_beyond_a_cut` |
| All copied one machine's faulty check keys | `test_two_coordinators_outvote_a_faulty_one_and_name_it` |
| MongoDB 7 was taken behind `store_uri` | `test_an_old_mongodb_is_refused` |
| Coordinators could name different slice stores | `test_coordinators_that_differ_in_their_store_are_named_and_take_no_new_version` |
| A worker and the operator's list disagreed on whether it was needed | `tests/dispatch/test_need.py` |
| A `--memory-only` worker that restarted at rest never claimed | `test_restarted_at_rest_it_downloads_what_its_receipts_need` |
| A killed front lost the use that it had counted but not stored | `test_the_use_that_a_killed_front_left_is_added_once_by_its_next_process` |
| An import ignored settings. Older imports must be made again, as the changelog says | `test_import_settings.py` |
| The bench called unreadable credit lost | `test_credit_is_unchecked_and_not_lost_if_the_ledger_breaks_off` |
| The bench showed a wrongly measured time as 0 | `test_slow_calls_change_no_way_to_the_devices_whenever_they_come` |
| The chat page's Stop missed a job whose acceptance was lost | `test_stop_ends_a_job_whose_acceptance_was_lost` |
| No fault run of the suite had compact proofs | The case `compact` of `test_local.py`, and `test_ring.py` |
| Checked work was unpaid if its device lost power as its dispatcher died, or after a plain rotation | `tests/dispatch/test_credit_log.py` |
| A receipt without a result was unpaid once its slices had retired | `tests/worker/test_retired_receipts.py` |
| A lone coordinator's clock ended jobs, if it was far ahead after a reboot | `test_no_number_of_sweeps_makes_a_clocks_jump_count_against_a_job` |
| A reply's tokens counted only at its end | `test_tokens_are_in_an_accounts_use_before_their_reply_ends` |
| A batch's unsaved lines were charged again after a lost front | `test_a_batch_costs_no_more_for_a_lost_front` |

## Open

[The README](../README.md#known-issues) has these and every other open bug.

| Bug | Test in `tests/open/` |
| --- | --- |
| 0.2.0 can serve an upgraded store in MongoDB, and answer an id again | `test_store.py` |
| Work that no dispatcher has saved is unpaid if its device loses power as its dispatcher dies, or after a plain rotation | `test_unsettled_work.py` |
| A receipt without a result is unpaid if no coordinator had room for its retired slices | `test_unsettled_work.py` |
| A lone coordinator's clock can end jobs, if it is a little ahead after a reboot | `test_jobs.py` |
| A killed front forgets the tokens since its last checkpoints | `test_ids.py` |
| A [starved front](starved-fronts.md) misses deadlines in a herd | `test_bursts.py` |
| Strangers can chat through a plain tunnel to a keyless `shoal up` | † They look like local callers, and programs rely on needing no key |
| `churn` has gaps, and `cold-crawlers` and `double-outage` miss their limits, [on some seeds](expected-demand.md#luck-and-what-is-still-missed) | `test_judge_and_simulator.py`, for the first two. The third meets its limit on its file's seed |
| A batch lengthens chats' gaps on a small fleet | `test_fleet.py` |

## Given up too early

A later reading (model-run) found a fix left to try for each of these. Those that are still open have tests in `tests/open/test_charges.py`.

| Bug | Now |
| --- | --- |
| An upgrade charged open requests twice | [Fixed](bugs/an-upgrade-charged-open-requests-twice.md), but for the row below |
| An old import kept wrong weights | [Fixed](bugs/an-old-import-kept-wrong-weights.md) |
| A job ran after its 503 | [It is withdrawn](bugs/a-job-ran-after-its-503.md). Open if every front that knows of it is lost or stays cut off |
| A paused 0.2.0 could answer in the fence's gap | [Fixed where MongoDB has a password](bugs/a-cut-off-release-could-log-in.md) |
| Use was free beyond a full page, or two days late | [Full pages pass requests on](bugs/use-beyond-a-full-page-was-free.md). Open for late use |
| Calls go unpaid after a lost disk and a new secret | Open. [Anchors in the ledger were too large](bugs/anchors-on-one-disk.md) |
| An answer whose only disk is away gets 410 once its version has retired | Open. [Keeping the version was tried](bugs/unsaved-answer-on-one-disk.md#keeping-the-version) |

## No fix is possible

| Case | Why |
| --- | --- |
| A restore or forced start forgets later ids and credit. Putting back every folder with the store revives old keys | Nothing that is left differs from a history in which those never happened |
| Both copies of an id's key go wrong alike, or MongoDB removes its document with both index entries, or confirms an insert that it never made | The store is then [the very one](keys-kept-twice.md#what-is-left) in which that id was never used. Any number of copies has such a case |
| After `shoal store stop-waiting`, or once both copies of an act are gone, a deleted file is served or a revoked key can be reinstated | Take two histories that differ only in that act, confirmed while the survivor was cut off. Its disk is the same in both, so any rule treats them alike: it serves a deleted file, or loses a good one. So it [withholds both](the-wait-for-folders.md) while a copy may still return, and only the operator can say that none will |
| A ban comes late where no folder that has it can be reached: beyond a cut, or during the wait after a restore | By the same two histories, any device may be the banned one. So a coordinator can only serve it, or serve no chat at all, and chats must outlast a cut. [It gets only checked work, and only while chats run](the-wait-for-folders.md#bans) |
| The last tokens of a reply that never finishes are free, if its coordinator is lost with its disk before their count has left it | Take two histories. In one, a front writes a token to its client, and its machine is then lost. In the other it is lost just before. No message has left it in between, so all that remains is the same in both, and any rule charges them alike: too little in the first, or too much in the second. A token that first waited for another machine's word would leave the same two histories, now with the count sent in both, and would stop running chats in a cut. So the count [leaves right after the token](copies-of-readings.md), and no token waits. A front that reaches neither the store nor another coordinator has one disk for as long as that lasts |
| A plain request can pay twice, if a release before 0.4 charged it and was stopped before it bound its id | Its retry finds the same store as a new request does. All else that such a release left open [counts as paid](bugs/an-upgrade-charged-open-requests-twice.md) |
| An id may be bound after its 503 | A write that timed out may still land, and the deadline forbids waiting to learn that |
| An error is late behind a flood of handshakes | Its deadline can't be read before its own handshake |
| A string of Qwen3-Coder with `</parameter>` before another tag is read as two | Two values have the very same text |
| An id of 0.1.0 whose model was named in hex digits gets 409 | Its record [equals that of an id](bugs/old-ids-read-otherwise.md#the-first-two-releases) for which 409 is the right answer |
| 0.2.0 bound an id that it refused, or ended volunteers' keys and set new terms unseen | That release did it, and left no word of it. It no longer runs beside this one. The changelog has a step for each |
| A keyless 0.2.0, paused and cut off during an upgrade in a MongoDB without passwords, comes back between two commands | Only a view fails its reads, a view needs a free name, and a free name takes any insert. [The one swap with no gap](one-release-at-a-time.md#two-commands) has it answer wrongly for good. There is no login [to replace](bugs/a-cut-off-release-could-log-in.md). The upgrade refuses while it is connected |
| In an upgraded folder, releases before 0.4 say only "Is a directory" | They print the folder's name and the system's text, and neither is ours. A file in `owner.lock` has the sentence as its name |
| A tab counts its data cap for each coordinator's address | Browsers keep origins' storage apart |
| Volunteers can recover prompts, and a join page's server can read its key | Experts compute on rows in the clear. The server supplies the script that exports the key |
| A model's own invalid answer gets 422 | Any other reply would not be the model's. `test_kept_values.py` wants no valid one refused |

## Failures that nobody traced

Their records are gone, and this reading repeated none: it had three crowded cores, and the check needs six quiet ones. A later pass explains no earlier failure, so all stay open. †

| Failure | What is known since |
| --- | --- |
| Four runs with the multi-token module, and two with colluders, on crowded cores | [Seeds 12201, 12221, 12202 and 12402 passed](last-checks-of-0.3.0.md) |
| Late or unexplained errors on seeds 10501, 10631 and 10911, and in two `nodes` runs | Herds on seeds 12211 to 12213 passed, on eight cores |
| [Slow chats after a rollout](slow-after-a-rollout.md), in the suite's run with compact proofs | Probation could cause part of it, but did not in three more runs |
| Slow recoveries on seeds 9204 and 9411; a benchmark that did not end | Nothing |
| A primary that took no connection for 160 s | Only [its workaround](bugs/a-primary-took-no-new-connection.md) |
| Credit of 564 in place of 376 after a restore; a failed fetch among 3,000 jobs | Nothing |
| The front's soak and the leader's benchmark miss their limits on pauses | Nothing |
| A false 429 and a false 503 that were mended by reading | Nothing |
| In 0.4.0, on seed 9301 with carriers' faults: no dispatcher gave the check's creditor any work. In a second run of 45 s, a new version completed no reply | The machine's load was 85, and dispatchers logged that they were starved. The first [came back on two cores](last-checks-of-0.4.0.md#three-earlier-failures), where the devices never finished starting |
| In 0.4.0, on five crowded cores: five late batches on seed 9201, and two 503s for a revoked key on seed 9502 | Both runs' coordinators were starved of CPU. Both seeds [passed on eight cores](last-checks-of-0.4.0.md#three-earlier-failures). On too few, the batches were late again, behind chats, and keys took 4 s at a starved front |
| The store's CPU beside a limping coordinator; leaks in a failover | A later soak without faults found and mended [one leak](bugs/retired-keys-stayed-in-memory.md) |
| [Seed 12852 on crowded cores](records-of-0.3.1.md); [a bystander that waited 5.7 s](bugs/cached-scores-stall-engine.md) | Seeds 12861 to 12863 passed, on ten cores |
| The suite's black-box checks fail on starved cores | The judge now knows [that its devices leave](bugs/the-check-forgot-that-its-devices-left.md) |

One was traced: [starved parsers were taken for frozen](bugs/starved-parsers-were-taken-for-frozen.md).

## Tests that were turned round or loosened

| Test | Now |
| --- | --- |
| A ban that a restore undoes; a quoted call; the bench's time | They want the right outcome, and pass |
| A loss of power; a plain rotation | They want the right outcome. They pass for checked work, and are expected to fail for the rest |
| An answer on one disk; a name of hex digits | They still want 410 and 409, since no fix is possible |
| Keys that 0.2.0 ended unseen; an id that it refused | Deleted with rolling upgrades from that release |
| A herd's deadline, from 0.5 to 2 s | It is 0.5 s again |
| Even placement, on 18 seeds | It wants 0.2.1's 447 of 600 seeds, and gets 457 |
| A token's hold, from 0.4 to 2 s; a burst's slowdown, from a quarter to double | **Not put back.** [The longer buffer](release-buffer.md#one-steady-pace) and [the one budget](one-budget.md) were chosen, and no promise has the old figures |
| The handshakes' share | **Not put back,** since its mechanism is gone. `test_shedding.py` tests its successor |
| A cut-off leader | Still tested in parts |
| A declined call can be paid | It stays. The promise is that right work is paid once |
| The judge frees the id of a stream that had no event | It stays, since an id is bound only before its first event |
| The judge excuses all that was open beside a lost sibling front, and a job's `version_gone` by any fault | [Tightened](bugs/the-judge-excused-too-much.md) |
| The jobs' run has one seed; the module's accuracy limit was widened; the separate rig's judge was mended | Unchanged, and still without a second reader |
| The last reviewers' own changes, and the dying founder | [They have been read](changed-tests.md) |

## Never checked

No cryptographer has read compact proofs, and the GPU trunk has not run on a card. The whole model has not run since its mends.
No recorded fault run of the suite has jobs' deletes, restores or a downgrade.
