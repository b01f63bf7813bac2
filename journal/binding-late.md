# Binding an id after an engine takes it

## The problem

A front used to [bind an id](request-ids.md) first and ask an engine second. Every refusal then had a write to undo, in a store that might be away,
beside other attempts that might be running. Three bugs came of that ([1](bugs/id-gone-though-it-never-ran.md), [2](bugs/a-late-refusal-left-an-id-bound.md),
[3](bugs/overlapping-refusals-left-an-id-bound.md)), and each added a mechanism: void records, a file of ids to free, a list of attempts in the binding.
One case stayed open, since a dead front frees nothing.

Every request also left about 340 bytes for good, or 20 GB a month at 23 requests a second (derived), though OpenAI's clients send no id and never retry under the front's.

## The order now

1. Look the id up, with a read that costs no write and may be stale.
2. Give the first chat to an engine. A refusal ends here, and has written nothing.
3. Put the binding if absent. The prompt is read meanwhile, and tokens wait in the transcript.
4. If another binding won, stop the chat and go on as its retry. Otherwise show the reply.

Only step 3 decides. So a stale look-up costs a chat that is stopped again, and two fronts that race across a publish show one answer.

| option | a new id | a retry | verdict |
| --- | --- | --- | --- |
| Bind first, and undo | 1 write | 1 or 2 writes, tokenized up to twice | The old way |
| No look-up: start a chat, and let the write tell | 1 write | Starts and stops a chat, even for a stored answer | A lost front's retries would all do that at once |
| A linearizable look-up | 2 writes, since MongoDB logs one for such a read | 1 write | It [costs the store](store-cost.md) as much as the binding |
| **A look-up that may be stale** | 1 write and a cheap read | No write | Chosen |

These are counts. Only the first and the last were built. With a cheap look-up, the allowance of look-ups under overload could go, which had refused
retries after 300 others. So did the second look-up beside a slow prompt.

## Ids that the front makes

| option | verdict |
| --- | --- |
| Delete their bindings after a day | A later retry would get a second answer, or an error where the manual promises the same one |
| Store nothing, and refuse them as ids | It breaks clients that resume by `X-Request-Id`, and the front's own adoption of a hung-up reply |
| **The id carries the binding** | Chosen |

Such an id has a nonce, the time, the version's first 12 digits, the revision, the default length, and a 56-bit keyed hash of those with the account and the content.
The seed derives from the id, as before. The version's name and defaults don't fit, so the stored answer has a copy of the binding.
Once both the answer and the version are gone, other content gets 410 and not 409.

0.2.1 would bind such an id afresh, and after a publish give it a second answer. So while one of its fronts may serve, a front makes plain ids and stores them.
The rule for that took three tries. An independent review (model-run) found the first one's fault.

| when to sign | verdict |
| --- | --- |
| An hour after the last old front left the map | The first rule. A front can be away for longer, and a restart forgot the hour |
| Once every coordinator that ever beat in the store's mark has last done so upgraded | The second. Installing 0.2.1 again gave a second answer, and only the manual stood in its way. A coordinator that had left for good stopped all signing |
| Always, but with ids of 256 characters, which 0.2.1 refuses | Sound in every case. But every chunk of every stream would pay for one upgrade, for good |
| After making the store one that 0.2.1 refuses, as soon as the last coordinator is upgraded | An upgrade that failed at the last host, or at the only one, could not be taken back |
| The same, by an operator's command | A step that nobody misses until the store is full |
| **The same, after a day of service in which 0.2.1 took no part** | Chosen. That day stores about 0.7 GB of bindings (derived), as each day of 0.2.1 did |

The day is counted in one coordinator's beats, in a field that any beat of 0.2.1 drops. By a clock, a cluster that was off for a day in mid-upgrade could come back
with most of its coordinators shut out. A store that 0.3.0 founded is upgraded from the start. Restores and forced starts keep the state, and a folder that has seen it
gives it to any store that it serves. So an older backup does not open the way for 0.2.1, unless 0.2.1 itself restores that, which gives up later ids as any restore does.

0.2.1 checks no format number, so the refusal had to come from what it does check:

| what 0.2.1 finds | verdict |
| --- | --- |
| Another secret in the mark, or a doubted mark | Its message advises `force-start`, which would clear that |
| The key of a half-done restore | It advises a restore, and this release would have to tell the two apart everywhere |
| **A mark that it can't decode** | Chosen. Serving, forcing and restoring all read the mark first. The price is a traceback in place of a sentence |

A benchmark, since replaced, played this with 0.2.1 itself, and passed on SQLite and on three MongoDB members. With a mark that it could read, 0.2.1 gave the retry a second answer there.
Releases before 0.2.1 read no mark, so this does not stop them.

That review also read the new order for other ways to a second answer, and found none. A look-up reads only what a majority has, so it shows no binding that can be rolled back.
A loser's chat has another key unless its content, revision, version and seed are the winner's. A stale binding of 0.2.1 is read again before it runs.

Ids that clients give still stay for good, since the manual promises that. `shoal.client` gives one for each request.

## Beside 0.2.1

Its fronts still void their own bindings after a refusal, unless they are marked as retried. `Records.pin` marks one before a retry runs it,
and a void record counts as absent. Its file `unsaved/unwanted` is no longer read: an id in it stays bound, as it did when its front died.

## What changed for a client

- A stream that no engine has answered after 2 s gets its headers and keep-alives as before, but no event until it is bound. If its client leaves then, the id is free.
- A request without an id needs no store of its own. After 4 s of an outage it still gets 503, since the front then asks the store which version serves.
- A write that lands after its 503 binds the id. An engine had taken that request, and its retry runs on that version.

## A wrong guess

Revision 2 looked like a floor that only the undoing needed. Without it, a test found that an id of revision 0 hashes no message's thought, so other content passed for a retry.

## Size

The aim was fewer lines than in 0.2.1, and it was missed. Its 23 files of the request path had 3,705 lines. `front/requests/`, `ids/`, `engines/` and `queue/`
had 3,900 after this change, of which 64 are for background responses and old versions. Undoing took 131 lines out of the records, but signed ids, the named
stages and a path that needs no connection added more. They now have 4,138, and no further cut was tried. The second copy of an unsaved answer could go only with the promise that it keeps.

Of the code that was counted as serving old releases, most reads what users stored: deeds, and the old readings of a body. That stays.

## Checked

The black-box check passed under both of its sets of faults. One rolling upgrade from 0.2.1 gave 764 replies, all exact and none failed. Both ran on a crowded machine.

One case is left: a late stream's header has its signed id before an engine answers. If that request is refused, a retry under this id is tied to its version all the same.
