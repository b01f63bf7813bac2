# Slow calls put a fleet on probation

**Found by** a model-run tester of the limits (`slow_calls_put_fleet_on_probation`).

**How it showed.** With 1% of calls slow and no liar, about 1,150 of 1,500 new phones went on probation. The fleet read 270 prompt tokens a second, of 2,600.

**Cause.** There were three.

1. A newcomer's late call counted as a drop unless it did 64 pieces in 10 s, which a quiet fleet never asks of it.
2. Five drops set a whole network aside, whether it had five devices or five thousand. So plain churn could do the same.
3. Devices on probation got one canary for each batch of sums, and idled while work waited.

**Fix.**

1. A late device that stays is left to `health.py`.
2. In each spell a network is forgiven as many drops as it has devices. Honest devices turn over slowly, and only a stream of new ids drops more.
3. While work waits, idle devices on probation prove the rows that others would reach last. These are canaries, so nothing waits for them, but a right proof is used. That also earns their way out.

With the first two, none of the 1,500 was on probation, and the fleet read 1,760 tokens a second of 2,452 (emulated devices, five crowded cores).
In virtual time, with eight phones on probation beside one trusted holder, the third cut a backlog's time from 4.5 s to 3.0.
With all three, the cases of a liar with new ids, a flapping stranger and a holder of ever later sums still hold. The liar caused 3 rollbacks.

**What else was weighed,** by reading.

| Option | Why not |
| --- | --- |
| Delete all that concerns late calls | New ids that each answer late and leave would escape `health.py`. So a miss still counts once its device leaves |
| Forgive a drop for so many right pieces of the network | A quiet fleet does too little to earn that, and on a busy one a stranger would live on its neighbours' work |
| Deal real proofs to devices on probation | A liar could take the same proof again and again, and first tokens would wait for it |

**A wrong try.** Devices were first counted until their connections closed. New ids that said goodbye and stayed connected then raised their own allowance, which an old test caught.

**Test.** `tests/dispatch/test_probation.py`. Its test that lateness alone brings probation demanded this bug, and was replaced.

**Cost.** A stranger who keeps N connections open may drop N more calls in ten minutes, and each costs a hedge. Proofs that are made ahead are paid even if another device was first.
