"""A cluster whose store is damaged goes on if it can, and otherwise names the repair."""

import asyncio
import logging
from pathlib import Path

import aiohttp
import pytest

from shoal.cluster.fleets import CARDS_PREFIX
from shoal.cluster.publication import PUBLICATIONS_PREFIX, STAGED_KEY, WANTED_KEY
from shoal.store import backup, election, sound
from shoal.store.base import StoreAway
from shoal.store.checksums import ADVICE
from tests.clusters import chat_body, readiness_when
from tests.repair.rig import spoil
from tests.store.fakes import MemoryStore
from tests.store.test_backup import shoal_store
from tests.store.test_identity import Coordinator, every_call_is_checked  # noqa: F401


@pytest.mark.parametrize(("key", "stops"), [("request/1", False), ("tally/a/of/front", True), ("mark", True)])
async def test_any_damage_is_logged_and_that_which_fails_every_call_stops_the_process(
    tmp_path, monkeypatch, caplog, key, stops
):
    async def network(call, asked, effect):
        if asked == key:
            raise StoreAway(f"{tmp_path} has {key} damaged: {ADVICE}")
        return effect()

    monkeypatch.setattr(sound, "_stopped_s", sound._stopped_s)
    await Coordinator(tmp_path, "a", store := MemoryStore(), bootstrap=True).serve()
    with pytest.raises(StoreAway):
        await Coordinator(tmp_path, "a", store.client(network), process="front").store.put_if_absent(
            "request/1", b""
        )
    [line] = [each.getMessage() for each in caplog.records if each.levelno == logging.ERROR]
    assert key in line and "shoal store repair" in line and sound.is_stopped() == stops


@pytest.mark.cluster
async def test_the_leader_passes_over_what_it_can_and_readiness_names_the_rest(up):
    cluster = up("--workers", 3)
    [coordinator], config = cluster.coordinators, ("--config", cluster.folder / "c0" / "shoal.toml")
    file = Path(coordinator["dir"]) / "store.sqlite"

    async def restart_with_damage(*prefixes):
        await cluster.kill(coordinator)
        assert (await asyncio.to_thread(shoal_store, "repair", *config)).exit_code == 0
        for key in [key for key, _ in backup.records_in(file, "", "~") if key.startswith(prefixes)]:
            spoil(file, key)
        cluster.restart(coordinator)

    await readiness_when(cluster.url, 200)
    await restart_with_damage(PUBLICATIONS_PREFIX, WANTED_KEY, STAGED_KEY)
    await readiness_when(cluster.url, 200)
    async with (
        aiohttp.ClientSession(cluster.url) as session,
        session.post("/v1/chat/completions", json=chat_body(1)) as reply,
    ):
        assert reply.status == 200
    for prefix in CARDS_PREFIX, election.KEY:
        await restart_with_damage(prefix)
        await readiness_when(cluster.url, 503, saying="shoal store repair")
