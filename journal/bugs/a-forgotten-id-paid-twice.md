# An id that a restore forgot paid twice

**Found by** a reading of the [charges](../charges.md) (model-run).

**How it showed.** A reply broke off, and its front ended before the store had its reading. A restore then forgot the id, and the retry paid 108 tokens where it owed 56.
Fronts end that way just when the store is lost, and a job that the backup has runs again by itself. So this was no rare order of events.

**Cause.** Attempts meet in the page of the minute in which their id was bound. The retry bound it anew, in another minute. The old reading still came, from the front's file, its keeper or an unsaved answer, and went to the old page.

A backup had the same fault in itself. It read the records in the order of their keys, and so the accounts' totals after the ids. A total could count a request whose id was bound too late for the backup.

**Fix.** A reading names its id's record. Before it makes a request's first entry in a page, that record is read, and must lead to that page. Otherwise the reading adds nothing.
An id that this process has just bound needs no read, unless the store was away since. So a request still costs the store nothing more. A signed id carries its minute, and is always charged.

A backup reads the totals first. Its pages were already read before the ids.

**Options that were not built.** These were reasoned through, not measured.

| Option | Why not |
| --- | --- |
| Drop all readings from before a restore | A backup that is restored at once, to move a store, would make a killed front's last replies free |
| Drop the readings of minutes after the backup's | The backup's own minute has both kinds |
| Move the reading to the retry's page | It may come before any retry. And the retry may have another version, and so other tokens |

**Tests.** `tests/front/accounts/test_restored.py`.

A second reader killed real coordinators under six streams and a job, restored a backup from two minutes before, and retried each id. Before the fix the account paid 5,462 tokens for 5,020.
With it, it paid exactly what it owed, in SQLite and in MongoDB. Without a restore, abandoned streams were still charged.

**Cost.** A reading that is sent or saved is 41 bytes longer, with an id of the client's. After an outage of the store, each running reply that it had not heard of takes one read.
