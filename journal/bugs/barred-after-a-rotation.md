# Honest workers were barred after the secret was replaced

**Found by** independent tests of workers, and of credit (model-run).

**How it showed.** After `shoal rotate secret`, two or three of four workers were barred. After `--honour-tickets`, so was a worker that came back over two days later.

**Cause.** A dispatcher took a ticket under any secret that it no longer honoured for a forgery. When the cluster's name changed, a
device forgot only the receipts that no connection still awaited, and later claimed the others.

**Fix.** A ticket under any of the cluster's earlier secrets is refused, and bars nobody. Each receipt names its cluster, in the worker and the tab.

**Test.** `tests/promises/test_claims_end.py`, and `tests/worker/test_core.py`.

**Cost.** A forged claim is checked against each earlier secret. Whoever has an old secret can send refused claims without a bar, within the rate limits.

The script that first showed this keeps its data in the default folder, under a new secret each time. A second run there is now refused as
another cluster's store. A copy with a folder of its own passes.
