"""Two coordinators on a replica set that the operator runs."""

import asyncio
from pathlib import Path
from urllib.parse import quote

import pytest
from click.testing import CliRunner

from shoal.cli import status as status_command
from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.toy import vary_toy
from shoal.origin import publishing
from shoal.store.replicas.settings import DATABASE, REPLICA_SET, USER
from tests.clusters import chat, chat_body, status_when
from tests.store.members import founded

pytestmark = pytest.mark.cluster


@pytest.fixture
async def members(tmp_path):
    (tmp_path / "members").mkdir()
    async with founded(tmp_path / "members") as members:
        async with members.store() as store:
            await store.delete("serving")  # Coordinators found only an empty store.
        yield members


@pytest.fixture
def cluster(members, up, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    hosts = ",".join(address.mongod for address in members.addresses.values())
    password = quote(members.settings().password("clients"), safe="")
    uri = f"mongodb://{USER}:{password}@{hosts}/{DATABASE}?replicaSet={REPLICA_SET}"
    modules = {"origin": "tests.cluster.cramped_origin"}
    return up("--coordinators", 2, "--workers", 4, store_uri=uri, modules=modules)


async def test_coordinators_share_the_store_that_the_uri_names_and_run_none(members, cluster):
    unseeded, headers = chat_body(None), {"Idempotency-Key": "id"}
    first, second = [await chat(url, unseeded, headers) for url in cluster.urls]
    assert first == second
    async with members.store() as store:
        assert len(await store.scan("request/")) == 1
    assert not [path for each in cluster.coordinators for path in Path(each["dir"]).glob("store*")]


async def test_a_coordinator_that_runs_short_of_disk_is_named_and_then_catches_up(
    cluster, tmp_path, monkeypatch
):
    async def lose_timeout_once_it_shows():
        await status_when(
            cluster.url, lambda now: any(each["missing_disk_bytes"] for each in now["coordinators"])
        )
        monkeypatch.setattr(publishing, "TIMEOUT_S", 2.0)

    impatience = asyncio.create_task(lose_timeout_once_it_shows())
    model = vary_toy(Model.open(cluster.model_dir), tmp_path / "new", seed=1, changed=0.25)
    full = Path(cluster.coordinators[1]["dir"]) / "full"
    # The first progress comes after every coordinator has said that it has room.
    with pytest.raises(BadInput, match=r"c1 needs 0\.27 GB more disk"):
        await publishing.publish(tmp_path / "new", cluster.url, on_progress=lambda *_: full.touch())
    await impatience
    shown = await asyncio.to_thread(CliRunner().invoke, status_command.command, ["--url", cluster.url])
    assert "c1 needs 0.27 GB more disk" in shown.output

    full.unlink()
    await status_when(
        cluster.url,
        lambda status: (
            status["serving"] == model.version
            and not any(each["missing_disk_bytes"] for each in status["coordinators"])
        ),
    )
