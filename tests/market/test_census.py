from shoal.market import census
from shoal.wire.market_messages import Report
from tests.market.bazaar import Bazaar, layers


def test_a_device_counts_once_and_one_that_was_turned_away_until_it_is_let_in_or_forgotten():
    bazaar = Bazaar(layers(1, 2))
    market, turned_away = bazaar.market, {"phone0": "too old", "gone": "too old", "192.0.2.1": "banned"}
    for dispatcher in "d0", "d1":
        market.report(dispatcher, Report([], [], [], turned_away=turned_away), bazaar.now)
    assert market.status()["turned_away"] == {"too old": 2, "banned": 1}
    bazaar.join("phone", 3, slices=1)
    bazaar.run(5)
    assert market.status()["releases"] == {"0.1": 3}
    assert market.status()["turned_away"] == {"too old": 1, "banned": 1}
    bazaar.run(census.REMEMBERED_S)
    assert market.status()["turned_away"] == {}
