# A faulty coordinator's check keys barred honest devices

**Found by** the author of [the vote on check keys](check-keys-without-a-second-maker.md), who left it open.

**How it showed.** With two real coordinators, of which one computed wrong keys, `shoal up` did not come up within a minute. With three, bars that came before the vote ran their course.

**Cause.** Keys were used before anything had shown that they were right. Only a vote could show that, and a vote needs three.

**Fix.** An origin checks new keys against their slice before it saves them, by Freivalds' check and with other code than made them. It also hashes the slice again, in case its memory changed.
A machine that fails this logs that it is faulty, and borrows a peer's keys. So its own bar nobody.
Keys from an earlier release are compared even with a single peer's. If they differ, each coordinator makes its own again in this way.

**Tests.** The last four in `tests/origin/test_key_maker.py`, of which the last has real processes. `test_a_dispatcher_restarts_once_its_coordinators_keys_are_outvoted` now runs with two real coordinators as well as three.

**Cost.** The keys of an expert of real width take 112 ms of CPU, where they took 46. A publish that is sent to a faulty machine may be refused, with that cause.

**What is left.** Wrong keys that an earlier release made can bar devices until the review, which comes 30 s after a start. Those bars run their course: a minute for a first offence.
To lift them, the market would have to know which keys each bar rests on. To lift all would pardon liars.

**An independent reading (model-run)** agrees that lifting all bars would pardon liars. Recording each bar's keys is a possible fix, and was not built.
