# Paying unchecked work after a new secret

**The problem.** Only its signature proved a ticket, and whoever has the old secret can sign. So a rotation [ended all tickets](replaced-secrets.md), and forfeited every call that was in flight or not yet claimed.
`--honour-tickets` saved those, but paid a thief too.

**The choice.** The cluster records what it asked for, and pays a claim under a replaced secret only for those pieces of that device.

- Each write of the [log of checked work](bugs/work-that-fed-a-token-went-unpaid.md) also lists the calls that are new and still unpaid. A new page lists them all again. They are read from the table of calls with a few masks, so sending a call does no more than before.
- A call that ends unpaid goes to the ledger, as do all that are open at a stop, and those in a crashed dispatcher's log. They are intervals of a run with a suffix, so they are folded, backed up and forgotten like any others, and count for nothing.
- A claim can come to any dispatcher. That one reads the run, and defers the claim meanwhile. It never refuses one for being absent, since the coordinator with the log may start later. The claim ends with its day.
- A rotation no longer renames the cluster, so devices keep their receipts, with no change to workers.

Paying once needs nothing new, as credit is a union of intervals. Probes are never listed.

**What a thief can do.** The record has no hash of the work. So with the old secret, a device can claim its own unpaid calls from before the rotation with other work of the same size. It gets no more than chats asked of it, and could have forged that before the rotation too.
For the same reason the old check keys may judge such a claim, if its version has retired. Made-up claims cause one read in 32 s at each dispatcher, and write nothing.

**A wrong first version.** The record did not say which secret had signed a call. So a thief could go on leaving new calls unanswered, and claim them with old tickets and a result that it had at hand. A test earned 12 pieces in that way. The suffix now names the secret.

**The last 50 ms.** The log lists a call up to 40 ms and one sync after it left, so at first a kill lost those. Now each call is also put in a ring of 8,192 in `/dev/shm`, before it leaves. The folder's next dispatcher stores them as unpaid.
The ring has exactly what was asked, and no probe, so a thief gains nothing. We had turned this down, since it ends with the power and a killed cluster leaves it behind. But it covers every kill of a process or a service.
A file is 416 KiB. A dispatcher reads only its own user's. At its start it removes those whose folder is gone, and whose own dispatcher has not run for two days.
At first it did not wait. So it removed the live rings of a cluster in another mount namespace, and 60 pieces went unpaid in a check.

| Option | Why not |
| --- | --- |
| Append each ticket before its call leaves, unsynced, or map a file on the disk | Either blocks the event loop on a disk that hangs: a page that was written back faults into the file system at its next change. Neither outlasts a loss of power |
| Let a thread append, while the call waits for a limited time | Each call would wait for two switches of threads, and it outlasts no loss of power either |
| Record each device's count ahead of time | A thief could claim the part that was never asked for |
| Sign again with a key that each write renews | A thief with a copy of the crashed coordinator's folder could mint without limit |
| Put every device's count in every batch | It is simpler, but adds an entry for each device to every commit, and closes no gap |

A machine that loses power loses the ring. [Hash chains](#hash-chains) cover that.

**Cost.** We played `fifth` with `benchmarks.dispatch.one_layer` at 6,320 rows a second, and added the log's write every 40 ms of virtual time, without its sync. Both versions ran side by side, three times, on a crowded machine.

| | Before | After |
| --- | --- | --- |
| A row's CPU, µs | 97.4, 94.5, 104.2 | 94.3, 100.7, 107.8 |
| Of that, in the log's writes | 2.1, 2.0, 2.2 | 3.6, 3.9, 4.1 |
| Bytes of the log, kB/s | 52 | 119 |

`benchmarks.dispatch.full_width` ran once each way, at only 180 to 360 rows a second on four cores, so its CPU told nothing. The dispatcher's writes to its disk rose from 85 and 106 kB/s to 118 and 129.
It still syncs at most 25 times a second. But a new call can now start a write, so on a quiet cluster a verdict may wait up to 40 ms where it did not. We did not time that.

The ring costs 0.7 µs a call by itself, on a crowded machine, and a row of `fifth` has about 1.2 calls. Side by side in `one_layer`, a row took 91.5, 83.6 and 92.6 µs without it, and 97.2, 83.5 and 95.7 with it. So it costs 1% by the first figure, and 0 to 6% by the second, whose runs differ by more than that.

If the latest secret is lost, its tickets look forged, so a device that claims one is barred for a minute. The new name used to prevent that.

**Tests.** `tests/dispatch/test_old_tickets.py`. One rotates a real cluster after a stop and after a kill. `test_recent_calls.py` does so with the log removed.

## Hash chains

After a loss of power, what survives is the same whether the last calls were made or not. So their tickets must prove themselves, against a thief who has all that the cluster ever stored. We had called that impossible. It is so only for shared keys.

**The choice.** Each device has chains of 512 links, one link for each piece (`devices/chains.py`). Their anchors are synced before their first use (`chain_log.py`). The links are only in memory, and a ticket shows that of its last piece.
A link gives the earlier ones, which were asked for too, and no later one. So a thief gets exactly what chats asked of its device.

- The link and 8 zero bytes are enciphered, and XORed into the 16-byte authenticator. So workers change nothing, and a ticket without a link is as before. A forger must hit those 64 bits, and is barred for a wrong guess.
  At first the link went in plain, and an old test found that half of the authenticator could then be changed at will.
- A probe no longer uses up piece numbers, or a later link would vouch for them. A device may so learn from its next call that one was a probe. Its fate tells it that anyway.
- A device has 1,024 pieces in hand, and twice as many whenever it uses half within 2 s. Its first chains are saved as its first probe leaves, and the next run's some seconds before that begins.
  A burst that outruns them blocks the dispatcher for one sync. That may take 0.25 s at once and 2% of the time. Beyond that, calls go on without.
- After a crash the anchors go to the ledger, as unpaid pieces of made-up names. So they need no new record.

| Option | Why not |
| --- | --- |
| A link for each call | A thief could claim its last calls at a larger size |
| One chain for all devices | Any device's link would vouch for the others' calls |
| A signature, with a key that is only in memory | It is 64 bytes, which workers of 0.3.1 don't keep, and a signature for each call |
| A key in memory, stored sealed for the site folder | A thief of that folder, or of the process's memory, could mint without limit |
| `hashlib` for the links | A row has 16 pieces, so about 5 µs (derived). AES steps 128 chains in one call |

**Cost.** A call of 13 pieces took 7.0 to 7.9 µs for its numbers, link and ticket, against 2.5 to 3.3 without a link, on a crowded machine. That is 4% of a toy row, and 1% of a real one. A device has about 8 kB of links in memory, and a dispatcher syncs up to four more times a second.
A link has 64 bits, so a thief might find one after some 2^64 hashes, divided by its number of devices, and would earn one piece.

**What is left.** The unclaimed calls of a disk that is lost, or that hung for longer than its chains lasted, and those of 0.3.1, which recorded none. `--honour-tickets` stays for these. The ring stays too, since it covers a kill beside a disk that hangs.

**Tests.** `tests/dispatch/test_chains.py`.
