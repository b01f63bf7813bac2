# The judge took a probe for the next call

**Found by** reading (model-run). No release had it.

**Cause.** Since [hash chains](../unpaid-calls.md#hash-chains), a probe uses up no piece numbers, so the next call has the same ones. The black-box judge knew each call by its numbers, and wanted them all apart. So every run failed `credit: distinct pieces`, and a call of a probe's size was booked as that probe.

**Fix.** A call is known by its authenticator too. Only a call that earned credit must end before the next begins. A device can't tell whether any other was a probe, and pieces that nobody was paid for can't be paid twice.

**Not chosen.** Probes could take numbers again, but a later link would then vouch for them. With numbers of their own, a device could tell them from work.
