"""Only the latest finished publish counts, and only a file that is gone makes a version lost."""

import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from shoal.cluster.publication import Commit, Publication, read_choice, read_publication
from shoal.errors import BadInput
from shoal.model.slice_store import SliceStoreAway
from shoal.model.toy import make_toy
from shoal.origin.library_writer import Interrupted
from shoal.origin.replicator import Replicator, _try_each
from shoal.origin.uploads import Uploads
from shoal.store.sqlite import SqliteStore
from tests.steward.test_planner import NAMES, ROUND_S, settled


@pytest.fixture
async def store(tmp_path):
    store = SqliteStore(tmp_path / "store.db")
    await publish(store, "a", False)
    yield store
    await store.close()


async def publish(store, version, is_staged):
    assert await (await Commit.begin(store, version)).finish(Publication(is_staged), "a")


@pytest.mark.parametrize("later", [("a", False), ("b", False), ("b", True), ("c", False), ("c", True)])
@pytest.mark.parametrize("is_staged", [False, True])
async def test_a_slow_commit_undoes_no_later_one(store, is_staged, later):
    slow = await Commit.begin(store, "b")
    await publish(store, *later)
    assert not await slow.finish(Publication(is_staged), "a")
    assert await read_choice(store) == later
    assert (await read_publication(store, later[0])).is_staged == later[1]


@pytest.mark.parametrize("meanwhile", ["hangs up", "publishes another", "waits"])
async def test_a_publish_counts_only_if_its_operator_waits_for_the_keys(store, tmp_path, meanwhile):
    async def install(version):
        if meanwhile == "hangs up":
            request.transport = None
        elif meanwhile == "publishes another":
            await publish(store, "a", False)

    model = make_toy(tmp_path / "toy", layers=1)
    request = Mock(match_info={"version": model.version}, read=AsyncMock(return_value=b""))
    request.transport.is_closing.return_value = False
    role = SimpleNamespace(store=store, settings=SimpleNamespace(slice_store="", fleet="main"))
    writer = SimpleNamespace(verify=AsyncMock(), library=SimpleNamespace(model=lambda version: model))
    uploads = Uploads(role, writer, SimpleNamespace(install=install))
    uploads._authorize = AsyncMock()
    with contextlib.suppress(Interrupted):
        await uploads._commit(request)
    assert await read_choice(store) == (model.version if meanwhile == "waits" else "a", False)


@pytest.mark.parametrize("error", [SliceStoreAway("503"), OSError("too many open files"), BadInput("gone")])
async def test_a_cause_that_may_pass_makes_no_version_lost(error):
    replicator, complaints = SimpleNamespace(_role=SimpleNamespace(lost={}, hindered={})), {}
    await _try_each(AsyncMock(side_effect=error), ["a"], complaints)
    Replicator._complain(replicator, complaints)
    assert replicator._role.lost == ({"a": "gone"} if str(error) == "gone" else {})


def test_a_staged_version_does_not_replace_one_that_is_lost():
    world = settled()
    world.ready = {name: ["v2"] for name in NAMES}
    world.said = {name: {"lost": {"v1": "gone"}} for name in NAMES}
    world.run(1)
    assert world.planner.step(world.state, world.beats, "v2", ROUND_S, is_staged=True).map.serving == "v1"
    assert world.planner.step(world.state, world.beats, "v2", ROUND_S).map.serving == "v2"


async def test_a_fleet_that_serves_nothing_first_wants_the_version_beside_the_staged_one(store):
    await publish(store, "b", True)
    assert [await read_choice(store, is_serving) for is_serving in (True, False)] == [
        ("b", True),
        ("a", False),
    ]
