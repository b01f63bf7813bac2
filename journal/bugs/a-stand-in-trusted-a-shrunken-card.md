# A stand-in trusted a card that had shrunk

**Found by** a model-run tester, in the first fixes of fleets for 0.4.1.

**How it showed.** A fleet's large coordinator stopped 45 s before its small one. A small stand-in then failed four of four long jobs.

**Cause.** A card has the context of the coordinators that are on its map, and the stand-in compared that with its own.

**Fix.** What is too long for a stand-in waits for its home, whatever the cards' contexts. Storing the context with each job was the other option. It changes a format, and the stand-in's own card is wrong too just after a restart.

**Test.** `test_a_long_job_waits_for_its_own_fleet_whatever_contexts_the_cards_show` in `tests/front/fleets/test_later_changes.py`.

**Cost and what is left.** A line that is too long for every fleet gets its error only when its home returns or is forgotten. A plain request still goes by the cards, so it can get 400 and not 503 while another fleet's only large coordinator is away.
