"""An open bug of `shoal up` with several fleets."""

import pytest

from tests.cli.test_members_of_up import fleets_of_members, resumed


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/stopping-one-of-two-models-stopped-both.md"
)
async def test_an_earlier_folder_with_two_coordinators_a_model_has_its_members_in_three_fleets(tmp_path):
    await (cluster := resumed(tmp_path, 2)).stop()
    assert len(fleets_of_members(cluster)) == 3
