# Replies that outlive their connection

## The problem

At the collective's pace a reply takes about seven minutes, and it stopped when its client hung up. A retry 45 s after a hang-up at token 20
found the reply still at token 20. So a phone that slept lost its turn. `background` got 400, and batches 404. [The manual](../docs/jobs.md) has the result.

## A job is a request that the cluster retries

Request ids already give what is hard about jobs. Any number of attempts, at any fronts, join one chat, pay for each token once, and get one answer.
So a job adds only three things: the request is stored, some front keeps attempting it, and one compare-and-swap of its head ends it.
A cancel, a deadline and an answer all race for that one write.

The alternatives below were weighed on paper, and not built. Their figures are derived, for 5,000 open jobs and 3,500 tokens a second.

### Who runs a job

| Option | The store's load | Why not |
| --- | --- | --- |
| A lease for each job, renewed every 2 s | 2,500 writes a second | A lease protects nothing here, since two runners do no harm |
| A lease for each front | A write and a scan a second for each front, also when idle | The same, and no job could move while the store is away |
| The leader's map | None | It keeps a dead coordinator for `away_s`, and names no single front process |
| A hash of the account | None | A cluster without keys would run every job in one process |
| **The front that accepted it; the others by a hash while that is silent** | One scan a minute for each front | Chosen |

Fronts already send bulletins through the engines. Each now adds numbered news of its jobs every second, which is also its heartbeat.
A gap in the numbers makes the hearer read the tickets from the store. A front that starts or wakes has heard nobody, and would take every job,
so it first listens for two seconds.

### How a stream resumes anywhere

Storing events as they come would cost a write a token. Relaying them from the runner would need links between fronts. Instead, the front that is
asked makes an attempt of its own, which joins the chat at its engine. Events are a function of the tokens, so they come out alike. Three things are not:

- An ordinary stream has an empty event after 30 s of silence. A job's has only comments.
- Two attempts differ in their cached tokens. So the last event always comes from the store.
- A cancel at one front can't know how far a stream at another has come. Any small number for its event could be one that a client has seen, and would skip.
  So that event has the number 2^31 - 1.

A follower joins only once the job has started. Otherwise opening a stream at each front would jump the account's line.

### Encryption

Stored answers open only for someone who has the request. A job can't be sealed so, since a front must run it with no client there.
Its key derives from the cluster's secret, and the prompt is dropped in the write that ends it.

## Batches

A job for each line would cost six writes a line, and put 50,000 tickets into every front. So a batch is one job. Its results are written in parts,
and a part counts once a compare-and-swap has added it to the head, with a bit for each of its lines. That refuses a part if any of its lines has a result.
A test makes two fronts run one batch throughout, and finds each line once. The result files have no heads of their own, so they appear in the write that ends the batch.

Of 49 ways to save a small file, none crashed or was misread. 14 gave the clean file's result, 18 got an error that named the cause, and 17 changed a prompt or a
parameter, and so the reply. UTF-16 is named and refused, not decoded.

## What it costs

One run of `python -m benchmarks.front.jobs`: three coordinators, their three `mongod`s and the client all shared two cores of a crowded machine.
Engines computed nothing. The fronts' CPU includes what all three use when idle.

| | time | fronts' CPU |
| --- | --- | --- |
| Accept a short job; one of 1 MB | 69 ms; 90 ms | 28 ms; 38 ms |
| Fetch it at another front | 8 ms; 15 ms | 2.5 ms; 5.5 ms |
| Cancel it there | 42 ms; 73 ms | 13 ms; 20 ms |
| A reply of 40 tokens: an ordinary stream; a streamed job; a job with no client | | 35 ms; 67 ms; 64 ms |
| A line of one token, in a batch of 1,000 | 13 ms | 8 ms |
| 200 MiB in 50,000 lines: upload and start; cancel; download | 10.9 s; 6.3 s; 2.9 s | 2.7 s; 2.7 s; 0.9 s |
| Delete that file, one part at a time. It now takes 32 at once, which was not timed | 11.5 s | 1.7 s |
| From a front's pause to the end of its job, of which the tokens take 1.5 s | 6.1 s | |

`/healthz` waited 0.23 s at most meanwhile. A job makes six writes more than a request with an id, and none for a token.

**Beside chats, a batch is not yet harmless.** The aim is a p99 gap within 1.1 times. `scenarios/speed/batch-smoke.toml` ran alternately with `smoke.toml`, on two cores.
Each p99 rests on about 700 gaps. `scenarios/speed/batch.toml`, the full size, has not been run.

| seed | p99 gap without; with | median gap | first token's p99 | the batch's tokens a second |
| --- | --- | --- | --- | --- |
| 10501 | 0.158 s; 0.224 s | 0.136 s; 0.135 s | 1.5 s; 2.0 s | 17 |
| 10502 | 0.148 s; 0.265 s | 0.132 s; 0.130 s | 1.5 s; 1.9 s | 24 |

As ordinary requests, the same lines took the p99 gap to 0.51 s, on another seed.

## Under faults

A draft of the black-box check's job clients and judge ran by themselves against three coordinators, through ten kills and pauses
of fronts and of whole coordinators. All 66 jobs ended once, and all 99 texts were the reference's. The whole check needs six cores. On two it completed 13 of about 900 chats,
and failed many checks, `jobs: kept` too. [The checks of 0.3.0](checks-of-0.3.0.md#jobs-and-sibling-fronts) say why, and what the check now covers.

## What went wrong

- An upload of unknown length reserved the whole 200 MiB. OpenAI's JavaScript client sends a file stream so, and 7 of 12 parallel uploads of 605 bytes were told that the store was full.
  Room is now taken part by part.
- Counting jobs was no bound on bytes: one account could store 10,000 bodies of 1 MiB. A large job now counts as several.
  Tools and instructions outlast the job's end and cost no work if it is cancelled, so they have a daily allowance.
- A sweep trusted the clock of a front that had just started. One wrong clock would have deleted every file. Its time is now stored, and moves five minutes at most.
- A front that was not ready ended all its streams, even those that still had tokens coming. It now ends only stalled ones.
- When 3,000 waiting jobs were let go together, a fetch failed. I did not catch its error, and guessed at their writes, of which now only 16 run at once. In the next run none failed.
- A cancel whose client had hung up logged an exception when the store was away. The black-box check found that.
- Each line of a batch bound an id for good, and a line that got no capacity kept its version from retiring. Lines now have no id of their own, and begin again on the new version.
