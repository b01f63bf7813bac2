import pytest

from tests.market.bazaar import SIZE, Bazaar, layers


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-fleet-with-room-left-a-slice-uncovered.md"
)
def test_a_fleet_is_filled_to_the_brim_with_slices_of_two_sizes():
    """It fits only if one device takes both of the full slices, and the other both of the short ones."""
    short = SIZE * 3 // 5
    bazaar = Bazaar(layers(2, 2, last=short))
    small, _ = bazaar.join("device", 2, slices=2)
    small.budget_bytes = 2 * short
    bazaar.run(60)
    assert min(bazaar.holders()) == 1
