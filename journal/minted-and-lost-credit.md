# Credit that was minted, and credit that was lost

**Minted.** A device that flapped its holdings earned 18,024 pieces of probes in a minute without chats, against 36.

A ration of paid probes for each device would have kept every audit as it was. But redials, lapsed leases and fresh
identities each bring probes too, and the ration would have to follow the dispatcher's policy. So probes earn nothing.
Only the ticket's authenticator says that a call is one, and the fate comes after the answer and a commit.

Declined calls were paid when claimed, because a ticket stays genuine and any dispatcher takes claims. Remembering
them at the issuer fails at the standby and after a restart. Subtracting them in the ledger would let a total fall. So the
issuer stores them beside the run, and a claim waits two commits before it is held against that record. A call that
was answered wrongly is treated alike. A device that stays silent and claims later is still paid: that can't be told
from a cut link, and it did compute the work.

A false claim now bars. An honest worker that outlived its cluster would have been barred for old tickets, so the
welcome names the cluster, and receipts from another are dropped.

**Lost.** 591 pieces went missing on two flooded devices. By reading there were three causes: receipts were evicted
past 256 MiB, a dispatcher gave no fate past 4,096 calls that it had given up, and greetings waited behind a backlog.

Declining calls when the receipts are full is not enough alone. A receipt with its proofs is 117 kB a row at real width,
so a GPU that returns sums at 1 Gbit/s would fill the room in under half a second, before any commit. A receipt now
has only the work, 7 kB a row, and a claim computes the result again.

At first a download waited until no receipt needed the slice that it would replace. After a double outage 38 of 150
first copies then stood still for over 10 s, most likely because a sum's fate awaits proofs that await those very
downloads. Now the file goes at once, and the receipts keep the slice in memory. A tab can't do that, but one core makes few
results, so it keeps them.

**Slices in memory.** Mapping them caused four faults: Windows can't delete a mapped file, each mapping holds a
descriptor, a truncated file kills the process, and a damaged one gives wrong results. Reading them ends all four. The
price is memory that the system can't take back, which is what the budget promised anyway. A GPU's large slices stay
mapped, since a card may have more memory than its host.
