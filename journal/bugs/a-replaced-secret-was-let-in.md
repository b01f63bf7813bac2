# Under `store_uri`, a replaced secret was let in

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** One of three coordinators missed `shoal rotate secret`, and started later with what it had. It gave an unchanged retry a final 409, and the replaced admin key made an API key there that worked everywhere.
Once it led, every chat at the others got `503 slice_uncovered`.

**Cause.** Only the store's password kept such a coordinator out. Under `store_uri` that is the operator's, and no rotation changes it.

**Fix.** Such a store has a record with a trace of each secret that it was served under, and only the last is let in. The first coordinator with a new secret adds it.
A secret from an old copy of the site that was rotated since is how a lost one is replaced. It is added only by [a forced start](silence-let-a-stray-secret-in.md).
A backup has the record as it was, so it is served under the secret of its time or any later one. The docs and the command now say to change the URI's password after a theft.

**Tests.** `tests/store/test_lineage.py`.

**Cost.** Under `store_uri`, one more read a second in each process. A coordinator that is started early with the new secret takes the store from those that still run.
The old secret serves until the first with the new one has reached the store, and for a second more. `fd5caab` passes over the record.
