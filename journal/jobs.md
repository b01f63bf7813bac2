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

## What went wrong

- An upload of unknown length reserved the whole 200 MiB. OpenAI's JavaScript client sends a file stream so, and 7 of 12 parallel uploads of 605 bytes were told that the store was full.
  Room is now taken part by part.
- Counting jobs was no bound on bytes: one account could store 10,000 bodies of 1 MiB. A large job now counts as several.
  Tools and instructions outlast the job's end and cost no work if it is cancelled, so they have a daily allowance.
- A sweep trusted the clock of a front that had just started. One wrong clock would have deleted every file. Its time is now stored, and moves five minutes at most.
- A front that was not ready ended all its streams, even those that still had tokens coming. It now ends only stalled ones.
- When 3,000 waiting jobs were let go together, a fetch failed. I did not catch its error, and guessed at their writes, of which now only 16 run at once. In the next run none failed.
- A cancel whose client had hung up logged an exception when the store was away. The black-box check found that.
