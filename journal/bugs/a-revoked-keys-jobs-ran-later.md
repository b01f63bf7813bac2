# A revoked key's waiting jobs ran once its account had a new key

**Found by** a model-run tester of 0.4.0: pause jobs, revoke, rotate, resume. All five responses and 20 lines ran.

**Cause.** A job asked only whether its account has a key now. A revocation left no trace once a rotation had followed.

**Fix.** A job keeps the stamp of the key that it came with, and an account the stamp below which its keys were revoked. `Accounts.named` compares them, and every path to a job's start goes through it.
The log of endings keeps only an account's last entry, so each entry carries that stamp, and a restore brings it back.
The cache of accounts is also keyed by the job's stamp. So a batch that follows `--closed-only` at once can't run under a record from before that.

**Options that lost.** Failing the jobs in the revocation itself needs a scan that races with their acceptance, and a second kind of ending for restores. A count of revocations in place of stamps can't be replayed from a log that keeps only the last entry.

**Cost.** A job of 0.4.0 has no stamp, so any revocation after the upgrade ends it, which is right for every key that it can have come with.

**Tests.** `tests/front/jobs/test_ended_keys.py`.
