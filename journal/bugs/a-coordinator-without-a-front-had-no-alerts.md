# A coordinator without a front had no alerts

Found by an independent test of the operator's view (model-run).

**How it showed.** With `roles = ["engine", "dispatcher"]`, no page had that coordinator's series. So no alert told of its disk,
its cores or its certificate.

**Cause.** Only a front served `/metrics`.

**Fix.** Where there is no front, the origin serves it, without the series of chats.

**Test.** `test_a_coordinator_without_a_front_can_be_scraped` in `tests/cluster/test_alerts.py`.
