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

**What is left.** A lone coordinator has no other clock, and one of two follows its own. If that goes back by over two days, accounts that were in use then are charged nothing until it is right. Their limits still hold.
The account's total knows which minutes are closed, so a front could move a reading on to an open one. But it must tell a new reading from an old one that was paid for, and that was not built.

**Tests.** `tests/front/jobs/test_charges_and_clocks.py`, of which four failed without the fix. The rest is in `tests/open/test_charges.py`.

**Cost.** A median of a few numbers for each request.
