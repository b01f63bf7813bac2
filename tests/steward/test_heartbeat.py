from types import SimpleNamespace

from shoal.cluster.state import Metrics
from shoal.config.settings import Settings
from shoal.steward.heartbeat import CoordinatorHeartbeat
from shoal.wire.chat_messages import Load


def test_a_version_stays_busy_while_the_engine_that_ran_it_restarts_and_loads_it_again(monkeypatch):
    monkeypatch.setattr(CoordinatorHeartbeat, "_processes", lambda self, kind: [])
    heartbeat = CoordinatorHeartbeat(
        SimpleNamespace(settings=SimpleNamespace(name="a", fleet="main", origin_gbit=1), security=None),
        None,
        None,
    )
    busy = []
    for versions, context in [(["old"], {"old": 9}), ([], {}), ([], {"new": 9}), ([], {"new": 9, "old": 9})]:
        heartbeat._note_load(0, None, Load(0, 0, versions, context))
        busy.append(heartbeat._running[0])
    assert busy == [["old"], ["old"], ["old"], []]


def test_a_version_that_a_front_needs_is_busy(tmp_path, monkeypatch):
    monkeypatch.setattr(CoordinatorHeartbeat, "_processes", lambda self, kind: [])
    settings = Settings(name="a", dir=tmp_path, secret_file=tmp_path)
    front = Metrics(settings.process_name("front", 0), {}, [], None, {}, ["old"])
    hub = SimpleNamespace(reports=lambda: {front.process: front}, unfit=lambda version: [], reached=tuple)
    library = SimpleNamespace(ready_versions=list)
    role = SimpleNamespace(settings=settings, config=tmp_path / "none.toml", library=library, security=None)
    assert CoordinatorHeartbeat(role, None, hub)._member(None).busy == ["old"]
