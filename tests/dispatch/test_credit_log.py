"""Work that fed a token is paid after a crash, with no receipt and under any secret."""

import asyncio
import contextlib
import os
import shutil
import signal

import aiohttp
import pytest

from shoal.dispatch import credit_log
from shoal.dispatch.credit_log import CreditLog, read_page
from shoal.dispatch.unstored import Unstored
from shoal.ledger.balances import Balances
from shoal.ledger.records import is_unpaid
from shoal.model.format import Model
from shoal.wire.row_messages import Rows, Verdict
from tests.clusters import TIMEOUT_S, chat_body, working_dispatcher
from tests.promises.rig import Rig
from tests.store.fakes import away


@pytest.fixture
def disk(monkeypatch):
    """Writes take no time, but hang while this is clear."""

    async def to_thread(write):
        await works.wait()
        write()

    monkeypatch.setattr(asyncio, "to_thread", to_thread)
    (works := asyncio.Event()).set()
    return works


@pytest.fixture
def rig(monkeypatch, disk):
    monkeypatch.setattr(credit_log, "PAUSE_S", 0)
    monkeypatch.setattr(credit_log, "TIMEOUT_S", TIMEOUT_S)
    rig = Rig()
    rig.device()
    rig.warm_up()
    return rig


@contextlib.asynccontextmanager
async def logging_to(folder, rig):
    log = CreditLog(folder, 0, rig.station.dispatcher)
    run = asyncio.create_task(log.run())
    await asyncio.sleep(0)
    yield log
    assert not run.done()
    run.cancel()


async def play(rig, until):
    end = rig.now + 30
    while not until():
        assert rig.now < end
        rig.run(0.005)
        await asyncio.sleep(0)


async def answer(rig, **options):
    reply = rig.chat(**options)
    await play(rig, lambda: reply.done)


def logged(paths):
    return [call for path in paths if path.exists() for call in read_page(path.read_bytes())]


def credited(paths):
    return [call for call in logged(paths) if not is_unpaid(call[1])]


@pytest.mark.parametrize("has_receipts", [True, False])
@pytest.mark.parametrize("is_rotated", [True, False])
async def test_work_that_a_crash_left_unsettled_is_paid_once(rig, tmp_path, has_receipts, is_rotated):
    [device], rig.station.store.network = rig.devices, away
    async with logging_to(tmp_path, rig):
        await answer(rig)
        rig.station.crash()
    device.claims, device.slots = has_receipts, []
    if is_rotated:
        rig.ticket_secrets, rig.past_secrets = [bytes(32)], rig.ticket_secrets
    for _ in range(2):
        rig.restart("d0")
        unstored = Unstored(tmp_path, rig.station.writer)
        rig.run(6)
        assert (await Balances(rig.store).of(device.id)).total == device.earned_pieces > 0
    unstored.on_committed()
    assert not list(tmp_path.iterdir())


async def test_no_token_leaves_before_its_work_is_on_the_disk(rig, tmp_path, disk):
    async with logging_to(tmp_path, rig):
        disk.clear()
        reply, until = rig.chat(), rig.now + 3
        await play(rig, lambda: rig.now > until)
        tokens = list(reply.tokens)
        disk.set()
        await play(rig, lambda: reply.done)
    assert reply.tokens and not tokens


async def test_a_disk_that_hangs_stops_no_chat_and_catches_up(rig, tmp_path, disk, monkeypatch):
    monkeypatch.setattr(credit_log, "TIMEOUT_S", 0)
    disk.clear()
    async with logging_to(tmp_path, rig) as log:
        await answer(rig)
        disk.set()

        def has_all():
            log.on_saved(0)
            return sum(call[3] for call in credited(log.paths)) == rig.devices[0].earned_pieces

        await play(rig, has_all)


async def test_a_disk_that_fails_stops_no_chat(rig, tmp_path, caplog):
    async with logging_to(tmp_path / "missing", rig):
        await answer(rig)
    assert caplog.text.count("cannot keep credit") == 1


async def test_a_page_is_reused_only_once_its_credit_is_saved(rig, tmp_path):
    dispatcher = rig.station.dispatcher
    async with logging_to(tmp_path, rig) as log:
        saved = dispatcher.sweeps
        for seed in range(4):
            await answer(rig, seed=seed)
            log.on_saved(saved)
        assert sum(call[3] for call in credited(log.paths)) == rig.devices[0].earned_pieces
        await play(rig, lambda: log.on_saved(dispatcher.sweeps) or not logged(log.paths))


async def test_a_liars_work_is_not_logged(rig, tmp_path):
    liar = rig.device()
    rig.warm_up()
    liar.lie = lambda _, sums, proofs: (bytes(len(sums)), bytes(len(proofs)))
    async with logging_to(tmp_path, rig) as log:
        await answer(rig)
    assert liar.lies_told and {call[0] for call in credited(log.paths)} == {rig.devices[0].id}


async def test_a_damaged_or_torn_page_gives_only_what_came_before(rig, tmp_path):
    async with logging_to(tmp_path, rig) as log:
        await answer(rig)
    sound = max((path.read_bytes() for path in log.paths if path.exists()), key=len)
    calls = list(read_page(sound))
    for at in range(len(sound)):
        flipped = sound[:at] + bytes([sound[at] ^ 1 << at % 8]) + sound[at + 1 :]
        for damaged in flipped, sound[:at]:
            found = list(read_page(damaged))
            assert found == calls[: len(found)] != calls


def test_a_bundle_that_is_sent_anew_gets_no_earlier_verdict(rig, monkeypatch):
    station, sent, tell = rig.station, [], rig.station.tell
    station.dispatcher.hold_verdicts(lambda: None)
    monkeypatch.setattr(station, "tell", lambda link, message: sent.append(message) or tell(link, message))
    rig.chat()
    rig.run(2)
    first, second, *_ = (message for message in sent if isinstance(message, Rows))
    station.withholds = lambda message: True
    station.dispatcher.on_message(station.link, first, rig.now)
    station.dispatcher.take_checked()
    station.dispatcher.release_verdicts()
    assert (
        Verdict(second.bundle, True) in station.withheld
        and Verdict(first.bundle, True) not in station.withheld
    )


@pytest.mark.cluster
async def test_a_reply_is_paid_though_its_coordinator_and_its_device_lose_power(up):
    cluster = up("--workers", 1)
    [coordinator], [worker] = cluster.coordinators, cluster.workers
    shape = Model.open(cluster.model_dir).manifest.architecture
    async with aiohttp.ClientSession() as session, asyncio.timeout(TIMEOUT_S):
        async with session.post(f"{cluster.url}/v1/chat/completions", json=chat_body(1)) as reply:
            usage = (await reply.json())["usage"]
        # The last layer's experts are needed only where a token is chosen.
        rows = (usage["total_tokens"] - 1) * (shape.layers - 1) + usage["completion_tokens"]
        os.killpg(coordinator["pgid"], signal.SIGSTOP)
        await cluster.kill(worker)
        await cluster.kill(coordinator)
        [receipts] = cluster.folder.rglob("receipts")
        shutil.rmtree(receipts)
        cluster.restart(coordinator)
        await working_dispatcher(cluster.url)
        paid = 0
        while paid < rows * shape.top_k:
            await asyncio.sleep(0.2)
            async with session.get(f"{cluster.url}/v1/credits") as credits:
                paid = sum((await credits.json()).get("credits", {}).values())
