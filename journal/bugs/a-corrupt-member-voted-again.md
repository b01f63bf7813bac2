# A corrupt member voted again

Found by reading, in an independent test of the store (model-run), and then shown with real members.

**How it showed.** One block of a member's records was overwritten. Its `mongod` crashed on reading it, and the member voted again
3 s later with the same data. `shoal store status` counted it as a whole copy.

**Cause.** Only two crashes within 5 minutes condemned the data, and a block that is seldom read causes one.

**Fix.** After a crash, the member looks for WiredTiger's checksum error in that run's log, and leaves a note in the data folder.
Data with that note is copied afresh as soon as others hold all writes. It still reports its log, which may be the only whole one.

The port on which a member reads its log was also free between its choice and `mongod`'s start. Another member on that host could
take it, and be read in this one's place. The port now stays bound. That was found by reading alone.

**Tests.** `test_a_member_that_crashes_once_on_a_bad_block_copies_everything_before_it_votes`, and
`test_a_spare_port_is_given_to_nobody_else_until_mongod_listens`.

**Cost.** A full copy after each such crash, also if the fault was a passing one.
