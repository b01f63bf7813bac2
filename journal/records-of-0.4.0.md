# Records of clients under faults, for 0.4.0

An independent test (model-run) recorded what clients sent and got back while nodes failed, and checked the records against the promises.
Its list of promises, its clients and its checker were [those of 0.3.1](records-of-0.3.1.md), with the changes below. Of Shoal, the checker uses only `shoal reference`.

Each run had three coordinators with TLS, keys and a replica set, six honest workers and a liar. Chats, background responses and batches ran at once.
The models were toys. The network was emulated in namespaces, on eight crowded cores of one machine. Dispatchers split their cells at 2% of a core, so that splits happened.

## Runs

| Commit | Seed | Faults and steps | Attempts | What happened |
| --- | --- | --- | --- | --- |
| `1ee5c957` | 90411 | 26 | 2,682 | Kills, freezes, cuts, stale devices, and hung, full and empty disks |
| `48e440a6` | 90421 | 7 | 3,393 | An upgrade from 0.3.1 under load, by the manual. Then kills and a cut with 0.3.1's workers, and their upgrade |
| `44577aff` | 90431 | 12 | 1,001 | Cuts, freezes, a hung disk and a lost store. No front was killed |
| `a18ae757` | 90441 | 28 | 2,980 | The multi-token module, an old disk, kills of two and of all, hung and full disks, and no holders |
| `5bcd6f6f` | 90451 | 13 | 1,795 | Kills, restarts, cuts, a freeze and a lost store |

In all, they had 86 faults and steps, 14 publishes, 11,851 attempts, 834 jobs, 59 batches and 269 lies. No run was repeated.
No run gave a wrong answer, lost a job or confirmed credit, or accepted a lie. Four of the five broke one new rule, about [`cached_tokens`](#a-job-keeps-no-cached_tokens).

## Verdicts

| Promise | Times checked | Verdict |
| --- | --- | --- |
| A reply equals the reference's, in text, calls, scores and digest | 8,439, with 462,500 tokens | Held |
| A reply that broke off is the start of the reference's | 1,290 | Held |
| A reply meets its schema | 384 | Held |
| A request ends explicitly, unless its own front failed | 11,851 | Held |
| It ends by its deadline | 10,401 | Held |
| One id has one answer | 2,314 | Held |
| A finished answer is kept | 1,663 | Held |
| A retry repeats the body, and the usage where it has one | 350 | Held |
| A result under an ended lease is not used | 142 | Held |
| A lie is never accepted | 108 lies whose fate was told | Held |
| Honest work is never refused | 858,608 | Held |
| The ledger never has less than was acknowledged | 30,974 | Held |
| A device's credit lies between what was acknowledged and what was done | 203 | Held |
| An honest device that was not killed is credited exactly once | 28 | Held |
| Nothing is answered without holders | 2 | Held |
| Each error is true, and has its status and code | 1,610 | Held |
| One lost coordinator costs the others' clients only a pause | 704 | Held |
| Every front serves soon after a fault | 75 | Held |
| A new id gets the version that serves | 4,466 | Held |
| A replaced key stops within 5 s | 341 | Held |
| An account's limit holds across a coordinator's fronts | 679 | Held |
| An accepted job is found at every coordinator | 6,199 | Held |
| A job's status never goes back | 7,142 | Held |
| A job ends once and for good | 693 | Held |
| A job fails only for a true cause | 146, all deadlines | Held |
| A deleted job is gone | 189 | Held |
| Each line of a batch has exactly one result | 59 batches | Held |
| No log has a key or a traceback | 17,935 lines | Held |
| An account pays no more than its ids' tokens, once each | 4 runs | Held |
| `cached_tokens` is absent only while the store may be away | 121 | **Broken 38 times** |

The checker's other rules held too. In the upgrade, one unfinished request with a required call got the 410 that the changelog names.

### A job keeps no `cached_tokens`

A reply that ends before the store has its answer leaves that field out. All 83 ordinary replies without it ended in or just after a fault of the store.
But 17 jobs and 21 lines of batches lacked it at fetches with the store back, up to five minutes later.

By the fronts' logs, each of the 38 ended within 12 s of a fault of the store. A job's result is saved once, as its reply ended, so the field never returns.
That fits the manual's words, and the new rule asked for more. Their text and other counts were right. So a program must let the field be absent from a job's result for good.

### Charges

The earlier records left charges out. Now one account raced each id at three coordinators, or hung up on it, and then retried until it ended.

| Seed | Ids | Attempts | Tokens due | Charged |
| --- | --- | --- | --- | --- |
| 90421 | 157 | 624 | 6,402 | 6,398 |
| 90431 | 47 | 155 | 2,107 | 2,107 |
| 90441 | 194 | 665 | 7,874 | 7,766 |
| 90451 | 94 | 330 | 4,054 | 4,054 |

The first row leaves out 289 cached tokens, which the checker's own bound did not. Later runs had prompts of one token, which are never cached.
Both runs that charged too little killed fronts, and 90441 also put an old disk back. That was [traced and fixed later](bugs/a-finished-reply-lost-its-charge.md).

## What changed in the checker

- It follows one renamed field of the worker.
- It lets `cached_tokens` be absent, under the new rule above. Retries that have the field must still agree on it.
- It has the account that is charged, and an upgrade that stops all coordinators.

Its own test, which falsifies a record in 49 ways, was not run again.

## The cases of 0.3.1's worst bugs

All 12 scripts exited 0 at `1ee5c957`.

| Script | Mended for 0.4 |
| --- | --- |
| `finished_job_is_gone_at_once`, `failover_puts_veterans_on_probation`, `absent_drive_gives_service_new_identity`, `hung_disk_stops_credit`, `hung_disk_never_answers_delete` | No |
| `restore_revives_revoked_key`, `delete_is_lost_with_one_disk` | They restore with `--replace` |
| `tunnel_lets_stranger_compute_chats`, `tunnel_opens_keyless_up_to_strangers` | The owner uses the key of `shoal up` |
| `one_bit_costs_all_later_writes` | It repairs the store, as the error now advises |
| `upgrade_keeps_stolen_admin_key`, `second_upgrade_refuses_latest_secret` | All coordinators stop. Every key of 0.2.1 must be refused, and a new one must work |

Copies of the two scripts with a hung disk first failed on an import, before any program started. The unchanged originals gave the verdicts.

## After the last fixes

Two more fixes came later, to the log of deletes and to the upgrade's admin key. So a sixth run, seed 90461, recorded `2a921959`. The totals above leave it out.
It had 8 faults: kills, a cut, and hung, full and empty disks. Of 1,360 attempts, 91 jobs and 7 batches, all 1,053 finished replies equalled the reference's.
Every rule held but the new one: one more job kept no `cached_tokens`, from the same cause. The account was charged 3,856 of 3,915 tokens, after killed fronts and an emptied disk.

The five scripts about deletes, revoked keys and admin keys exited 0 there too.

## Not checked

- Source that changed after `2a921959`.
- Under load: restores, repairs, a new secret, the pause of jobs, shifted clocks and herds.
- A lone coordinator on SQLite, `store_uri` and `shoal up`, except in the scripts above.
- Upgrades from before 0.3.1, an interrupted upgrade, and going back.
- The charges of jobs, batches and cached prompts, the pages, imports, real weights and scale.
