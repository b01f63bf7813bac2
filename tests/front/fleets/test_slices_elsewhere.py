"""A device that has moved may need its last fleet's slices, to claim the work that it did there."""

import pytest
from msgspec.structs import replace


@pytest.fixture(autouse=True)
def libraries(rig, tmp_path):
    for role, model in zip(rig.roles, rig.models, strict=True):
        role.library.files, role.library.retired = model.files, tmp_path


def one_slice(rig, index):
    own, other = (set(rig.models[each].manifest.slices_by_hash()) for each in (index, 1 - index))
    return min(own - other)


async def test_a_front_leads_to_the_fleet_that_has_a_slice(rig):
    for front, owner in (0, 1), (1, 0):
        name = one_slice(rig, owner)
        async with rig.session.get(f"{rig.urls[front]}/slices/{name}") as response:
            assert await response.read() == (rig.models[owner].files / name).read_bytes()


async def test_no_fleet_is_asked_twice_for_one_that_none_has(rig):
    async with rig.session.head(f"{rig.urls[0]}/slices/{'0' * 64}", allow_redirects=True) as response:
        assert (response.status, len(response.history)) == (404, 1)


async def test_no_third_fleet_stands_in_the_way_for_good(rig):
    near, (own, far) = rig.roles[0], rig.roles[0].fleets
    behind_own_url = replace(far.entrances[0], url=rig.urls[0])
    near.fleets, statuses = (own, replace(far, name="astray", entrances=(behind_own_url,)), far), set()
    for _ in range(10):
        async with rig.session.get(f"{rig.urls[0]}/slices/{one_slice(rig, 1)}") as response:
            statuses.add(response.status)
    assert statuses == {200}
