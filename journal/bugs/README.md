# Bugs

Each page says who found the bug, how it showed, its cause, its fix and its test. [Known issues](../../README.md#known-issues) lists those that are still open.

## Schemas, tools and chat templates

- [A continued message lost its thinking](continued-thoughts.md)
- [An echoed token had the next character's offset](an-echo-had-the-next-offset.md)
- [A schema changed the model's numbers](schemas-changed-numbers.md)
- [Under bounds of 0 to 1, 1.6e-19 became 1.0](small-numbers-were-changed.md)
- [A parser that crashed while refusing was started again](a-refusing-parser-was-forked-again.md)
- [After a call, Granite could not answer in HTML or XML](markup-refused-after-calls.md)
- [A number that the model had not ended was cut](unfinished-numbers-were-cut.md)
- [A push garbled backslashes and line breaks, and some formats never ended](pushes-garbled-strings.md)
- [An XML reply took back tokens that had been sent, and ended its engine](shown-tokens-were-taken-back.md)
- [Keywords were ignored, and steps overflowed](keywords-and-steps.md)
- [Calls came as content, out of thoughts, or without their options](calls-that-went-wrong.md)
- [DeepSeek's prompts with tools differed from the published ones](deepseek-tool-prompts.md)
- [`logprobs` listed more than the content](logprobs-listed-more-than-content.md)
- [Parameters were dropped in silence, or refused for nothing](parameters-dropped-or-refused.md)
- [Replies broke their schemas](replies-broke-their-schemas.md)
- [Results of parallel calls were given to the wrong calls](results-given-to-the-wrong-calls.md)
- [Valid schemas got "too intricate" in mid-reply](valid-schemas-called-too-intricate.md)
- [1/1000 became 1, a listed number got 30 zeros, and XML lost an element](steps-lists-and-an-element.md)
- [Tokens that were taken back were free](taken-back-tokens-were-free.md)
- [7/2 became 0.75, and 007 became 12345](numbers-begun-with-the-wrong-digit.md)
- [A reply that was cut within a fraction changed when it moved](a-cut-fraction-moved.md)
- [Marks of 3/20 became 0.5, and a listed 20% became 0.02](steps-and-exponents-far-off.md)
- [What a constraint cannot tell](what-a-constraint-cannot-tell.md)
- [Settings, templates and request values were taken and ignored](values-taken-and-ignored.md)
- [Another field's bound cut a listed 150% to 1](a-bound-cut-a-listed-number.md)
- [Calls were invented or dropped](calls-were-invented-or-dropped.md)
- [One request's schema or tools stalled everybody](one-schema-stalled-everybody.md)
- [The prompt said false things, and left true ones out](the-prompt-said-false-things.md)
- [Values changed, broke their schema, or were refused though valid](values-changed-or-broke-their-schema.md)
- [A blank line came before the answer](a-blank-line-came-before-the-answer.md)
- [A call's arguments closed its thought](a-call-closed-its-own-thought.md)
- [A misspelled call passed as the answer](a-misspelled-call-passed-as-the-answer.md)
- [A single call dropped what followed it](a-single-call-dropped-what-followed.md)
- [A stop string after a call was missed](a-stop-after-a-call-was-missed.md)
- [An unlisted key had to come after the required ones](an-unlisted-key-had-to-come-last.md)
- [Beside a response format, a call with its arguments first got 422](arguments-first-failed-beside-a-format.md)
- [Forced openings hid what the model would have written](forced-openings-hid-the-models-words.md)
- [A model that had ended was made to answer](a-finished-model-was-made-to-answer.md)
- [Anthropic's tool runners got 400](tool-runners-asked-for-a-thread.md)
- [The last check of a value held up an engine](the-last-check-held-up-an-engine.md)
- [The words around a call were glued together](words-around-a-call-were-glued.md)
- [A constant gained a key](a-constant-gained-a-key.md)
- [A long decimal in an `enum` was rounded](a-long-constant-was-rounded.md)
- [A thought differed, whole and streamed](a-thought-differed-whole-and-streamed.md)
- [A call that a thought abandoned got the answer refused](an-abandoned-draft-refused-the-answer.md)
- [`logprobs` lost the commas of JSON](logprobs-lost-the-commas-of-json.md)
- [A backtick swallowed a reply's first line](a-backtick-swallowed-the-first-line.md)
- [A bare opener passed as an empty answer](a-bare-opener-passed-as-an-answer.md)
- [A stop string with a backtick got 422](a-stop-string-with-a-backtick-got-422.md)
- [A response echoed other tools than it was sent](a-response-echoed-other-tools.md)
- [Keys of turns and blocks were passed over, so a failed result looked like a success](a-failed-result-looked-like-a-success.md)
- [A leftover in config.json cut replies](a-leftover-token-cut-replies.md)
- [A long number failed the sampler as it picked a tool's choice](a-long-number-failed-the-choice.md)
- [A call with a tag missing swallowed an argument, came as text, or vanished](a-missing-tag-lost-a-call.md)
- [A response's own output was refused as its next input](a-responses-output-was-refused-as-input.md)
- [One chat with a slow template killed its front](a-slow-template-killed-its-front.md)
- [A string between tags became a number](a-string-became-a-number.md)
- [A word that ended like a tool's name failed a reply](a-word-passed-for-a-tools-name.md)
- [After thinking, an answer lost its first indentation](an-answer-lost-its-first-indent.md)
- [A postcode still became a number that its tool forbids](bounds-did-not-show-a-choice.md)
- [A key that another choice lists became a number](an-unlisted-key-became-a-number.md)
- [A value that waited for its type escaped its checks](a-waiting-value-escaped-its-checks.md)
- [An enum under many choices held a front](an-enum-under-choices-held-a-front.md)
- [Three formats spent the budget that keeps a postcode a string](formats-spent-a-replys-budget.md)
- [DeepSeek V3.2's template opened the wrong turn, or none](deepseek-opened-the-wrong-turn.md)
- [Earlier calls were garbled, rounded or refused](earlier-calls-were-garbled.md)
- [An agent's system notes spoiled its cache](system-notes-spoiled-the-cache.md)
- [The effort `none` thought hardest, and a model that never thinks refused `disabled`](the-effort-none-thought-hardest.md)
- [Wide experts within the limit did not import](wide-experts-did-not-import.md)
- [Words after a valid call failed its reply](words-after-a-call-failed-it.md)

## Request ids and stored answers

- [A 429 at a chat's turn used up its id, and could be charged](a-late-429-used-up-its-id.md)
- [A front that had just started could call an old id gone](a-front-without-a-map-said-gone.md)
- [A reply could go on from a token that had come without its digest](a-reply-went-on-without-its-digest.md)
- [A retry was charged for its whole chat again](retry-charged-again.md)
- [A version retired under a retry](version-retired-under-a-retry.md)
- [An answer that ended while the store was away was on one disk (partly open)](unsaved-answer-on-one-disk.md)
- [An id got 410 though it had never run](id-gone-though-it-never-ran.md)
- [Finished answers were lost](finished-answers-lost.md)
- [An answer's second copy was missing, or kept the answer out](second-copies-that-failed.md)
- [A write that came late bound an id that had been freed](a-late-write-bound-a-freed-id.md)
- [A new leader called the serving version gone](a-new-leader-called-versions-gone.md)
- [Two overlapping refusals left an id bound](overlapping-refusals-left-an-id-bound.md)
- [A late refusal left an id bound](a-late-refusal-left-an-id-bound.md)
- [A retry waited for a prompt that it did not need](a-retry-waited-for-its-prompt.md)
- [A replayed response listed other tools than the first](a-replay-listed-other-tools.md)
- [One damaged record stopped all retries, or the sweep of answers](a-damaged-checkpoint-stopped-retries.md)
- [After a lost link to its engine, nobody paid for a prompt](a-lost-link-made-a-prompt-free.md)
- [An id had two records, and gave another request's answer](an-id-had-two-records.md)
- [A request with `prefix` got another request's answer](prefix-got-the-first-answer.md)
- [Retries paid for a prompt again](retries-paid-for-a-prompt-again.md)
- [Two attempts under one id showed other usage](retries-showed-other-usage.md)
- [A quick retry at another front paid for its prompt again](a-quick-retry-paid-again.md)
- [A scored echo that hung up paid for almost none of its prompt](a-scored-echo-hung-up-for-free.md)
- [A retry with `logprobs` paid again for the tokens that it repeated](a-scored-retry-paid-again.md)
- [A waiting prompt was charged twice after a killed front](a-waiting-prompt-was-charged-twice.md)
- [After a coordinator's pause, two attempts paid for the same tokens](a-woken-front-paid-again.md)
- [A retry computed and paid for its finished choices again](finished-choices-were-paid-again.md)
- [Further choices paid for part of their prompt again](further-choices-paid-for-their-prompt.md)
- [After an upgrade, a block with a `role` lost its request's id](a-block-with-a-role-lost-its-id.md)

## Jobs, files and batches

- [A background retry was checked as a new request](background-retry-checked-as-new.md)
- [Batch lines took their account's chats](batch-lines-took-their-accounts-chats.md)
- [A burst of batches locked others out](burst-of-batches.md)
- [A job's early stream was corrupt](early-stream-of-job.md)
- [The end of a job could go untold](end-of-job-went-untold.md)
- [A new job could wait 5 s for nothing](job-waited-after-missed-head.md)
- [A job went back to `queued`](job-went-back-to-queued.md)
- [A lone coordinator's wrong clock ended jobs](lone-clock-ended-jobs.md)
- [Four long jobs held up all others of their account](long-jobs-blocked-short-ones.md)
- [The manual's nginx refused batch files](nginx-refused-batch-files.md)
- [One unreadable record stopped everybody's jobs](one-record-stopped-all-jobs.md)
- [Passing states ended jobs for good](passing-states-ended-jobs.md)
- [A poll threw a finished batch's answers away](poll-threw-batch-answers-away.md)
- [A job that never began failed with `version_gone`](queued-job-lost-its-version.md)
- [A restore undid cancels, and brought deleted results back](restore-undid-cancels.md)
- [A revoked key's queued jobs still started](revoked-key-started-jobs.md)
- [A file's name refused its upload](semicolons-refused-upload.md)
- [A line separator split a batch's result](separator-split-batch-result.md)
- [A stalled POST brought a deleted job back](stalled-post-revived-job.md)
- [Streaming a job took a chat](streaming-a-job-took-a-chat.md)
- [Uploads at several fronts took everybody's room](uploads-took-all-room.md)
- [A woken front dated jobs back](woken-front-dated-jobs-back.md)
- [A job with a damaged binding kept its account's chat](a-damaged-binding-held-a-chat.md)
- [A damaged part of its input ended a batch](a-damaged-part-ended-a-batch.md)
- [A heavy background request held up everybody's heavy requests](a-heavy-job-held-up-heavy-chats.md)
- [A batch's line lost the digits of a bound](a-line-lost-a-bounds-digits.md)
- [After a lost front, a batch's lines were charged again](a-lost-front-charged-lines-again.md)
- [A restore reopened a batch, and deleted its input](a-restore-took-a-reopened-batchs-input.md)
- [A revocation stopped a batch's running lines](a-revocation-stopped-running-lines.md)
- [Coordinators on one kernel failed each other's jobs](a-shared-boot-failed-running-jobs.md)
- [After a reboot, a lone wrong clock ended jobs](a-wrong-clock-after-a-reboot.md)
- [A time namespace ended a batch after seconds](a-time-namespace-ended-a-batch.md)
- [A lone wrong clock deleted a full account's files](a-wrong-clock-deleted-files.md)
- [0.3.0 streamed a new job without its text](an-old-front-streamed-a-job-without-its-text.md)
- [Large jobs failed every backup over a slow link](large-jobs-failed-every-backup.md)
- [Lines that waited for an absent engine held up short ones](long-lines-blocked-short-ones.md)
- [Two tools of one name broke a job's stream](twin-tools-broke-a-jobs-stream.md)
- [A backup held a finished job without its binding](a-backup-had-a-job-without-its-binding.md)
- [A batch's line stayed on the old version](a-batchs-line-stayed-on-the-old-version.md)
- [A plain retry of a running job counted as a second chat](a-jobs-retry-took-a-second-chat.md)
- [A waiting job that named its version failed after a publish](a-pinned-job-failed-after-a-publish.md)
- [A job under an id that was bound already lost its version](a-resent-job-lost-its-version.md)
- [A line that started again was charged for both runs](a-restarted-line-was-charged-twice.md)
- [A restore onto a fresh lone machine ran overdue jobs](a-restore-ran-overdue-jobs.md)
- [A cancelled job held up all others of its account](a-cancelled-job-held-up-its-account.md)
- [An old backup showed deleted jobs again](an-old-backup-showed-deleted-jobs.md)
- [A delete had only one copy while the other coordinator was down](a-lone-stewards-delete-had-one-copy.md)
- [A delete was confirmed with one copy](a-delete-was-confirmed-with-one-copy.md)
- [A damaged head of the log of endings blocked keys and bans](a-damaged-head-blocked-orders.md)
- [A job that ended late was gone at once](a-late-job-was-gone-at-once.md)
- [A job failed for its deadline though another front had its answer](an-heirs-answer-missed-its-deadline.md)
- [A running job's stream was silent where its account was overdrawn](an-overdraft-silenced-a-stream.md)
- [Some ended jobs had no `Server-Timing`](ended-jobs-had-no-timing.md)
- [After a pause, two fronts computed every line of a batch](two-fronts-ran-one-batch.md)
- [A job ran and was charged after its client got 503 (partly open)](a-job-ran-after-its-503.md)
- [A full disk hid open jobs from retries and lists](a-full-disk-hid-open-jobs.md)
- [Batches seemed to pay too little after cuts of the store (no bug)](batches-seemed-to-pay-too-little.md)
- [A job whose id was lost never ended](a-job-with-a-lost-id-never-ended.md)
- [A publish failed the rest of a batch whose lines named their version](a-publish-failed-a-pinned-batch.md)
- [A replaced key's stream read a job that started later](a-replaced-key-read-a-later-job.md)
- [A revoked key's waiting jobs ran once its account had a new key](a-revoked-keys-jobs-ran-later.md)
- [Expired files stopped a running batch](expired-files-stopped-a-batch.md)
- [One wrong clock ended jobs and hid files, in three ways](one-clock-ended-jobs-in-three-ways.md)
- [The new budget of template steps failed a job that 0.4.0 had begun](the-step-budget-failed-a-begun-job.md)
- [Waiting work reached open devices after its account was closed](waiting-work-ignored-closed-only.md)
- [An outage hid a running batch's use](an-outage-hid-a-running-batchs-use.md)

## Deadlines, overload and limits at a front

- [A herd made deadlines late, and blamed the store](herd-breaks-deadlines.md)
- [Short deadlines were missed behind a herd's handshakes (partly open)](late-behind-a-herds-handshakes.md)
- [A large reply that met its deadline lost its error](large-reply-lost-its-error.md)
- [A herd of TLS handshakes was blamed on the store](handshakes-blamed-on-store.md)
- [A silent store was blamed on a crowd](a-silent-store-was-blamed-on-a-crowd.md)
- [A few requests passed for a herd](a-few-requests-passed-for-a-herd.md)
- [A front kept finished chats](a-front-kept-finished-chats.md)
- [A front shook hands with clients that had left](handshakes-for-the-departed.md)
- [A slow disk and keyless uploads held a front's loop](what-held-a-fronts-loop.md)
- [A request that was slow to arrive ended after its client's deadline](slow-arrival-misses-deadline.md)
- [A scored prompt's cached prefix was charged again](scored-prefix-charged-again.md)
- [A very large reply delayed the endings of others](large-reply-delays-endings.md)
- [Accounts' use was lost while the store was away](use-lost-while-store-away.md)
- [After a redial, a device's downloads counted for nothing](a-redial-brought-a-herd.md)
- [Cached tokens kept an account's other requests out](cached-tokens-kept-requests-out.md)
- [Choices that had ended counted as chats](ended-choices-count-as-chats.md)
- [Costly schemas made a healthy front fail `/readyz`](costly-schemas-failed-readiness.md)
- [Echoed choices passed the front's limits on memory](echoed-choices-fill-front.md)
- [One address took more of a port than its share](uncharged-work-at-public-ports.md)
- [One key passed its limits, or held up the others](token-limit-passed.md)
- [Requests with a key were dropped in a burst](keyed-bursts-dropped.md)
- [The default deadline cut a steady reply](default-deadline-cuts-replies.md)
- [The line refused bursts that a front could serve](servable-bursts-refused.md)
- [A herd without keys got keyed chats refused](keyless-herd-shed-keyed-chats.md)
- [A stranger stopped all chats, or filled a process](strangers-work-was-not-counted.md)
- [An account's use was counted twice, or dropped](use-was-counted-twice-or-dropped.md)
- [A made id's nonce gave a second chat](a-nonce-gave-a-second-chat.md)
- [Two requests raced for an account's last chat, and both lost](both-lost-the-last-chat.md)
- [Each prompt of a request had its own copy of the grammar](each-prompt-had-its-own-grammar.md)
- [Free echoes filled the store](free-echoes-filled-the-store.md)
- [Retries counted as more chats](retries-counted-as-more-chats.md)
- [Retries under one id filled a front with parsed bodies](retries-held-large-bodies.md)
- [Starved parsers were taken for frozen](starved-parsers-were-taken-for-frozen.md)
- [A killed front forgot the tokens of its unfinished replies](a-killed-front-forgot-tokens.md)
- [Clocks changed what an account paid](clocks-changed-charges.md)
- [A retry found its own work cached](a-retry-found-its-own-work-cached.md)
- [A late retry took its prompt's price back](a-late-retry-took-its-prompt-back.md)
- [A finished reply lost its charge](a-finished-reply-lost-its-charge.md)
- [A long job paid again](a-long-job-paid-again.md)
- [An id that a restore forgot paid twice](a-forgotten-id-paid-twice.md)
- [A carrier hung up without a word](a-carrier-hung-up-without-a-word.md)
- [An account was short after an upgrade](an-upgrade-was-short.md)
- [A response had half of its usage's details](half-of-a-usages-details.md)
- [After a lost engine, a retry paid for its prompt again](a-lost-engine-charged-a-prompt-again.md)
- [Echoes of a cached prompt filled the store](cached-echoes-filled-the-store.md)
- [After an upgrade, a retry with a long decimal got a false 409](a-long-decimal-gave-a-false-409.md)
- [A dead front's waiting prompts stayed on their account's limit](a-dead-front-kept-its-deposits.md)
- [A whole reply that was refused after 45 s lost its cause](a-late-refusal-lost-its-cause.md)
- [A revoked key let another site's page read a private cluster](a-revoked-key-opened-a-private-cluster.md)
- [Counting tokens took a chat](counting-tokens-took-a-chat.md)
- [Use was free beyond a full page, and still is after two days (partly open)](use-beyond-a-full-page-was-free.md)

## Streams, errors and clients

- ["No device holds the slice" was said when one did](slices-blamed-falsely.md)
- [A draining front kept its clients](drain-keeps-pooled-clients.md)
- [A hung disk held a finished reply](a-hung-disk-held-a-finished-reply.md)
- [A proxy's refusal ended our client's failover, and `shoal chat` hid a cut](a-proxys-refusal-ended-the-failover.md)
- [A reply that was cut looked whole](cut-replies-look-whole.md)
- [A request that waited for the store got 500](shared-failure-gives-500.md)
- [A store that lost just its last writes was taken in silence](the-last-writes-were-lost-unseen.md)
- [Healthy streams were cut, or hung](streams-cut-without-error.md)
- [A reply whose tokens were held got the final 422](held-tokens-were-no-progress.md)
- [A stopping front left streams without an error](a-stop-left-streams-without-an-error.md)
- [A front named causes that were not true](untrue-causes-at-a-front.md)
- [Six lost engines were taken for proof](six-losses-were-taken-for-proof.md)
- [A front could end just after an engine left the map](a-tick-after-an-unmapping.md)
- [Innocent chats got the final 422](innocent-chats-get-422.md)
- [One request's refusal hung another](a-refusal-hung-other-requests.md)
- [Our client gave up on slow uploads and proxies](client-gives-up.md)
- [Our clients showed part of a reply as the whole](clients-hide-missing-parts.md)
- [Four slips between a front and its clients](four-slips-of-the-clients.md)
- [A large stream was cut while it was being read](steady-reader-cut.md)
- [A proxy's `Retry-After` kept the client from a healthy front](a-proxys-wait-held-every-front.md)
- [A HEAD sent a file's bytes](head-sent-a-body.md)
- [The chat page changed what replies said](the-chat-page-changed-replies.md)
- [The chat page lost drafts, typing and finished replies](the-chat-page-lost-drafts-and-replies.md)
- [`shoal chat` and its client sent other text, or sent it elsewhere](the-terminal-chat-sent-other-text-elsewhere.md)
- [A message that could not be encoded ended its link](a-bad-message-ended-its-link.md)
- [A slice's download held up a drain](a-download-held-up-a-drain.md)
- [A drain cut a whole reply that was still being read](a-drain-cut-a-whole-reply.md)
- [`shoal chat` cut a line that was pasted during a reply](a-pasted-line-was-cut.md)
- [A retried stream dropped a reader that paused](a-retry-dropped-its-paused-reader.md)
- [An erased draft returned, and three faults of the chat page's address](an-erased-draft-returned.md)
- [A refused message outlived its chat](a-refused-message-outlived-its-chat.md)
- [A rotation ended failover on loopback](a-rotation-ended-failover-on-loopback.md)
- [Through a tunnel, clients failed over to another cluster](failover-to-another-cluster.md)
- [A cluster without a name was believed](a-nameless-cluster-was-believed.md)
- [Stop missed a job whose acceptance never arrived](stop-missed-an-unnamed-job.md)
- [Inline code lost its spaces](inline-code-lost-its-spaces.md)

## Engines

- [Refusals kept an overload alive on an idle fleet](refusals-kept-an-overload-alive.md)
- [An error in taking a dispatcher's frame hung its chat](a-failed-frame-hung-its-chat.md)
- [A mirror that was still loading was given up for good](loading-mirror-given-up.md)
- [A prompt lost its place in line with its engine](place-lost-with-engine.md)
- [A prompt that moved counted as cached](a-moved-prompt-counted-as-cached.md)
- [The status understated a layer's time for its first minute](a-layers-time-began-at-zero.md)
- [A short reply got a final 400 for its length](short-replies-get-400.md)
- [A template that did not match ended the drafter](template-ends-drafter.md)
- [Abandoned prompts filled an engine](abandoned-prompts-filled-an-engine.md)
- [An engine could send a dispatcher one job twice](job-sent-twice.md)
- [An engine that reaches no dispatcher got chats](engine-without-dispatchers.md)
- [Cached scored prompts made a front give up a healthy engine](cached-scores-stall-engine.md)
- [An engine that was cut off kept its chats](a-cut-off-engine-kept-its-chats.md)
- [Prompts stayed at their least pace after the fleet became slower](window-stays-at-floor.md)
- [With full memory, long prompts starved running replies and short prompts](full-memory-starved-short-prompts.md)
- [Short prompts passed long ones anew at every layer](long-prompts-passed-at-every-layer.md)
- [An absent engine was taken to hold any context of a later version](an-absent-engine-held-any-context.md)
- [Memory was shared, but given out by version](memory-was-shared-but-given-out-by-version.md)
- [The line gave false waits and causes](the-line-gave-false-waits-and-causes.md)
- [A full fleet refused nobody, and its replies stood still](a-full-fleet-refused-nobody.md)
- [After an outage, an idle fleet refused prompts](a-past-outage-refused-prompts.md)
- [A slow spell that was over refused requests for ever](a-past-slow-spell-refused-for-ever.md)
- [A warm cache stopped all batch work](a-warm-cache-stopped-all-batch-work.md)
- [A large line waited for as long as chats did](a-large-line-waited-for-ever.md)
- [An overload was seen a whole deadline late](an-overload-was-seen-a-deadline-late.md)
- [An overloaded fleet read prompts and finished none](overload-wasted-all-work.md)
- [Many questions about one document froze an engine](questions-on-one-document-froze-an-engine.md)
- [Replies with `logprobs` froze the engine that took them over](scored-replies-froze-their-next-engine.md)
- [Short prompts starved a long one at the trunk](shares-held-in-only-one-queue.md)
- [A batch's line that waited for memory held up every new chat](a-waiting-line-held-up-all-chats.md)
- [A nearly idle fleet refused prompts, since their round trips counted as load](round-trips-counted-as-load.md)
- [One client's short deadlines got other clients refused](short-deadlines-got-others-refused.md)
- [The pace took new replies for poor drafters](the-pace-took-new-replies-for-poor-drafters.md)
- [One slow layer stopped all drafts](one-slow-layer-stopped-all-drafts.md)
- [A move emptied the release buffer](a-move-emptied-the-release-buffer.md)

## Dispatchers

- [A busy dispatcher went unnamed in half of the statuses](busy-dispatcher-unnamed.md)
- [A device got no leases after its bar ended](no-lease-after-a-bar.md)
- [A device that redialled and fell silent stayed a holder](a-redial-left-a-ghost-holder.md)
- [A dispatcher without a map refused its own cluster's relay](a-dispatcher-without-a-map-refused-its-relay.md)
- [A doubt never ended once a device's link had changed](a-doubt-never-ended.md)
- [A limping dispatcher made more work for itself](limping-dispatcher.md)
- [A restarted standby issued no leases for 3 s](standby-without-leases.md)
- [Bars did not follow a device, and a failed probe entered the ledger](bars-did-not-follow-a-device.md)
- [A liar with new ids stopped all chats](a-liar-with-new-ids-stopped-all-chats.md)
- [Batch work starved at the dispatcher](batch-work-starved-at-the-dispatcher.md)
- [Busy holders were flooded, and a slow one set its own standard](busy-holders-were-flooded.md)
- [A dispatcher that reported late had its jobs sent to the standby too](late-reports-doubled-jobs.md)
- [A dispatcher kept every retired version's check keys in memory](retired-keys-stayed-in-memory.md)
- [Folders in shared memory stopped a dispatcher](folders-in-shared-memory-stopped-a-dispatcher.md)
- [A carrier that hung at its start took every device](a-carrier-hung-at-its-start.md)
- [The move to carriers dropped every holder](a-move-dropped-every-holder.md)
- [One thin link slowed the whole fleet](a-thin-link-slowed-the-fleet.md)
- [Sound links were avoided at full size](sound-links-were-avoided.md)
- [An unbriefed child left a traceback](an-unbriefed-child-left-a-traceback.md)
- [Bad requests filled the log](bad-requests-filled-the-log.md)
- [Cycles kept what had ended](cycles-kept-ended-connections.md)
- [A turn's messages killed a carrier](large-turns-killed-carriers.md)
- [Replies starved prompts at the devices](replies-starved-prompts-at-devices.md)
- [Slow calls put a fleet on probation](slow-calls-put-a-fleet-on-probation.md)
- [Work that was sent again lost its rank](work-sent-again-lost-its-rank.md)
- [A dispatcher stayed avoided long after its starvation](a-starved-dispatcher-stayed-avoided.md)
- [A primary's stalls were charged to its standby](stalls-were-charged-to-the-standby.md)
- [A dispatcher's long turns fed themselves](a-dispatchers-long-turns-fed-themselves.md)
- [A dispatcher with a full core placed too few replies](a-full-core-placed-too-few-replies.md)
- [Slow devices hid a dispatcher's strain](slow-devices-hid-a-dispatchers-strain.md)

## Publishing, rollouts and the market

- [A coordinator that missed a restore made all delete the serving model](a-stale-map-deleted-the-model.md)
- [A fleet with room left a slice uncovered, and rollouts never ended](a-fleet-with-room-left-a-slice-uncovered.md)
- [A manifest that had all arrived was never fetched](a-whole-partial-manifest.md)
- [A publish ended with its origin](publish-ended-with-origin.md)
- [A publish ignored the proxy, and a proxy's password was sent in Latin-1](publish-ignored-the-proxy.md)
- [A publish gave its key to a proxy, and failed behind one](a-publish-gave-its-key-to-a-proxy.md)
- [A publish opened gaps in a thin fleet of several cells](a-publish-opened-gaps.md)
- [A publish said that it was replaced, though nobody else published](publish-said-replaced.md)
- [A version could retire while its restarted engine loaded it](version-retires-while-engine-loads.md)
- [Anybody could replace the model](publishing-without-the-admin-key.md)
- [Devices that never computed held a slice's place](a-stranger-held-a-place-by-starting-again.md)
- [Eight full disks stopped all downloads](eight-full-disks-stopped-all-downloads.md)
- [Every slow spell started a wave of downloads](slow-spells-start-downloads.md)
- [Idle devices cut the market off from a dispatcher](idle-devices-cut-the-market-off.md)
- [Imports deleted the user's files](imports-deleted-users-files.md)
- [A rollout waited for a still fleet](a-rollout-waited-for-a-still-fleet.md)
- [A waiting rollout closed fronts that could serve](a-rollout-stranded-working-fronts.md)
- [Publishes that never ended, and a `shoal up` that waited for one](publishes-that-never-ended.md)
- [A model that nobody chose served](a-model-that-nobody-chose-served.md)
- [An import deleted the only good slice, and uploads failed on ordinary settings](an-import-deleted-the-only-good-slice.md)
- [An import dropped a setting, and every reply differed](an-import-dropped-settings.md)
- [An ordinary slice store stopped a publish, or was called damaged](an-ordinary-slice-store-stopped-a-publish.md)
- [Rollouts and staging took the service down](rollouts-took-the-service-down.md)
- [A cut left new devices without slices](a-cut-left-new-devices-without-slices.md)
- [A refused key wiped an unfinished import](a-refused-key-wiped-an-import.md)
- [A staged version hid the fleet's load](a-staged-version-hid-the-load.md)
- [An import differed between processors](an-import-differed-between-processors.md)
- [A resumed or reused import kept the wrong theta](an-import-kept-an-old-wrong-theta.md)
- [Devices deleted a serving slice for one that never came](devices-deleted-a-slice-for-nothing.md)
- [Two kinds of modelopt's FP8 checkpoints were refused](modelopts-checkpoints-were-refused.md)
- [One machine's faulty check keys would have reached all](one-machines-check-keys-reached-all.md)
- [Stalled downloads held up a rollout](stalled-downloads-held-up-a-rollout.md)
- [Wide experts failed an import while it converted](wide-experts-failed-an-import-late.md)
- [In a cut, parts of slices counted as room](a-cut-counted-parts-of-slices.md)
- [An error page passed for the first byte of a slice](an-error-page-passed-for-a-slice.md)
- [Check keys without a second maker were kept, or could not be had](check-keys-without-a-second-maker.md)
- [A version took over without the far side of a cut](a-version-took-over-without-the-far-side.md)
- [Two waits for stalled devices never ended](two-waits-for-stalled-devices-never-ended.md)
- [A faulty coordinator's check keys barred honest devices](wrong-check-keys-barred-honest-devices.md)
- [A version took over without the leader's side of a cut](a-version-took-over-without-the-leaders-side.md)

## Workers and the join page

- [A worker's kept key let one cluster into another](a-kept-key-opened-another-cluster.md)
- [Calls to other machines had no limit, or ignored the proxy](calls-to-other-machines.md)
- [A cut-off coordinator's dispatcher kept workers idle](a-cut-off-dispatcher-kept-workers-idle.md)
- [A device's private key was lost](lost-private-keys.md)
- [A full disk or a paused terminal ended a worker, or stuck it](workers-that-ended-or-stuck.md)
- [A new owner was lost, and an emptied name stayed public](labels-that-did-not-change.md)
- [A silent origin or proxy held up each download, or all for good](a-silent-origin-held-up-downloads.md)
- [A download whose device had gone raised in the origin](a-gone-downloader-raised-in-the-origin.md)
- [`--install-service` reported success for a service that could never lend](a-service-that-could-never-lend.md)
- [Through Squid, a worker never reached a cluster without TLS](no-tunnel-without-tls.md)
- [Start and Stop during an outage dropped the warning of unconfirmed credit](a-start-dropped-the-warning.md)
- [A worker deleted its owner's files](worker-deleted-foreign-files.md)
- [A worker did not take a quota for a full disk](a-quota-was-no-full-disk.md)
- [A worker took up to twice its budget in memory](worker-passed-its-budget.md)
- [One bad source stopped all of a device's downloads](downloads-that-never-ended.md)
- [Some workers never served](workers-that-never-served.md)
- [The pages failed behind a proxy, and said too little](pages-behind-a-proxy.md)
- [The worker's commands said what was untrue](worker-commands-that-misreported.md)
- [Workers ignored their cell's new dispatchers](workers-ignore-new-dispatchers.md)
- [A failed install deleted the service, and `shoal credits` cut its list in silence](a-failed-install-and-a-cut-list.md)
- [A second tab erased the owner and raised the data cap](a-second-tab-undid-choices.md)
- [A worker passed its volunteer's limits](a-worker-passed-its-volunteers-limits.md)
- [Small faults of the join page, and an alert that could not fire](small-faults-of-the-join-page-and-an-alert.md)
- [A worker's service lost its time zone and its card](a-service-lost-its-time-zone-and-card.md)
- [A worker crashed without a console](a-worker-crashed-without-a-console.md)
- [A service made a new identity](service-made-a-new-identity.md)
- [A tunnelled tab never tried its relay](a-tunnelled-tab-never-tried-its-relay.md)
- [The pages showed stale or unhelpful words](stale-words-on-the-pages.md)
- [The join page's total counted fresh work twice](the-total-counted-fresh-work-twice.md)
- [A download that broke off cost a device its slice](a-broken-download-cost-a-slice.md)
- [A full disk cost a worker its serving slice](a-full-disk-cost-a-serving-slice.md)
- [A device kept asking coordinators beyond a cut](a-device-kept-asking-beyond-a-cut.md)
- [A closed chat followed another chat's choice of model](a-closed-chat-followed-another-chats-model.md)
- [A link destroyed the key that worked](a-link-destroyed-the-key-that-worked.md)
- [A link's key came back after it was removed](a-links-key-came-back.md)
- [A proxy on loopback carried the owner's key to another machine's cluster](a-local-proxy-carried-the-key-away.md)
- [A link's key stayed in a worker's command line](a-links-key-stayed-in-the-command-line.md)
- [A worker never joined through a tunnel](a-worker-never-joined-through-a-tunnel.md)
- [A source that crawled was never left](a-crawling-source-was-never-left.md)
- [A pause ended when its drive went away](a-pause-ended-with-its-drive.md)
- [A GPU without memory of its own took twice the budget](a-shared-gpu-took-twice-the-budget.md)
- [Early sums could disconnect a slow worker](early-sums-counted-as-unsent-results.md)
- [`shoal up` waited without a word, and the service hid the GPU](up-waited-without-a-word.md)
- [Ordinary bold text kept its asterisks](bold-text-kept-its-asterisks.md)
- [The dashboard's header ignored other fleets](the-dashboard-ignored-other-fleets.md)
- [The join page's total lagged after a reload](the-total-lagged-after-a-reload.md)

## Credit and receipts

- [A batch of credit shares its page with its twin](a-twin-shares-its-page.md)
- [A declined call could be paid once, and now always is](declined-call-paid.md)
- [A device showed more credit than the ledger had](more-credit-than-the-ledger.md)
- [A worker lost the receipts of unsettled work](lost-receipts.md)
- [Lending to another cluster deleted the first one's receipts](another-clusters-receipts.md)
- [A flipped bit in a stored receipt barred an honest worker](a-flipped-bit-in-a-receipt.md)
- [A worker that was killed together with its dispatcher lost work](killed-with-its-dispatcher.md)
- [A tab that was reloaded while its dispatcher hung lost work](reloaded-while-its-dispatcher-hung.md)
- [A claim that took over 90 s to send was never paid](a-slow-claim-was-never-paid.md)
- [An idle worker uploaded old claims for ever](claims-deferred-for-ever.md)
- [Credit moved to a later day](credit-moved-to-a-later-day.md)
- [Honest workers were barred after the secret was replaced](barred-after-a-rotation.md)
- [Identities that computed nothing filled the ledger](idle-identities-filled-the-ledger.md)
- [Replacing the secret forfeited unsettled work](work-forfeited-by-a-rotation.md)
- [A device's credit went back to its former owner](a-former-owner-came-back.md)
- [A resting worker overlooked its receipts](a-resting-worker-overlooked-receipts.md)
- [Credit on a coordinator's disk was changed, or left behind](credit-on-a-coordinators-disk.md)
- [A new name or owner waited for work](a-new-owner-waited-for-work.md)
- [A coordinator that started late brought back a former owner](a-late-label-undid-a-later-one.md)
- [A receipt without a result went unpaid once its version had retired](a-receipt-outlived-its-slices.md)
- [Drafts of unstored credit were left for good](drafts-of-credit-were-left.md)
- [Work that had fed a token could go unpaid after a crash](work-that-fed-a-token-went-unpaid.md)
- [A worker that had changed its fleet never claimed some receipts](a-moved-worker-could-not-claim.md)
- [Calls go unpaid after a lost disk and a new secret (open)](anchors-on-one-disk.md)
- [Needless claims after an overload](needless-claims-after-an-overload.md)
- [One damaged record of the ledger lost confirmed credit](one-damaged-record-loses-credit.md)
- [A damaged twin stopped all credit](a-damaged-twin-stopped-all-credit.md)
- [A repair took a stale twin, and lost credit](a-stale-twin-lost-credit.md)

## The store

- [A 0.2.0 member that was short of disk let a stale log lead](an-old-member-short-of-disk.md)
- [A clock that was a year ahead stranded a member](a-clock-ahead-stranded-a-member.md)
- [A corrupt member voted again](a-corrupt-member-voted-again.md)
- [A member that crashed during `force-start` suspended every key again](a-forced-start-had-two-names.md)
- [A running coordinator wrote into the empty store that it refused](strays-spoiled-an-empty-store.md)
- [Revoked keys worked for a moment after a forced start](keys-worked-just-after-a-forced-start.md)
- [The advice after a move that was given up did not start the store](advice-that-did-not-start-the-store.md)
- [A repair that root ran locked the coordinator out](root-locked-the-store.md)
- [A publish or a backup took the store's room](the-stores-room-was-taken.md)
- [`shoal store status` called a shut store serving, and named no way back for a replaced member](status-called-a-shut-store-serving.md)
- [A replaced member let a stale log lead](a-replaced-member-let-a-stale-log-lead.md)
- [A replaced member that returned empty let a stale log lead](a-replaced-member-returned-empty.md)
- [A silent member behind NAT paused writes for 45 s](silent-member-behind-nat.md)
- [A stale log led the store](a-stale-log-led.md)
- [A store that went back in time was taken in silence](a-store-went-back-in-silence.md)
- [An empty store was founded by accident](an-empty-store-was-founded.md)
- [Damage in SQLite was believed](sqlite-damage-was-believed.md)
- [The first start on a large SQLite store could never end under systemd](checksums-outlasted-the-start-limit.md)
- [Growing to three dropped the live store](growth-dropped-the-live-store.md)
- [New addresses stopped a healthy store](new-addresses-stopped-the-store.md)
- [Repairs left the store down](repairs-left-the-store-down.md)
- [A repair saw no damage in a store that did not work](a-repair-saw-no-damage.md)
- [`store_away` came without the wait of 5 s](store-away-without-waiting.md)
- [Three hosts had a store of two members](three-hosts-had-two-members.md)
- [A primary took no new connection, and calls waited for one](a-primary-took-no-new-connection.md)
- [A hung disk stopped credit, and left deletes unanswered](a-hung-disk-stopped-credit.md)
- [A primary whose disk hung stopped the store's writes](a-hung-disk-kept-its-primary.md)
- [The driver shunned a primary with a lower term](the-driver-shunned-a-lower-term.md)
- [A gate awaited a member that had been dropped](a-gate-awaited-a-dropped-member.md)
- [A hung front failed its sibling's requests](a-hung-front-held-up-its-siblings.md)
- [The status allowed a stop that ended the store](the-status-missed-a-cut-between-secondaries.md)
- [A disk from before a restore never caught up](a-disk-from-before-a-restore-stayed-out.md)
- [The survivor of a forced start never stopped for the next start](a-forced-survivor-never-stopped-again.md)
- [One damaged record failed every chat, and nothing said so](a-damaged-record-stopped-the-leader-unsaid.md)
- [After a forced start among three fleets, nothing could be revoked, and a rotation left no key](a-forced-fleet-confirmed-nothing.md)

## Backups and restores

- [A backup could drop a day's figures](a-backup-dropped-a-days-figures.md)
- [A copy of the store could not be restored from a read-only disk](a-copy-on-a-read-only-disk.md)
- [A drill was taken for a real restore, and a real one for a drill](what-a-restore-still-gets-wrong.md)
- [A coordinator that was long away took a real restore for a drill](a-long-absence-made-a-restore-a-drill.md)
- [Two drills at different places stopped the cluster](two-drills-stopped-the-cluster.md)
- [Drills on both sides of an upgrade stopped the cluster](a-drill-across-an-upgrade.md)
- [A backup failed, and left its file](a-failed-backup-left-its-file.md)
- [A restore that outlasted a forced start ended with holes](a-restore-ended-with-holes.md)
- [The docs did not say that a restore forgets an identity's move](a-restore-forgets-a-move.md)
- [A forced start between two calls of a restore left half a store that served](a-forced-start-between-two-calls-of-a-restore.md)
- [New terms for volunteers kept `reinstate --all` from their accounts](new-terms-lost-a-suspension.md)
- [A store without terms made a folder forget that they were ended](a-detour-forgot-ended-terms.md)
- [A second restore served nothing](a-second-restore-served-nothing.md)
- [A restore undid a rebind back to the earlier key](a-restore-undid-a-second-rebind.md)
- [A folder from a restore drill made all delete the serving model](a-drills-map-deleted-the-model.md)
- [A folder from a restore drill stopped the whole cluster](a-drills-folder-stopped-the-cluster.md)
- [A ledger that was slow to copy was never backed up](a-slow-backup-never-ends.md)
- [A paused restore wrote over a store in use](a-paused-restore-wrote-over-a-store-in-use.md)
- [A restore drill fenced the live market](a-restore-drill-fenced-the-live-market.md)
- [A restore from before the last publish served nothing, unseen](a-restore-served-nothing-unseen.md)
- [A restore undid a later publish, `rebind` or `volunteers --off`](a-restore-undid-later-orders.md)
- [Backups and copies that were not whole](backups-that-were-not-whole.md)
- [`reinstate --all` revived a withheld key](reinstating-all-revived-a-withheld-key.md)
- [What the operator had ended came back](what-was-ended-came-back.md)
- [A restore undid a last ban, or an `--off` that new terms had followed](a-restore-undid-a-last-ban-or-ended-keys.md)
- [A restore into three members was slow](a-slow-restore.md)
- [Restores and trials let a program choose between two stores](the-store-picked-a-winner.md)
- [After a broken-off restore, the next start founded an empty store](a-broken-off-restore-founded-an-empty-store.md)
- [Another cluster's backup from 0.2.0 replaced a store that could not be read](a-foreign-old-backup-replaced-an-unreadable-store.md)
- [A real restore took over a trial's folder](a-real-restore-took-a-trials-folder.md)
- [A coordinator with a corrected `store_uri` stopped the live cluster](a-stray-folder-stopped-the-live-store.md)
- [A trial stranded devices that restarted beside it](a-trial-stranded-restarted-devices.md)
- [A ban was confirmed though no folder had saved it](an-order-was-confirmed-unsaved.md)
- [A publish to a trial switched the live cluster's model](a-publish-to-a-trial-reached-the-live-cluster.md)
- [A restore deleted a backup in the folder of its draft](a-restore-deleted-its-own-backup.md)
- [A restore turned a rollout into a staged version](a-restore-staged-a-rollout.md)
- [A trial took orders that were meant for the live cluster](a-trial-took-orders-by-url.md)
- [A trial's second folder deleted live files after the real restore](a-trials-second-folder-followed-the-real-restore.md)
- [Clients failed over to a trial, or to another cluster of 0.3.0](chats-failed-over-to-a-trial.md)
- [Old deletes kept a coordinator unready after a restore](old-deletes-kept-a-restored-coordinator-unready.md)
- [After two restores, a ban had no effect](a-second-restore-lost-the-order-of-bans.md)
- [After a restore, a rotated key failed its account's jobs](a-restore-made-a-rotation-a-revocation.md)
- [A large repair in MongoDB never ended](a-large-repair-in-mongodb-never-ended.md)
- [A repair dropped a sound WAL](a-repair-dropped-a-sound-wal.md)
- [A repair forgot an account's recent use](a-repair-forgot-recent-use.md)
- [A repair ignored a backup that had the lost writes](a-repair-ignored-a-newer-backup.md)
- [A repair revived a volunteer's key that the operator had ended](a-repair-revived-a-volunteers-ended-key.md)
- [A restore straight after an upgrade revived a revoked key](a-restore-after-an-upgrade-revived-a-key.md)
- [After a restore, a batch gave other answers with the model unchanged](a-restore-changed-a-batchs-answers.md)
- [A restore charged for a batch that it had forgotten](a-restore-charged-a-forgotten-batch.md)
- [A restore opened an account that was for closed fleets only](a-restore-opened-a-closed-only-account.md)
- [A restore did not wait for a coordinator that was away at the backup](a-restore-overlooked-an-absent-folder.md)
- [A restore brought back a pause of jobs](a-restore-paused-jobs-unsaid.md)
- [After a restore under a slow clock, a lost lift outranked a new ban](a-slow-clock-let-a-lost-lift-outrank-a-ban.md)
- [Deleted results took their room again after a restore](deleted-results-took-room-after-a-restore.md)
- [Reinstating many accounts held up the last coordinator to start](reinstating-held-up-the-last-coordinator.md)
- [A bad sector of the WAL lost sound records](a-bad-sector-of-the-wal-lost-sound-records.md)
- [A gap in the WAL brought back a pause of jobs](a-gap-brought-back-a-pause.md)
- [A gap in the WAL, or a restore, brought back a refused batch](a-refused-batch-came-back.md)
- [A repair did not name an id of which only the checksum was left](a-gap-left-only-an-ids-checksum.md)
- [A repair found no damage in a store that its coordinator refused](a-repair-passed-a-refused-store.md)
- [A repair failed the jobs of an account that had once been revoked](a-repair-failed-a-good-keys-jobs.md)
- [Going back to 0.4.0 left all jobs paused](going-back-kept-jobs-paused.md)
- [A restore brings back a forgotten fleet (open)](a-restore-revives-a-forgotten-fleet.md)
- [A repair revived a volunteer's key that damage had hidden](damage-hid-a-key-from-its-end.md)
- [A delete by a damaged index did nothing, or took another record](a-delete-trusted-the-index.md)
- [A repair brought back use and jobs that a restore had forgotten](a-repair-undid-a-restore.md)

## Leaders, coordinators and bans

- [A ban of `::ffff:192.0.2.5` banned nobody](a-mapped-address-banned-nobody.md)
- [A coordinator that could not serve said that it could](health-that-was-not-true.md)
- [A copy of a coordinator's folder led the live dispatchers](a-copied-folder-led-the-live-dispatchers.md)
- [A copy of the leader's folder fought the live market](a-copy-of-the-leader-fought-the-market.md)
- [A stolen identity from 0.1 outlasted `shoal store rebind`](stolen-identity-outlasts-rebind.md)
- [Callers behind proxies escaped bans and keys](callers-behind-proxies.md)
- [Bans that could not be saved were not saved again](bans-were-not-saved-again.md)
- [One engine's crash became a lasting outage](a-crash-became-an-outage.md)
- [A leader that reached only the store kept the lead](a-cut-off-leader-kept-the-lead.md)
- [The lead went to a cut-off coordinator, or round for ever](the-lead-moved-for-the-worse.md)
- [Two cuts moved no lead](cuts-that-move-no-lead.md)
- [A coordinator without a front had no alerts](a-coordinator-without-a-front-had-no-alerts.md)

## Fleets

- [A reboot retired a version that jobs waited for](a-reboot-retired-a-held-version.md)
- [A new name like the old one gave a retry 409](a-like-name-gave-a-retry-409.md)
- [A forwarded stream ended twice](a-forwarded-stream-ended-twice.md)
- [A forgotten fleet returned without its model](a-forgotten-fleet-returned-without-its-model.md)
- [A listed name got another model](a-listed-name-got-another-model.md)
- [A live worker joined a trial](a-live-worker-joined-a-trial.md)
- [A misspelled closed model reached strangers](a-misspelled-closed-model-reached-strangers.md)
- [A moved coordinator took all its old fleet's devices](a-moved-coordinator-took-all-devices.md)
- [A publish replaced another fleet's model](a-publish-replaced-another-fleets-model.md)
- [A repeated POST lost its job's place](a-repeated-post-lost-its-place.md)
- [A returning fleet stranded its jobs](a-returning-fleet-stranded-jobs.md)
- [A stand-in failed jobs that it could not run](a-stand-in-failed-jobs-that-it-could-not-run.md)
- [A waiting job was answered by another model](a-waiting-job-got-another-model.md)
- [A request for a whole URL was not forwarded](a-whole-url-was-not-forwarded.md)
- [Devices never left a lost or closed fleet](devices-never-left-a-lost-or-closed-fleet.md)
- [Tokens from another fleet were miscounted](far-tokens-were-miscounted.md)
- [`shoal init` could open a closed fleet](init-opened-a-closed-fleet.md)
- [Live requests reached a trial](live-requests-reached-a-trial.md)
- [Jobs of 0.3.1 had no fleet](old-jobs-had-no-fleet.md)
- [One POST made a job in two fleets](one-post-made-two-jobs.md)
- [Stopping one of `shoal up`'s two models stopped both](stopping-one-of-two-models-stopped-both.md)
- [Waits on another fleet had no limit](waits-on-another-fleet-had-no-limit.md)
- [A job for the default model got its successor](a-job-for-the-default-model-got-its-successor.md)
- [A stand-in began a reply that outgrew it](a-stand-in-began-a-reply-that-outgrew-it.md)
- [A stand-in trusted a card that had shrunk](a-stand-in-trusted-a-shrunken-card.md)
- [A closed model's retry ran on open devices](a-closed-models-retry-ran-on-open-devices.md)
- [A replaced model's job failed while its twin was away](a-replaced-models-job-failed-while-its-twin-was-away.md)
- [A batch went to a fleet that was too short for it](a-batch-went-to-a-fleet-too-short-for-it.md)
- [A batch was refused while the longest fleet hung](a-hung-fleet-got-a-batch-refused.md)
- [A closed fleet's front gave 503 for ever](a-closed-front-gave-503-for-ever.md)
- [A fleet without a front never swept the store](a-fleet-without-a-front-never-swept.md)
- [An old job lost its model with its fleet's card](an-old-job-lost-its-model-with-its-fleets-card.md)
- [A misspelled first line sent a batch to open devices](a-misspelled-first-line-opened-a-batch.md)
- [A closed fleet's reply went on at open devices, under another name](a-closed-reply-went-on-under-another-name.md)
- [A closed fleet's job ran in another closed fleet](a-closed-job-ran-in-another-closed-fleet.md)
- [A job was bound before a device's loss was seen](a-job-was-bound-before-a-loss-was-seen.md)
- [After a swap of names, jobs got the other model's answers](swapped-names-swapped-answers.md)
- [A stall retired the version that a batch kept](a-stall-retired-a-kept-version.md)
- [An identical retry under a signed id got 409](a-signed-id-got-a-false-409.md)
- [A fleet without devices bound jobs that a twin could have run](a-stalled-fleet-bound-jobs.md)
- [A 503 showed the store's path and a record's key](a-503-showed-the-stores-path.md)

## Secrets, certificates and set-up

- [`shoal init` gave a new host a removed member's name](init-gave-away-a-members-name.md)
- [A further host lacked the settings that all must share](a-further-host-lacked-shared-settings.md)
- [`shoal up` spread an old secret over the latest](up-spread-an-old-secret.md)
- [A renewal after half a new authority locked users out](half-a-new-authority.md)
- [`shoal init` after half a rotation left two secrets or authorities](init-after-half-a-rotation.md)
- [A replaced secret came back from an old copy of the site](a-replaced-secret-came-back.md)
- [Under `store_uri`, a replaced secret was let in](a-replaced-secret-was-let-in.md)
- [Under `store_uri`, 10 s of silence let a stray secret in](silence-let-a-stray-secret-in.md)
- [A role that crashed came back with a certificate that the others had refused](a-crashed-role-took-a-wrong-certificate.md)
- [A running coordinator gave up its good certificate for one that nobody trusts](foreign-certificate.md)
- [A store member took another host's certificate](a-member-took-another-hosts-certificate.md)
- [A coordinator whose `name` was edited broke every rotation of certificates](a-renamed-coordinator-broke-a-rotation.md)
- [Passwords and keys showed in errors and logs](secrets-in-errors-and-logs.md)
- [A wrong secret was taken, and spread](a-wrong-secret-was-taken.md)
- [An old backup took the secret of a trial](an-old-backup-took-a-trials-secret.md)
- [`shoal init` replaced a site's authority](init-replaced-the-authority.md)
- [`shoal up` overwrote handwritten settings](up-overwrote-handwritten-settings.md)
- [An old MongoDB, differing slice stores, NaN and an unread ledger went unreported](mistakes-that-went-unreported.md)
- [Another cluster got a volunteer's key](key-went-to-another-cluster.md)
- [A keyless cluster was open to other sites' pages, and listed its files to anyone](keyless-cluster-open-to-other-sites.md)
- [The key of `shoal up` let other sites' pages in](the-key-let-other-sites-in.md)
- [The owner's own workers did not get the key](own-workers-lacked-the-key.md)
- [A `store_uri` on loopback led to plain text elsewhere](a-loopback-uri-led-elsewhere.md)
- [Open requests outlived their keys](open-requests-outlived-their-keys.md)
- [A coordinator crashed on conda-forge's Python](conda-python-lacks-calls.md)

## Upgrades

- [A suspended front of 0.2.1 gave a second answer](a-suspended-old-front-answered-again.md)
- [In mid-upgrade, an old front gave up a new front's id](an-old-front-gives-up-a-new-id.md)
- [An old engine ran the new release's parsers](an-old-engine-ran-new-parsers.md)
- [The upgrade loop stopped at its first host under `store_uri`](the-upgrade-loop-stopped-under-store-uri.md)
- [A rolling upgrade gave wrong replies, false errors and hangs](upgrades-mix-releases.md)
- [A front that had just started took the old release for gone](unheard-release-taken-for-gone.md)
- [An old id lost its answer to a stricter parser](old-ids-read-otherwise.md)
- [After an upgrade, a stored call was replayed as thinking](stored-call-replayed-as-thinking.md)
- [An id was freed after an older front had answered it](an-id-was-freed-behind-an-older-front.md)
- [A rolling upgrade refused every publish](an-upgrade-refused-every-publish.md)
- [The first upgraded coordinator shut 0.3.0 out of the store](an-upgrade-shut-0.3.0-out.md)
- [Renames reached the wire and the metrics](renames-reached-the-wire.md)
- [After going back to 0.2.1, the same request got 409](a-false-409-after-going-back.md)
- [A second upgrade refused the latest admin key](a-second-upgrade-refused-the-latest-key.md)
- [An upgrade kept a replaced admin key, and refused the latest](an-upgrade-kept-a-replaced-admin-key.md)
- [A replaced admin key worked until a second coordinator came](keys-that-nothing-orders.md)
- [An upgrade split a stored answer anew](an-upgrade-split-an-answer-anew.md)
- [After going back to 0.2.1, an honest worker was dropped again and again](going-back-dropped-an-honest-worker.md)
- [After going back to 0.3.0, stored answers gave 500](going-back-gave-500-for-stored-calls.md)
- [Release 0.2.0 served an upgraded store, and gave a second answer](release-0.2.0-served-an-upgraded-store.md)
- [A plain `shoal up` could not go back to 0.2.1](up-could-not-go-back.md)
- [An upgrade fails a running job with tools](upgrade-failed-running-job.md)
- [A job with a schema waited out a whole upgrade](a-job-waited-out-an-upgrade.md)
- [An upgraded front kept jobs that it could not run](an-upgraded-front-kept-jobs-it-could-not-run.md)
- [One upgrade took the fence down under another](two-upgrades-at-once.md)
- [A second run of the upgrade ended a good admin key](a-second-run-ended-the-admin-key.md)
- [After a restore, going back to 0.3.0 ran a cancelled job](going-back-revived-what-a-restore-had-ended.md)
- [After going back to 0.3.0, an open chat refused its own coordinators](going-back-ended-failover-on-loopback.md)
- [A paused 0.2.0 could still log in during the fence's gap (partly open)](a-cut-off-release-could-log-in.md)
- [An old import with wrong weights was kept](an-old-import-kept-wrong-weights.md)
- [An upgrade from before 0.4 charged open requests twice](an-upgrade-charged-open-requests-twice.md)
- [Going back left two files that did harm](going-back-left-files-that-did-harm.md)

## Tests and benchmarks

- [Tests that failed by chance](tests-that-failed-by-chance.md)
- [Tests that were loosened or dropped](loosened-tests.md)
- [The bench's way to the devices read below zero](a-way-that-took-less-than-no-time.md)
- [A process blamed its own pauses on others](pauses-blamed-on-others.md)
- [The black-box check called a true refusal false](the-check-forgot-that-its-devices-left.md)
- [Any fault excused a job's `version_gone`](any-fault-excused-a-job.md)
- [More tests that failed by chance](more-tests-that-failed-by-chance.md)
- [A test took an event for a token](a-test-took-an-event-for-a-token.md)
- [The black-box check's devices went mute](the-checks-devices-went-mute.md)
- [A host stopped the black-box check](a-host-stopped-the-black-box-check.md)
- [The emulator was busier than the busy dispatcher](the-emulator-was-the-busiest.md)
- [The black-box judge excused too much](the-judge-excused-too-much.md)
- [The judge took a probe for the next call](the-judge-took-a-probe-for-a-call.md)
- [One stranger could end, fill or stall a carrier](strangers-against-a-carrier.md)
- [A wide version that could not load ended all engines](a-wide-version-ended-all-engines.md)
- [A prompt depended on the depth of the stack](a-prompt-depended-on-the-stack.md)
- [A refusal opened an upgraded folder](a-refusal-opened-an-upgraded-folder.md)
