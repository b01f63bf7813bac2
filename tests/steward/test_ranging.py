from types import SimpleNamespace

from shoal.cluster.state import Neighbour
from shoal.steward import ranging


async def test_the_quickest_of_several_trips_counts_and_a_silent_coordinator_is_no_neighbour(monkeypatch):
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(ranging, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(ranging, "OWN_FLEET_EVERY", 1)
    ranges = ranging.Ranging(dict)
    ranges.own_fleet = ["own"]

    async def ping(name, trip_s, answer=b"[true, 1000]"):
        async def ask(what):
            clock.now_s += trip_s
            return answer

        await ranges._ping(name, SimpleNamespace(ask=ask))

    for _ in range(ranging.SURE_TRIPS - 1):
        await ping("own", 0.5)
    assert ranges.spread_s == 0
    await ping("own", 0.125)
    await ping("far", 0.25, b"[false, 1000]")
    assert (ranges.spread_s, ranges.neighbours) == (0.125, {"far": Neighbour(250, False, 1000 - clock.now_s)})
    await ping("far", 3, None)
    assert ranges.neighbours == {}
