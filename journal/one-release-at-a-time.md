# One release at a time

Until 0.3.1, coordinators were upgraded one at a time, and could go back. From 0.4, an upgrade stops them all, and a fence keeps every other release out. [The manual](../docs/upgrading.md) has the steps.

## The problem

Of 38 known issues in 0.3.1, 13 were about old releases. Three could give an id a second answer or skip text, and one failed accepted jobs.
There were three locks, each made of something that an old release happened to choke on:

| Lock | Stopped | Missed |
| --- | --- | --- |
| A field of the mark with the wrong type, set after 172,800 beats | 0.2.1 | 0.2.0, which reads no mark, and a 0.2.1 that wakes and still trusts the store |
| A count of writes that is no number | A waking 0.2.1, after its write had taken effect | SQLite, which has no counts |
| A trigger in SQLite | 0.2.0 | MongoDB |

Each new stored field also needed an argument about what every old release would do with it. The price of the fence is an outage, measured below.

## The fence

No old release checks a format number, so the database must refuse. Every release needs the table `records`. So that is renamed to `records2`, and a view takes its place, which fails every read with a sentence, and every write.
The next format renames it again, which will also stop a 0.4 that sleeps. Besides, the mark names the format, and 0.4 checks that.

| Option | Verdict |
| --- | --- |
| A new password, or a dropped user | Not enough alone. Old gates put both back, and under `store_uri` the login is not ours |
| A validator on `records` | It needs `collMod`, which is more than the `readWrite` that we ask for. It stops no read either |
| Spoiling one record that old releases need | Tried in 0.3.1. 0.2.0 needs none |
| The format in a record of its own | An empty store would no longer be empty, and every check would need one more read. The mark is read anyway, and is in every backup |
| **A view** | Chosen |

The first view failed only if there was a record to fail on, so an old release would have seen a store that was set aside as empty. `$facet` always gives one document.

### Two commands

SQLite renames and makes the view in one transaction. MongoDB needs two commands, and in between an old release sees an empty store. A kill makes that moment last.
From 0.2.1 on, a coordinator refuses an empty store. 0.2.0 doesn't, and without API keys it could bind a used id anew.

With members, two things close the gap. Every password between coordinators derives from the format, so no old client logs in to new members.
And the command first fences its own member's folder. The two other members can't start the store without that one.

Under `store_uri` the passwords are not ours. There the gap is made as harmless as it can be:

| Part | Without it |
| --- | --- |
| Old releases write to `barriers` before each scan. That first becomes a collection that takes no write, until `records` is a view. This release has `barriers2` | After a kill in the gap, 0.3.0 with `--bootstrap` found the store empty and founded another. Its folder then had every coordinator refuse the real one. We had believed that only 0.2.0 mattered |
| Without API keys, the command refuses while `$currentOp` shows a connection of its own login from an old release's driver | A paused 0.2.0 needs no scan to bind an id. A real one now made the command refuse, and went on serving when it woke |
| The rename waits for no majority, and no listing follows it | From sending the rename to sending the view took 4.2 ms, and now 1.7: medians of 15, with one member on a crowded machine. The longest were 10 and 38 ms |

All of it ran under a login with only `readWrite`. MongoDB does not say which database an idle connection uses, so another program with the same login and driver is refused too. An `appName` in `store_uri` tells them apart.

**What is left** is a keyless 0.2.0 that is paused, has no connection to the primary, and comes back in the gap. What it writes is kept in a collection `replaced-*`, and the command warns of that.
No order of commands gives both no gap and reads that fail. Only a view fails reads. A view can be made only at a free name, and a free name takes any insert. We tried these on MongoDB 8.0:

| Option | Result |
| --- | --- |
| Rename a view over `records`, make one over it, or turn it into one with `collMod` | MongoDB refuses each |
| Do either command in a transaction | MongoDB refuses both |
| Time series, whose name is a view | `$out` refuses to put one over a collection, and `readWrite` may not make its buckets beside one. Its reads would not fail anyway |
| An index with `prepareUnique` on a missing field | It refuses every insert, in place. But the records must still leave that name, and it stops no update or delete while they are copied |
| Copy the records, and rename a collection whose validator refuses all over `records`. A change stream carries over the last writes | The swap has no gap. We did not build the stream. That collection can never become a view, so old releases read an empty store for good. A real 0.2.0 then called a valid key revoked, listed no keys with exit status 0, and told `keys revoke` that the account does not exist |

The last would trade a wrong answer in one moment for wrong answers at any later time, from the same forgotten coordinator. It would also drop the only original of every store, and lose the last writes if the stream's log passes after a kill.

What made [two upgrades at once](bugs/two-upgrades-at-once.md) safe does not help here. It puts a condition in each command, and 0.2.0's insert has none and is not ours to change.

### The folder

An old release would also rewrite files in `<dir>`. We read the start of all four for a place to stop them. The first file that each opens there is `owner.lock`, so that is now a folder, which holds the lock and the format.
They stop before any change, but say only "Is a directory". A file in that folder has the real sentence as its name.
No other path helps: they print only the operator's own name for the folder and the system's text for the error, never the path that failed.
A folder of that name in `library/ready` would get the sentence printed, but only after the start has changed other files, and it would not stop `shoal up` or `shoal store`.

## The command

It looks for a live coordinator and for begun jobs, sets the fence, looks for jobs again, backs up, notes that backup in the store, migrates, and raises the format.

- **The fence comes before the backup.** Otherwise a coordinator that wakes could write what the backup lacks, or begin a job after the look. So in SQLite a refusal takes the fence down again. MongoDB's [can't come down safely](bugs/two-upgrades-at-once.md), so there the look and the backup are first tried without it.
- **A backup counts only once the store names it.** A file from an earlier run may be from before the operator went back. One from after the first migration would be of neither format.
- **The backup is in the old format,** so that the old release can restore it. Later ones have the view too.
- **A restore migrates while it still has its claim on the store.** Afterwards, a kill would have left a full store that the restore refuses to touch again.
- **A store without a mark is now refused as old.** Before, the first coordinator gave it one. The upgrade does that now.

Members can't learn the format until they run. Three ways were weighed:

| The operator | Cost |
| --- | --- |
| Runs `shoal store serve` on each member, upgrades, stops those, and starts the coordinators | Two more steps on each host, and the members start twice |
| Runs the upgrade on all members at once | The first to finish takes the majority away from the last, so they need a handshake |
| **Starts the coordinators, which run only their members until the store is upgraded** | Chosen. A coordinator then waits where it would otherwise stop |

A refusal comes after the installation, when going back is slow. So `--rehearse` does the look and the migration on a copy of a backup.

## What was measured

`benchmarks.cluster.upgrade` plays upgrades with real installations of the old releases, on loopback and four cores, with a toy, no API keys and old workers.

**The outage,** from 0.3.1, in one run each, without the installation. No large store was timed.

| Store | Stopping | Until the command has ended | Without a reply |
| --- | --- | --- | --- |
| SQLite | 0.2 s | 0.8 s | 5.3 s |
| Three members | 2.0 s | 10.8 s, with the members' start and 2 s of looking for a live coordinator | 20.5 s |

**Old releases at each step.** The command was killed after each of seven steps. Each time, and once more when the new release had served, the old one was started in every folder with `--bootstrap`.
With members, a fourth old coordinator was also woken from SIGSTOP. All that answered were sent a used id with other content, and new ids. Each of 0.2.0, 0.2.1, 0.3.0 and 0.3.1 ran once with each store, and all did the same:

| The old coordinator | Outcome |
| --- | --- |
| Started in a fenced folder | It stopped |
| Started in a member's folder that had no fence yet | No store came up, and every request got 504 at its deadline of 4 s |
| Woken | 504 |
| Asleep on an SQLite store | The command refused, since the folder was in use |
| Started after the folders' fences were removed by hand | It logged the sentence, and gave 504 |

Every id then still had its one answer. Going back by the manual served the backup's ids, and that store upgraded again.
The first try of that failed from 0.2.0, which leaves the later `last-mark` alone, so the next upgrade took the store for another. The manual now removes that file.

The first version of the benchmark proved little: on crowded cores, old coordinators had not begun to listen before its tries were over. It now waits until each has stopped or answers.

Under `store_uri`, 0.2.0 was woken once between the two commands, and gave 503. We did not trace why, so that proves nothing: its insert would have been taken, as the open test shows.

**A begun job.** 0.3.1 began a response with a required tool call. The rehearsal and the upgrade both named it and refused. 0.3.1 then finished it, and after the upgrade it had the same output.

## What it costs

An outage for each upgrade, and no way back but a backup. A restore into an old store at `store_uri` now needs the upgrade first, or a new database.
