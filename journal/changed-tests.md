# Tests that were changed for 0.2.1, 0.3.0 and 0.3.1

A fault test that is itself wrong is replaced with one as strict, and someone who did not write the change checks it.
An independent review (model-run) read each test and check that lost or changed lines from `bd04b3a` to `111b93d`, and the last edits before those.
Where a row says *broken*, it also broke the product and saw the test fail. [Earlier changes](independent-check.md#tests-that-were-changed) have their own table.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_tools`: small numbers, and two of markup | They demanded guesses from the prompt's words, which refused valid replies | Yes, for the new rule (broken). The bound of 0.001 and `1e-5` are back. A call in a one-word tag now passes as content |
| `test_tools`: `answer_if_allowed` | Goes through the sampler, since tokens can be taken back | **It was not.** The grammar's ban on a call's marks could go unnoticed. That has its own test now (broken) |
| `test_tools`: a pushed call | Bounds each gap | Stricter |
| `test_silent_line` | No longer sleeps for 8 s | **It was not.** A front could fall silent after its first note. Ten notes are now wanted, by ticks (broken) |
| The front's rig | A second front only confirms a bequest, since its write raced with deletes; the map has revisions | **It was not.** No test saw a front that never inherits. The tests of heirs now use the front's own handler (broken) |
| `test_memory` | No longer takes the engine's own count of tails | Stricter (broken) |
| `test_door`: a cold start | Reads the window after it has shrunk, in virtual time | Yes. Passes are still counted early (broken) |
| `test_strongbox` | Allows the logbook's files, and deletes them as a loss of power does | Yes (broken) |
| `test_service`, `test_weights`, `test_schemas`, `test_slow_devices` | Want `-P`; more cases; milliseconds again | Stricter (`test_service` broken) |
| A restore after a publish | It wanted any version served that was on all disks, also one that was never published | Yes, for a folder that saw the publish (broken). From another, the operator publishes again |
| `tests/open/` | Tests of fixed bugs moved, with the same or more assertions. Two restores and an unseen setback stay, and a kill became a loss of power | Yes |
| `broken_guards.py`, `test_audit_notices` | A stand-in raised `TypeError`, which now fails the test | Stricter |
| `test_api`, `test_guards`, `test_up_folder` | Follow relative links; wait for the origin's ports; stop what they began | Yes |
| `test_local` runs alone, and coordinators have sessions | Other tests took its cores | Yes. Its seed, load and limits are the same |
| The recorder's timers | Leave out its own stalls, as the judge did | Yes. Their lengths are the same |
| Droughts; a late publish | Go by the clock; always happens | Yes |
| The check's devices send claims whole | The tap reads whole claims | As before. Only the worker's and the page's tests cover parts |
| Doctors | `?` can begin a real reply, and a run may lack a prying sample | Yes, but none reached another account's chat during a fault. `test_true_errors` does now (broken) |
| `test_web` | Passed over the new `greed: ends` | It names all broken checks again |
| Excuses | An error needs a cause, and a slow front does not excuse itself | Stricter |
| The herd's deadline | Raised from 12 to 30 s after two runs had failed | **No, and the test was not wrong.** It is 12 s again. The late handshakes are [partly open](bugs/late-behind-a-herds-handshakes.md) |

## New tests that had not been seen to fail

With their fixes undone, these failed: the spare port, both silent origins, the page's warning, a claim in parts, a renamed coordinator's rotation,
a foreign certificate, and credit that a stop could not store. Three more breaks went unnoticed, and now fail a test:

- A tab that sends all parts without waiting.
- A dispatcher that never keeps its unstored credit.
- A front without its short switch interval, on busy cores.

## Chance

Seventy-seven cases of new tests that use real time ran five times on two crowded cores, and those that start `mongod` at least once. Three were changed after reading, though none had failed:

| Test | Risk | Mend |
| --- | --- | --- |
| A member that meets a bad block | Its one read could fail before it met the block | The member answers its status first. A read of another record is no probe: opening the table meets the block |
| The versions that a front needs | The reply can arrive before its handler ends | It waits for that |
| A `store serve` that is killed at each step | It took 230 s on crowded cores, and each step may take 400 s, but pytest ends a test at 600 s | pytest gives it 1,800 s |

## Later changes

A second independent review (model-run) read those from `111b93d` to `b48a2bb`, which include the first one's own.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| The carrier's phones | They dial again on 503, since a starved dispatcher outlasted the relay's 5 s | **It was not.** A relay that refused 30% of dials passed. Now a 503 in the first 2.5 s fails it (broken). Later ones pass, as from a dispatcher that stalls for 6 s |
| The same, and `test_rebinding` | Wait until the dispatcher listens | Yes |
| `test_mark`: a drill | Its store has an address of its own. At the live one, one case made the same calls as a real restore | **Not quite.** The other two cases were right, and run at both addresses again |
| `open/test_restores` | One test moved. The drill in a live folder has another address, and the others beat meanwhile | The first is stricter. The second asks for less, since the old one could not be told from a real restore: [the cost](bugs/what-a-restore-still-gets-wrong.md) |
| `open/test_unseen_setbacks` | Became a case of `test_tally` | Stricter: it wants the refusal by name |
| `test_herds`: a port that is behind | 17 steps wait in place of one, since one handshake is no crowd | Yes, for the new rule. Its other side has a test |
| `test_keys`: a scored prompt | The scripted engine said `Started` twice, which now means a move | Yes. The assertions are the same |
| `test_schemas`: a push | One row wanted 5 padded to 50 for a minimum of 10, which is a wrong answer | Yes. The row keeps its push with `multipleOf`, and `test_doubts` wanted 10 until that fix was undone |
| `test_slow_readers`; the killed `store serve` | Wait for the handler's end; 1,800 s from pytest | Yes. A version that is never let go fails, and each step keeps its limit |
| `test_streams`, `test_service`, `test_tunnel`, `test_renewal`, `test_restores`, `test_tools`, `test_web`, the page's claim | More routes, fields, cases or assertions, and shared helpers | The same or stricter |
| `open/test_handshake_herd`, `open/test_lone_answers` | The fixed cases moved to passing tests. What is left of each bug took their places | Yes |

Fifty-five cases in or beside the new tests ran five times on two crowded cores, and none failed. One test was changed after reading:
after a forced start, a new client's first call had only the store's 7 s to connect. It now waits as the other calls do.

## A third reading

A third independent review (model-run) read these two, and held the tests against what the round's fixes were asked to show.

| Test | Question | Verdict |
| --- | --- | --- |
| `formats.json` | `fd5caab` changed the store's digest for 0.2.1, before that was shipped | Harmless. The new field, `beats_between`, has a default and is only in `last-mark`, which 0.2.0 and earlier never wrote. Each side of that commit reads the other's, and the store's own mark has the same bytes |
| The two tests of drills that `e9bcd21` added to `test_restores` | Do they fail with its source undone? | Yes: the coordinator that joined after a restore, and both cases that are drills. The three cases that are real restores pass, since the old code took every such restore for real |

It added these tests, and made one stricter. Nobody else has read the added ones yet.

| Test | What was missing | Seen to fail |
| --- | --- | --- |
| `test_resume`: backups, and folders of `fd5caab` | No test restored an earlier release's backup. Each release made its own, with one coordinator and with three | When a restore leaves out the ids, or the answers |
| `test_resume`: ids and answers | **It was too lax.** With 0.2.0's id lost, the retry bound it anew and computed the same reply. Other content is now sent first, and the reply must be a stored one | The same |
| `test_killed_commands` | `rebind` and `reinstate --all` were killed at no step | When `rebind` bans last, and when `reinstate` takes two writes for a key |
| `test_lost_messages` | No simulation lost or delayed each message in turn. This one does so only between the market and dispatchers | When a new link's report lacks devices, when a lost link's devices are kept, and when a grant is not sent again |

A fourth independent review (model-run) read the change to `test_resume`, and found it stricter. Every earlier assertion is still made at every front. The refusal of other content now comes
before the retry, which could bind a lost id anew, and each front must count a replay. The fixtures' answers can't expire under it, since that takes a day of the cluster's own running.
It no longer sends other content after the retry, which says nothing about an old folder.

## After that review: crowds and the front's disk

| Test | Change, and why |
| --- | --- |
| `test_herds`: a crowd now and then; `open/test_steady_crowds` | They stood in for a count of crowded turns, which is gone. One test now sends real crowds through the port in every step, and one wants the exact number of steps for each share of crowded time |
| `test_strangers`: a few handshakes are no crowd | It wants no crowded time, in place of no crowded turns |
| `test_request_ids`: ids that wait to be freed | They await the write, which is now a thread's, and give it the tests' patience in place of 50 ms. The assertions are the same |
| `test_operations`: a secret from an old copy of the site | It wanted a rotation in that copy to be accepted, which loses ids. It now wants that refused too |
| `test_upgrades`: an id's lowest revision; `test_logprobs`: a chat's tokens | They want revision 3 in place of 2 for a schema or tools, since those replies changed again |
| `test_revisions`; `test_doubts`: odd numbers | No id of revision 2 with a grammar is computed again, since all those replies changed. The drawn numbers gained a check of moves |

Independent tests of those fixes (model-run) read these. They found `test_operations` stricter, and `test_request_ids` slightly laxer for its longer wait.
The drawn numbers had become fewer and quicker to end, so the earlier 40 cases are back beside the new ones. The rest are as strict.

## Tests that follow the front's inner names

An independent test of the front (model-run) found these as strict. No assertion has changed.

| Test | Change |
| --- | --- |
| `test_no_heir_gets_the_head_of_an_answer_unless_all_its_parts_are_safe`, and `test_lone_answers` | `Answers` takes a list of heirs in place of one call |
| `test_request_ids`: `refuse_as_the_store_goes` | It fails `_void`, which no longer calls `_swap` |

## Tests of restores and forced starts

An independent test of the store (model-run) found the first four as strict or stricter. But `dying_serve` now kills after each batch and not each record, and `test_histories` keeps more pauses than the product does.

| Test | Change |
| --- | --- |
| `test_a_restore_whose_store_goes_back_at_any_step_ends_whole_or_is_not_served` | Stricter: it excuses no step, and has one more length of loss |
| `test_two_names_of_a_forced_start`, which was expected to fail | It scripted a member's inner calls. `test_forced_starts` now asks the same of real members |
| `test_histories` | Its model took beats from before a restore for service meanwhile, as the code did. It now counts later ones, and its examples of drills have the others serve after the restore |
| The two of `test_orders_and_restores`, which were expected to fail | They pass in `tests/store/test_orders.py`, where the first now has running stewards, as the fix waits for those. Its old case, with none, is still expected to fail. A later independent test (model-run) found them as strict, though they would pass if an order had no patience by default |
| `test_a_serve_that_is_killed_after_each_of_its_steps_founds_the_store_and_loses_nothing` | `dying_serve` follows the calls by which a move now writes and ends. The steps that it demands are the same |
| The black-box check's `retry: during`, `after`, `other content` and `no false conflict` | A stream that ended with an error after 2 s or more, with no text and no word of a line, no longer holds later attempts to its content and version, since [its id may be free](bugs/a-late-refusal-left-an-id-bound.md). `tests/checks/test_freed_ids.py` shows that every other one does |
| `test_an_id_is_bound_under_the_lowest_revision_that_gives_its_answer` | That is now [at least 2](bugs/an-id-was-freed-behind-an-older-front.md) while no older front serves. It demands 0 beside one |
| Tests that play an earlier release in `test_revisions`, `test_upgrades` and `test_lone_answers`; `test_overlapping_attempts`; the rig's `seal` | The first also turn that floor off, and the others bind under it. They assert the same |
| `test_cut_off` | Its scripted engines also say which version they can't reach, as real ones [now do](bugs/a-rollout-stranded-working-fronts.md). It has two more cases |
| `test_a_version_that_a_front_needs_is_busy` | Its stand-in for the hub has the new `reached`. It asks the same |
| `test_there_are_never_two_leaders_nor_two_under_one_epoch` | It runs as before, and also with leaders that name heirs |
| `test_a_lost_secret_is_replaced_from_an_old_copy_but_not_one_that_is_in_use` | It demanded [the bug](bugs/silence-let-a-stray-secret-in.md): that a stray secret gets in after 11 s. Two tests in `test_lineage` demand that it never does by itself, and all the rest after a forced start. An independent test (model-run) found them stricter but for one lost case, the first secret after a silence, which is back |

## The recorded formats

`formats.json` has had its digests of 0.2.1's store and requests recorded again, for new fields of `last-mark`, the mark and a binding. Each has a default, and earlier releases' digests are untouched.
An independent test of the operator's tools (model-run) objected that two builds then share a number. The number stayed, since 0.2.1 is one release and was not finished.
Folders of its first build, `fd5caab`, open in `test_resume`, and rolling upgrades from it and back gave no second answer.
The cluster's digest was recorded again too, for a heartbeat's `reaches` and a seat's `heir`. Both have defaults, and a peer of `fd5caab` took over the lead as an heir.

## A last reading

An independent review (model-run) read each test and check that lost or changed lines from `fd5caab` to `28df3b4`.

| Test | As strict? |
| --- | --- |
| The black-box check's retries, at `38e68f1` | **Laxer than it need be.** Beside an untaken stream it passed another seed, other content or another version after a reply had shown text, and a 409 after the answer. Four made-up records showed that |
| An id's lowest revision, and the id that an older front could run | Yes (broken in four ways). The second stands in for the look at other fronts, which the first makes for real |
| Tests that play an earlier release | Yes, but at `0bc0827` the one of a body that is now read otherwise kept the floor, so its old id had a revision that no such release writes |
| `test_election`, `test_heartbeat` | Yes. Without heirs the draws are the same |
| `test_doubts`: odd numbers | Stricter. The 40 earlier cases have their own draws, and now also move |
| `test_doubts`: a listed number beside a bound | `338be0a` dropped five cases with the undone rule. Two fail without it, and one of those is in `tests/open/`. **The other three still pass, and need not have gone** |
| `test_reports`: the idle device | Slightly laxer: it passes over a call, where that raised. The new test needs it, and no assertion has changed |
| `test_silent_member`, two drills, a crowd in every step | Yes. They left `tests/open/`, and ask for the same or more |
| `test_publishing`, `test_supervisor`, `test_strangers`, the engine's `test_doubts`, the store's fakes and members | The same or stricter |

That review wrote the stricter judge, the old id's revision and the three cases, and they were taken as it wrote them.

## The check's rule for a front's own line

`8bad156` gave the 429 "More requests have come at once" [a rule of its own](bugs/a-silent-store-was-blamed-on-a-crowd.md) in `checks/judge_errors.py`. An independent review (model-run) read it, and tried it on three coordinators and on records of the check.

| Question | Verdict at `8bad156` |
| --- | --- |
| Was the old rule wrong? | Yes. With a sound store and a crowd of connections, 4 of 8 requests of 0.5 s got that 429. With a frozen store and 30 requests waiting for it, all 8 of 0.5 or 1 s did. The old rule knew neither cause, and failed a run of the mended front |
| Is the new one as strict? | In part. It rightly drops droughts, limps and the start. **But it excuses the 429 by a hit store alone, which was not seen to cause it:** without the 30, all 8 requests got 504. In the record of CI's run, a made-up 429 loses its excuse at 297 attempts and gains one at 121, of which 92 had no burst at their front |
| Can it fail a right system where the old one did not? | Hardly. In three runs of the two tests, the only deadlines of up to 3 s that lost their excuse were those at the last freeze, where no burst comes |

All eight such errors in six records came while the greedy account was at that very front. A rule that asks for that beside the hit store passes all eight, and the check now has that rule, as the review gave it.

## 0.3.0: secrets, the store, credit, proxies and the front

An independent review (model-run) read each test and check of these parts that lost or changed lines since `8a0946a`.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_up_folder`: three of damaged secrets | They asked for the vote. Two now ask for a refusal that changes no file | Stricter. `rotate` gets all 12 inputs, where it had one |
| `test_restores`: five of the guess at a trial; `test_mark`; `test_histories` | A trial is now declared | Yes, for declared trials. **Not for a folder of 0.2.1 that served a restore elsewhere.** If it meets the old store before it has served under 0.3.0, it refuses that for itself alone |
| `test_backup` | Only a trial needs an empty store | Yes. `test_replacing` shows that a real restore keeps the old store. It lacked another cluster's backup, which replaced the live store before it was refused. That has a fix and a test now |
| `test_minting` | A right claim of a declined call is paid | Yes, for the new rule. It wants the exact balance after four claims |
| The check `credit: declined`, and its doctor | The same reason. These claims now count under `at most once`, `all work` and `final` | Yes. It held for 167 claims in one run with `--faults=nodes`, and noticed the first and the last being doctored. That run shared four cores, and broke `ends: true errors` twice |
| `test_strongbox` | Looks in the new folders, and loses all that was not synced. No cluster evicts another's receipts | Stricter (broken) |
| `test_shelf` | No longer counts another cluster's receipts in memory | Yes. `test_strongbox` finds them on the disk (broken) |
| `tests/open/`: a loss of power, and a plain rotation | They failed as expected, and now assert the documented limits | They ask for less than before, since no witness of that work is left. The other open tests of these parts moved, and pass |
| `test_herds`, `test_silent_line` | Three wanted 429 for one request, and now set the herd's size to one. Two wanted a guess at who used up a deadline | Yes. The real size has its own tests (broken). One deadline grew from 0.5 to 2 s |
| `test_guards` | Keys are the default, and the test of forwarded requests was deleted | **It was not.** `shoal up` served strangers behind any proxy. The refusal and its test are back |
| `test_strangers`, `test_settings` | An unreadable hop is not the proxy; loopback needs keys | Stricter |
| The front's rig, `test_coordinators`, `test_deployment`, `test_shared_failures` | State the former default, or follow a new name | Yes |

## 0.3.0: requests, schemas and values

An independent review (model-run) read each test of these parts that lost or changed lines since `8a0946a`. It broke the product in ten ways, and a test failed each time.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_releases`, `test_revisions`, `test_upgrades`, `test_logprobs` | Tools and schemas are of revision 4 | Stricter: ids of revision 3 are tried too (broken) |
| `test_tools`: `OTHER_TAGS` | Its old form of calls is now refused | Yes. It still needs the fallback (broken) |
| `test_nested_parameters` | The template reads the nested variable | Yes |
| The fuzzer's valid bodies | They had values that are now refused | Slightly laxer: no nested template variable is mutated. The limits are the same |
| The model's `test_doubts`: numbers and addresses | They pinned guesses that were deleted | Yes, for the new rule. `test_facts` wants the model's value or an error (broken) |
| The model's `test_doubts`: digest, a cut, and ending soon | On calls and commas in place of numbers | Yes (broken) |
| The engine's `test_doubts`, `test_moved_doubts` | The same, under lies, drafts, moves and cuts | Yes (broken). There are fewer cases, since fewer kinds of token are held. Progress must now equal the wasted tokens |
| `test_tools` and `test_doubts`: a call's tags | A tag alone may be XML | **Laxer, as the product is.** After other text, a `<tool_call>` of an unknown tool is now content. Known tools are guarded as before (broken) |
| `test_schema_keywords`, `test_long_steps`, `allows` | Long steps are checked when a reply ends | Stricter: more steps must be exact |

The reviewer made three changes itself. Two templates, in `test_tools` and `test_heeded_values`, now show a tool, since one that shows none is refused.
A further reader found those as strict, and so is the engine's test of progress in `test_doubts`, whose picks now wait for their masks: no assertion changed. Nobody else has read the third.
The expected failures about quoted calls became a test of that [limit](../docs/tools.md#models-formats). Those replies are as they were.

In `test_facts`, `"never"` for an enum of `"no"` is now an error, since the word was begun. `"hardly"` takes its place as a word that is still forced.

**The dispatcher's kernels** (a model-run reading, not by their author). `test_twins.py` went with the Python twins. `test_kernels.py` is as strict on what the promises need:
that a pick goes once to a holder of its slice, and when a sum is used and judged. It is laxer on which holder is chosen and on the arithmetic of bookings, which touch only speed.
The broken guard `check` now believes a wrong sum in `take_back`, to the same effect.

## A tab's paced download

`test_a_download_slows_while_it_delays_the_calls` failed in one of four whole runs, and `8773f49` moved it to reserved cores. A second reader (model-run) logged the tab's round trips in 14 runs on crowded cores.
The test delayed each renewal by 100 ms from the second heartbeat on. But a delay is measured against the quickest round trip so far, and in two runs the first had taken 294 and 630 ms, since the tab was still starting.
The delayed ones were then the quickest that it had seen. In one of the two it never slowed down, and rightly. The other twelve began with 2 to 50 ms, and fetched 22 to 34 ranges.

So the product was not at fault, and the move was fair in that it changed no limit and hid no bug. But it only made a slow first round trip rarer.
The test now waits for one under 25 ms, and is back in the crowded lane. Its delay, sizes and assertion are the same.

## 0.3.0: late binding, one line, one budget and the chat page

An independent review (model-run) read the tests and checks that lost or changed lines since `8773f49`, but for those of values and replies.
It wrote the mends in bold rows itself, and nobody else has read those. No existing scenario changed.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| The check's `retry` rules | A stream that waited 2 s and had no event has not bound its id. The old rule would fail a right front | **Laxer than it need be.** Such a stream's seed was no longer compared. It is again (broken). Any event still holds later attempts as before |
| `test_herds`: a queue that moves | Its calls took 10 ms in place of 30 | **No, and the test was not wrong.** At 100 ms, 21 of 30 requests got `store_away` from a store that answered steadily. The front is mended, and the test has all three |
| `test_strangers`: a flood's share | It allowed 9 ms more | **Needlessly laxer.** The old bound is back. It held in eight runs of eight, and by 190 ms or more in three others |
| The simulation of random faults | Each play ended with a revocation, since four seeds no longer met a stale result | **Not quite.** That could free a chat or a slot that the faults had left stuck. The plays are as before, and one more has the revocation |
| `test_cadence`: a bounded delay | The buffer [now grows to 2 s](release-buffer.md#one-steady-pace), and most tokens in this test wait that long. The bound was 0.4 s | **Laxer, as the product is by decision.** The bound had followed the rule's own constant, and is a number again |
| `test_window`, now `test_budget`; `test_chains`; `test_old_versions` | The window is gone | Laxer, as the product is by decision. A burst of prompts could slow replies by a quarter, and now until they take twice their idle time. Several bounds are the rules' own constants |
| `test_herds`, `test_strangers`: crowded time and the handshakes' share | Deleted with their mechanisms | Laxer. Long turns have a new test, but nothing keeps a share of a full loop for handshakes, and [the check of herds](surges.md) has not passed |
| `test_strangers`: another address's handshake | It left `tests/open/` | Stricter |
| The market's version of another shape | It pinned one fall of ties | The old test was wrong: 0.2.1 itself is even on only 25 of the 30 seeds. This market is on 20, and the test wants 18 |
| Late refusals, overlapping attempts and freed ids | Nothing is undone now. `test_binding` wants no record at all | Stricter, but for one case: a write that lands after its 503 now binds the id |
| Tests of peers before 0.2.1 | Deleted with their code | Rightly, since a rolling upgrade begins at 0.2.1 |
| `open/test_cut_off_leaders` | Two tests of the parts replace it | For the parts. No test joins the soundings to the heartbeat |
| `open/test_layer_split` | It moved, and passes | The same assertion, but a floor at zero meets it. The sampling error remains |
| The dashboard's chat box, now `test_chat` | Each case has a successor | Yes |
| `test_policy`, `test_platoons`, `test_import_runs`, `test_guards`, `test_mark`, a tab's paced download, and stand-ins | A mended rate, more cases, new routes and new names | Yes |
| Earlier: the one scheduler, the wide trunk and rounded slices | New names. Unrounded slices keep their 2%, and the known answer of 0.2.1 is pinned | Yes |

## 0.3.0: kept values, compact proofs and split cells

An independent review (model-run) read the tests and checks that lost or changed lines from `a0445900` on, which include the last review's own mends.
It wrote the mends in bold rows itself, and nobody else has read those. Other verdicts are from reading alone.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| The engine's `test_doubts`: rows under lies, drafts, moves and short memory | A look ahead now runs to the answer's end, so the rows must end | **It was not.** Replies shrank from 48 or 70 tokens to 29. They now have four or six rows, which is all that fits their limits |
| `test_moved_doubts`: a reply that is cut anywhere | Its text is the same, but it has those rows | **It was not.** None of its 16 cuts of rows came after a token was taken back. A new test cuts there, and demands one |
| `test_moved_doubts`: a cut at a comma; `test_doubts`: a refusal | The look ahead is longer; a second number stands for noise | Yes. The first pins a [known issue](../README.md#known-issues) |
| The simulations' invariants | A standby has rows without jobs or sums, and answers for proofs that are away | **Laxer than it need be.** A freed row's entry excused the next row in its slot. It no longer does, and the plays of split cells pass |
| `test_signed_ids`: a coordinator that is away | It pinned the replaced rule for signing | Yes, for the new rule. The forced start is in `test_upgraded` |
| `test_local`, and the check's judges | New checks of jobs, sibling fronts and compact proofs | Yes. Seeds, lengths and limits are the same. But CI's runs have exact proofs, so only simulations there put the default under faults |
| The check's excuse for a lost front | It covers any request that was open at that coordinator | Laxer only in the new runs with siblings, where a client can't tell which front it had |
| The check's retries, a flood's share, `test_cadence`, the plays' revocation | The last review's mends | Stricter |
| `test_bottlenecks`: a busy dispatcher | It failed once with compact proofs, and now names the arithmetic that it had before | Yes. Nothing tests that verdict with compact proofs |
| `test_guards`: `/chat` and its script are public | Both are fixed files, and their chats go through guarded routes | Yes. The patterns match nothing else |
| `test_publishing`: a restart of the origin; `test_manners`; `test_compact_proofs`; stand-ins | They follow new names and defaults | Yes |
| `test_facts`, `test_rewrites`, `open/test_uncompared_values` | More values are refused or kept | Stricter on values. Three messages may say less |
| `test_tools`: a second try; three reshapes in `test_rewrites` | Those answers are now refused | They ask for less, as the product does by decision |
| `test_importing` | YaRN and FP8 now import, so other settings are refused in their place | Yes |
| `test_groups`, `test_volunteer_keys` | 11 rows a reading in place of 5; a double click makes one key | Stricter |
| `test_devices`, `test_device_list` | More routes and filters | Stricter |
| `test_guards`: devices and offenders | The reviewer's own. It failed, since neither route was in its lists | Stricter: both must now ask for the admin key, and do |
| `test_parameters`: a skipped `</function>` | The reviewer's own. It follows a number in place of a string, since the toy has no token for a whole tag | It asks for less. A test of three cut strings stands beside it |

## A step that the dying founder could miss

`test_a_serve_that_is_killed_after_each_of_its_steps…` failed twice at its last line: the store was founded and had lost nothing, but the rig had not killed it after `replSetInitiate`.
The rig saw a step only when its call returned, so it missed a command that failed at the client and yet took effect. It now also kills when the initiated members are first read back, before the next change.
Both logs have a timeout there, though neither names the command. The test's assertions and limits are unchanged. A model-run review narrowed the new kill to a set of one member.

## 0.3.0: the model's own answer, and the last changes

An independent review (model-run) read each test, check and benchmark that lost or changed lines from `5d41ffb5` to `1e5f7ad4`. No existing scenario changed.
It wrote the mends in bold rows itself, and nobody else has read those. The mended tests pass.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| The engine's `test_doubts`: rows that move anywhere | A move after every sixth token, since each now costs more | **It was not.** It is every third again. The test now also wants the exact values |
| `test_moved_doubts`: rows that are cut | Three fixed cuts replaced eight, since a cut amid the model's own answer is now an error | **It was not.** The old cuts are back. An error must be the reference's, after any move (broken) |
| The rest of those two files: lies, drafts, short memory and refusals | Rows slip by quotes, and a move goes on from the last token with a digest | Yes. A front resumes so too. Seeds, lengths and rates of lies are the same |
| `carrier_herd` | Busy cores counted as full origins, so 13.4 of 30 Gbit/s met that target | **It was not.** It again wants nine tenths of what the market offers, now 24.3 Gbit/s. It was not run again, and [its last run](carrier-herd.md#filling-the-origins) misses that. Its slices stay four times as large as before |
| `test_rewrites`, now `test_mending` | The look ahead and the second try are gone | **Not quite.** 32 cases of refusals that still hold are back. The old file also ran on the new code: where it wanted an error, it got one, or the value that the model first wrote. Some errors no longer name the field |
| The model's `test_doubts`: a mended reply's digest | It only had to differ from a plain reply's | **It was not.** It must equal that of the model's own answer |
| `test_parameters`: a skipped `</function>` | The last review's own, which put a number in place of a string | **It was not.** The string is back beside the number |
| `test_facts`, `test_tools`, the rest of `test_parameters`, `writes` | Cases of forced shapes and second tries went, or now want an error | Yes, for the new rule. The product refuses more, by decision |
| `test_kept_values` | The oracle wants exactly the same keys | Stricter |
| `test_cut_off_leader` | Five cases with coordinators of 0.2.0 went with their code | Rightly. 0.2.1 always says whom it hears |
| The bench's audit of credit | A ledger that can't be read is unchecked, where it was lost credit | Yes. The run still fails, with status 2 in place of 3 |
| The emulated devices | They settle many fates in parts | The audit still sees each. Timings compare only with runs that have the same emulator |
| `test_need`, `test_register`, a tab that is not needed | The rule moved to the dispatcher | Stricter: the worker and the operator's list must agree each second |
| The check's roles and process patterns | A new fleet, and modules' new names | Yes. The other fleets are the same |
| The moves and renames | 259 changes of files, compared as syntax trees without names or strings | Yes. No number or assertion's form changed |
| Five tests of revisions, `test_placing`, and the other benchmarks | Revision 6, new options and new prompts | Yes. Their limits are the same |
| `test_runs` in `c9e1d322`; the last review's rows, cuts, invariants and routes; the dying founder | Nobody else had read them | As strict, or stricter |

It also read the changes to the store's rounds, the election, the ledger's fold, shedding, gossip, the dispatcher and a resting worker's receipts, and found no way to break a promise. That was by reading alone.
Eighty more replies of rows, with drawn cuts, lies and drafts, each gave the reference's answer or its error.

## A job that ended before it was looked at

`test_jobs_outlive_the_coordinator_that_accepted_them` failed once on a crowded machine: the first look after a coordinator's pause found the job ended. That run's logs were not kept.
The look takes over 3 s, as the store's election would, and nothing holds the job back meanwhile. Three runs each, on two crowded cores:

| Seconds after the pause | With `ea034d9f` | Without it |
| --- | --- | --- |
| The look returns | 3.1 to 3.3 | 3.3 to 3.4 |
| The job ends | 8.1 to 8.6 | 9.2 to 10.0 |

So sparing the store's rounds did not slow that look, and the margin is about 5 s. A look that is delayed by 15 s fails in the same way. It passes if the workers are paused for just that look.
The test now does that, with the same assertions, lengths and seeds, and a second reader (model-run) agreed. The job could still end before the fault, which comes after 1 to 2 s of its 5 s.
It later failed so on a crowded machine, and the workers now pause from its tenth event on.

## 0.3.1: the first fixes

An independent review (model-run) read the tests and checks that lost or changed lines from `5d41ffb5` to `65f49ecb`. It passed over changes that differ only in names or strings' words.
Its verdicts are from reading. It wrote the mends in bold rows itself, and nobody else has read those. They pass, so the laxer tests had hidden no bug.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_kept_values` | Nothing is mended any more, so the answer must equal the model's first | **Not quite.** It lost its bound on needless refusals. It now allows no refusal of a valid answer |
| `test_parameters` | A value ends at `</parameter>`, so the error names what follows | **It was not.** Nine cases passed with any error that had the word "call", and five cases were dropped. Each of the nine now wants its cause, and the five are back as refusals |
| `test_facts`: forced shapes, second tries and an unlucky draw | Deleted, since they demanded changed values | **Not quite.** Most became refusals in `test_slips`. Five more are there now, among them a control character that had always been refused |
| `test_tools`: arguments that are written again, or choose the tool | Deleted with second tries | **It was not.** `test_slips` now wants both refused. Words may name the tag, since that used to force a call |
| `test_moved_doubts` | Deleted with held tokens | **It was not.** No test moved a reply that `max_tokens` cuts, though text is still respelled. `test_constrained` does so at every cut and every token |
| Both `test_doubts`, and `test_rewrites` | Became `test_constrained`, `test_stray_calls`, `test_own_tokens` and `test_slips` | Yes. What went was about tokens that are taken back |
| `test_standing`: `late` | A slice is not called missing while its holders answer | Yes. The old test demanded [a false 503](bugs/busy-holders-were-flooded.md). It asserts the opposite, and the rest as before |
| `test_runs`: `cap` | It lifts the cap before the download | The case is new. It wants the exact credit, and `test_limits_hold` wants no download past a cap |
| `test_guards` | Lists of files and batches need a key everywhere | Stricter |
| `test_damage`: half a restore | The coordinator stops before the repeated restore | Stricter: it also wants the refusal while that runs. Repeating a restore beside it is no longer possible, as the changelog says |
| `test_local` | A third run, with compact proofs | Stricter. The first two have their seeds, lengths and limits |
| `test_admission` | New names | Yes |
| `test_rollouts`: relief for a large loss | The newcomers have room for two slices, and hold a serving one | Yes. A staged version may no longer take a busy fleet's newcomers, which `test_sparing` wants. The assertions are the same |
| `tests/upgrade` | Folders of 0.3.0, which run at the date of their recording | Stricter: jobs and files must be the same to the byte. Earlier folders and digests are untouched |
| `test_histories`, `test_trials`, `test_restores`, `test_gate`, `test_growth` | No store gives way to another by itself | Stricter on what may serve. More refusals pass, which is the fix's cost |
| `steady_clock.py`, under the front's rig | Pauses of the tests' process don't count | Slightly laxer. Computing and sleeping count, but the front's own collections don't, nor a call that blocks while it holds the interpreter's lock. `test_local` keeps real time |
| `test_sampler`, `test_batches`, `test_herds`, `test_claims_end`, `test_staging`, tests of revisions | A wrong draft may be refused; keys, a folder and revision 6 | The same or stricter |

It also read `test_killed_commands`, `test_lost_messages` and the wait in the tab's paced download, which nobody had. They are sound: the first two demand that their faults struck, and the third has its old assertion.
[What 0.3.0 admitted](admitted.md#tests-that-were-turned-round-or-loosened) has the tests that had been turned round.

## 0.3.1: the second fixes

The same review read those from `65f49ecb` to `6c4642fc`, but for tests that left `tests/open/`.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_admin_keys`: a key from between two rotations | Nothing orders two keys of 0.2.1, so neither works until a rotation | Stricter on the replaced key, in both orders. It no longer wants the latest key to work, which is the fix's cost |
| `test_revisions`: `prefix` | Another request under one id gets 409, and not the first answer | Stricter |
| `test_background`: a delete | It leaves one record | Yes. The test opens it, and wants it empty |
| `test_own_tokens`, `test_slips`, `test_words_and_calls` | A call's opening is no longer forced | Stricter: only a bracket in place of the model's end may be |
| `test_slices_elsewhere` | Each key is made twice | Yes. The count is exact |
| `test_replaced_key`, `test_trial_devices`, tests of revisions | More cases, and revision 7 | Stricter |
| `test_chat`, `test_resting`, `test_siblings`, `test_orders`, `test_undoing` and stand-ins | New addresses, words and arguments | Yes |

These are the review's own, and nobody else has read them.

| Test | Change, and why |
| --- | --- |
| The check's `ends: true errors`, and its doctors | Holders are missing [once its devices have left](bugs/the-check-forgot-that-its-devices-left.md) |
| `test_layer_time`, the fleet's `test_audit` | The emulator gives means, and the way to the devices must be exact |
| `test_limits_of_restores` | Deleted. It asserted a lost ban, and `test_orders` wants that kept |
| `test_herds`: a key's look-up | Its deadline is 0.5 s again |

Independent tests of the later fixes (model-run) read these.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_probation` | An assertion became a quiet end of its loop | No. It was put back |
| `test_going_back` | It replaces a test that wanted `name` left out of the hash, which would give two requests one answer | Yes, for a true 410 |
| `test_an_attempt_pays_for_nothing_that_another_does` | Its scripted engine had acted out another bug | Yes |
| `test_growth`: an old disk | Its member stops in order. The reader could not repeat the failure in 18 kills | Yes |
| `broken_guards` | A stand-in takes two new arguments | Yes |
| `test_repairs` | The tests of a fix that was undone left with it, and one now expects to fail | No. Its case on real members is gone |
| `test_old_releases`: a second upgrade | Neither key of 0.2.1 works, where it wanted the unseen one to | Safer, but it asks for less |
| `test_faults`: jobs outlive their coordinator | Workers pause before the fault | Yes, though the fault no longer comes amid flowing tokens |
| `test_sparing`: downloads stand still | It allows three retests | No. Its devices never delete a slice at a stall, which hides what retests cost |

## Changes with the fixes of clocks, charges and downloads

Each reader was model-run, and had not made the change.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_faults`: jobs outlive their coordinator | A job that ended before any fault is passed over | Yes, by two readers |
| `test_audit_notices`: every guard in place | It runs on cores of its own | Its assertions are the same, but its conditions are easier |
| `test_usage`, `test_logprobs` | They count an unfinished reply's tokens, and expect revision 7 | Yes |
| A clock after a reboot, an absent engine, a lost slice, the judge's excuses | They left `tests/open`, with more cases | Stricter |
| A job whose binding is damaged | It stops the job's retries, which it would race | No. Each retry briefly takes the chat |
| Tokens are in an account's use early | It writes a checkpoint first, and counts exactly | In part. Later tokens are still lost, which is a known issue |
| Check keys are outvoted | It calls the review, and a second test shows that this runs | Yes, as a pair |
| A dropped member is not awaited | Real members, which noted the drop | Narrower. The rest is a known issue |
| The scripted tab and front | A heartbeat of 2 s, and stand-in requests are not counted | No assertion is weaker, but tabs get four times as long |
| The join page's total amid work | Unedited, it missed the new branch | No, so it now passes times |

## The last changes of 0.3.1

An independent review (model-run) read these. It had made none of them.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `dying_serve` | It follows a renamed function | Yes. That now also notes dropped members, but this test drops none, so it dies after the same write |
| `clusters.members_of` | It waits for a killed process's last thread | Stricter: more processes count as left behind |
| `tests/upgrade/record.py` | It takes a response that its 16 tokens cut off as ended | Yes. It only records, and had waited for ever. A failed job still gives no fixture |
| A lone coordinator's clock ends and hides no job | Its two fronts have one coordinator's name | Yes, since it plays two fronts of one. `test_lone_clock` has the case with two names |
| `test_unstored`, `test_endings`, `test_backed_up_jobs`, the store's `test_trials` | Since `65f49ecb` they only gained tests | Stricter |
| `test_upgrades` | Revision 7 in place of 6, and two more tests | Stricter |
| `test_shares` | Exactly two batches are accepted, where it allowed fewer. Jobs that wait have an account, with 1 or 100 chats | Stricter |

It took up the four laxer changes of the table before. Nobody else has read these mends.

| Test | Mend | Still laxer |
| --- | --- | --- |
| A job whose binding is damaged | The chat must be free after one try, and after six. Each must have been refused | No request is sent during a try, which does hold the chat |
| Every guard in place | The same faults also run among the other cluster tests, where every promise but the deadline must hold | The deadline of 3 s is judged only on free cores. A starved front misses it, which is a known issue |
| The scripted tab's heartbeat | A new test counts heartbeats: a tab keeps an answered line through six, and hangs up after exactly four without an answer | Other tests see fewer heartbeats go by |
| A dropped member is not awaited | The old test is back in `tests/open`, beside its replacement | Nothing |

It then read each later change as it came, from `dfbbf3c3` on. Tests that left `tests/open` with the same or more assertions have no row.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_detours` | Two tests of a deleted rule became tests of what each side of a cut is granted | Stricter: they ask for grants and holders, where they asked a method |
| A version of another shape | The open test wanted 0.2.1's 25 of 30 seeds, and is deleted. The passing one wants 0.2.1's 447 of 600, where it wanted 18 of 30 | Yes. It is the same comparison on more seeds, the first 30 among them. The reader got 457 three times, and 447 with 0.2.1 |
| `test_random_publishing` | Rollbacks, returning devices, and each slice's reserve | Stricter, though its seeds now draw other runs |
| Open tests of imports and of a rotation | The fixed cases pass elsewhere, and what is left took their places | Yes. The fixed rotation needs the dispatcher's disk, which the old rig lacked |
| Tests of revisions; error pages; a resting tab | Revision 8, and more cases | The same or stricter |
| A quick retry at another front pays nothing again | It left `tests/open`, and waits until that front has heard of the payment | **Narrower.** A retry that overtakes the news is not tried. Fronts that are cut apart have an open test |
| A job that an earlier release began | It left `tests/open`, and checks the text under three revisions | Stricter. A reply that the old grammar steered has an open test |
| Two attempts show one usage; a worker beside an earlier release | Both stay open, with only the cases that still fail | Yes. The fixed cases have passing tests |
| A refused retry leaves a begun reply's id bound | It writes no checkpoint, after which the retry would wait and not be refused | Yes. It had only passed without one |
| `test_host_orders` | Its loop became a helper, and the gates see marks | Stricter: no member may give way either, and a second test finishes each stopped restore |
| Both `test_tunnels`, `test_key_maker` | More cases | Stricter |
| The jobs' `test_upgrades`; Stop after a replaced key | The job has a checkpoint. The old key is tried first, and the deletion must be done when the page's call returns | Stricter |
| The case `tunnel_opens_keyless_up_to_strangers` | It forbade a chat, which no document does, and gave the stranger the file's id. Its replacement, `tunnel_stranger_finds_no_files`, was written only at the end of the work on 0.3.1 | **It asks for less, by decision:** he may chat, and an id that he is given still works. It is stricter on finding ids: seven lists and nine public routes must show none of a file, batch or response. It held when the reader ran it, and showed the bug under 0.3.0 |
| Both `test_tunnels`, again | A chat now fails over to a coordinator without a name that lists the given URL, as its own do after going back to 0.3.0 | **No.** One case was turned round. One that does not list that URL, and a trial, are still refused |
| The cases `rerun_gives_id_second_answer` and `old_coordinator_answers_rerun_job_otherwise` | Their copies have tools in place of a schema | **Narrower.** The assertions are the same, but no job with a schema is tried |
| The case `upgrade_fails_running_job_with_tools` | Its copy wants six jobs to have the old release's events, text and digest | Stricter for responses. **It lost its batch** |

One test of `tests/store/test_trials.py` builds a machine by hand, and now gives it its order of lookups. Its assertions are unchanged. Nobody else has read that line.

## 0.4.0: old tickets, and two tests put back

These are their author's verdicts. A reader's are under "charges and credit" below, but for the open test and `test_secret_copies`.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_audit_notices`: every guard in place | One test, among the other cluster tests, replaces the one on free cores and the one that left deadlines out. Fronts and clients note when they were kept from running. A miss passes only if pauses took 0.2 s of the 0.3 s by which its error is sent early | The same on free cores, and stricter on crowded ones. With a front or a client stopped for 0.8 s in each second, five attempts missed, and pauses explained each. With the guard taken out, the misses are unexplained |
| `test_bottlenecks`: a busy dispatcher | It runs with compact proofs too. Emulated devices are charged for those by the experts' width, which is 128 there, so that they are not the limit. Half of the proofs were compact in one run | Stricter. With a width of 2,048 it also passed here, at 85 to 90% busy, so its one failure was not seen again |
| `test_claims_end`: two tickets under a replaced secret | They let a day pass before the claims must have ended, since a coordinator may yet bring their record | Later. They still earn nothing, and bar nobody |
| `test_rotation`; `test_tunnels`: the directory's name | A rotation keeps the cluster's name, where they demanded a new one | Turned round on purpose, since [devices must keep their receipts](unpaid-calls.md). `test_old_tickets` holds the old secret to minting nothing |
| `test_secret_copies`: a wrong name | It adds a name, as a rotated file has none to change | Yes |
| The open test of a rotation | Its name says what is left: calls that no log had yet. Its body is the same, and it still fails | Yes |
| `test_credit_log` | Three sums leave out the calls that are listed as unpaid | Yes |

## 0.4.0: charges and credit

An independent review (model-run) read these. It broke the product only where a row says that a test then failed.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_one_bill`: the quick retry | The wait for the other front's news is gone, and it checks stored use too | Yes. It fails when pages stop merging attempts |
| `test_one_bill`, the others | No manual checkpoint or gossip hook, since charges need neither | Stricter |
| `test_two_engines` | Rewritten, with no news between fronts. Limits are judged once the store has answered | Yes for use: six cases fail when pages stop merging. A limit may now hold tokens twice for a while, as the manual says |
| `open/test_ids` | Its three tests moved into the suite | Yes. The kill test reads a successor's file, and a real cluster's test kills a front |
| `test_answers`, `test_signed_ids`, `test_privacy` | They expect no `cached_tokens` until the store has the answer | Yes. They demand the omission, and compare all else |
| `test_every_store_call` | It reads stored use, not a hook | Stricter |
| `test_keys`, `test_siblings` | `Bill` became `Deposit`. Three tests went with `is_shared`, `is_repeat` and `taken_back` | Yes, by reading |
| Engine: two tests of who is told to pay | Removed with that mechanism | No: nothing then checked what a retry is told of its prompt. `test_a_retry_is_not_told_that_its_own_earlier_work_was_cached` now does |
| `test_audit_notices` | One test judges deadlines on crowded cores, and excuses only measured pauses | Yes. It passed on a crowded machine, and fails when the front ends requests 0.09 s late |
| `test_bottlenecks` | A case with compact proofs is added, at width 128 | Stricter. Both cases passed. Not broken on purpose |
| `test_rotation`, `worker/test_tunnels` | Turned round: a rotation keeps the cluster's name, so that devices keep receipts | Yes, by reading. An old ticket still fails the check under the new secret |
| `test_claims_end` | Two claims end after a day, not at once | Yes: nothing is paid, and nobody is barred, before or after |
| `test_credit_log` | Its sums leave out unpaid entries | Yes, by reading |

## 0.4.0: endings and jobs

An independent review (model-run) read these. It broke the product only where a row says that a test then failed.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_orders`: an order just before a kill | Real hubs and copiers in place of mocks; three folders, and a revocation | Stricter |
| `test_orders`: no steward saves it | Lost its variant for a scan that is gone; now also checks the folder | Yes |
| `test_orders`: a lifted ban | The folder now misses the lift, in both orders | Stricter |
| `test_bans`: bans that could not be saved | Moved to `test_orders`, with 100 real bans | Stricter |
| `test_restores`, `test_identity`, `test_endings` | Real acts and copies in place of raw writes; same assertions | Yes |
| `test_operations` | No wait for the `bans` file, which is gone | Stricter |
| Eight other files | Signatures only | Yes |
| `test_words_and_calls`: the bracket; `test_own_tokens` | They demanded the bug, and now demand 422 and no exception | Stricter |
| `test_unchanged`, the `is_split_anew` checks, "ignores marks" | Deleted with their mechanisms | No counterpart |
| `jobs/test_upgrades` | A begun job is named exactly if it would fail | Yes, but for a changed promise: a restored backup's begun job of an earlier revision now fails, where 0.3.1 finished some |
| `test_lone_clock`: short reboot, restore, batch | They end a job only with a synchronised clock | No: without one, a job now ends late. That follows from never ending it early |
| `test_lone_clock`: no number of sweeps | Ends in minutes 80 to 82, formerly 55 to 63 | Stricter about early, laxer about late, for the same reason. Not restored |
| The same four, once more | Their forms of 0.3.1 were run after [running time](running-time.md) came, and all four fail | Not restored. Three want a job ended by an unsynchronised clock after a reboot, where two other tests forbid just that. The fourth is discussed there |
| `test_charges_and_clocks`, `test_usage`, `test_histories` | Pages age by sweeps of running time, not by a clock. The histories get their minutes from the fronts, set clocks, and begin with closed pages | Meant to be; every expected charge is unchanged. Only their author has read them |
| `test_background`: an expired id | Sweeps in place of a sleep | Yes, for the new rule that only a sweep removes a job |
| `jobs/test_faults` | A helper moved; a new fault amid flowing tokens | Stricter |
| Cases `restore_revives_revoked_key`, `delete_is_lost_with_one_disk` | Gained `--replace` only | Yes |
| `test_orders`: two folders; no disk takes it | Changed by the tester: they now also take the direct way to the stewards | To be checked by another |

## 0.4.0: the fence and the repair

An independent review (model-run) read these. It broke the product only where a row says that a test then failed.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `engines/test_upgrades` (mixed fronts and engines), `engine/test_releases`, and one each in `test_staging`, `test_planner`, `test_answers`, `test_signed_ids` | Removed: two releases no longer link up | Yes for the store, which `test_fence` tries with the old calls. For links it only shows that the `peers` and `store` passwords differ. No test pins the origins' `files` password |
| Of those, "bound under the lowest revision" and "an old id is gone" | Removed with their file | Yes: `ids/test_revisions` demands the revision and the 410 |
| `test_going_back`, `open/test_coordinators`, two in `test_binding`, 0.3.0's streams in `test_same_reply` and `open/test_jobs` | Removed: no old release reads a new store | Yes: the fence fails all their reads and writes, and old data has tests of its own |
| `test_upgraded`, 0.2.0's trigger test, `test_signed_ids`' wait, two open tests | Replaced by `test_fence` | Yes, but for the format across a forced start. `test_forced_starts` now has that, and fails if it is broken |
| `test_retired_keys_that_0_3_1_hid...` | Removed with the fence, though its reader stayed | No. `test_retired_keys` has it back |
| `test_backup`, `test_identity`, `test_undoing`, `test_members`, `test_own_store` | Given an identity, or an empty store, since a store without one is refused | Yes, by reading |
| `test_damage`, `test_every_step`, `test_replacing`, `test_replaced_disks`, `test_unreadable`, `test_host_orders` | The table's new name, or a signature | Yes, by reading |
| `test_import_runs`, `test_uploading`, `test_retired_slices` | An old importer is faked by its stamp; room needs the flag; open tests moved in | Yes, by reading. They now demand the refusal too |
| The case `one_bit_costs_all_later_writes` | A repair in place of the restore | Yes: its verdict is unchanged, and it demands a backup afterwards |

## 0.4.0: keys, defaults and old releases

An independent review (model-run) read these. It broke the product only where a row says that a test then failed.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `tests/clusters.py` | `Cluster` sets 0.3.1's keyless default unless `private=True` | For what those tests check, yes. But the new default was thinly run, which hid three bugs. Each now has a private test |
| `ingress/test_other_sites` | Not edited, but through that harness it stopped testing the default `shoal up` | It was laxer. It now runs private too, and failed so before the fix |
| `test_old_releases` (`local_only`) | It demanded the comment. Two in `test_settings` replace it | Yes |
| `test_old_releases` (hidden check keys) | Rewritten for old data, and then lost with its file | It was gone. Restored in `origin/test_retired_keys` |
| `test_old_releases` (second upgrade) | Replaced by two folder tests in `test_admin_keys` | Yes |
| `worker/test_service` | Expects `--identity`, and drops an unused argument | Yes |
| `test_local_key` | Moved to `tests/wire`, with one more test | Yes |
| `test_admin_keys`, two in `open/test_store` | No key of 0.2.1 works until a rotation | Stricter on refusals. "The latest key of 0.2.1 works" is dropped, as decided |
| `test_going_back`, `open/test_coordinators`, two in `test_binding` | Masks and pins are no longer written. New tests read masked and void bindings | Yes, for what remains |
| `test_stored_splits`, `test_same_reply`, `test_logprobs`, `test_words_and_calls` | Read hand-written old data | Yes. Masked and unseen records that 0.3.1's own code wrote also gave the same replies as in 0.3.1 |
| `engines/test_upgrades`, `engine/test_releases`, one each in `test_staging`, `test_planner`, `test_answers`, `test_signed_ids`, `open/test_jobs` | Removed with the code for two releases side by side | Their subjects are gone. Binding under the lowest revision is still asserted in `test_revisions` |
| `test_revisions`, `test_lengths`, `test_every_field` | Lost their checks for other releases' engines and fronts | Yes, for what remains |
| `engine/test_watchers` | No longer sends an unknown field | Its subject is gone. Its name said otherwise, and is mended |
| Both `test_tunnels`, `open/test_workers` | The cases that were turned round are turned back, and nameless clusters added | Stricter |
| Mended `tunnel_lets_stranger_compute_chats`, `tunnel_opens_keyless_up_to_strangers` | The owner sends her key | Yes |
| Mended `upgrade_keeps_stolen_admin_key`, `second_upgrade_refuses_latest_secret` | They ask that no key of 0.2.1 works, and that the next rotation's does | Yes, under the rule that was decided. The first is stricter: its original never asserted that the stolen key is refused |

## 0.4.0: later changes

An independent review (model-run) read these. It broke the product only where a row says that a test then failed.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_guards` | It lists `/v1/job-pause` as the admin's | Yes. All three methods must now give 401 without the admin key |
| `test_every_route` | It lists `/v1/job-pause` as reading no body | Yes. Its handler reads none |
| `test_members`: a bad block | It reads the renamed collection, and not the fence's view | Yes. The damage and the assertions are the same |
| `test_replaced_disks`: a disk from before a restore | Its store is empty at the bootstrap, since one with records and no identity is now taken for an old one | Yes. Only the set-up changed, and the record is put back before the backup |
| `test_supervisor`: a first start on a large old store | Removed with its mechanism. The upgrade fills in checksums, and a start refuses an old store first | Rightly removed. But the change broke `test_damage`'s test of interrupted filling, which called the removed argument |
| `test_join_page`: a claim after a reload | It waits until the tab has saved its receipt, since a slow save failed it | **No, and restored in `48e440a6`.** The save of overdue receipts met that wait after 10 s, so it passed although an outage saved nothing. The tab's clock now stands still, and that planted fault fails it |
| `test_commands`: a restore and a forced start | It expects 2 records, since the restore adds the note that ends the first admin key | Yes. The count is still exact |
| `open/test_admin_keys` | Replaced by `upgrade/test_first_admin_key`, as its bug is fixed | Stricter: four releases' real stores, upgraded and restored, in both directions |
| `open/test_unsettled_work`: unlogged calls | Renamed to the case that is left, a loss of power. `test_recent_calls` has the kill | Yes. Its body and its strict xfail are the same |
| `conftest.py` | It removes the rings of calls that a module's tests left | Yes. It acts after the module, and only on rings of its own folder |
| `upgrade/old_calls.py` | `OldMongo.scan` first writes to `barriers` | Yes. 0.3.0's scan does so too. But it can now fail at that write, before it reaches the view |
| `promises/invariants.py`, `test_policy`, `test_standing` | They read a device's owed calls from the caller | Yes. The invariant also checks that no departed seat owes a call |
| `test_toy`, `test_rounding`, `gpu/test_in_engine` | They expect the words "level" and "NVIDIA GPU" | Yes. Only those words changed |
| `test_damage`: interrupted filling of checksums | A connection raises after each page, since the hook is gone | Yes. It is cut at the same points, and wants the same counts |
| `test_a_delete_is_confirmed_once_two_folders_have_it` | It runs on both ways into the log | Yes. All six cases failed with `COPIES = 1` |
| `test_a_delete_that_no_disk_takes_gets_an_answer_and_is_not_confirmed` | It tries the stewards first, and then falls back to the old way | Yes. It failed when a steward always said yes |

Nobody else has read the line by which `test_trials` gives its hand-made machine no key.

`test_members`' bad block failed once, on a quiet machine, since its read returned records. The member's log shows that it had crashed, set its data aside and begun a new copy, so the read probably outlasted the crash.
A read that returns must now come after both, and give every value unharmed.

## 0.4.0: a second reading of the last fixes

These were read, and the first test was also run. The product was not broken to check them.

| test | change, and why | as strict? |
| --- | --- | --- |
| `test_members`' bad block (445affe7) | A read that returns records is allowed, if the member has crashed and set its data aside, and every value is whole. The read can outlast the crash | Yes. A damaged value, a partial copy and a read that meets no crash all still fail. Only mongod's own exit writes the line that counts as the crash |
| `test_join_page`, the reload during an outage (48e440a6) | The network thread's clock is frozen, so the save of overdue receipts can't meet the wait | Stricter. Its other test only moves the same two lines into a helper |

| fix | verdict |
| --- | --- |
| 0bf51033, an overtaken upgrade | Right. The step uses the one identity that it read, so no window is left. Any other rewrite of an old identity drops the fields that vouch for the key, which ends the key: the safe side |
| 3ff58b21, folders named like rings | Right. A FIFO or a folder raises OSError inside the `with`, which closes it |
| c34d4001, a lone steward's delete | Right, and the lock can't starve a caller, since each front has one lot out. It still confirms with one folder when its append fails, which docs/known-issues.md lists |
| 510433a7, 69f348ff, 1ce1f12d, d192d23b (charges) | No double or lost charge found by reading. The search at a front's start began anew after each failure, which 69f348ff mends |
| 02ce603d (deletes, damaged head) | Three finds, sent to its author: a busy steward never appended a lost peer's entries; the old store's log is copied after the check that it is unused; a damaged identity skips that copy |
| 94db7d59 (hash chains) | No loss found by reading. A device can now tell a probe once the next ticket repeats its first number; all real work is checked, so that gains it nothing |
| 632a0763 (running time) | Two edges, sent to its author: a job that lasts over a running day pays again, and a long sweep holds up the running minute |
| 5d46b73c (late commands of an upgrade) | No find by reading. Each late rename is tied to a UUID or to a draft that any finished run has dropped |
| ebe84510, 78944fd1 (late retries, two sweepers) | No find by reading |
| 5e84a029 (keys kept twice) | No find by reading. A page of a scan can skip no key when its two reads differ |

## 0.4.0: charges, upgrades and deletes once more

By reading each diff, unless a row says that it was run.

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_a_batchs_line_that_is_run_again_…_pays_for_its_prompt` (open) | Replaced by a test of prompt ids, an engine test and a cluster test, since its scripted engine had no cache | Yes. The cluster test kills a real front |
| `test_a_quick_retry_at_another_engine_…` (open) | Moved, and run in both directions | Stricter |
| Three tests in `test_two_engines.py` | They wanted 56, and now want the price that the reply shows, in two of them 106. The stored answer decides the price | Yes: each is still exact, and the prompt is paid once. It is a changed rule. None saw that a price could now fall, so `test_a_late_retry_takes_back_no_prompt_…` was added |
| `test_a_prompt_is_paid_for_though_its_client_left_…` | Its engine no longer reports own work as cached | Laxer by itself, as the front no longer met a retry that finds all cached. The added test covers that again |
| `test_histories.py` | New steps `answer`, `set_clock` and harmless sweeps; minutes come from the fronts | Stricter. The price is still exact |
| `test_usage.py`, `test_charges_and_clocks.py` | Pages age by running time | Yes. The expected charges are the same, and the moved batch test now wants the exact price |
| `test_lost_readings.py` | The first fronts' own search is switched off | Stricter |
| `test_local.py`, the run with jobs | Also needs `charges` | Stricter |
| `credit: distinct pieces` in `checks/` | Only a call that earned credit must end before the next begins, since probes now share numbers. Changed by this reader, so not checked by another | Laxer for calls that earned nothing, which a device can't tell from probes. Run: a doctored record is noticed |
| `test_the_last_calls_of_a_machine_that_lost_power_…` (open) | Replaced by `test_chains.py` | Not compared line by line; the new one also covers a folded ledger and a thief |
| `test_a_steward_waits_for_an_append_…` | Removed with its lock | Yes: a lone steward now confirms nothing, and that has a test |
| `test_a_delete_that_the_log_cannot_take_is_appended_later` | Two stewards in place of one | Yes. With one it must now fail, which has a test |
| `test_an_order_says_so_if_the_log_of_endings_is_damaged` | Now for a head that has vanished. The damaged one must be replaced, and the key refused | Yes |
| `test_a_peer_appends_what_a_lost_steward_did_not` | The peer has deletes of its own | Stricter |
| `test_what_was_ended_stays_so_…` (open) | For the file it wants the wait, not a missing record. A front's test wants 503 | Yes. The same was seen on three real coordinators |
| `test_a_job_that_was_open_in_an_old_backup_stays_deleted`, `test_an_id_whose_key_is_damaged_…` (open) | Moved without their xfail | Yes. The second by its author's word |
| The old tests of `test_two_runs.py`, and the open one | Replaced by a pause before every write, against three fates of the other run | Stricter |
| `test_nor_where_the_fence_is_half_taken_down` | Removed, since the fence no longer comes down | Yes |
| `test_a_refusal_after_an_earlier_kill_lets_the_old_release_scan_again` | Split. After the fence's first command, the fence must now stay | A weaker promise, which the manual states. No record is at risk |
| `test_it_names_the_jobs_…[mongo-1]` | It refuses before the fence. A new test has the later job | Yes, with that weaker promise: going back takes a restore |
| `killed.py` | Two hooks moved | Yes, the same steps |
| `pause` in `test_two_runs.py` | Transactions live for 1 s | Yes; it only shortens a wait. Run at the default lifetime: an upgrade of 30,040 records, killed in an open transaction, ended 81 s after its rerun began, with every record whole |

## 0.4.0: carriers and narrow kernels

| test | change, and why | as strict? |
| --- | --- | --- |
| The judge's `credit: distinct pieces` and its doctor (75429214) | It judged only calls that earned credit, since a probe has the next call's numbers | **No; restored** (2caf0bb8). It missed 5 of 8 falsifications, such as a ticket that came twice. Now only a call that may be a probe can share its first piece, and the old doctor is back with two more. All 8 are noticed |
| `tests/promises/test_roles.py`, removed (ce5c33f1) | The split by role is gone | Yes, in `test_carriers.py`, which keeps the random faults, drafts, two versions and the wrong sum. It failed with the fence, the keeping of rows, the ring's bound or the order of frames broken. It missed stale lease ids and rows freed a ping early, and has tests for those now (c5633456). It still passes if a carrier ignores `Forget`, which costs only memory |
| `tests/promises/invariants.py` (06624159, ce5c33f1, e4204c53) | A carried call's work comes from the rig. The split's exceptions are gone | Yes, and stricter without those exceptions |
| `tests/promises/wires.py` (06624159) | A carrier's answer may stand in for the frame | Yes. The fence's assertion is unchanged |
| `tests/dispatch/test_ticker.py`, `test_starvation.py` (06624159, 91735982) | Attributes moved | Yes |
| `tests/dispatch/kernel_fuzzing.py`, `tests/model/test_narrow_lanes.py` (7e9fbb1c, 5c430bbc, e9260f58) | More widths and encodings | Stricter |
| `tests/cluster/test_carriers.py` (f219e7f5) | A carrier is frozen before its dispatcher is killed | Stricter |
| `test_no_device_is_blamed_for_the_calls_that_die_with_its_carrier` (554b05c6) | The carrier is stopped first, since a device's pong showed a real miss | **No; restored** (82ab3872). It passed with the excuse for a sudden death removed. A second case now fails then |
| `test_a_device_that_was_to_move…`, renamed (be45ffa7, by its author) | Its polling could miss a move, and it hung once | Yes. It fails on the code before the fix. No second reader has checked it |

## 0.4.0: the shared trunk and prefixes

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `cluster/test_wide_trunk`: `what_the_operator_has_set_stays`, `a_wide_model_goes_to_one_engine…`, `…takes_the_other_engines_only_while_it_is_used` | Replaced, since all engines now serve a wide model | Threads, one copy of the weights, pinning and exact replies: yes. **No** for "a staged wide version takes no engine from the serving one": nothing tested it, and it had broken. Fixed, with a new cluster test |
| `engine/test_groups`: `scattered_replies_gather…` | Moved to `trunk/test_queue`, with the queue | Yes: the same limits. Its control for narrow trunks went with that code |
| `engine/test_groups`: `a_layer_at_a_time_gives_the_references_bits` | Replaced by `trunk/test_orders` | Stricter in engines and late orders, but it lost the second version. Restored in `trunk/test_reuse` |
| `trunk/test_orders` (new) | | All 28 passed without the wait for an abandoned order. `trunk/test_reuse` now fails without it |
| `engine/test_shared_line`: `…when_the_engines_memory_shrinks` | Removed with `limit_memory` | Yes: a budget can no longer change |
| `engine/test_memory`: `held_bytes` | Pages are numbers | Yes. It takes a page's size from the product, and `test_orders` checks the pool's users |
| `engine/test_runner`, three tests | A batch has orders | Yes |
| `model/gpu/test_in_engine` | Opens a backend. "One engine owns the GPU" went with that rule | Yes; off by default is still asserted. Read, not run |
| `cluster/test_alerts` | Runs with a shared trunk, to see its metrics | Yes |
| `model/test_trunk`: `largest_products` | Also 20 rows, and 32 outputs, for AMX | Stricter |
| `engine/test_shared_line`: taker of 860 tokens | Eviction is from the end, so 800 left a page | Yes: the same assertions |
| `front/engines/test_old_versions` | Conversations exceed a page | Yes for those. Shorter ones now move at once, as the changelog says |
| `front/requests/test_streams`: slow engine | `Wish`'s new fields | It had lost the popular prefix at a slow engine. Restored, and it passes |
| `engine/test_restarted` | `Wish`'s new fields | Yes |
| `front/engines/test_long_prompts` | No sleep for gossip; popularity is given | Yes; stricter without the sleep |
| `front/jobs/test_versions` | An async mock | Yes |
| `front/jobs/test_upgrades` | Two more cases | Stricter |
| `front/scripted.py` | Answers searches | Yes |

## 0.4.0: leads, loose tools and the testers' own changes

| Test | Change, and why | As strict? |
| --- | --- | --- |
| `test_drafts_give_way_to_long_prompts…`, now `…go_before_long_prompts…` (8bc6f833) | Reversed, since drafts now go before long prompts | It asserts another rule, by decision, and as firmly: it fails with the old rule, and if drafts never give way. Its model charges nothing for drafts, so it can't show what they take from long prompts |
| `test_chains_are_not_split_and_joined_in_turn…` (8bc6f833) | A share of replies replaces a switch | **No.** Its light case went from a load of 0.35 to 0.25. It tries only a split that adds up to 0.25 of load. In the same model, a load of 0.55 that splitting raises by the old rule's factor of 1.7 swings the share between 0 and 0.71 at every review. That could cost only time, and was not tried on a fleet |
| `drafts/test_multi_token`: the `offers` fixture (8bc6f833, b4b82e9b) | It toggles the share, and turns learning off | Yes. Chains are still split and whole in turn, and two new tests cover learning |
| `test_budget`: `Engines` (bebfe663) | A number of chats, by default the old one | Yes |
| The judge's `roles survive` (2a485ce6, 2251114d) | An engine ends with its trunk, so that is excused once for each engine and each of the trunk's ends | Yes where no trunk ends, as in every earlier run. Otherwise it has a small gap: it also excuses a traceback that has another error beside the trunk's end |
| `cluster/stuck_trunk.py` (2251114d) | It can also fail a load | Yes |
| Both `test_prefix_search`, and `front/scripted.py` (6d0590a0) | Questions have tags | Yes, and the index of tags must end up empty too |
| The judge's `credit: distinct pieces` (2caf0bb8) | Only a possible probe may share its first piece | Stricter than the rule before it. Unpaid work that looks just like a probe still passes, which a device's record can't tell apart |
| `test_a_device_that_began_to_move…` (be45ffa7) | It notes each move as it begins, and waits for the hang-up | Yes for the fault: it fails if moves end only while carriers are wanted. Its limit went from 5 s to the usual 120 s |
| `test_shown_usage` (ebe84510) | One more test | None was changed |
| `test_tls_costs`: `two_hellos` (897b0754) | The second hello keeps one key, for OpenSSL 3.5 | Yes. Where a client offers one key, the bytes are the same |
| `test_attempts_that_end_together…` (602d7533) | It waits for the ids before the store goes away | Yes: the same assertions |
| `dispatch/kernel_fuzzing.py` (7e9fbb1c, 5c430bbc) | More widths and calls | Yes. Every old width stays, though each is drawn less often |
| `test_import_runs`, `test_old_imports` (d3e627dd) | One mocked call gives the commit and the files | Yes |
| `test_other_servers_samplers…` (d3e627dd) | `repeat_penalty` is now honoured | Yes. A new test has its meaning and its refusals |
| `test_uploading`'s bucket, `test_the_proxy_follows_the_environment` (d3e627dd) | More faults and cases | Stricter. Three tests fail if an upload is not read back |
| `cluster/test_guards` (4f5a5428) | The routes of messages count as users' | Yes. They are held to the same keys as chats |
| `test_facts`, `test_slips`, `test_tools`, `test_families_served`, and the null root in `test_schema_keywords` (ec38720e) | Their tools are now strict | Yes for strict tools |
| Two halves in `test_schemas` (ec38720e) | A tool that is not strict takes any object | **Laxer, as the product is by decision.** The strict halves are unchanged, and the changelog has the step |
| Both `test_revisions`, `test_logprobs`, `test_follow_ups`, `jobs/test_upgrades` (ec38720e) | A request that may call a tool has revision 9 | Yes. Cases with `tool_choice: none` still have 8 |
| `test_the_last_calls_of_a_machine_that_lost_power…` (94db7d59) | Moved to `dispatch/test_chains.py`, whose rig keeps the file of chains | Stricter: the exact pay, once, where any pay passed. The disk survives in it, as it does a loss of power |
| `test_the_cpu_stands_in_while_the_gpu_fails` (21af4b3b) | A self-test has several known calls | Yes: all must reach the GPU |
| `gpu/cases.py`, `test_interpreted`, `test_instructions`, `test_in_engine`, and `Copying` in `trunk/test_orders` (934b5465) | The GPU takes orders | Stricter in bits, with the module's stages. **Two refusals are no longer tested:** sums of a wrong size, which an order can't state, and a position within the context but beyond a chat's pages |
| `test_folded`, `test_real_bytes` (65e24456, e923c1ae) | The widest width, nearly empty rows and a spoiled release. The emulator refuses 8,160 | Stricter |
| `promises/test_carriers`, `checks/test_local` (48f264d3, 15f79737) | The rig's clock, and a run with carriers | Stricter |
| `checks/test_dispatcher_died` (3c51ad1c) | Its hand-made calls have a fourth field | Yes: the same assertions |

## 0.4.0: a call that looked like a probe

The black-box check with compact proofs failed once, on `credit: distinct pieces`. Its record shows a probe with pieces 0 to 3, then a real call with piece 0, and then one from piece 1, which is right.
The real call had one row and earned nothing, so the judge took it for a possible probe too. It sorted the two by length, and so held the probe against the third call. Now they stay in the order in which they came.
The same record then passes. `test_numbers.py` has that case, which failed before, and three overlaps that must be noticed. No limit, seed or load changed.

The next run failed on a case that a second reader had foreseen: probes with pieces 0 to 3, a broken connection, and then calls from piece 3. The real call between them was never seen, so we infer that it was lost with the connection.
Now a possible probe may also overlap a later call on another connection. Both records pass. **The judge can no longer notice** an overlap of an unpaid call that looks like a probe, in these two shapes. An overlap of a credited call is still noticed.
That was laxer than it had to be, so we wrote the rule again. Every overlapping pair is now compared, and not only neighbours. The earlier call must look like a probe and have earned nothing, and the next call on its connection must begin at the same number.
If it was the last on its connection, a later call may begin inside it. That one record is also what a probe and a lost call leave, so no rule can refuse it. In `test_numbers.py`, eight of the 30 cases fail with the lax rule.
One earlier case, `[(0, 4), (0, 6)], [(4, 16)]`, is that very record, and was refused only because both its connections had the number 0. Three cases replace it, in which the second call was paid, was a hedge, or had a successor.

## 0.4.0: a second reading of three changes

| Test | As strict? |
| --- | --- |
| `checks/test_dispatcher_died` (3c51ad1c) | Yes. The fourth field is the start of a ticket's authenticator. The call and its claim have the same one, as in a real record, and no assertion changed |
| The refused width in `lab/test_real_bytes` (65e24456) | Yes. The limit fell from 8,192 to 8,160, and the case is still the first width beyond it. `test_folded` computes at the last width within it |
| The judge's `credit: distinct pieces` (db69dbd3) | **Nearly.** It misses some overlaps where numbers go back, as below. It raised no false alarm |

We drew 100,000 records of a right dispatcher, with probes and lost calls, and as many of one that sometimes sets its numbers back. No right one was refused, and nor was a real record of 35,021 calls, with carriers killed and frozen.
Of the others, 23,596 had two real calls that overlap, all of which the rule of 0.3.1 refuses. The new rule passed 1,604. A right dispatcher could have left 1,536 of those very records, but not the other 68.
One is `[(0, 2)], [(2, 1)], [(0, 2)]`, with different tickets: the second call shows that the numbers were used up, and the third goes back to them.
Asking also that a run's first numbers never fall, in the order in which a device got them, refuses all 68. The right records and the real one still pass. **That is now the rule,** and it needs no sorting.

### A sum that got no fate

That real record came from `python -m checks local --seed 9201 --seconds 90 --faults carriers --arithmetic 2 --multi-token --crowd 40 --jobs`, on five cores that other tests shared. **It failed four other checks.**
Its coordinators were starved of CPU, and refused chats for most of the run. Five batches ended late, or not before the devices left, which broke `jobs: unwatched` and `jobs: kept`. We put that down to the overload, but did not trace each batch.
Two honest devices then waited 60 s for the fate of their last sums, which broke `credit: all work` and `workers survive`. The others had left, so no proof came, and a dispatcher never gives up a sum whose bundle is still wanted.
`tests/open/test_goodbye.py` shows that fault in virtual time, where the device is paid as soon as the chat stops. Telling it `unchecked` while keeping the sum would free it, but a token could then rest on work that only a claim would pay.

## 0.4.0: a second reading, from 18a6d7b1 to 4bfc784f

It covers every file in `tests`, `checks` and `scenarios` that lost a line other than an import. The verdicts come from reading.

| Test | As strict? |
| --- | --- |
| The judge's `credit: distinct pieces`, and `test_numbers` (db69dbd3, 0d77ac9b) | Stricter than both earlier rules of 0.4. Each call must begin no lower than every earlier one, and past the end of each that can't be a probe, so no overlap passes that db69dbd3 refused. What a probe and a lost call can leave still passes, as above |
| `test_chains_are_not_split_and_joined_in_turn…` (60e5bb41) | **Laxer, as the product is by decision.** After a change of load, the share had to be 1 or 0 at all 16 reviews. Now it must be within 0.01 or 0.02 of that at the last four. It still must not swing, but **nothing tests how soon splitting stops** in the first 12 |
| `open/test_drafting` (60e5bb41) | Yes. It moved to `test_chains` unchanged, and passes |
| `open/test_charges` (8b7fd537) | Yes. Its successor wants the same 52 tokens with no round of writes, and also that a front which was not lost adds none |
| `open/test_goodbye` (8804228a) | Stricter. Its successor has the same assertion, and checks the ledger, the fates and a wrong sum |
| `test_where_a_pass_is_mostly_computing…` (4bd2419c) | Yes for devices next door, where both cases remain. A third wants drafts where they are far, as the product now does |
| `test_wide_trunk`, and `deaths_in` of the checks (b8723af6) | Yes, for a trunk per version: the old one must end. The test of a stuck trunk gains a case. An engine's end is still excused only once for each end of a trunk |
| The refusal of NVFP4 in `test_fp8` (66f8767c) | Yes. That format is read now, and the case names one that is not |
| `test_waiting_rows_are_found…`, `dispatch/made_up` (41dfb83a, 188ffc0a) | Yes: the same order up to the new limit, and the whole count. `made_up` calls the kernel that replaced `take_totals` |
| `test_layer_time`, `test_bench`, `test_families_served`, `test_trunk`, both `test_multi_token`, `test_importing`, `trunk/test_queue`, and `--faults carriers` | Stricter: more cases or faults, and no old limit changed |
| `formats.json` | Yes. Only the digests of the unreleased 0.4.0 changed |
| `test_up_folder`, both `test_carriers`, `test_ticker`, `jobs/test_endings`, `test_two_runs`, `test_orders`, `gpu/cases`, `lab/test_card`, `lab/test_real_bytes`, the tests of stewards, origins and imports, `test_kept_values`, `test_parsers`, `model/checkpoints` and `promises/toys` | Yes: new names, arguments or fields of fakes, with the same assertions |
| `test_newcomers_that_are_all_late…` (efcbc4c4) | Stricter in cases: those that leave or do too little must bring probation. The case that must bring none now asks for one piece, where the default is 64. `test_new_ids_that_answer_late_and_leave…` checks the effect on chats, with the defaults |
| Two tests of `open/test_fleet` (4bfc784f) | Yes. They moved to `test_detours` and `test_cut_off_leader`, and the first gained an assertion |
| `test_install`, `wire/test_sockets`, `test_sockets_of_strangers`, `browser/test_protocol`, `kernel_fuzzing` (89260415) | Yes, for the new WebSocket loop. A worker's installation must lack `aiofastnet`, in place of `picows`, which 0.4 no longer uses |

The last commit that this reading covers is 4bfc784f.

## 0.4.0: a second reading, after 4bfc784f

A model that had written none of these changes read every file in `tests`, `checks` and `scenarios` that lost a line. The exception is `open/test_calls`, which it changed itself.

| Test | As strict? |
| --- | --- |
| Three tests of `test_chains`, whose prompt went from three tokens to one (4dc88ee5) | **Laxer.** We ran them with the old prompt, and six cases fail: a full fleet gets 0.05 drafts a pass in place of none, and a loaded one up to 17% more. Prompts' rows no longer count against drafts, by decision, so even a tiny prompt let a few in. **Mended in the product:** a few rows of prompts no longer explain a full fleet, and the tests have their old prompt again |
| `test_drafts_go_before_prompts…` (4dc88ee5) | It has changed sides, as the product has: short prompts no longer stop drafts, and replies must. Drafts had been given 20 s to return, and have 10 again |
| `test_cadence`: the two limits of the delay (4dc88ee5) | **Laxer, as the product is by decision.** A token may be held 2 s longer than a first one, where it was 2 s in all. The limits went from 2 s to 2.3, and from 2 s to 3. Where checks take up to 2 s, the old limit left no buffer: [lifting it](needed-pace.md#the-pace) took one fleet's replayed p99 gap from 298 to 226 ms |
| `test_cadence`: the two tests of the stretch (4dc88ee5, 25cd5c08) | Their mechanism is gone. The successors check a calm pace, a slower one, its limit, its return, and that a pause does not move it. Since 25cd5c08, nothing says that two slow replies leave it alone, since that rule went too |
| The shares of split chains, and `test_leads` (4dc88ee5) | Yes. Their loads and counts follow the new thresholds, with the same tolerances |
| `test_outliers_whose_codes_add_up…` | Yes. At its new width it still fails on all three paths without the guard. We ran that |
| The judges of errors and of kept answers (6db16cc5) | Yes for one fleet, where the layout is empty and nothing changes. With several, a fault at any front that may have been forwarded to is an excuse, which is wider than the one that was |
| The other files of `checks`, `test_local` and `sweep` | Yes: options for several fleets. Their checks count as unsought only without those |
| `open/test_calls` (4e06db94) | Its cases are in `test_calls_as_written`, with more that must pass and more that must be refused. The repeated key's case now has a key that takes strings, and also checks the JSON and a strict tool. **Nobody else has read this** |
| The test of a first token's longer hold (be313ba8) | It came after 4bfc784f, and went with its rule |
| `test_porters`, `test_carriers` (d6180072, e5f22e04) | Yes: new arguments, and a porter now comes with the fifth carrier. The assertions are the same |
| `test_guards`, `open/test_lost_streams` | Stricter. The fleets' routes must give 401, and the second moved unchanged and must pass |
| `test_portability`, `test_devices`, `test_forwarding` | Stricter: the stable ABI, an error's words in place of its status, and one more name |
| `formats.json` | Yes. Only the digests of the unreleased 0.4.0 changed |
| `tests/trunk`, `tests/model/gpu`, `cluster/test_fleets`, `test_true_errors` | Yes: new arguments and imports, with the same assertions |

The last commit that this reading covers is 7c9af685.

## 0.4.0: several fleets, and the volunteers' wheels

A model that had written none of these changes read their diffs. It played no fault run.

| Test | As strict? |
| --- | --- |
| `judge_errors`, `judge_replies` (6db16cc5) | Yes for one fleet. With an empty layout, `answerers` is the called front alone, the excuse of a fleet's own engines is off, and no version is left out of the rollouts. With several, an error is also excused by a fault at any front of another fleet with that model, though the request may not have gone there |
| `test_local`: the unsought checks (6db16cc5) | Yes. Only the four new checks are added, and the set must still be equal |
| `test_local`: the run with fleets (8f2a5808) | It is new. Any broken check fails it, but only the fleets' checks and `charges` must have a case |
| `expert_backends` (3f99b99c) | Yes, with the same assertions. The known calls are now always made with the kernels, so this fixture no longer has them made by NumPy, which it did only if it came first |
| `test_portability` (d367b601) | Stricter: it compiles for the stable ABI. It no longer compiles strictly without that, which only shows more of Python's headers |
| `packaging/test_install` (629b0767) | Yes. The old test's end became a helper, unchanged. In the new test, the import of the kernels is the firm check, since the absence of a word from a log would pass if the warning were reworded |

That reader changed one test, which nobody else has read. `test_desktop` read the command of a killed worker that was not yet reaped, which raised. It now counts that worker as gone, with the same assertions.

## 0.4.0: a last reading, to e7145a92

A model that had written none of these changes read their diffs from 18a6d7b1. It ran only the 12 cases of the first row's tests and the budget's, which pass, and broke nothing to see a test fail.

| Test | As strict? |
| --- | --- |
| The three tests of `test_chains` that had a shorter prompt (1969ff80) | Yes. They are again as they were at 18a6d7b1 |
| `test_chains`: split chains, and a pass that is mostly computing | The loads stand to the new thresholds as the old ones did, and both old cases of computing remain. **Still laxer** in that nothing tests how soon splitting stops |
| `test_leads` | Yes. The counts are still exact, and a short lead must still get more. A load of 0.515 lies as far between the new thresholds as 0.75 did between the old |
| `test_budget`: drafts and prompts | **Turned round, as the product was by decision:** it wanted no drafts beside a flood of short prompts, and now wants two or more. Replies must still stop them, and they must return in the old 10 s. It does not bound what short prompts lose by that |
| `test_cadence` | **Laxer in the two limits of the delay,** as above. One now reads `longest_buffer_s` from the product, but the other pins it. The two tests that went checked a mechanism that is gone |
| `test_porters`: the count of loans (d6180072) | Yes. Its author lowered it from 1,000 to 500 before the first commit that has it, after seeing 979. It only shows that loans happened, and every answer must still equal the right sum |
| `test_folded`: outliers | Yes: the same assertion, with the basis's new shape. That it fails without the guard rests on the earlier reader's run |
| `deaths_in` of the checks | **Nearly.** The end of any trunk excuses one end of each engine, whichever trunk that used. The engine must itself say that its trunk ended, and the trunk's end is still counted |
| `test_guards` | Stricter. The fleets' routes and `/fleets/use` must give 401 with no key and with a guess, and no route was added to the open ones |
| `test_every_route` | Yes for every earlier route. **`/fleets/use` is exempt, though the list's comment does not fit it:** it checks a front's seal, and only then reads a body. No account's or operator's key opens it, and it only counts tokens against a minute's limit |
| `test_calls_as_written`, for `open/test_calls` (4e06db94) | Stricter. All three slips are there, with four more calls that must be refused. The repeated key now takes strings, so a repeated number is not tested |
| `test_desktop`: the keeper's workers (e0c7034e) | Yes. A worker that runs is still seen, and the assertions are the same. Only one that is dead and not yet reaped counts as gone |

## 0.4.0: a dispatcher that was no longer the busiest

`test_a_busy_dispatcher[compact]` failed in a full run on a quiet machine, and again alone. The status was right: at 13,000 tokens a second the engine was 92% busy, and the dispatcher 79%. So the test no longer made the bottleneck that it names.
We did not find out how much of that is a cheaper dispatcher, and how much a dearer engine. Its experts are now 128 wide, in place of 16, so that checks cost more. The assertion and its limits are the same.
Held for 56 of 60 samples, the dispatcher was then 91 and 96% busy, against the engine's 80 and 61.

A model that had not written the change read it, and ran both cases twice on eight cores. **It is as strict:** only the load changed, and the status must still name a dispatcher in 10 of 12 samples.
In one more run of each, the status named the dispatcher in 60 and 61 of 70 samples, and otherwise no limit, as while chats begin. At the end it was 61 and 84% busy, against the engine's 26 and 47.
So the engine is no longer near. But with compact proofs the dispatcher was only 54 to 69% busy there, and is named from 50%. With fewer cores than that, the test could fail.

## 0.4.0: lurkers in the black-box check

A model that had not written the change read it, and the counts of [two runs with it and two without](margins-of-the-checks.md#a-check-that-had-no-case).

| Test | As strict? |
| --- | --- |
| `test_local[compact]`: three lurkers join the fleet | Yes. They are added to all earlier devices, and the ring, the faults, the seed and the judge are unchanged. `compact: colluding` asks what it did: that a compact proof which is flawless for other weights is called wrong. A lone lurker can now supply its case, but it never required that the ring's false sums were in the same row. The creditor and the shirker have other numbers, and so other draws |

## 0.4.0: the last changes

A model that had written none of these changes read their diffs from 13e6a516.

| Test | As strict? |
| --- | --- |
| `test_desktop`: one cluster's authority, for `open/test_desktop` (01ea860f) | Yes. It is the open test, which now passes. The keeper's test gained an assertion |
| `test_protocol`: a slice with wrong bytes, for `open/test_tab_downloads` (ffdaf3ed) | Stricter. The tab must also compute with the slice that it kept |
| `test_budget` (320e5c29) | Yes. The older cases now state an endless wait, which gives the ceiling that their lasting queue gave. A short queue is a new case, and there the product changed by decision |
| `test_intake` (71cff85d) | Yes. Without `starved_s` the carrier is as quick as before |
| `test_card`, and the card's hash (a13657fd) | Stricter. The older cases are unchanged |
| `test_giving_way` (99f17a8e) | Stricter: a trunk is one more case |
| `test_placing`: the queue of proofs (7290dea2) | **It allows a longer queue, as the product does again.** The first limit shut proofs out of holders that prompts kept busy: with 16 GPUs a layer, in virtual time, replies' p99 check rose from 0.14 to 5.4 s, and is now 0.11 s. A new test holds the rule that it broke |
| `test_failures`: identities that come and go (e3aae056) | Yes. The new assertion sees the queue that the status no longer shows |
| `test_cadence`: the delay has a limit (76be59b8) | **Laxer by 0.25 s, as the product is by decision.** It still pins both limits |
| `test_takeover`: a moved reply (76be59b8) | Yes. The hold that must not apply is longer, and the 0.5 s stay |
| `test_chains`: slow only under load (76be59b8) | Yes. Only the precondition changed. It holds for 97 and 86% of the two runs, alike in two tries, and the last instant's figure is 1.7. Drafts gain 2.6 times, where 1.5 are asked |
| `test_budget`: a burst's room (76be59b8) | Stricter, though unedited: its limit follows the ceiling, from 0.9 to 0.8 |
| `test_cadence`: long passes (1c1d45c7) | Stricter: it adds a case, and changes none. It was read by a further model, which also agrees on the three tests that 76be59b8 edited |

The new tests of porters, giving way, moving devices, the window and the tab passed while their processes were stopped at random for up to 1.5 s.
The run in parts with real bytes has a fixed warm-up of 40 s. On one shared core its cells were placed 15 s before that ended, and it passed.

## Waiting devices

`test_identities_that_come_and_go_while_the_origin_is_full_do_not_pile_up` watched the queue through `waiting_devices`, which now leaves out devices that have gone. So it also asserts that the queue itself is empty. All its old assertions stay.

## The first hold, and a noisy precondition

[Real chats' gap](real-chats-gap.md) raised the limit of a first token's hold from 1 to 1.25 s.

| Test | As strict? |
| --- | --- |
| `test_cadence`: the delay has a limit | It states the new limit, so it allows 0.25 s more, by decision |
| `test_takeover`: a moved reply is not held back | Yes. Its precondition is that the hold is at its limit, whatever that is. The reply must still go on within 0.5 s |
| `test_chains`: a network that is slow only under load | Yes. It asked that passes took twice their idle time at the last instant, though that figure swings from 1.7 to 4. It now asks that of three quarters of the run. What drafts must gain is unchanged |

## 0.4.0: a rollout that met the last freeze

The black-box run with fleets failed `exact: after publishing` in a full run on a quiet machine. Its load lasts 32 s. It publishes at 21 s, and freezes every device from 31 to 37 s.
The rollout had 97% of its bar when the freeze began. The two fleets switched at 40 and 44 s, when the clients had stopped. So the run raced a rollout against its own freeze, and gave it 9 s after the last fault, where the check's own page allows 25.

If the new version has completed no reply when the load ends, the clients now go on probing until it has, up to those 25 s, and only while the devices stay. The judge, the faults and the seed are the same, and a rollout that never ends still fails.
**The suite's two short runs are laxer in time,** by about 10 s. Its four long ones are unchanged. A second reader confirmed from the logs that the test was wrong, and asked for that bound, which the first form lacked. Why this one needed over 10 s for toy slices was not traced. Downloads were still running when it was frozen, and a coordinator had just been killed.

## 0.4.1: three late edits

A model that had not written them read each, and broke the product on purpose to see the test fail.

| Test | As strict? |
| --- | --- |
| `fleets/test_decisions`: an unlisted name is refused (b11a650b) | Yes. A stub makes its batch's only line pass for a later one, and `test_later_changes` has the first line. It passes with a real second line too. If lines may have unlisted names, two of its three cases fail, and the rule for `:closed` refuses the third |
| `test_two_runs`: a run that is paused as it refuses (b11a650b) | Yes. Only its stub takes the product's new argument. It fails if a member does not wait for the local upgrade |
| `jobs/test_ended_keys`: closing an account (5c87ab5e) | Yes. Only the case with a revocation needs its work to have started, and it still waits for that. The other is again as it was first written. Both fail if waiting work is not ended |

## 0.4.1: small prompts that go as replies

Five cases failed while every prompt of up to 96 tokens went to devices as a reply. None showed a fault of the product.
In three of `test_chains`, a call for 7 proofs was on its way when the power went, and was rightly paid after the test had listed the receipts. In `promises/test_carriers`, the prompts that should wait had become replies.
Those four are unchanged, since a shallow model now has no such prompts. No second reader has checked the other edits:

| Test | Change |
| --- | --- |
| `test_simulation`: two versions of any shapes | Its last step must revoke a lease under a result. The chat that it drew for that could repeat an earlier one, and then needed no device. It uses a new prompt |
| All of `test_simulation` | Prompts of up to 10 tokens may go as replies, though its models are shallow, so that faults strike both kinds. Its seeds and checks are the same |
