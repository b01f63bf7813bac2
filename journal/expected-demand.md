# Expected demand, and whole rollouts

## The problem

A fleet started even, and found its hot slices by waves of moves, again after each publish. `narrow-slices` did 0.45 of its bound on real sockets, and single GPUs moved up to 23 times.
A whole new version took 120 minutes and 25 TB, and then carried 47% of the load (simulated).
