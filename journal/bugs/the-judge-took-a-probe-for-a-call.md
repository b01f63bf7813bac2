# The judge took a probe for the next call

**Found by** reading (model-run). No release had it.

**Cause.** Since [hash chains](../unpaid-calls.md#hash-chains), a probe uses up no piece numbers, so the next call has the same ones. The black-box judge knew each call by its numbers, and wanted them all apart. So every run failed `credit: distinct pieces`, and a call of a probe's size was booked as that probe.

**Fix.** A call is known by its authenticator too. It must end before the next begins, by number and on each connection. The one exception is a call that may have been a probe, whose successor begins at the very same piece under another ticket. It may have been one if it earned nothing, was no hedge, asked for proofs, and had a row for each piece.

The first fix judged only calls that earned credit. So it passed a ticket that came twice, and work that overlapped, if that went unanswered.

**Not chosen.** Probes could take numbers again, but a later link would then vouch for them. With numbers of their own, a device could tell them from work.
