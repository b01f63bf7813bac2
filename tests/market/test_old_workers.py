"""A worker gets no slice of an arithmetic that it does not know."""

import pytest

from tests.market.bazaar import Bazaar, layers

OLD, NEW = layers(2, 4), layers(2, 4, "b")


def versions_of(devices):
    return {digest[0] for device in devices for _, digest in device.granted or ()}


@pytest.mark.parametrize(("count", "slices"), [(32, 1), (8, 4), (2, 16)])
def test_it_serves_the_old_version_to_its_end_and_is_then_told_why_it_is_idle(count, slices):
    bazaar = Bazaar(OLD)
    devices = bazaar.join("worker", count, slices)
    old, new = devices[::2], devices[1::2]
    for device in new:
        device.arithmetic = 2
    bazaar.run(10)
    bazaar.arithmetic = {"b": 2}
    bazaar.offer("a", a=OLD, b=NEW)
    for _ in range(120):
        bazaar.run(0.25)
        assert versions_of(old) == {"a"} and min(bazaar.holders("a")) >= 1
    assert bazaar.market.carries("b")
    bazaar.offer("b", b=NEW)
    bazaar.run(10)
    assert not versions_of(old) and all("too old" in bazaar.grants[each.device].idle_reason for each in old)
    assert bazaar.market.settled

    old[0].arithmetic, new[0].arithmetic = 2, 1
    bazaar.run(10)
    assert versions_of(old[:1]) == {"b"} and not versions_of(new[:1])
