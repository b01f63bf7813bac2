# Journal

Past runs, failed tries and wrong guesses. The [manual](../README.md#documentation) describes the product as it is.

## Decisions and measurements

- [A constraint that leaves valid calls alone](valid-calls.md)
- [A constraint never changes a value](values-are-the-models.md)
- [Values that are written twice](values-written-twice.md)
- [Keeping every wanted value](every-wanted-value.md)
- [The default length, and a budget for thinking](lengths-and-thinking.md)
- [A device's identity, and the ids that were hashes of secrets](device-identity.md)
- [A CPU trunk near the processor's limit](cpu-trunk.md)
- [The trunk on a GPU, built without a card](gpu-trunk.md)
- [A paged cache, and attention over long contexts](paged-cache.md)
- [A status that names the cause](bottleneck.md)
- [Finding the bad device and the slow chat](seeing-the-fleet.md)
- [API keys for 40,000 volunteers](volunteer-keys.md)
- [A worker that people leave on](resting.md)
- [Chains of drafts](chains.md)
- [Checking every result](checking-results.md)
- [Compact proofs](compact-proofs.md)
- [Conversations that stay on an old version](old-versions.md)
- [Convoys for busy layers](convoys.md)
- [A review of compact proofs](review-of-compact-proofs.md)
- [Rounded sums](rounded-sums.md)
- [Credit](credit.md)
- [A row's bookkeeping in small kernels](row-kernels.md)
- [Where a layer's time goes, and what shortened it](a-layers-time.md)
- [The time that the tests take](test-time.md)
- [Credit that was minted, and credit that was lost](minted-and-lost-credit.md)
- [Receipts on disk](receipts.md)
- [Damaged files and hung roles](damage-and-hangs.md)
- [Deadlines at a busy front](deadlines.md)
- [Replies that outlive their connection](jobs.md)
- [A chat page for members](chat-page.md)
- [DeepSeek-V3's architecture, and an importer for 700 GB](deepseek.md)
- [FP8, YaRN, Qwen3-Coder and Kimi K2](more-models.md)
- [Coordinators that keep no slices](slice-store.md)
- [Serving the whole model](whole-model.md)
- [System prompts that all accounts share](shared-prompts.md)
- [Drafts from DeepSeek-V3's own module](multi-token.md)
- [Drafts under load](drafts-under-load.md)
- [Evening out the engines](slow-engines.md)
- [Exact by arithmetic](arithmetic.md)
- [Failover](failover.md)
- [First copies, moves and rollouts on real sockets](moves-and-first-copies.md)
- [Grammars in processes that can be lost](grammar-processes.md)
- [Kernels for Windows and Arm, without either at hand](portability.md)
- [Longer batches of proofs for a strained dispatcher](strained-batches.md)
- [Making the docs a manual](manual.md)
- [Membership, the map, and placing cells](membership.md)
- [Narrow slices on slow phones](narrow-slices.md)
- [Expected demand, and whole rollouts](expected-demand.md)
- [One address, or one account, against everybody else](greed.md)
- [One dispatch policy for any fleet](dispatch-rules.md)
- [One budget, and a class for batch work](one-budget.md)
- [One scheduler, and one draft a pass](one-scheduler.md)
- [One throttle on prompts](prompt-window.md)
- [Packing sums and proofs near their entropy](packing.md)
- [Platoons: fewer packets without a barrier](platoons.md)
- [Pricing slices, and the rules around the price](pricing.md)
- [Quicker checks and prompts, and what else was tried on the rebuilt dispatcher](quick-checks.md)
- [Real chats, drafts, faults and 100,000 devices at `5f42106`](full-scale.md)
- [Real checkpoints, and the trunk that runs them](real-checkpoints.md)
- [Real machines](real-machines.md)
- [Replies first, and how far the main job is from its limits](replies-first.md)
- [Request ids](request-ids.md)
- [Binding an id after an engine takes it](binding-late.md)
- [What a request and a token cost a front](front-cost.md)
- [What the store's CPU goes to](store-cost.md)
- [The control plane at 250,000 devices](growth.md)
- [Phones behind a carrier's few addresses](carrier-herd.md)
- [Restores, rotation and growth](operators.md)
- [Split proofs](split-proofs.md)
- [Tests that were changed for 0.2.1 and 0.3.0](changed-tests.md)
- [The black-box check, with a greedy account](bystanders.md), and [with a herd and true errors](surges.md)
- [Several fronts on one port](front-processes.md), [one fair queue](one-queue.md), and [what a handshake costs](handshakes.md)
- [The browser's worker](browser-worker.md)
- [The cost of a row at real width](rows-at-real-width.md)
- [The dispatcher as tables and a tick](tables-and-tick.md)
- [The dispatcher's C read, and the relay under faults](kernels-and-relay.md)
- [The engine as one step](engine.md)
- [The figures of `54de758`](figures-of-54de758.md)
- [The figures of `e50028a`](figures-of-e50028a.md)
- [The figures of version 0.1](figures-of-0.1.md)
- [The first token and the release buffer](release-buffer.md)
- [The check on crowded cores: slow starts, and one 429](slow-starts.md)
- [The independent check](independent-check.md), and [the last checks of 0.2.1](last-checks-of-0.2.1.md)
- [How near the black-box runs come to failing](margins-of-the-checks.md)
- [Checks of 0.3.0: a rolling upgrade under faults, and the check on starved cores](checks-of-0.3.0.md)
- [The store and its start gate](store.md)
- [The wire](wire.md)
- [The yardstick](baseline.md)
- [Tools, schemas, scores and slow replies](apps.md)
- [Upgrading a fleet that nobody can order about](upgrades.md)
- [What a replaced secret can still do](replaced-secrets.md)
- [Copies of a secret don't vote](copies-of-a-secret.md)
- [The operator says what a restore is](declared-restores.md)
- [What a row costs an engine](engine-cost.md)
- [What the emulator costs, and where a layer's time goes](emulator.md)
- [What the fixes of 0.2.1 cost](cost-of-0.2.1.md)
- [Where the documents contradicted each other](contradictions.md)
- [Where dispatchers sit, and how they choose](dispatchers.md)
- [Which drafters, and how their chances are set](drafters.md)
- [Work leaves a coordinator that limps](limping-coordinators.md)
- [Several cores for a layer: cells by load, and a split by role](several-cores-a-layer.md)

## Bugs

Each page says who found the bug, how it showed, its cause, its fix and its test. [Known issues](../docs/known-issues.md) lists those that are open.

- ["No device holds the slice" was said when one did](bugs/slices-blamed-falsely.md)
- [A 0.2.0 member that was short of disk let a stale log lead](bugs/an-old-member-short-of-disk.md)
- [A backup could drop a day's figures](bugs/a-backup-dropped-a-days-figures.md)
- [A ban of `::ffff:192.0.2.5` banned nobody](bugs/a-mapped-address-banned-nobody.md)
- [A busy dispatcher went unnamed in half of the statuses](bugs/busy-dispatcher-unnamed.md)
- [A clock that was a year ahead stranded a member](bugs/a-clock-ahead-stranded-a-member.md)
- [A continued message lost its thinking](bugs/continued-thoughts.md)
- [A coordinator that could not serve said that it could](bugs/health-that-was-not-true.md)
- [A coordinator that missed a restore made all delete the serving model](bugs/a-stale-map-deleted-the-model.md)
- [A copy of a coordinator's folder led the live dispatchers](bugs/a-copied-folder-led-the-live-dispatchers.md)
- [A copy of the leader's folder fought the live market](bugs/a-copy-of-the-leader-fought-the-market.md)
- [A copy of the store could not be restored from a read-only disk](bugs/a-copy-on-a-read-only-disk.md)
- [A corrupt member voted again](bugs/a-corrupt-member-voted-again.md)
- [A cut-off coordinator's dispatcher kept workers idle](bugs/a-cut-off-dispatcher-kept-workers-idle.md)
- [A declined call could be paid once, and now always is](bugs/declined-call-paid.md)
- [A device got no leases after its bar ended](bugs/no-lease-after-a-bar.md)
- [A device showed more credit than the ledger had](bugs/more-credit-than-the-ledger.md)
- [A device that redialled and fell silent stayed a holder](bugs/a-redial-left-a-ghost-holder.md)
- [A device's private key was lost](bugs/lost-private-keys.md)
- [A dispatcher without a map refused its own cluster's relay](bugs/a-dispatcher-without-a-map-refused-its-relay.md)
- [A doubt never ended once a device's link had changed](bugs/a-doubt-never-ended.md)
- [A draining front kept its clients](bugs/drain-keeps-pooled-clients.md)
- [A drill was taken for a real restore, and a real one for a drill](bugs/what-a-restore-still-gets-wrong.md)
- [A coordinator that was long away took a real restore for a drill](bugs/a-long-absence-made-a-restore-a-drill.md)
- [Two drills at different places stopped the cluster](bugs/two-drills-stopped-the-cluster.md)
- [Drills on both sides of an upgrade stopped the cluster](bugs/a-drill-across-an-upgrade.md)
- [A backup failed, and left its file](bugs/a-failed-backup-left-its-file.md)
- [A member that crashed during `force-start` suspended every key again](bugs/a-forced-start-had-two-names.md)
- [A restore that outlasted a forced start ended with holes](bugs/a-restore-ended-with-holes.md)
- [The docs did not say that a restore forgets an identity's move](bugs/a-restore-forgets-a-move.md)
- [A forced start between two calls of a restore left half a store that served](bugs/a-forced-start-between-two-calls-of-a-restore.md)
- [New terms for volunteers kept `reinstate --all` from their accounts](bugs/new-terms-lost-a-suspension.md)
- [A store without terms made a folder forget that they were ended](bugs/a-detour-forgot-ended-terms.md)
- [A second restore served nothing](bugs/a-second-restore-served-nothing.md)
- [A restore undid a rebind back to the earlier key](bugs/a-restore-undid-a-second-rebind.md)
- [A folder from a restore drill made all delete the serving model](bugs/a-drills-map-deleted-the-model.md)
- [A running coordinator wrote into the empty store that it refused](bugs/strays-spoiled-an-empty-store.md)
- [Revoked keys worked for a moment after a forced start](bugs/keys-worked-just-after-a-forced-start.md)
- [`shoal init` gave a new host a removed member's name](bugs/init-gave-away-a-members-name.md)
- [The advice after a move that was given up did not start the store](bugs/advice-that-did-not-start-the-store.md)
- [A fleet with room left a slice uncovered, and rollouts never ended](bugs/a-fleet-with-room-left-a-slice-uncovered.md)
- [A folder from a restore drill stopped the whole cluster](bugs/a-drills-folder-stopped-the-cluster.md)
- [A full disk or a paused terminal ended a worker, or stuck it](bugs/workers-that-ended-or-stuck.md)
- [A front that had just started could call an old id gone](bugs/a-front-without-a-map-said-gone.md)
- [A further host lacked the settings that all must share](bugs/a-further-host-lacked-shared-settings.md)
- [A herd made deadlines late, and blamed the store](bugs/herd-breaks-deadlines.md)
- [An error in taking a dispatcher's frame hung its chat](bugs/a-failed-frame-hung-its-chat.md)
- [Short deadlines were missed behind a herd's handshakes (partly open)](bugs/late-behind-a-herds-handshakes.md)
- [A large reply that met its deadline lost its error](bugs/large-reply-lost-its-error.md)
- [A herd of TLS handshakes was blamed on the store](bugs/handshakes-blamed-on-store.md)
- [A silent store was blamed on a crowd](bugs/a-silent-store-was-blamed-on-a-crowd.md)
- [A few requests passed for a herd](bugs/a-few-requests-passed-for-a-herd.md)
- [A front kept finished chats](bugs/a-front-kept-finished-chats.md)
- [A hung disk held a finished reply](bugs/a-hung-disk-held-a-finished-reply.md)
- [An old engine ran the new release's parsers](bugs/an-old-engine-ran-new-parsers.md)
- [A manifest that had all arrived was never fetched](bugs/a-whole-partial-manifest.md)
- [`shoal up` spread an old secret over the latest](bugs/up-spread-an-old-secret.md)
- [A repair that root ran locked the coordinator out](bugs/root-locked-the-store.md)
- [An echoed token had the next character's offset](bugs/an-echo-had-the-next-offset.md)
- [A front shook hands with clients that had left](bugs/handshakes-for-the-departed.md)
- [A slow disk and keyless uploads held a front's loop](bugs/what-held-a-fronts-loop.md)
- [A ledger that was slow to copy was never backed up](bugs/a-slow-backup-never-ends.md)
- [A limping dispatcher made more work for itself](bugs/limping-dispatcher.md)
- [A mirror that was still loading was given up for good](bugs/loading-mirror-given-up.md)
- [A new owner was lost, and an emptied name stayed public](bugs/labels-that-did-not-change.md)
- [A prompt lost its place in line with its engine](bugs/place-lost-with-engine.md)
- [A prompt that moved counted as cached](bugs/a-moved-prompt-counted-as-cached.md)
- [A proxy's refusal ended our client's failover, and `shoal chat` hid a cut](bugs/a-proxys-refusal-ended-the-failover.md)
- [A publish ended with its origin](bugs/publish-ended-with-origin.md)
- [A publish ignored the proxy, and a proxy's password was sent in Latin-1](bugs/publish-ignored-the-proxy.md)
- [A publish gave its key to a proxy, and failed behind one](bugs/a-publish-gave-its-key-to-a-proxy.md)
- [A publish opened gaps in a thin fleet of several cells](bugs/a-publish-opened-gaps.md)
- [A publish or a backup took the store's room](bugs/the-stores-room-was-taken.md)
- [A publish said that it was replaced, though nobody else published](bugs/publish-said-replaced.md)
- [A renewal after half a new authority locked users out](bugs/half-a-new-authority.md)
- [`shoal init` after half a rotation left two secrets or authorities](bugs/init-after-half-a-rotation.md)
- [A replaced secret came back from an old copy of the site](bugs/a-replaced-secret-came-back.md)
- [A reply could go on from a token that had come without its digest](bugs/a-reply-went-on-without-its-digest.md)
- [Under `store_uri`, a replaced secret was let in](bugs/a-replaced-secret-was-let-in.md)
- [Under `store_uri`, 10 s of silence let a stray secret in](bugs/silence-let-a-stray-secret-in.md)
- [A paused restore wrote over a store in use](bugs/a-paused-restore-wrote-over-a-store-in-use.md)
- [The upgrade loop stopped at its first host under `store_uri`](bugs/the-upgrade-loop-stopped-under-store-uri.md)
- [A role that crashed came back with a certificate that the others had refused](bugs/a-crashed-role-took-a-wrong-certificate.md)
- [A running coordinator gave up its good certificate for one that nobody trusts](bugs/foreign-certificate.md)
- [A store member took another host's certificate](bugs/a-member-took-another-hosts-certificate.md)
- [A coordinator whose `name` was edited broke every rotation of certificates](bugs/a-renamed-coordinator-broke-a-rotation.md)
- [A silent origin or proxy held up each download, or all for good](bugs/a-silent-origin-held-up-downloads.md)
- [`--install-service` reported success for a service that could never lend](bugs/a-service-that-could-never-lend.md)
- [`shoal store status` called a shut store serving, and named no way back for a replaced member](bugs/status-called-a-shut-store-serving.md)
- [The status understated a layer's time for its first minute](bugs/a-layers-time-began-at-zero.md)
- [Passwords and keys showed in errors and logs](bugs/secrets-in-errors-and-logs.md)
- [Through Squid, a worker never reached a cluster without TLS](bugs/no-tunnel-without-tls.md)
- [Start and Stop during an outage dropped the warning of unconfirmed credit](bugs/a-start-dropped-the-warning.md)
- [A replaced member let a stale log lead](bugs/a-replaced-member-let-a-stale-log-lead.md)
- [A replaced member that returned empty let a stale log lead](bugs/a-replaced-member-returned-empty.md)
- [A reply that was cut looked whole](bugs/cut-replies-look-whole.md)
- [A request that waited for the store got 500](bugs/shared-failure-gives-500.md)
- [A request that was slow to arrive ended after its client's deadline](bugs/slow-arrival-misses-deadline.md)
- [A restarted standby issued no leases for 3 s](bugs/standby-without-leases.md)
- [A restore drill fenced the live market](bugs/a-restore-drill-fenced-the-live-market.md)
- [A restore from before the last publish served nothing, unseen](bugs/a-restore-served-nothing-unseen.md)
- [A restore undid a later publish, `rebind` or `volunteers --off`](bugs/a-restore-undid-later-orders.md)
- [A retry was charged for its whole chat again](bugs/retry-charged-again.md)
- [A rolling upgrade gave wrong replies, false errors and hangs](bugs/upgrades-mix-releases.md)
- [A schema changed the model's numbers](bugs/schemas-changed-numbers.md)
- [Under bounds of 0 to 1, 1.6e-19 became 1.0](bugs/small-numbers-were-changed.md)
- [A parser that crashed while refusing was started again](bugs/a-refusing-parser-was-forked-again.md)
- [A scored prompt's cached prefix was charged again](bugs/scored-prefix-charged-again.md)
- [A short reply got a final 400 for its length](bugs/short-replies-get-400.md)
- [A silent member behind NAT paused writes for 45 s](bugs/silent-member-behind-nat.md)
- [A stale log led the store](bugs/a-stale-log-led.md)
- [A stolen identity from 0.1 outlasted `shoal store rebind`](bugs/stolen-identity-outlasts-rebind.md)
- [A store that lost just its last writes was taken in silence](bugs/the-last-writes-were-lost-unseen.md)
- [A store that went back in time was taken in silence](bugs/a-store-went-back-in-silence.md)
- [A template that did not match ended the drafter](bugs/template-ends-drafter.md)
- [A version could retire while its restarted engine loaded it](bugs/version-retires-while-engine-loads.md)
- [A version retired under a retry](bugs/version-retired-under-a-retry.md)
- [A front that had just started took the old release for gone](bugs/unheard-release-taken-for-gone.md)
- [An answer that ended while the store was away was on one disk (partly open)](bugs/unsaved-answer-on-one-disk.md)
- [An old id lost its answer to a stricter parser](bugs/old-ids-read-otherwise.md)
- [A very large reply delayed the endings of others](bugs/large-reply-delays-endings.md)
- [A worker deleted its owner's files](bugs/worker-deleted-foreign-files.md)
- [A worker lost the receipts of unsettled work](bugs/lost-receipts.md)
- [Lending to another cluster deleted the first one's receipts](bugs/another-clusters-receipts.md)
- [A flipped bit in a stored receipt barred an honest worker](bugs/a-flipped-bit-in-a-receipt.md)
- [A worker that was killed together with its dispatcher lost work](bugs/killed-with-its-dispatcher.md)
- [A tab that was reloaded while its dispatcher hung lost work](bugs/reloaded-while-its-dispatcher-hung.md)
- [A claim that took over 90 s to send was never paid](bugs/a-slow-claim-was-never-paid.md)
- [A worker did not take a quota for a full disk](bugs/a-quota-was-no-full-disk.md)
- [A worker took up to twice its budget in memory](bugs/worker-passed-its-budget.md)
- [A wrong secret was taken, and spread](bugs/a-wrong-secret-was-taken.md)
- [Abandoned prompts filled an engine](bugs/abandoned-prompts-filled-an-engine.md)
- [Accounts' use was lost while the store was away](bugs/use-lost-while-store-away.md)
- [After a call, Granite could not answer in HTML or XML](bugs/markup-refused-after-calls.md)
- [After a redial, a device's downloads counted for nothing](bugs/a-redial-brought-a-herd.md)
- [After an upgrade, a stored call was replayed as thinking](bugs/stored-call-replayed-as-thinking.md)
- [An empty store was founded by accident](bugs/an-empty-store-was-founded.md)
- [A number that the model had not ended was cut](bugs/unfinished-numbers-were-cut.md)
- [A push garbled backslashes and line breaks, and some formats never ended](bugs/pushes-garbled-strings.md)
- [An XML reply took back tokens that had been sent, and ended its engine](bugs/shown-tokens-were-taken-back.md)
- [An engine could send a dispatcher one job twice](bugs/job-sent-twice.md)
- [An engine that reaches no dispatcher got chats](bugs/engine-without-dispatchers.md)
- [An id got 410 though it had never run](bugs/id-gone-though-it-never-ran.md)
- [An idle worker uploaded old claims for ever](bugs/claims-deferred-for-ever.md)
- [An old backup took the secret of a trial](bugs/an-old-backup-took-a-trials-secret.md)
- [Anybody could replace the model](bugs/publishing-without-the-admin-key.md)
- [Callers behind proxies escaped bans and keys](bugs/callers-behind-proxies.md)
- [Keywords were ignored, and steps overflowed](bugs/keywords-and-steps.md)
- [Backups and copies that were not whole](bugs/backups-that-were-not-whole.md)
- [Bans that could not be saved were not saved again](bugs/bans-were-not-saved-again.md)
- [Cached scored prompts made a front give up a healthy engine](bugs/cached-scores-stall-engine.md)
- [Cached tokens kept an account's other requests out](bugs/cached-tokens-kept-requests-out.md)
- [Calls came as content, out of thoughts, or without their options](bugs/calls-that-went-wrong.md)
- [Choices that had ended counted as chats](bugs/ended-choices-count-as-chats.md)
- [Costly schemas made a healthy front fail `/readyz`](bugs/costly-schemas-failed-readiness.md)
- [Credit moved to a later day](bugs/credit-moved-to-a-later-day.md)
- [Damage in SQLite was believed](bugs/sqlite-damage-was-believed.md)
- [The first start on a large SQLite store could never end under systemd](bugs/checksums-outlasted-the-start-limit.md)
- [DeepSeek's prompts with tools differed from the published ones](bugs/deepseek-tool-prompts.md)
- [Devices that never computed held a slice's place](bugs/a-stranger-held-a-place-by-starting-again.md)
- [Echoed choices passed the front's limits on memory](bugs/echoed-choices-fill-front.md)
- [Eight full disks stopped all downloads](bugs/eight-full-disks-stopped-all-downloads.md)
- [Every slow spell started a wave of downloads](bugs/slow-spells-start-downloads.md)
- [Finished answers were lost](bugs/finished-answers-lost.md)
- [Growing to three dropped the live store](bugs/growth-dropped-the-live-store.md)
- [Healthy streams were cut, or hung](bugs/streams-cut-without-error.md)
- [Honest workers were barred after the secret was replaced](bugs/barred-after-a-rotation.md)
- [Identities that computed nothing filled the ledger](bugs/idle-identities-filled-the-ledger.md)
- [Idle devices cut the market off from a dispatcher](bugs/idle-devices-cut-the-market-off.md)
- [Imports deleted the user's files](bugs/imports-deleted-users-files.md)
- [An answer's second copy was missing, or kept the answer out](bugs/second-copies-that-failed.md)
- [A reply whose tokens were held got the final 422](bugs/held-tokens-were-no-progress.md)
- [A stopping front left streams without an error](bugs/a-stop-left-streams-without-an-error.md)
- [A write that came late bound an id that had been freed](bugs/a-late-write-bound-a-freed-id.md)
- [A new leader called the serving version gone](bugs/a-new-leader-called-versions-gone.md)
- [A front named causes that were not true](bugs/untrue-causes-at-a-front.md)
- [An engine that was cut off kept its chats](bugs/a-cut-off-engine-kept-its-chats.md)
- [Two overlapping refusals left an id bound](bugs/overlapping-refusals-left-an-id-bound.md)
- [A late refusal left an id bound](bugs/a-late-refusal-left-an-id-bound.md)
- [An id was freed after an older front had answered it](bugs/an-id-was-freed-behind-an-older-front.md)
- [A rollout waited for a still fleet](bugs/a-rollout-waited-for-a-still-fleet.md)
- [A waiting rollout closed fronts that could serve](bugs/a-rollout-stranded-working-fronts.md)
- [Six lost engines were taken for proof](bugs/six-losses-were-taken-for-proof.md)
- [A retry waited for a prompt that it did not need](bugs/a-retry-waited-for-its-prompt.md)
- [A front could end just after an engine left the map](bugs/a-tick-after-an-unmapping.md)
- [A replayed response listed other tools than the first](bugs/a-replay-listed-other-tools.md)
- [Innocent chats got the final 422](bugs/innocent-chats-get-422.md)
- [`logprobs` listed more than the content](bugs/logprobs-listed-more-than-content.md)
- [New addresses stopped a healthy store](bugs/new-addresses-stopped-the-store.md)
- [One address took more of a port than its share](bugs/uncharged-work-at-public-ports.md)
- [One bad source stopped all of a device's downloads](bugs/downloads-that-never-ended.md)
- [One engine's crash became a lasting outage](bugs/a-crash-became-an-outage.md)
- [One key passed its limits, or held up the others](bugs/token-limit-passed.md)
- [One request's refusal hung another](bugs/a-refusal-hung-other-requests.md)
- [Our client gave up on slow uploads and proxies](bugs/client-gives-up.md)
- [Our clients showed part of a reply as the whole](bugs/clients-hide-missing-parts.md)
- [Parameters were dropped in silence, or refused for nothing](bugs/parameters-dropped-or-refused.md)
- [Prompts stayed at their least pace after the fleet became slower](bugs/window-stays-at-floor.md)
- [Publishes that never ended, and a `shoal up` that waited for one](bugs/publishes-that-never-ended.md)
- [`reinstate --all` revived a withheld key](bugs/reinstating-all-revived-a-withheld-key.md)
- [Repairs left the store down](bugs/repairs-left-the-store-down.md)
- [Replacing the secret forfeited unsettled work](bugs/work-forfeited-by-a-rotation.md)
- [Replies broke their schemas](bugs/replies-broke-their-schemas.md)
- [Requests with a key were dropped in a burst](bugs/keyed-bursts-dropped.md)
- [Results of parallel calls were given to the wrong calls](bugs/results-given-to-the-wrong-calls.md)
- [`shoal init` replaced a site's authority](bugs/init-replaced-the-authority.md)
- [`shoal up` overwrote handwritten settings](bugs/up-overwrote-handwritten-settings.md)
- [Some workers never served](bugs/workers-that-never-served.md)
- [`store_away` came without the wait of 5 s](bugs/store-away-without-waiting.md)
- [Tests that failed by chance](bugs/tests-that-failed-by-chance.md)
- [Tests that were loosened or dropped](bugs/loosened-tests.md)
- [The default deadline cut a steady reply](bugs/default-deadline-cuts-replies.md)
- [The line refused bursts that a front could serve](bugs/servable-bursts-refused.md)
- [The pages failed behind a proxy, and said too little](bugs/pages-behind-a-proxy.md)
- [The worker's commands said what was untrue](bugs/worker-commands-that-misreported.md)
- [Three hosts had a store of two members](bugs/three-hosts-had-two-members.md)
- [Valid schemas got "too intricate" in mid-reply](bugs/valid-schemas-called-too-intricate.md)
- [What the operator had ended came back](bugs/what-was-ended-came-back.md)
- [With full memory, long prompts starved running replies and short prompts](bugs/full-memory-starved-short-prompts.md)
- [Four slips between a front and its clients](bugs/four-slips-of-the-clients.md)
- [A large stream was cut while it was being read](bugs/steady-reader-cut.md)
- [Short prompts passed long ones anew at every layer](bugs/long-prompts-passed-at-every-layer.md)
- [1/1000 became 1, a listed number got 30 zeros, and XML lost an element](bugs/steps-lists-and-an-element.md)
- [Tokens that were taken back were free](bugs/taken-back-tokens-were-free.md)
- [7/2 became 0.75, and 007 became 12345](bugs/numbers-begun-with-the-wrong-digit.md)
- [A reply that was cut within a fraction changed when it moved](bugs/a-cut-fraction-moved.md)
- [Marks of 3/20 became 0.5, and a listed 20% became 0.02](bugs/steps-and-exponents-far-off.md)
- [A proxy's `Retry-After` kept the client from a healthy front](bugs/a-proxys-wait-held-every-front.md)
- [A leader that reached only the store kept the lead](bugs/a-cut-off-leader-kept-the-lead.md)
- [The lead went to a cut-off coordinator, or round for ever](bugs/the-lead-moved-for-the-worse.md)
- [Two cuts moved no lead](bugs/cuts-that-move-no-lead.md)
- [The bench's way to the devices read below zero (partly open)](bugs/a-way-that-took-less-than-no-time.md)
- [A restore undid a last ban, or an `--off` that new terms had followed](bugs/a-restore-undid-a-last-ban-or-ended-keys.md)
- [What a constraint cannot tell (open)](bugs/what-a-constraint-cannot-tell.md)
- [Workers ignored their cell's new dispatchers](bugs/workers-ignore-new-dispatchers.md)
- [A primary took no new connection, and calls waited for one](bugs/a-primary-took-no-new-connection.md)
- [A restore into three members was slow](bugs/a-slow-restore.md)
- [A primary whose disk hung stopped the store's writes](bugs/a-hung-disk-kept-its-primary.md)
- [Settings, templates and request values were taken and ignored](bugs/values-taken-and-ignored.md)
- [Another field's bound cut a listed 150% to 1](bugs/a-bound-cut-a-listed-number.md)
