# A coordinator with a corrected `store_uri` stopped the live cluster

**Found by.** an independent test of the store (model-run), of code that was never released.

**How it showed.** A new coordinator first ran with a mistyped database, and made a store there. Once corrected, it marked the live store as doubted, and every chat got 503.

**Cause.** Any folder with the cluster's secret could accuse any other store. That rule is for a folder that has served a restore or a forced start, which replace a store.

**Fix.** A folder whose store began empty accuses only stores that share a history with it. It still refuses the others for itself, and its log says to empty it.

**Cost.** Two stores that both began empty look alike, so a live folder no longer stops the stray store either.

**Tests.** The step `stray` in `tests/store/test_histories.py`.
