# Restores, upgrades and fleets in the black-box check

## The problem

The worst bugs of 0.4.0 were in fleets, repairs and restores, and the black-box check reached none of them. Its runs also need six cores and judge times, so CI plays them one at a time, and had no room for more.

## The design

[Stories](../checks/README.md#restores-upgrades-and-fleets) are a second kind of run, with the same hosts, taps, recorders and record. They borrow the checks that judge no time, and pass over the others.

**Who saw a request.** A call names no request, by design. These were the options, of which only the last was built:

| Option | Verdict |
| --- | --- |
| Tell fleets apart by a reply's version | Blind to a request that was seen and then failed, and to two fleets with the same weights, which is the case that matters |
| Send one request at a time, and see who works | That is no load |
| Read the coordinators' logs | It believes the accused |
| Devices note a hash of each row, and the judge computes each prompt's rows | It needs one more pass for each prompt and version. `seen: at all` fails if the hashes stop matching, so it can't go blind unnoticed |

**What a restore may lose.** The judge gives an id a new name at the restore, unless it had text before the backup began. The old checks of retries then apply unchanged. Credit that was acknowledged in between is forgotten in the same way.
A forgotten id gives the same answer while the version stays, so each id is also sent with other content, which only a bound one refuses.

**Charges** have a bound from above: each id once, and each job that can still be fetched. Every id is retried after each act, or the lost ones would leave room in which a double charge could hide. From below, use only may not fall.
In one crowded run the bound lay 6 to 15% above the chats' charges, since use is a little behind and a restore makes some free. So it finds a double charge that hits many ids, and can miss a single one.

**The old release.** A checkout may have no history, and a recorded folder can't be under load. So the tests carry 0.4.0's source, which is 1.1 MB. Its kernels took 76 s of CPU to build, and 13 s without optimisation and debugging symbols.

## What went wrong on the way

- The first fingerprint was all of a prompt's rows that no other recorded prompt had. It accused three requests of 500. A prompt's first random digits can equal those of one that is not on record, such as an unfinished job's. Only the last four tokens' rows count now.
- The trial's device stayed after the trial, and joined the live fleet that got its address back. The judge named 107 attempts. That was the story's mistake, and a fair test of the judge.
- The first rule kept every open request from the closed fleet. By reading, a retry or a job may go there, as the manual says.
- The recorders of jobs hang up after 6 s. At a load average of 90, no batch was accepted for five minutes. With 60 s, the next run went through.
- On crowded cores a run lasts longer, so it has more ids to retry, and lasts longer still. The clients' pauses now grow.
- A third of all records were damaged at first. MongoDB's repair writes them one by one, and at a load average of 60 it had not ended after three minutes. Now four of each kind are.

## What it found

Four faults, none of them a loss or a wrong answer:

- In one run of three, an open coordinator gave 404 to two closed requests for a model that the closed fleet had. They came 10 ms after its first publish had returned, and a second after it began to serve, so that front's list of fleets was probably stale. That keeps the story of fleets out of CI.
- A closed account that asked a closed coordinator for an open fleet's model got 503 for ever, and not 404. `seen: refused` accepts a 503, since an outage can give one.
- A coordinator that had changed its fleet logged twelve warnings a second for two minutes, with a false cause.
- A repair found no damage in a store that had lost its WAL together with its count of commits, and that its coordinator refused.

## Runs

The first were beside a whole test suite that had priority, at load averages of 40 to 120 on eight cores.
The first with three members took 25 minutes, and hit the test's limit in its last step. Its record passed, with 1,666 retries of kept ids.
On a nearly quiet machine the tests took 70 and 77 s with SQLite, 144 s with three members, and 83 and 85 s for fleets. No story has been tried on 0.4.0 alone.
