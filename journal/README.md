# Journal

Why Shoal is built as it is: each decision's problem, the options with their figures, and what failed. The [manual](../README.md#documentation) describes the product as it is today.
A page here tells of the code at its own time, so its figures and names may be out of date.
In older pages, the *door* is admission, a *stride* is a decode pass, and a *platoon* is a batch of answers to one engine. [The glossary](../docs/architecture.md#glossary) has today's words.

## Where to start

1. [Exact by arithmetic](arithmetic.md) and [checking every result](checking-results.md): why a stranger's device can't change a reply.
2. [Split proofs](split-proofs.md) and [one dispatch policy](dispatch-rules.md): how slow phones help without slowing anybody.
3. [Pricing slices](pricing.md): how the scarcest slices find holders.
4. [What could move the fleet's limit?](prototypes/roofline.md) and [where a layer's time goes](a-layers-time.md): what bounds the speed.

The **main job** is to stream exact replies to 5,000 chats from 40,000 devices, as in `scenarios/collective.toml`. Pages name these commits:

| Commit | What it is | Figures |
| --- | --- | --- |
| `941d3bf` | The first to finish a fifth of that load with no broken promise | [The yardstick](baseline.md) |
| **`2974171`** | **Release 0.1.0, the first version that did the main job** | [Its figures](figures-of-0.1.md) |
| `e50028a` | The first to serve any fleet, and slower on the main job | [Its figures](figures-of-e50028a.md) |
| `54de758`, `5f42106` | Steps towards 0.2.0 | [The rebuilt dispatcher](figures-of-54de758.md); [real chats, faults and 100,000 devices](full-scale.md) |
| `faaec0d`, `8a0946a` | Releases 0.2.0 and 0.2.1 | [Their figures](figures-of-0.2.md); [what the fixes of 0.2.1 cost](cost-of-0.2.1.md) |
| `6f978177` | Release 0.3.0, but for one fix | [Its figures on one machine](figures-of-0.3.0.md) |
| Later ones | Release 0.3.0 | [On many machines](full-scale-0.3.0.md) |
| From `2bd8079e` | Steps towards 0.4.0 | [Their figures, beside 0.3.1's](figures-of-0.4.0.md) |
| From `a603040a` | The same, with real chats and drafts at full size | [Where the time goes](where-the-time-goes.md) |
| `234ae283` | Release 0.4.1, but for its last fixes | [Its figures on one machine, beside 0.4.0's](figures-of-0.4.1.md) |
| From `3138880d` | The same, before and after 0.4.1's work on speed | [0.4.1 at full size](full-size-0.4.1.md) |

## Decisions

### Exactness and proofs

- [Exact by arithmetic](arithmetic.md)
- [Checking every result](checking-results.md)
- [Split proofs](split-proofs.md)
- [Packing sums and proofs near their entropy](packing.md)
- [Compact proofs](compact-proofs.md), and [their review](review-of-compact-proofs.md)
- [What held compact proofs back](proofs-by-device.md)
- [Rounded sums](rounded-sums.md)
- [Sums rounded by halves](rounded-halves.md)

### Dispatch: sending work to devices

- [The wire](wire.md)
- [Where dispatchers sit, and how they choose](dispatchers.md)
- [A layer's route follows its link](thin-links.md)
- [Replies' times choose between a primary and its standby](routes-by-time.md)
- [Convoys for busy layers](convoys.md)
- [One dispatch policy for any fleet](dispatch-rules.md)
- [Platoons: fewer packets without a barrier](platoons.md)
- [The dispatcher as tables and a tick](tables-and-tick.md)
- [Quicker checks and prompts](quick-checks.md)
- [Replies first](replies-first.md)
- [Longer batches of proofs for a strained dispatcher](strained-batches.md)
- [Where a device's right work is counted](standing.md)
- [Narrow slices on slow phones](narrow-slices.md)
- [The cost of a row at real width](rows-at-real-width.md)
- [Checks in narrow lanes](narrow-lanes.md)
- [A row's bytes in a carrier: sockets, keys and small packets](a-rows-bytes.md)
- [Rows in an engine's frames, and a faster OpenSSL](engine-frames.md)
- [A row's bookkeeping in small kernels](row-kernels.md)
- [Where a layer's time goes, and what shortened it](a-layers-time.md)
- [Several cores for a layer: cells by load, and a split by role](several-cores-a-layer.md)
- [Carriers: many processes for a layer's bytes](carriers.md)
- [The dispatcher's own core: porters, windows and loans](porters.md)
- [Where a carrier's hop waits](the-hop.md)
- [A lone dispatcher, for narrow rows](a-lone-dispatcher.md)
- [Keep-alives follow the peer's timeout](keep-alives.md)
- [The main job on a full machine: the accounts, and the limit that we met](a-full-machine.md)

### The engine: scheduling, prefill and the KV cache

- [The engine as one step](engine.md), and [what a row costs it](engine-cost.md)
- [One throttle on prompts](prompt-window.md)
- [Admission judges by what users get](admission-by-outcome.md), and [the sweep at the limits](the-sweep-at-the-limits.md)
- [Prompts in a deep model](prompts-in-a-deep-model.md)
- [One scheduler, and one draft a pass](one-scheduler.md)
- [One budget, and a class for batch work](one-budget.md)
- [The first token and the release buffer](release-buffer.md)
- [Scheduling by lead, and protecting readers from a crowd](scheduling-by-lead.md)
- [A pace from what tokens needed, and what the slowest gaps are made of](needed-pace.md)
- [Why real chats' p99 gap grew after 0.3.1](real-chats-gap.md)
- [The pace and the drafts at 60 layers](pace-at-depth.md)
- [A paged cache, and attention over long contexts](paged-cache.md)
- [System prompts that all accounts share](shared-prompts.md)
- [Finding a prompt's cache](prefix-routing.md)
- [Conversations that stay on an old version](old-versions.md)

### Speculative decoding

- [Chains of drafts](chains.md)
- [Which drafters, and how their chances are set](drafters.md)
- [Drafts under load](drafts-under-load.md)
- [Drafts that share calls, and where a first token's time goes](drafts-share-calls.md)
- [A drafted bundle's time at the devices](bundles-at-devices.md)
- [Drafts from DeepSeek-V3's own module](multi-token.md)
- [An emulated drafter that is fitted to recorded guesses](fitted-drafter.md)

### Models and the trunk

- [Real checkpoints, and the trunk that runs them](real-checkpoints.md)
- [DeepSeek-V3's architecture, and an importer for 700 GB](deepseek.md)
- [FP8, YaRN, Qwen3-Coder and Kimi K2](more-models.md)
- [GLM, MiniMax, DeepSeek V3.2 and Kimi K2.5](newer-families.md)
- [Sparse attention](sparse-attention.md)
- [A CPU trunk near the processor's limit](cpu-trunk.md)
- [One trunk for all engines](shared-trunk.md)
- [An emulated card, and whether batches should mix layers](emulated-card.md)
- [The trunk on a GPU, built without a card](gpu-trunk.md)
- [Coordinators that keep no slices](slice-store.md)
- [Serving the whole model](whole-model.md)

### The market: who holds which slice

- [Pricing slices, and the rules around the price](pricing.md)
- [First copies, moves and rollouts on real sockets](moves-and-first-copies.md)
- [Expected demand, and whole rollouts](expected-demand.md)
- [Phones behind a carrier's few addresses](carrier-herd.md)

### Requests and the front

- [Request ids](request-ids.md), and [binding an id after an engine takes it](binding-late.md)
- [An id knows its body](ids-know-their-bodies.md)
- [Deciding once which model and fleet a request means](deciding-once.md)
- [Deadlines at a busy front](deadlines.md)
- [One address, or one account, against everybody else](greed.md)
- [Several fronts on one port](front-processes.md), [one fair queue](one-queue.md), and [what a handshake costs](handshakes.md)
- [The store decides who pays](charges.md)
- [Charges go by running time](running-time.md)
- [A reading has a copy on another coordinator](copies-of-readings.md)
- [What a request and a token cost a front](front-cost.md)
- [Replies that outlive their connection](jobs.md)
- [When a lone coordinator believes its clock](lone-clock.md)
- [Pausing jobs for an upgrade](pausing-jobs.md)
- [A chat page for members](chat-page.md)
- [Anthropic's Messages API](messages-api.md)

### Tools and schemas

- [Tools, schemas, scores and slow replies](apps.md)
- [Revision 10 of replies](revision-10.md)
- [Grammars in processes that can be lost](grammar-processes.md)
- [The default length, and a budget for thinking](lengths-and-thinking.md)
- [A constraint that leaves valid calls alone](valid-calls.md)
- [A tool that is not strict gets its call as written](calls-as-written.md)
- [A constraint never changes a value](values-are-the-models.md)
- [Values that are written twice](values-written-twice.md)
- [Keeping every wanted value](every-wanted-value.md)
- [A follow-up that adds a schema](follow-ups.md)
- [A reply is built from the model's own answer](the-models-own-answer.md)
- [A reply has only the model's tokens](only-the-models-tokens.md)

### Volunteers and credit

- [Credit](credit.md), and [credit that was minted or lost](minted-and-lost-credit.md)
- [Receipts on disk](receipts.md)
- [A device's identity](device-identity.md)
- [API keys for 40,000 volunteers](volunteer-keys.md)
- [The browser's worker](browser-worker.md)
- [Kernels for Windows and Arm, without either at hand](portability.md)
- [Wheels and a Windows installer, built on Linux](no-toolchain.md)
- [Any GPU, through `wgpu`, and never trusted](any-gpu.md)
- [Giving a GPU back to its owner](giving-way.md)
- [A known-answer test that catches small mistakes](known-answer-test.md)
- [A worker that people leave on](resting.md)

### Failures and membership

- [Membership, the map, and placing cells](membership.md)
- [Failover](failover.md)
- [Fleets: several models and regions on one store](fleets.md)
- [Damaged files and hung roles](damage-and-hangs.md)
- [Evening out the engines](slow-engines.md)
- [Work leaves a coordinator that limps](limping-coordinators.md)
- [The control plane at 250,000 devices](growth.md)

### The store, secrets and operations

- [The store and its start gate](store.md), and [what its CPU goes to](store-cost.md)
- [Restores, rotation and growth](operators.md)
- [The operator says what a restore is](declared-restores.md)
- [One log of all that was ended](log-of-endings.md)
- [Deletes that don't wait for the log's head](deletes-past-the-head.md)
- [Comparing the log of endings in constant memory](comparing-the-log.md)
- [A store that went back waits for the folders](the-wait-for-folders.md)
- [Repairing a damaged store](repairing-a-store.md)
- [MongoDB keeps each key twice](keys-kept-twice.md)
- [What a replaced secret can still do](replaced-secrets.md)
- [Paying unchecked work after a new secret](unpaid-calls.md)
- [Copies of a secret don't vote](copies-of-a-secret.md)
- [The key of `shoal up`](key-of-shoal-up.md)
- [Defaults in place of warnings](defaults-for-warnings.md)
- [Upgrading a fleet that nobody can order about](upgrades.md)
- [Deleting the code that ran two releases together](deleting-side-by-side-code.md)
- [One release at a time](one-release-at-a-time.md)
- [Keeping 0.4.0 off an upgraded store](format-3.md)
- [A status that names the cause](bottleneck.md)
- [Finding the bad device and the slow chat](seeing-the-fleet.md)

## Prototypes

Throwaway code that decided something before the product was built. Only its findings were kept.

- [The experiments before the first design](prototypes/first-experiments.md): other systems, arithmetic, the market, the store and the wire
- [Four studies of the dispatcher](prototypes/dispatcher.md)
- [Which drafts are worth sending?](prototypes/speculation.md)
- [A real-size trunk, on CPUs and GPUs](prototypes/trunk.md)
- [Should a coordinator own a range of layers?](prototypes/ring-of-layers.md)
- [What could move the fleet's limit?](prototypes/roofline.md)
- [Serving and replacing 700 GB](prototypes/whole-model.md)

## Checks, tests and documents

- [Bugs](bugs/README.md), by area: how each was found, its cause and its fix
- [Real machines](real-machines.md)
- [The black-box check, with a greedy account](bystanders.md), [with a herd and true errors](surges.md), and [with restores, upgrades and fleets](stories.md)
- [A front that is short of CPU sheds a herd](starved-fronts.md)
- [The independent check](independent-check.md), and [the last checks of 0.2.1](last-checks-of-0.2.1.md)
- [The dispatcher's C read, and the relay under faults](kernels-and-relay.md)
- [The check on crowded cores](slow-starts.md), and [how near its runs come to failing](margins-of-the-checks.md)
- [Checks of 0.3.0](checks-of-0.3.0.md), and [its last checks](last-checks-of-0.3.0.md)
- [The last checks of 0.4.0](last-checks-of-0.4.0.md): the promises, upgrades, and two SDKs across three regions
- [The testers of 0.4.1](checks-of-0.4.1.md)
- [What the fixes of 0.3.1 cost](cost-of-0.3.1.md)
- [What the fixes of 0.4.0 cost](cost-of-0.4.0.md)
- [Records of clients under faults, for 0.3.1](records-of-0.3.1.md), and [for 0.4.0](records-of-0.4.0.md)
- [All the testers' cases, run on 0.3.1](all-cases-of-0.3.1.md), and [on 0.4.0](all-cases-of-0.4.0.md)
- [What 0.3.0 admitted, and what became of it](admitted.md)
- [Tests that were changed](changed-tests.md), and [the time that the tests take](test-time.md)
- [What the emulator costs](emulator.md)
- [Real bytes as the benchmark](real-bytes-benchmark.md)
- [A cheaper emulator of real bytes](cheaper-real-bytes.md)
- [Emulated devices beside their dispatchers](devices-beside-dispatchers.md)
- [Packages with one job, and the field's words](names.md): what older pages call door, lane, job, mark, tally and shelf
- [Making the docs a manual](manual.md), and [where they contradicted each other](contradictions.md)

## Designs that are not in the product

Those that can run beside the product are in [`lab/baselines`](../src/shoal/lab/baselines). The others are patches. Each applies to the commit that is named, which also has the patch:

```sh
git worktree add ../trial 378b443 && cd ../trial && git apply journal/cells-by-load.patch
```

| Patch | Applies to | What it does | Why it is left out |
| --- | --- | --- | --- |
| [cells-by-load](cells-by-load.patch) | `378b443` | Splits a busy layer's devices among more dispatchers | [The split by role did better](several-cores-a-layer.md) |
| [gpu-trunk](gpu-trunk.patch) | `1cdbd3e` | The GPU trunk in CUDA C | [Triton replaced it](gpu-trunk.md) |
| [one-sure-tool-call](one-sure-tool-call.patch) | `1add7fa` | Adds a user who insists on a tool call to the black-box check | [It was never tried](checks-of-0.3.0.md) |
| [proofs-by-device](proofs-by-device.patch) | `5e6926d` | Asks for compact proofs only where they are quicker, and makes fewer calls | [Two tests fail under it](proofs-by-device.md#why-it-stays-out) |
| [remainders-in-parameters](bugs/remainders-in-parameters.patch) | `13090b8` | Enforces a long `multipleOf` within the grammar | [It refused valid numbers](bugs/keywords-and-steps.md) |
| [rounded-sums](rounded-sums.patch) | `bd87618` | Rounds sums, as compact proofs round accumulators | [It gains nothing with small GPUs](rounded-sums.md) |
| [rounded-halves](rounded-halves.patch) | `d3e627dd` | Rounds each half of a layer's sum, and emulates its bytes | [It gained nothing on sockets](rounded-halves.md) |
| [shared-statements](shared-statements.patch) | `3d4bc36` | Lets requests share SQLite's statements | [It saved nothing measurable](front-cost.md) |
