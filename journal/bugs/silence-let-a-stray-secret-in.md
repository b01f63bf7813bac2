# Under `store_uri`, 10 s of silence let a stray secret in

**Found by** an independent test of this round's fixes to the operator's tools (model-run). It came with [the fix for a replaced secret](a-replaced-secret-was-let-in.md).

**How it showed.** A new machine had a secret from an old copy of the site that was rotated since. It was refused, and waited. At the database's next failover it was let in,
and the two that had never stopped gave `503 store_away` for good. The same followed a rotation in the wrong copy. The messages then led to removing `known-secrets`, which loses request ids.

**Cause.** Such a secret is also how a lost one is replaced, and the store took 10 s without a beat for the operator's consent. Every failover and every rotation has that silence.

**Fix.** It is refused whatever the time. `shoal store force-start` lets it in, after it has said what that costs and that copying the right secret costs nothing. It suspends no key, since no write was lost.
The refusals name the copy first. A secret that was itself replaced can't be forced, since a thief may have it.

**Tests.** `test_a_secret_from_an_old_copy_is_refused_however_long_nobody_has_served`, and the two after it in `tests/store/test_lineage.py`.

**Cost.** One more command when every copy of the secret is lost. 0.2.1's first build documented no steps for that.
A store that has not noted the last rotation, such as a backup from before it, still takes whichever later secret comes first. If that is a stray, the same command ousts it.
