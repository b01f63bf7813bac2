# Credit

## The problem

At full scale about 100 dispatchers judge 400,000 calls a second from 40,000 devices. Each piece must count once, though
it may be claimed again, elsewhere, for a day. About one call in 1,000 is never answered, so a day leaves 35 million holes
that a claim may still fill. The store has no transactions, and a record holds 16 MB.

## Options

Only the last was built. The first has figures from earlier experiments; the rest is arithmetic.

| Option | Cost at full scale |
| --- | --- |
| A new batch each commit, folded into one record of balances | Worked at 80,000 entries a second, with a 321 kB record. But its watermark per writer cannot tell a repeated claim from a new one. With intervals, each commit costs a write, a read of the horizon and later a delete, and the folder decodes 40,000 entries a second |
| One record a run, which every claimant rewrites | One write a commit, but a balance must read a day's runs: 14,400 records |
| **One growing batch for each writer and round, sealed by the folder** | One write a commit, of 16 kB. The folder decodes each device once in 2 minutes. A reader needs the totals and 100 batches |

Sealing also removes the read of the horizon from all but a round's first commit: a `cas` that succeeds proves that no
folder has passed.

## Smaller choices

**Declined calls stay holes.** The plan was to collapse a settled prefix to a count. But if a device declines a call at
one dispatcher and claims it at another, the two records no longer form a union, and a balance could fall below what was
acknowledged. A hole costs at most 10 bytes for a day, and a run ends after 1.5 million calls, so even a run that is half
holes stays under 8 MB.

**Refusals are intervals too.** A plain counter would double when a write that timed out lands late.

**The ledger has its own clock.** With wall clocks, a leader that is two days ahead raises the horizon past every run
and stops credit until real time catches up. The ledger's time advances only by the folder's monotonic clock.

**Shards are chosen by a salted hash.** Ids cost nothing, so with shards by prefix a stranger could fill one record
and stop folding for everyone.

## What failed

- The seeded simulation hung on one seed. When a store call failed just as the folder was cancelled, `asyncio.gather`
  raised the failure instead of the cancellation, and the folder retried for ever. A deposed leader would have kept folding.
- Removing intervals from the front of a long list, one at a time, was quadratic. It now works from the back.

## Readers that starved each other

Each reader had a turn and a rest of its own, so a long queue took more than the 20 s that a reader waits, and one that
timed out threw away the read that it had begun. Now a turn answers up to 64 readers of one kind, and the kinds alternate.
With 40,000 devices, 100 readers of full pages and 100 of single devices, each asking again for 30 s (one run each):

| | Pages | Devices | Timed out | Longest wait | Share of a core |
| --- | --- | --- | --- | --- | --- |
| A turn each | 174 | 0 | 264 | 20 s | 0.11 |
| Shared turns | 800 | 764 | 0 | 4.8 s | 0.12 |

## Runs without a date

A run that begins before its dispatcher has read the ledger's clock has the highest stamp. So it was above every horizon
and its record was never deleted: no credit could be lost or doubled, but the record stayed and its claims never expired.

Waiting for the store would stop chats, and a guessed stamp that is too old would refuse honest work. So the first to commit or fold
the run dates it, by put-if-absent. The date is kept for good, since a claim on a forgotten run would otherwise look new.

The change shifted the seeded simulation, and two seeds failed. A round gave up after 20 folds although each had succeeded;
it now counts only conflicts. And a read of balances outlived its last caller and rewrote a forgotten run; it now stops.
150 seeds then passed.
