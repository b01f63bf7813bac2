# Clocks changed what an account paid

**Found by** a reading of the new [charges](../charges.md) (model-run), and then shown by tests. No release had it.

**How it showed.** Attempts meet in the page of the minute in which their id was bound, and move to a new page after each whole day. Each front judged that by its own clock.

| Case | Charge |
| --- | --- |
| A background response went on after its lone coordinator had been off for 60 hours | 16 tokens for 10, though nobody had retried |
| A retry came to a coordinator whose clock was nine days ahead | 108 for 56 |
| A request came to one whose clock was nine days behind | 0 for 56, since that page was closed |
| The first sweep ran on one whose clock was ahead | It closed the present minute, so running replies were free from then on |

**Fix.** Pages and their sweep go by the time of most coordinators, which jobs already had (`front/jobs/clock.py`). A job's attempts count as made when it was accepted.

**Rejected.** Keeping a job in its id's first page for good would let a client hang up on a request, wait until that page has closed, and have the reply for nothing as a job. A test guards against that.

**A lone clock.** A lone coordinator has no other clock, and one of two follows its own. When that went back by over two days, accounts that were in use then were charged nothing: 0 for 56.
The account's total knows which minutes are closed. So before a reading's first write, its front looks there, and moves it on by whole days to an open page, where the request's other attempts come too.
Only a reading that no page can have is moved: none from a file, and none that was written before. Its page must also be under a day and a half old by the front's clock, which a right clock never finds closed.
The sweep's own clock would not do as a floor. It follows a clock back, and if it did not, one clock that was ahead would hold it there.

**What that left.** While such a clock was behind, batches were not charged, since a batch's reading is its whole sum, most of which a closed page may have had. Nor were the readings that a killed front had not yet written. Limits still held.
An unfinished request that went on after the clock was put right, or that began days before it went back, paid again as a late retry does.

**Tests.** `tests/front/jobs/test_charges_and_clocks.py`, of which six failed without the fix.

**Cost.** A median of a few numbers for each request, and one more `peek` in an account's round if that has a new reading.

**Later.** [Running time](../running-time.md) replaced both fixes, and closed what they left.
