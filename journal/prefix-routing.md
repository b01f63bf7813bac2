# Finding a prompt's cache

## The problem

Every token that is read again crosses the devices' uplinks again, at every layer. Three faults did that, each shown by a script against 0.3.1:

- Fronts forgot a conversation ten minutes after its turn began, while engines keep it for an hour. After eleven minutes, 5 of 12 turns lost their whole cache.
- Fronts knew a conversation only by its exact last request, and otherwise only prefixes whose lengths were powers of two. With clients that add a note to the newest question only, 30 of 48 turns missed.
- A full engine dropped whole sequences. A chat of 716 tokens cost another all 6,766.

The first two have one cause: a front guessed what an engine knows.

## The options

The sizes are derived, for 25,000 chats: 120 requests a second, 160 engines and 160 fronts.

| Way | Who does it | Why not here |
| --- | --- | --- |
| The router keeps a tree of the prompts that it sent | SGLang's cache-aware policy, Ray Serve's prefix router | It is our old guess with finer steps. Each of 160 fronts needs all of it, by gossip. It misses evictions, replies' pages and mirrors, and is empty after a restart |
| Engines announce each page that they store or drop, and the router keeps an index | vLLM's KV events, with Dynamo's or Ray's KV router | It suits one router. With 16 GB of DeepSeek-V3's KV at each engine there are 1.1 million pages, so each front holds over 100 MB and handles every event. A new link needs a snapshot |
| The same, with the index in shards | | A request then costs a round trip too, and the shards need owners and failover |
| Hash the conversation's opening | Our fallback | A long prompt goes where the queue is short, and a rewritten first turn has another hash |
| **Ask every engine** (chosen) | | It costs a round trip, and 19,200 small questions a second: 120 for each engine |

Asking suits Shoal because requests are few and slow: a first token takes a round trip to devices for each layer, so one more among coordinators hardly shows.
Its cost grows with requests times engines. At ten times this size, an index in shards would be the next step.

## How it works

- Each whole page of the prompt has a hash, as in the engine's own cache. A question has [short tags of some](#the-questions-bytes). The chain begins with the version and the account, so an answer says nothing of another account.
- An engine also counts the prompts that it has accepted and not yet read. Otherwise ten questions on one document would go to ten engines. A front adds what it has sent in the last 2 s, which answers in flight leave out.
- The chat's key is asked for as one more page, so that a retry joins the running chat and does not start at its mirror.
- All prompts of one turn of the front's loop share one question.
- A front waits 0.5 s at most. An engine that took longer is not waited for until it has caught up, so a frozen one delays only the chats of its first half second.
- The old rule let a conversation stay at a crowded engine, but not a system prompt, and told them apart by the exact last request. Now the answer says how many chats share the prefix, and four make it popular.
- My first rule kept a turn at a slow or crowded engine only if that saved 512 tokens, and knew nothing of turns. In the script with rewritten turns, 11 to 16 of 48 still missed, since the fuller engine was slow. So a later turn stays for any saving, as before.
- The mirror is the engine with the next longest prefix, so a turn may go to either copy, and no third is made.
- After a publish, a turn stays on the old version if engines have more of it there than in the new one. That replaced the last use of the fronts' table, and its gossip is deleted.

A full engine now cuts pages from the end of its least recently used sequence. It drops the sequence only if nothing of its own would be left.

## Figures

The three scripts, on toy models:

| | 0.3.1 | Now |
| --- | --- | --- |
| Turns that missed after eleven minutes | 5 of 12 | 0 |
| Rewritten turns that missed | 30 of 48 | 0, in two runs |
| Tokens kept of 6,766, after a chat of 716 | 0 | 6,208 |

`real-chat-rewritten-small.toml`, shrunk to a sixth of its devices and chats, for 55 s without its outage, on six cores of a crowded machine. Both sides evict from the end, so this is the search by itself:

| Run | Tokens read again, old and new | p99 gap, s | The emulator's p99 lateness, ms |
| --- | --- | --- | --- |
| One after the other | 2,781 and 123 | 0.12 and 0.50 | 5 and 11 |
| Both at once, starved of CPU | 793 and 648 | 2.6 and 1.8 | 167 and 96 |

The times say nothing at that lateness, and what the search adds to a first token is not measured. Nobody traced the 648. Starved engines may have answered late, or handed chats to their mirrors.

## What it costs

- A prompt under 64 tokens is not asked for. It goes where its opening's hash points, and moves to a new version at once.
- Engines that differ by less than a page look alike.
- Two fronts that get the same new prefix within one round trip may send it to two engines.
- While an old version runs, a later turn that might stay is tokenized up to three times.
- Engines that differ by less than a quarter of what they would read may look alike too. See below.

## The questions' bytes

At first a question had all 16-byte hashes. In `benchmarks.growth.reports`, with prompts of 8,000 tokens, questions took 0.373 Gbit/s in the whole cluster. All reports then took 0.64, against an aim of 0.3. The others leave about 200 bytes for a question.

| Way | Bytes for 125 pages | Why not |
| --- | --- | --- |
| All hashes | 2,250 | |
| All, cut to five bytes | 625 | It still grows with the prompt |
| The first page to all, and the rest to those that have it | 16, or 2,250 | It would pass the benchmark, but all engines have a popular system prompt |
| Nine whole hashes | 162 | Steps of two: a turn might read twice what it must |
| One byte a page, looked up by a sliding window | 141 | After a system prompt with 200 conversations, half of all answers claim a page too many, and so hide that it is popular |
| **24 tags of five bytes** (chosen) | 136 | |

The steps are one page near the prompt's end, and grow geometrically towards its start. So a usual turn is matched exactly, and the error is a share of what is read anyway: under 25% for 125 pages, and under 45% for 2,560.
The first page goes as its whole hash, and the engine's index of tags is keyed by that too. So tags can collide only within one account and opening, and a collision costs only time.

Questions now take 0.026 Gbit/s, and all reports 0.297. That is within the aim, but leaves no room.

## Two ways to blame a sound engine

- A front that stood still for half a second ran its timer before it read the answers. It took every engine for late, and so placed these prompts and the next ones blindly. The wait now has two halves, and the second begins when the first has ended.
- An engine that woke stayed late, since its answers to old questions were ignored. The next turn that it had went elsewhere. Now it has caught up when it answers the newest question. An engine that is always later than 0.5 s thus delays a chat that comes after a lull.

Either may be behind the 648 tokens above. That was not measured.
