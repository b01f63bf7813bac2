# A mirror that was still loading was given up for good

**Found by** an independent test of the core (model-run).

**How it showed.** Chats that began while a restarted engine loaded had no copy, so the next failure computed 2,044 tokens again in place of
52.

**Cause.** The loading engine refused each first copy, and the sender gave up after five, within a second.

**Fix.** The sender waits until the mirror reports the version, and fronts choose a loading engine last.

**Test.** `test_a_mirror_that_is_still_loading_gets_its_copy_once_it_has_the_model` and
`test_an_engine_that_is_loading_is_the_last_choice_for_a_mirror`.

**Cost.** None.
