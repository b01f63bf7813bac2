"""Open bugs of the engine and of dispatch."""

import pytest

from shoal.engine.rules import QUIET_TICKS, TICK_S
from tests.promises.rig import Rig


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a report counts as a sign of life")
def test_a_dispatcher_that_answers_jobs_but_reports_late_keeps_its_jobs(monkeypatch):
    rig = Rig(dispatchers=2)
    rig.device()
    rig.warm_up()
    reply = rig.chat(max_tokens=100)
    rig.run_until(lambda: reply.tokens)
    for client in rig.station.dispatcher._jobs.clients.values():
        monkeypatch.setattr(client, "send_news", lambda health: None)
    rig.run(2 * QUIET_TICKS * TICK_S)
    monkeypatch.undo()
    rig.run(5)
    assert not rig.stations["d1"].pieces("used")
