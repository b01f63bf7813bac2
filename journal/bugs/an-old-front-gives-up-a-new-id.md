# In mid-upgrade, an old front gave up a new front's id

**Found by** a model-run upgrade under faults, at `cc223dd6` with seed 12107.

**How it showed.** A request with a schema and no id began at an upgraded front, and its client hung up. The retry went to a front of 0.2.1, which answered 410 and said to use a new id.
An upgraded front would have answered it, so 503 was due. No id got a second answer.

**Cause.** A front of 0.2.1 gives 503 for another revision's id while it knows of a front of another release, and otherwise 410.
It remembers each front's last gossiped revision by name, and believes that over the map. Its fronts gossip under their coordinator's name, such as `c1`.
Since [a coordinator has several](../front-processes.md), new ones gossiped as `c1/front-0`. So the entry for `c1` kept the old revision, and the old front believed that nobody had been upgraded.
At first we took it for a fault of 0.2.1, which could only be documented.

**Fix.** Each coordinator's first front gossips under the coordinator's name.
`benchmarks.cluster.upgrade` was run from the real 0.2.1 with such retries added. The old front gave 410 to three of three before the fix, and 503 to six of six after it. The new front answered them all.

**Test.** `test_a_front_of_0_2_1_hears_a_new_revision_under_the_name_that_it_knows`.
