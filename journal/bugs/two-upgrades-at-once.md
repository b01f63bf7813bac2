# One upgrade took the fence down under another

**Found** by reading, and then with real programs: 0.3.1 under `store_uri`, 20,037 records, and `shoal store upgrade` on two coordinators at nine offsets.
In one, the second run could not write its backup, so it refused and took the fence down. The first was in the middle of its own backup.
That read the vanished `records2` as the store's end, and wrote a backup of 15,616 records with a valid digest. It then noted this in a new, empty `records2`.
The next run called that "an upgraded store", and asked the operator to rename one of the two. A run that failed after the other had ended would also have opened an upgraded store to old releases.

SQLite never had this, since the folder's lock covers it.

## The first fix: the last run wins

Each run wrote a random token, and looked at it again before it set the fence, took it down or noted its backup. We had turned down a lease, since a paused run needs those looks all the same.
But a look and the step after it are two calls. A run that was paused between them took down the fence of one that had ended.
Worse, the step was `drop records`. If the other run had refused and put the records back under that name, it dropped the whole store. So could one run's own drop, if it had timed out and landed after its retry.

## The fix: every command is safe however late

| Option | Verdict |
| --- | --- |
| A drop that hits only the view | MongoDB 8.0 has none. A view has no UUID, a drop takes no `txnNumber`, and neither a rename nor `$out` replaces a view |
| A lock that only proof of death frees, such as the folder's | A lost coordinator blocks the upgrade, and a dead run's last packet can still arrive |
| Wait until `$currentOp` no longer shows the other's connection | It needs a private call of the driver, and misses another login or an earlier primary |
| Look for jobs between the two commands, and rename back if there are any | Safe, but it lengthens [the gap](../one-release-at-a-time.md#two-commands) in which 0.2.0 can answer wrongly |
| **MongoDB's fence never comes down** | Chosen. We had turned it down, since "no refusal leaves the store to the old release". They do if they come first |

A run makes a collection with a name of its own, which takes no write. It then tries everything on the unfenced store: the looks, a whole backup, and the looks again.
The fence begins when it renames that draft over `barriers`. A run that refuses drops all drafts, and then looks whether the fence has begun. So "the old release can use it" is true when said, and no run that has already made its draft can undo it.

| Command | If it lands late |
| --- | --- |
| Rename the draft over `barriers` | Its source is gone, or the fence has begun anyway |
| Rename `records`, or set a stray collection aside | It names the UUID, and refuses a target that exists |
| Make the view | It is the same view, or the name is taken |
| Drop `barriers` | It is sent only once a majority has the view, which stays |
| Drop a draft | That run refuses, and is repeated |
| Keep the backup | After its last read, the run checks that no other had begun to migrate |
| Note the backup, migrate, raise the format | Each write is conditional. A late note names a whole backup, and its run removes it |

Two runs in one member's folder would race for its files, so they now take a lock there.

**The test** holds one run in the driver, just before each of its writes in turn, while another ends, refuses, or dies between the two commands.
Run once with a pause before every read too, it passed all 255 cases.
Before the fix, with a run that would refuse beside one that ended, 5 of 11 pauses did harm: four opened the store, and one set it aside. Beside one that also refused, three pauses left `records` empty.

**Cost:** a second backup and 2 s more of outage, in MongoDB only. A failure behind the fence no longer gives the store back. That takes a disk that fills between the two backups, a rerun with other options after a kill,
or an old coordinator that wakes and begins a job between the last look and the rename. For that job, the command writes the backup with which to go back.

## Going back left the log of endings

Going back and upgrading again kept each folder's `ended` from the time that was given up. Its entries outrank whatever the old release does later, since that writes no stamps.
So the next repair or restore lifted a ban that had been made again, and ended a key that had been rotated again. The manual's steps now remove that folder.
The upgrade can't do so by itself: a folder that was copied, or restored into, looks the same and needs its log.

## A batch's line failed after the upgrade

The look for jobs took it that a batch always runs. But real 0.3.0 ran a line whose `max_tokens` and `max_completion_tokens` differ, and after an upgrade the same line failed.
It now reads the lines that are left of 0.3.0's batches, and names one that only the old parser takes. Batches of 0.3.1 are not read, since no refusal has been added since.

It still has no model, so it would miss a waiting job whose schema a new release can't compile. We looked for one: 38 odd schemas, as a format and as a loose and a strict tool, got the same verdict from 0.3.0, 0.3.1 and 0.4.
