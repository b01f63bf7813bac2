# The black-box check, with a herd and true errors

## Chance failures

| Cause | Mend |
| --- | --- |
| A large reply lost its error | A bug of the product: [its page](bugs/large-reply-lost-its-error.md) |
| A run keeps about five cores busy. With three for each, two of four runs failed: checks were idle, and deadlines late | `make test` runs these two tests alone, after the others. Each coordinator and the load have a session, by which Linux shares out its cores |
| The recorder's timers for a connection, a silent stream and a costly request ran on while it stood still | None counts its stalls. Their lengths are the same |
| A frozen device could answer a call from within a drought before its timer told it of that (by reading) | It looks at the clock for each call |
| A long fault could leave no moment for the publish (by reading) | It then follows the last fault |
| The doctored text `?` can begin a real reply, and two doctors needed a sample that their check does not (by reading) | A sentence, and attempts that are made up |

## A herd, and a rolling restart

`--faults surges --lease-s 8`, on six cores that other tests used too. **No run has passed.** No long prompt failed in a restart that was over before the devices left.

| Seed | Seconds; herd; its deadline | Result |
| --- | --- | --- |
| 9101 | 170; 2,000; 12 s | Ended by hand, as the restart outlasted the devices. 1,282 of the herd were late |
| 9101 | 85; 2,000; 12 s | 681 of the herd were late, and 361 requests got `store_away` [from a healthy store](bugs/handshakes-blamed-on-store.md) |
| 9102 | 250; 2,000; 30 s | After the first fix. None of the herds was late. 234 errors were untrue, and 4 of 2,974 other requests late |
| 9102 | 250; 2,000; 30 s | After the second. No `store_away`. 3 of 3,227 other requests were late |
| 9103 | 210; 500; 30 s | 2 of 2,773 other requests were late. All else held |
| 9104 | 210; 500; 30 s | 1 of 2,520 other requests was late, by 0.3 s of a deadline of 3 s, at the herd's front. All else held |

The herd's deadline was raised after the first two runs, since its handshakes alone took a front with a part of a core longer than 12 s.
That hid a fault, so [a review](changed-tests.md) set it back to 12 s.
The late requests of the two runs before the last had deadlines of 0.5 and 1 s, at the herd's front. Its cause is [mended in part](bugs/late-behind-a-herds-handshakes.md), and the judge does not excuse it.

No run has been judged since. On four crowded cores, seeds 9201 (before that fix) and 9301 to 9303 broke off before their first fault, as the devices took over 30 s to get work.

## True errors

Each fault now records what it hit, and an error needs a cause of its own kind. Costly requests are held to their deadline, their names and
`Retry-After`. With faults from outside, a front that is merely slow no longer excuses itself.

The causes held on seven kept records of the two tests, in four of which the hits were filled in from the faults' names. The rule for costly requests held on
the three of those that have its fields, and on three runs with a herd. Two first drafts were wrong: the store's members still gather when the load begins, and
a version is "about to retire" long after the next one began to serve.

Still laxer than could be: a cause lasts 12 s beyond a role's 15 s to start, another account's long prompt is not judged while its chat may have moved,
and the two tests have no limps.
