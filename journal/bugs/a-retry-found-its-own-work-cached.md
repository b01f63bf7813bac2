# A retry found its own work cached

**Found by** a record of about 800 requests on three coordinators under faults, compared with each account's use (model-run), and later by reading.

**How it showed.** No account paid twice. But the replies of one showed 1,456 cached tokens, of which 10 had been free. So nobody could check a bill against the replies.
And another account had a whole prompt of 150 tokens for nothing. We did not trace that one, but a request that gets 503 while its id is bound does just that: an engine has read its prompt, and no page has it.

**Cause.** The [new charges](../charges.md) took from engines all memory of earlier attempts. So an engine told a retry that its prompt was cached, though the same request had put it there.
The page made up for that by charging the earliest start, while the reply showed the start of the attempt that finished. So one figure had two judges.

**The first fix** kept the first start's figure in the request's sequence at the engine. It left two faults:

- A retry at another engine, before any checkpoint, showed what that engine found, and paid for the first start.
- Each run of a batch's line has a new id, and only the run that is stored pays. After a lost front, the next run found the lost one's prompt cached, and had it free.

**The fix** gives the figure one judge, and makes every start's figure true.

1. **The stored answer decides the price.** It already decided what all replies show. Its `cached_tokens` go into the page as `Cost.shown`: from the attempt that ends with it, from each replay, and from the reading that the answer carries. That needs no clock and no further write for an ordinary request. The earliest start still prices a request that is never answered.
2. **Engines know a prompt by its `prompt_id`.** That is the same for all attempts, for all runs of a line, and for the choices that pay for a prompt together. `FirstStarts` tells each start no more than the first found. It outlives the sequence, whose pages another chat may hold, and it goes to the mirror with the first copy.

The first needs the second. Otherwise a client could hang up after the prefill, and its retry at the mirror would take the whole price back.

**Options that fell on paper.**

| Option | Why not |
| --- | --- |
| The reply shows the earliest start | Each reply's end would wait for a reading that may never come. A first attempt does not even know that it has a rival |
| Leave `cached_tokens` out of every quick retry | It hides a figure that is mostly right, and does nothing for lines |
| The answer may only lower the price | The account then pays less than its replies show |
| A line keeps its request id for all runs | Its `created` would be the batch's, and a publish would still need a new id |
| The store notes each line's start before it runs | A write for each line, and a front can be killed before it knows the figure |

We first refused to charge what the answer shows, because a retry at a cold engine then raises the price. It does, but that engine did read the prompt, the reply says so, and the prompt is still paid for once. A retry that finds a checkpoint keeps the first figure, and so does [one whose page has it](a-late-retry-took-its-prompt-back.md).

**Tests.** `tests/engine/test_first_starts.py`, `tests/front/ids/test_shown_usage.py`, and the step `answer` in `tests/front/accounts/test_histories.py`.

**Cost.** An engine keeps the last 50,000 first starts, in about 10 MB (derived). A page has two more bytes or so for each request, and a replay costs its front a look at that page in the next round.
