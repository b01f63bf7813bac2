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
