# A stand-in trusted a card that had shrunk

**Found by** a model-run tester, in the first fixes of fleets for 0.4.1.

**How it showed.** A fleet's large coordinator stopped 45 s before its small one. A small stand-in then failed four of four long jobs.

**Cause.** A card has the context of the coordinators that are on its map, and the stand-in compared that with its own.

**Fix.** What is too long for a stand-in waits for its home, whatever the cards' contexts. Storing the context with each job was the other option. It changes a format, and the stand-in's own card is wrong too just after a restart.

**Test.** `test_a_long_job_waits_for_its_own_fleet_whatever_contexts_the_cards_show` in `tests/front/fleets/test_later_changes.py`.

**Cost and what is left.** A line that is too long for every fleet gets its error only when its home returns or is forgotten.

**The card itself.** A plain request still went by the cards, and got 400 in place of 503 while another fleet's only large coordinator was away. That fleet's own fronts already kept each engine's context in the store for a day. Its leader now reads that record every 5 s, if there are other fleets, so the card says what those fronts would.
To keep the last card's figure would have needed no read. But a fleet that had shrunk for good would have drawn all batches for ever. The test is in `tests/steward/test_cards_of_a_leader.py`.
