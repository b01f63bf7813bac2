# Real machines

Until now every fault had been played on one machine, where a killed process keeps its page cache and all share a
clock. So the deployment guide and the black-box check were run on four VMs: three coordinators of 4 cores, with TLS
and API keys, and a load machine of 8. Models were toys. The VMs' network is tunnelled, so times are rough.

## The guide

Departures from [the guide](../docs/deployment.md):

- The VMs had no internet and no `ssh`. A wheel built from the commit, its libraries and `mongod` were copied to the
  guide's paths, and each loop's body ran on its host. So **the `apt-get`, `micromamba` and online `pip` lines are untried.**
- systemd is not their init. The unit passed `systemd-analyze verify`, and its `ExecStart` ran by hand with its user and
  PATH. So **its sandbox options and automatic restart are untried.**
- `/var/lib/shoal` was a link to a disk that drops unsynced writes at a power loss.

Steps 3 to 5 worked as written.

**Rolling restart,** with a reinstall, under 24 chats at once and six `shoal worker` processes, for 103 s:

| | |
| --- | --- |
| Requests completed; failed | 1,717; 0 |
| Streams broken | 0 |
| Attempts refused, and then served elsewhere | 65: 33 by a stopping coordinator, 29 at a closed port, 3 by one just started |
| Longest wait for a token, retries included | 0.42 s |
| Downloads started | 0, by the status and by the workers' files |

**Backup and restore.** After 3,473 records were restored, an old request id gave its old seed and digest at all three
fronts, the API key worked, and no device had less credit. But the steps did not work as written:

- `shoal store serve`, run as root like the guide's other commands, found no `mongod`, and left a `store` folder that
  only root could open. The guide now gives the commands in full.
- In a script's background it ignored SIGTERM, which it turned into a SIGINT that such jobs ignore. Fixed.

## The check

As in [its README](../checks/README.md#on-several-machines), with a new cluster and seed for each run. Every run
includes a rollout, liars and frozen devices.

| Schedule | Faults, in order |
| --- | --- |
| A | Power loss of one. One cut from its peers. One unheard by its peers. One deaf to everybody. A clock 5 h ahead, during which a version is published and all three lose power. That clock put right, and another set 5 h behind. A pause of 36 s. A full disk for 45 s. All three cut from each other |
| B | Two clocks 5 h behind, and then the third machine, primary and leader, paused for 20 s. A full disk for 86 s, with a power loss and a publish meanwhile. Power loss of all three just after the rollout. A machine destroyed, and a new one installed. One unheard by everybody. Power loss of the leader |

| Seed | Schedule | Replies completed | Verdict |
| --- | --- | --- | --- |
| 31 | A | 4,190 | **Failed:** `credit: claimed` (64 of 756 claims) and `workers survive` (2 of 84) |
| 32 | B, after the fixes below | 4,906 | Passed |
| 33 | A again, after the fixes | 4,648 | Passed |

B's last two faults came half a minute later than planned, and so ended after the 370 s that the README allows.

### What seed 31 found

1. **Check keys were not synced.** After the power loss they were empty files on all three. The serving version's
   were made again from its slices. The other version had just retired, so its slices were gone, and claims for its work
   were deferred for ever. Keys are now synced, with their folder. Killing processes could never have shown this.
2. **A clock that is set back stops MongoDB's elections.** Both secondaries had had their clocks set back. When the
   primary froze they marked it down, but neither stood, and no new request was served for 35 s, until it woke. A member
   now restarts its mongod when the clock goes back by over 3 s. It keeps its vote: going through the start gate would
   take the store down if another member were dead. In B the same pair of faults cost 3.4 s.
3. **Store calls hung for that whole pause,** where 7 s is promised. The driver's source shows a TLS handshake outside
   its timeout, and a frozen server still accepts connections. Each attempt now has a limit of ours as well.
4. **Living fronts dropped finished answers** after trying for 30 s. They now try for an hour.

The judge saw only the first. The others came from the logs: the check accepts any explicit error in time, and the
dropped answers' version was still serving.

Seed 33 did not meet the same timing: its old version retired only after the power loss, and the paused machine was not
the leader. So B is the evidence for the first two fixes.

### Seen in B

- On the full disk, mongod aborted after 56 s, as it did with seed 33; with seed 31 it rode out the 45 s. The coordinator served on,
  also after a restart, `publish` named the shortage, and the member voted 2 s after there was room.
- The new machine had the model and its vote 3 s after its coordinator started.
- After all three lost power for 5 s, new requests were served again 14 s from the cut.

### Changes to the check

`retry: answer kept` asked for more than the API promises. It now excuses an answer only if each front that finished it
failed a health probe in the next 30 s. A slow probe is no excuse. The README wrongly said that a cluster can be
used for a second run.

## Again, at 2b9a2e1

| Run | Faults | Replies completed | Verdict |
| --- | --- | --- | --- |
| The check on the VMs, seed 41 | Power loss of the leader. One cut from its peers; one unheard by them. A clock 3 h ahead, during which a version is published and all three lose power. A pause of 35 s. One deaf to everybody. Power loss of one | 4,815 | Passed |
| `faults-short.toml` in parts, on the VMs | Its kill and pause, and a power loss from outside, after which that part was started again | 186 | Every promise kept, and every limit met |
| The check on one machine, seed 42, leases of 8 s | All twelve kinds | 2,084 | Passed |
| The same, seed 43, on a copy changed to always split and bundle | All twelve kinds | 1,683 | Passed |

**At that commit, the check did not reach split proofs.** With liars present, seed 41's engines showed no rollback and no
release delay. Hence seed 43, whose copy also held a bundle for up to 12 ms: of 25,731 results of
sums alone, 16,968 had three rows. Only four of them were lies, one in a bundle, and each was rolled back and refused.

## Liars under full load

The check saw few lies in bundles, so `speed/liars.toml` adds them to `fifth.toml` with a killed leader. Seeds 62 to 64 ran
on six VMs each: 721,000 tokens exact, 250 lies refused, none used, and no credit lost or doubled.

Two of the runs reported 112 and 100 missed deadlines, and the audit was at fault. All were streams on the killed
front, which a client's clock had stamped up to 14 ms before the coordinator's clock stamped the kill. The audit now
allows the clocks 50 ms, and the same records show none.

## A crowd of retries

Seed 62 of those runs paused the killed front's chats for up to 40 s, against a limit of 15 s. The surviving fronts' CPU
tripled, `mongod` was not busy, and about 1,060 attempts ended with 503 after the 5 s that a front waits for the store.
`benchmarks/front/retry_crowd.py` shows the same on one machine. [store.md](store.md#a-crowd-on-a-slow-store) has the cause and the fix.

## Keys of retired versions

A replaced machine got no check keys of retired versions, so it deferred claims for their work. A coordinator now asks its
peers for them when it starts and every 30 s, which also covers one that was away for a version's whole life. A copy
keeps its age, or two machines would hand the keys back and forth for ever.

## After convoys

| Run | Faults | Replies completed | Verdict |
| --- | --- | --- | --- |
| The check on the VMs, seed 341 | Power loss of the leader. One cut from its peers; one unheard by them. A clock 4 h ahead, a pause of 36 s, a publish, and power loss of all three. That clock set back. A full disk for 60 s. One deaf to everybody. Power loss of one, which returns with an empty disk. All three cut from each other. Power loss of one | 3,964 | Passed |
| The check on one machine, seed 307 | All twelve kinds | 2,232 | Passed |
| The same, seed 308, with leases of 8 s and crowds of 200 | All twelve kinds | 2,029 | Passed, with 48,739 right bundles and 140 false ones |
| `speed/liars.toml` on six VMs, seeds 62, 162 and 163 | A killed leader | | Exit 0. Seed 62's longest pause fell from 40 s to 2.7 s |

Seed 341 had no crowds, and no replaced machine. Seeds 207 and 208 also ran on one machine, but their records were lost
before anyone had read the verdicts.

The check had been weakened by accident. A device that hangs up was added so that every short run has claims, and then a run
could pass with no claim after a dispatcher's death. A review found that. `credit: dispatcher died` now counts those alone, and a
device that holds back a result makes sure of one. Seed 341 had 1,721. A second review found that both new devices drew from
the fleet's random numbers, and so had changed which devices' faults a seed deals. They no longer draw.
