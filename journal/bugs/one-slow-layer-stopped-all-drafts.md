# One slow layer stopped all drafts

**Found by** a model-run test of the main job on 60 VMs.

**How it showed.** One VM was starved, and its layer took over a second. For 25 s all 60 engines then sent 0.02 drafts a pass, so every gap was a whole pass. That window's p99 gap was 7.6 s.

**Cause.** Three readings blamed replies for a load that was not theirs.

- The fleet's load had the worst layer's backlog, and the mean of the dispatchers' queues. It read 5 to 10.
- Replies' share of that load was each engine's own, over two seconds. An engine without prompts, or in a lull between them, took all of it to be replies'.
- The bar put all of a pass's queueing down to replies' rows, which are usually a third of all rows.

**Fix.** Drafts follow the median layer. Replies' share is of all engines' rows, takes up to 30 s to rise, and scales the bar too. [The journal](../pace-at-depth.md#drafts) has the figures.

**Tests.** `tests/engine/test_drafts_price.py`.
