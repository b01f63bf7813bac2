# One thin link slowed the whole fleet

**Found by** a model-run tester of the limits (`thin_link_slows_whole_fleet`).

**How it showed.** With 10 Mbit/s to one primary, all chats fell from 650 to 70 tokens a second, and its standby took nothing over.

**Cause.** An engine left a primary only if that was silent, had lost its devices or was starved of CPU.

**Fix.** Engines time an echo over each link, and [avoid one with a standing queue](../thin-links.md). The rate was then 479 before and 475 after.

**Test.** `tests/promises/test_thin_links.py`.

**Cost.** While a link stays thin, each retry slows chats for about 4 s. Those become rare: one in four minutes.
