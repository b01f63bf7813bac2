# What a replaced secret can still do

**The problem.** After a rotation, the founding secret sealed a deed to any id, and so spoke for any device. A ticket made with it
earned 4,000,000,000 credits for one piece. Purposes rotated only if they were on a list, and deeds had been added later, under a
purpose that merely named the cluster. Reading the rest found two more: answers stored after a rotation were sealed under the
founding secret, and a dispatcher that started within the two days of grace honoured old tickets for as long as it ran.

**The list is now of what stays**: default seeds, and the seal that lets a front refuse a made-up API key without the store. Neither lets anybody in.
A seed must stay so that a retry gets the same one from a store that has lost its binding. Retired secrets are kept, only to recognise
and open earlier requests.

**Tickets.** Holding `pieces` against the work is needed but not enough: with the secret, one can still ticket work of one's own choice.

| option | why not |
| --- | --- |
| Honour only runs that began before the rotation | A run's date is the forger's to choose, and the ledger does not know which pieces a run issued |
| Refuse old tickets | Honest devices would be barred for them, as forgers |
| **Change the cluster's name with the secret** | Chosen until 0.4. Devices already forget their receipts when it changes |

That lost the work that was in flight when the coordinators stopped. `--honour-tickets` kept it, for a rotation that followed no theft.
Now [the ledger does know](unpaid-calls.md) which pieces were asked for, and the name stays.

**The `bootstrap` file** had the same shape of fault: a leave that outlived its purpose. A task removed it once the store answered, so a
coordinator that was stopped first, or that had no member, kept it. The supervisor now takes it before any role starts. The leave lives on only
as a mark in an empty member's own folder, which the start gate already requires to be gone before any client is let in.
