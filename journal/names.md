# Packages with one job, and the field's words

Older pages of this journal keep the words of their time. The tables here lead from those to today's code.

## Packages

`cluster/` had 72 files: settings, supervision, two whole roles, the public port and the operator's tools. The import linter saw it as one layer, so it could not say
which of those may know of which. `model/text/` also held OpenAI's formats, and the code that runs MongoDB lay among the store's own calls.

| Was | Is |
| --- | --- |
| `cluster/public/`, `forwarding.py` | `ingress/` |
| `cluster/relay.py` | `front/relay.py` |
| `cluster/steward/`, `placement.py`, `rollout.py` | `steward/` |
| `cluster/origin/`, `publishing.py` | `origin/` |
| `cluster/site/`, `local.py`, `replacing.py` | `deploy/` |
| `cluster/process/`, `role.py`, `supervisor.py` | `process/` |
| `cluster/settings.py`, `secrets.py`, `tls.py`, `ports.py` | `config/` |
| In `model/text/`: the parsing of bodies, completions and responses | `api/` |
| In `store/`: mongod, the member, its gate and repairs | `store/replicas/` |

`cluster/` keeps the eight modules that coordinators share. The linter now orders all these packages, and the split needed no new exception to its rules.

The parsed `Request`, and the types of messages and tools, stay in `model/text/`. Chat templates and grammars read them, so in `api/` they would have made a cycle.
`text/` later left `model/`, so that the arithmetic imports nothing about requests. `importing/` and `reference/` need both, and went with it.

## Words

A reader who knows vLLM looks for prefill, decode and admission, and found door, lane, stride and platoon.

| Was | Is | Means |
| --- | --- | --- |
| Door | Admission, `WaitingQueue` | Where a chat waits before its prefill |
| Reading a prompt; `pass_tokens` | Prefill; `chunk_tokens` | Computing a prompt's KV cache, a chunk at a time |
| Stride | Decode | One pass of a reply through all layers |
| Outlet, in an engine | `OutputStreamer` | Releases checked tokens |
| Platoon | A batch of answers, `AnswerBatcher` | Answers that leave a dispatcher together |
| Lane | Slot; in the test runner, shard | One of several things that run at once |
| Deed | Attestation | The cluster's signed word that an id from protocol 1 belongs to a key |
| Lessor, bouncer, lineup | `LeaseManager`, `BanEnforcer`, `Ranking` | Parts of a dispatcher |
| Bulletins | Gossip | What fronts tell each other |
| Depot, keeper | `LibraryWriter`, `Replicator` | Parts of the origin |
| Vigil | `HangDetector` | Tells a hung process from a busy one |
| Soundings | `Reachability`; in a dispatcher, path pings | Probes of the network |
| Testimony | `MarkSync` | Keeps a coordinator's copy of the store's mark |
| Strongbox, logbook | `ReceiptStore`, `ReceiptLog` | A worker's receipts on disk |
| Filling to the brim | `fit_exactly` | Packs slices of several sizes into devices |

An array's stride and a SIMD lane are the field's own words, and stay. So does "next door", for a device within a millisecond.

## What keeps its old spelling

Workers of 0.2.1 and stored records must go on working. So `deed` stays in the hello, in `/v1/deeds`, in the store's keys and in the text that is signed.
A peer message's tag is its class's name, so renaming `Bulletin` would have broken a rolling upgrade. `GossipMessage` states the old tag.

Three metrics changed, with a step in the changelog. We could have exported both names, but each idea would then have had two for good.

After both changes, `benchmarks.cluster.upgrade` rolled three coordinators and their workers from 0.2.1, once. All 942 replies were exact, and none failed.

## One meaning for each word, in 0.4

Six words had several meanings each. A search for `ticket` found a call's signed number, a job's entry and a port's reading of its backlog. Each now keeps one meaning.

| Was | Is | Means |
| --- | --- | --- |
| Revision, of replies | Revision, `REPLY_REVISION` | Rises when a release changes replies |
| Revision, of a record | Edition | What a compare-and-swap compares |
| Revision, of the arithmetic | Level, `ARITHMETIC_LEVEL` | Whether accumulators are rounded |
| Revision, of the importer | `IMPORTER_GENERATION` | Rises when earlier imports must be checked again |
| Job, from an engine | Bundle | A pass's rows at one layer |
| Job, in a thread | Task | What a thread pool runs |
| Trial, of a device | Canary | A copy of real work that tests a device |
| Ticket, of a job | `QueueEntry` | What every front knows of a job that has not ended |
| Ticket, at a port | `Snapshot` | The port's backlog when a connection came |
| Seat, of the leader | `Leadership` | The record that the leader renews |
| Seat, of a member | `last_host`, `host_notes` | Where a member last belonged to the replica set |
| Mark, of a store | Identity, `StoreIdentity` | Which store this is, and how far it has come |
| Mark, of a job | Ending | A cancel or a delete |
| Mark, of a compact proof | `MAGIC` | Its first byte |
| Marks, of a prompt or a slice | `PromptHashes`, short hashes | Hashes that stand for them |

A job is now a background response or a batch, a trial a rehearsed restore, a ticket a call's signed number, a seat a device's row in a dispatcher's tables, and a mark a tag in a reply. Hugging Face's revision is always called that.

Our other coinages gave way to the field's words.

| Was | Is | Means |
| --- | --- | --- |
| Tally | Watermark | A process's count of its writes to a shared store |
| Setback | Rollback | A restore or a forced start |
| Binding | `IdempotencyRecord`, `id_record` | Ties a request's id to its content. A compact proof's binding, its nonce and ticket, stays |
| Bequest, heir | Handoff, successor | An unsaved answer that another front takes; that front, or the next leader |
| Shelf | Slice cache | A device's slices |
| Tape | `TokenBuffer` | A chat's tokens, with its drafts |
| `Mixed` | `ExpertOutput` | A layer's answer |
| Card | GPU | |
| Limp | Starvation | A process that its machine keeps from running |
| Strain, crowding | Overload, queueing delay | A dispatcher's own core is full; engines' frames queue on their way to it |
| Line, party, patience | Queue, tenant, timeout | |

The loose modules at the package's root went to `system/` and `runtime/`.

### Four words stay

`front`, `steward`, `gap` and `library` have better-known names: API server, controller, inter-token latency and model store. But users type or scrape ours. `front` is a role in the settings and is in an alert's name,
`steward` names a process in every log, `gap` is in metrics and in scenarios' limits, and `library` is a folder. To rename those would break what users wrote. To rename only the code would give each idea two names for good. So the glossary gives the field's word beside each.

For the same reason, old words stay wherever they are stored, sent or scraped. Among them are the store's key `mark`, the column `revision`, the wire tag `Mixed`, the wait `binding`, and the metrics `shoal_jobs`, `shoal_limp`, `shoal_strain` and `shoal_crowding`.
A struct states such a name with `rename=` or `tag=`. Some messages that clients see still say "in line".

### How it was checked

A script renamed identifiers and comments, with a list of folders for each word. It left strings alone, but for those that name an attribute. It changed 596 files.
Every msgspec struct's tag and encoded fields were compared before and after. That was needed: the first run would have changed seven structs that are stored or sent. It also renamed `pytest.mark`.

A second reader (a model) then looked for names that become text in other ways:

| Check | Found |
| --- | --- |
| The members of every enum, dataclass and named tuple, before and after | **One name had changed.** A request's waits are named by an enum's members, so `binding` had become `id_record` in `Server-Timing` and the log. A test now holds those names to the manual |
| Every string and keyword argument outside the tests, and the commands' options | Nothing |
| `/metrics`, `/v1/status` and a reply of a running `shoal up`, against 0.3.1 | No name was gone, of 103 metrics and 95 fields of the status |
| `mypy --check-untyped-defs` over the benchmarks | No old name |
| Reading each changed comment | Dozens of broken sentences and lines, and words in the wrong sense |

**We had expected a word to mean one thing within a folder.** It did not. The rule for the leader's `SEAT` also hit a macro of the dispatcher's C, where seats stay. "A store's identity and its mark of progress" became "its identity of progress".
And a member's seat first became its `home`, which already meant a device's cell, a prompt's engine and a coordinator's folder.

### The circle in `dispatch/`

A device kept the calls that it owed, a call names its holder, and a holder names its device. With `lag.py` and `probation.py`, five files imported each other, and the linter needed an exception.
`Caller` sends and withdraws calls, so it now keeps them, by seat. A seat goes to no other device while a call names it, so nothing has to be cleared when one leaves. A dictionary keyed by device would have needed that.
The two more look-ups cost about 0.1 µs a call, by `timeit` of those lines alone, where a whole call [takes about 67](tables-and-tick.md#what-a-row-costs).
