# The owner's own workers did not get the key

**Found by** following the manual on a private cluster. Most cluster tests run without the key, so none met either case.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `shoal up` with `listen` and a `public_host` never came up. Its own workers were turned away | The key's socket was named after the coordinator's loopback URL, and workers dial its public one. So do the printed `shoal chat` line and every failover | The key is offered under both |
| No worker could join the trial of a restore, even with the link | A worker looked for the key while it enrolled, which it skips in a trial | It looks before it dials any dispatcher |

**Rejected.** Giving `shoal up`'s workers the link would have put the key into their command lines, and left `shoal chat` broken.
Offering it under `front_url` too fails, since several coordinators may share that, and a socket's name can be taken only once. So `shoal chat` needs `--key` there.

**Tests.** The last two in `tests/cluster/test_up_key.py` failed without the fixes.
