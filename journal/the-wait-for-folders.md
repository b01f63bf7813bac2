# A store that went back waits for the folders

**The problem.** A forced store served as soon as one coordinator had met it. If that one had been cut off when a file was deleted, the file was served until another returned. So was a revoked key, after `shoal store reinstate --all`. A test showed both.

**Nobody can know.** To the survivor, "I was cut off, and then both others died" looks just like "both others died". So it can only withhold, or guess.

**The design.** The field `wait` of the store's identity names each coordinator in the store's state, or in a returning folder's, that has not met the store. While it names any, files and jobs get 503.
`reinstate --all` is noted, and carried out by the steward that ends the wait. So the manual's steps work in their old order, and end as before.
Until the first steward has written it, readers work it out from the state. That also closes the time in which a running front served a forced store before its own steward had met it.

**A wrong guess.** I took the state to stay as it was until a steward had met the store. But a leader does not wait for that, and drops all who are not up yet. So it notes the wait first. I found that by reading, and a test then showed it.

**Options.**

| Option | Verdict |
| --- | --- |
| Confirm an act only once all folders have it | One dead coordinator would stop every delete and revocation |
| Delete what is in doubt | It loses good files |
| Wait for a fixed time | It only moves the hole |
| Have `reinstate --all` refuse | Every restore's script runs it before the coordinators start |
| Wait only while two copies are unheard, since [each act has two](bugs/a-delete-was-confirmed-with-one-copy.md) | Built first, so that one dead machine needed no command. But an old copy of a folder counted as heard, and a snapshot from during the survivor's cut can't be told from the latest |
| Withhold only what is dated before the rollback | Built first too. A restore with a slow clock then served deleted files |
| Let `force-start` stand for "they are gone" | It is about `store` folders. Their machines often return with the rest intact |
| Let jobs run during the wait, unseen | Built first, so that good ones would meet their deadlines. It cost more than time: see below |
| Run jobs, and charge them only after the wait | A deleted prompt would still go to volunteers, and a cancelled batch would still end as completed |
| Shut out all devices, or refuse all chats | See [bans](#bans) |

**Cost.** If any coordinator stays away, `--all`, files and jobs wait for one more command, and so does the chat page, whose replies are jobs. A front that has jobs, or is asked for files or credit, reads the identity once a second.

## Where it is kept

It was first a record of its own. If that was damaged, even years after the wait, files and jobs could not be read until a repair. Worse, the repair worked the wait out again from the state, from which the leader had dropped all who were away. So it ended early.
A steward could have rebuilt that record from a copy in its folder, but that is a second witness. The identity already has a copy in every folder, a repair that uses it, and readers in every process. So the wait moved there, and the record is gone.
A damaged identity needs a repair, as it did before. That now keeps all who were awaited.

## What the wait first let through

It withheld only what could be read. But the cluster also acts, and a late entry can't undo that. Each kind of entry was held against all that reads its subject, and a test showed each of these.

| Only an absent folder knows | What happened during the wait | Now |
| --- | --- | --- |
| A job was cancelled or deleted, or its key revoked | It went to an engine, and so was charged as any job is. A batch that has ended ignores a late cancel | No job's head is read for a run or changed, and no line begins |
| An id from 0.1 moved to a key | Whoever had the old secret took the id. The first writer keeps that record, so this lasted | No id moves |
| A device was banned, or the terms ended | It got a new API key, which unlike the old ones was not suspended | No volunteer gets a key |
| A name was blanked | It was public | No name is shown |

The check for jobs is where their heads are read, and not where their tasks start. A front can outlive a forced start, with tasks that were only waiting for the store.
A reply that an engine already has runs to its end, as it does in any cut. Good jobs pay with time: their deadlines run, as in an outage.

## Bans

A banned device can still connect during the wait. With keys it gets no work, since every key is suspended and jobs are held, and probes earn nothing.
It gets work once the operator reinstates or makes a key, or in a cluster that needs none. It then sees those rows, and earns credit for those that it gets right. No reply changes, since all results are checked, and a ban never takes credit away.

The survivor can't tell which devices are banned, so it could only shut out all, or refuse all chats. That was rejected. It would turn one missing coordinator into a full outage, and still not make a ban immediate: chats go on without the store, so a dispatcher that is cut off serves a newly banned device too. And a banned volunteer can make a new identity.
So a ban comes late, and is never lost while a folder has it. The operator can repeat it at once.

The rest [has no fix](admitted.md#no-fix-is-possible).

**Tests.** `tests/store/endings/test_awaited.py`, `tests/front/test_folder_wait.py`, and `test_what_a_folder_that_is_away_may_have_deleted_is_withheld`.

## With three real members

One run killed a member, cancelled a job and a batch at the other two, and forced the first to start alone. Chats ran there, all four jobs and batches gave 503, and none was charged more.
Once the others were back with empty stores, both cancels held. The other job and batch ended, and that job had paid its 52 tokens once.
