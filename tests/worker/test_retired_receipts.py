"""A worker computes a late claim again, with the slices of a version that has retired."""

import asyncio
import math
from pathlib import Path

import aiohttp
import pytest

from shoal.cluster.library import Library
from shoal.model.experts.expert import compute
from shoal.model.format import Model
from shoal.model.toy import vary_toy
from shoal.origin.publishing import publish
from shoal.worker import control
from shoal.worker.identity import load_identity
from shoal.worker.lending import Lending, Terms
from shoal.worker.machine import Machine
from shoal.worker.receipts import Receipts
from tests.clusters import TIMEOUT_S, eventually
from tests.worker.test_runs import running, serve_a_chat


async def retire_the_model(cluster, folder):
    folder.mkdir()
    new = vary_toy(Model.open(cluster.model_dir), folder / "new", seed=2, changed=1.0)
    library = Library(Path(cluster.coordinators[0]["dir"]) / "library")
    async with running(cluster, folder), asyncio.timeout(TIMEOUT_S):
        await publish(folder / "new", cluster.url, until_serving=True)
        await eventually(lambda: set(library.ready_versions()) == {new.version})


@pytest.fixture
def slices_not_found(monkeypatch):
    missing, find_slice = [], Machine.find_slice

    async def find_or_note(self, slice_hash):
        try:
            return await find_slice(self, slice_hash)
        except ConnectionError as error:
            if "status 404" in str(error):
                missing.append(slice_hash)
            raise

    monkeypatch.setattr(Machine, "find_slice", find_or_note)
    return missing


@pytest.mark.cluster
async def test_a_receipt_without_a_result_is_paid_after_its_version_has_retired(
    up, tmp_path, monkeypatch, slices_not_found
):
    cluster, identity = up("--workers", 0), load_identity(tmp_path)
    monkeypatch.setattr("shoal.worker.lending.DRAIN_S", 0.0)
    monkeypatch.setattr("shoal.worker.lending.FIRST_CLAIM_PAUSE_S", 0.2)
    monkeypatch.setattr("shoal.worker.lending.LONGEST_CLAIM_PAUSE_S", 0.2)
    monkeypatch.setattr("shoal.worker.lending.Receipts", lambda: Receipts(max_result_bytes=0))
    terms = Terms([cluster.url], tmp_path, 10**9, memory_only=True)
    async with aiohttp.ClientSession() as session:
        first = Lending(terms, identity, compute, session)
        first.receipts.settle = lambda *_: None
        run = asyncio.create_task(first.run())
        await serve_a_chat(cluster, lambda: "serving", 1)
        first.stop()
        await run
        await retire_the_model(cluster, tmp_path / "other")

        control.write_pause(tmp_path, math.inf)
        second = Lending(terms, identity, compute, session)
        run = asyncio.create_task(second.run())
        await eventually(lambda: not second.receipts.count or slices_not_found)
        second.stop()
        await run
    assert second.receipts.credited_pieces > 0 and not second.receipts.count
