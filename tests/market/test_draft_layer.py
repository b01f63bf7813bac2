"""A multi-token module's slices get the room that is left, and nothing waits for them."""

import pytest

from tests.market.bazaar import Bazaar, layers

MODEL = layers(3, 2)  # The last layer is the module's.


def drafting_bazaar():
    return Bazaar(MODEL, drafting=frozenset("ab"))


@pytest.mark.parametrize(("devices", "slices"), [(4, 1), (2, 2), (1, 4)])
def test_a_fleet_without_room_for_them_serves_and_a_larger_one_holds_them(devices, slices):
    bazaar = drafting_bazaar()
    bazaar.join("first", devices, slices)
    bazaar.run(20)
    assert bazaar.holders() == [1, 1, 1, 1, 0, 0]
    assert bazaar.market.carries("a") and bazaar.market.settled
    assert not bazaar.market.status()["uncovered_slices"]
    bazaar.join("later", 2 * devices, slices)
    bazaar.run(30)
    assert all(bazaar.holders()) and bazaar.market.settled


@pytest.mark.parametrize("lost", range(6))
def test_their_last_holder_moves_to_a_slice_that_chats_lack(lost):
    bazaar = drafting_bazaar()
    devices = bazaar.join("device", 6, 1)
    bazaar.run(20)
    assert all(bazaar.holders())
    bazaar.leave(devices[lost])
    bazaar.run(20)
    assert all(bazaar.holders()[:4]) and bazaar.market.settled
    downloads = bazaar.downloads
    bazaar.run(200)
    assert bazaar.downloads == downloads


def test_a_new_version_takes_over_without_them():
    bazaar = drafting_bazaar()
    bazaar.join("device", 8, 1)
    bazaar.run(20)
    bazaar.offer("a", a=MODEL, b=layers(3, 2, "b"))
    for _ in range(240):
        bazaar.run(0.25)
        assert not bazaar.market.uncovered("a")
    assert bazaar.market.carries("b") and bazaar.holders("b") == [1, 1, 1, 1, 0, 0]
