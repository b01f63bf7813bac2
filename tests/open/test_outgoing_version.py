import pytest

from tests.market.bazaar import Bazaar, layers
from tests.market.test_cover import sole_holder


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-fleet-with-room-left-a-slice-uncovered.md"
)
def test_a_version_that_still_has_chats_gets_room_from_a_second_cell():
    """Six devices remain, and one whole cell of each version needs four."""
    old, new = layers(1, 2), layers(1, 2, "b")
    bazaar = Bazaar(old, cells_per_layer=2)
    bazaar.join("phone", 8, slices=1)
    bazaar.run(5)
    bazaar.offer("a", a=old, b=new)
    bazaar.run(20)
    bazaar.offer("b", a=old, b=new)
    for place, cell in enumerate(bazaar.market.holdings.catalogue.by_cell):
        bazaar.leave(sole_holder(bazaar, "a", cell, place))
    bazaar.run(60)
    assert bazaar.market.uncovered("a") == []
