# Membership, the map, and placing cells

## The problem

Engines, dispatchers and devices must agree on which two dispatchers serve each cell, while coordinators die, freeze,
restart, join and leave. Each change of a cell's dispatcher is dear: all of the cell's devices must dial the new
process and prove their slices there. Earlier experiments also showed the store away for 2 to 3 s at each failover,
and for 6 to 7 s after a power cut, so nothing on the token path may wait for membership.

## Who is there

| Option | For | Against |
| --- | --- | --- |
| A fixed list in the settings | No protocol | Adding a machine means restarting all; a dead one's cells run without a standby for ever |
| Gossip between stewards | Works without the store | Two sides of a partition each expel the other, and both write maps |
| Heartbeats with an expiry time | The usual recipe | It compares two machines' clocks, and an outage of the store expires everybody |
| **Heartbeats judged by revision** | One writer, no clocks | The map stands still while the store is away |

Each steward rewrites its record twice a second. The leader adds up how long a record's revision has stood still,
counting only rounds in which it could read the store, and at most a second for each. So an outage of the store, or a
pause of the leader, counts against nobody. The first three options were judged by argument, not built.

A frozen map costs little, because failover does not use it: engines go to a cell's standby by themselves. The map
only has to restore the spare, so it can wait 30 s, and a restart moves nothing.

Measured with `python -m benchmarks.cluster.coordinator_failover`: three coordinators on MongoDB, eight workers, the toy model,
four long chats and ten short requests a second, on a 32-core AMD EPYC VM shared with other work. Three runs each.

| Event | Longest gap in a chat | Slowest new request | Broken replies | A new market after |
| --- | --- | --- | --- | --- |
| The leader is killed | 0.03 to 0.04 s | 0.03 to 2.05 s | 0 | 6.5 to 8.7 s |
| The leader is frozen | 1.03 to 1.11 s | 1.01 to 3.78 s | 0 | 6.8 to 13.7 s |
| Each restarts in turn | 0.03 to 0.04 s | 0.26 to 0.31 s | 0 | |

In a rolling restart, one attempt in seven or eight went to the stopping coordinator, and succeeded at another.
Eight of the nine runs started no download. One frozen run started four. Four more frozen runs, with each slice's
holders watched, lost no holder and started none, so those were probably moves for load, but that is not shown.

## Placing cells

The first idea was a function of the members alone, round robin, since any leader then gets the same answer with no
history. But one departure shifts nearly every cell. The rule that was kept takes the last layout as an argument:
repair what is missing, then even it out in steps that change one of a cell's two dispatchers, ten seconds apart. The
layout is in the store, so it is still the same under any leader. `python -m benchmarks.cluster.cell_placement`, with one
coordinator leaving for good:

| Cells | Coordinators x processes | Round robin: changes | Cells that lose both | Stepwise: changes | Steps |
| --- | --- | --- | --- | --- | --- |
| 12 | 3 x 4 | 19 | 8 | 7 | 1 |
| 60 | 3 x 16 | 115 | 56 | 34 | 3 |
| 60 | 8 x 4 | 100 | 46 | 14 | 5 |

That the steps end, end even, and never make a stranger a primary is checked by a seeded property test, not proved.

## Versions

The publisher writes one record, the wanted version, once one coordinator has every file. All else is a function of
that record, the map and the heartbeats, so a new leader needs no account of a publish in progress, and a rollback
is no special case. Coordinators pull files from each other, which also refills a lost disk and mends a damaged file.

At a start, a coordinator verifies the trunk and the check keys before it serves, and the slices afterwards. Hashing
700 GB first would add minutes to each restart, and a damaged slice cannot cause a wrong answer: devices check the hash.

## What was wrong at first

- A new leader passed on its market's coverage at once. Until the dispatchers had reported, every slice looked
  uncovered, so fronts would have refused requests after each election. Coverage now waits for the rebuilt market.
- The last map was expected to be enough for a coordinator that restarts while the store is away. It is if the last
  leader lives, whose market repeats the grants. With that leader dead too, the new dispatcher had its devices'
  connections but no grants, and proved no slice. Now its steward stands in, under the last map's epoch, and grants a
  device without a grant what it has. A whole market in that place was rejected: on a coordinator that is only cut off,
  it would undo the real leader's grants. A last leader that restarts stands in for all dispatchers, because the other
  stewards reach it and take its market to be running.
