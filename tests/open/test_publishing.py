"""Known bugs of importing, publishing and the market. Each test asks for the right behaviour."""

import pytest

from tests.market.bazaar import SIZE
from tests.market.test_expected_demand import NEW, OLD
from tests.market.test_sparing import phones


def stalled_rollout():
    bazaar = phones(12, pieces=1)
    bazaar.stalled, bazaar.links = set(bazaar.devices), dict.fromkeys(bazaar.devices, SIZE / 5)
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(60)
    return bazaar


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a device makes room before its first byte")
def test_a_rollout_that_never_gets_a_byte_leaves_the_fleet_serving():
    assert sum(stalled_rollout().holders("a")) == 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the stalled devices try a slice again")
def test_devices_that_cannot_download_do_not_hold_up_a_rollout():
    bazaar = stalled_rollout()
    bazaar.stalled = {name for name, device in bazaar.devices.items() if device.loading}
    bazaar.run(900)
    assert bazaar.market.carries("b")
