# An answer's second copy was missing, or kept the answer out

**Found by** a reading of the front (model-run), and then shown on three coordinators.

**How it showed.** With the store frozen and one front frozen just before it was asked, 6 of 8 answers were on one disk, though a third front was well.
And the 25 records of a large answer went to two fronts, 12 and 13. One of those and the answer's own front then lost their records. A retry was computed again, but after a publish the next got 410.

**Cause.** Only the front that was heard last was asked, anew for each record, and through an engine that could be a frozen coordinator's. An heir wrote each record as it came, so the head could be in the store
without its parts. It then kept every later attempt's answer out.

**Fix.** One heir gets all records, through its own coordinator's engine. If it fails, the next gets them all, up to three. An heir writes a head only after its parts.

**Tests.** `test_an_heir_stores_no_head_before_its_parts` and the next two, in `tests/front/ids/test_answers.py`.

**Cost.** While the store is away, a reply ends a second later for each front that is heard but does not answer.

A slow store still gets each answer from two fronts. It stores one, and refuses the other. That stays, since an heir that waited would have no word of a front that dies.
