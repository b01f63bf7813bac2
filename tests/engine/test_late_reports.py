"""A dispatcher with a full core reports late, and sending its bundles to the standby would fill that too."""

from shoal.engine.rules import QUIET_TICKS, TICK_S, UNREPORTED_TICKS
from tests.promises.rig import Rig


def test_a_dispatcher_that_answers_bundles_but_reports_late_keeps_its_bundles(monkeypatch):
    rig = Rig(dispatchers=2)
    rig.device()
    rig.warm_up()
    reply = rig.chat(max_tokens=100)
    rig.run_until(lambda: reply.tokens)
    for client in rig.station.dispatcher._bundles.clients.values():
        monkeypatch.setattr(client, "send_news", lambda health: None)
    rig.run(2 * QUIET_TICKS * TICK_S)
    monkeypatch.undo()
    rig.run(5)
    assert not rig.stations["d1"].pieces("used")


def test_one_that_never_reports_is_passed_over(monkeypatch):
    rig = Rig(dispatchers=2)
    rig.device()
    rig.warm_up()
    rig.chat(max_tokens=200)
    for client in rig.station.dispatcher._bundles.clients.values():
        monkeypatch.setattr(client, "send_news", lambda health: None)
    rig.run(2 * UNREPORTED_TICKS * TICK_S)
    assert rig.stations["d1"].pieces("used")
