# One upgrade took the fence down under another

**Found** by reading, and then with real programs: 0.3.1 under `store_uri`, 20,037 records, and `shoal store upgrade` on two coordinators at nine offsets.
In one, the second run could not write its backup, so it refused and took the fence down. The first was in the middle of its own backup.
That read the vanished `records2` as the store's end, and wrote a backup of 15,616 records with a valid digest. It then noted this in a new, empty `records2`.
The next run called that "an upgraded store", and asked the operator to rename one of the two. A run that failed after the other had ended would also have opened an upgraded store to old releases.

SQLite never had this, since the folder's lock covers it.

| Option | Verdict |
| --- | --- |
| A lease, so that the second run refuses | After a kill, the next run would wait for it to lapse. A paused run needs the checks below all the same |
| Never take the fence down | Then no refusal leaves the store to the old release |
| **The last run wins** | Chosen |

Each run writes a random token to the collection `upgrades`. It looks at that again before it sets the fence, takes it down or notes its backup. One that finds another's token stops, and deletes its backup.

**Cost:** four more calls to MongoDB. A look and the step after it are still two calls, so a run that is paused just between them, for the whole of another run, could still do harm.

## Going back left the log of endings

Going back and upgrading again kept each folder's `ended` from the time that was given up. Its entries outrank whatever the old release does later, since that writes no stamps.
So the next repair or restore lifted a ban that had been made again, and ended a key that had been rotated again. The manual's steps now remove that folder.
The upgrade can't do so by itself: a folder that was copied, or restored into, looks the same and needs its log.

## A batch's line failed after the upgrade

The look for jobs took it that a batch always runs. But real 0.3.0 ran a line whose `max_tokens` and `max_completion_tokens` differ, and after an upgrade the same line failed.
It now reads the lines that are left of 0.3.0's batches, and names one that only the old parser takes. Batches of 0.3.1 are not read, since no refusal has been added since.

It still has no model, so it would miss a waiting job whose schema a new release can't compile. We looked for one: 38 odd schemas, as a format and as a loose and a strict tool, got the same verdict from 0.3.0, 0.3.1 and 0.4.
