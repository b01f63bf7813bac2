"""The whole `Worker` against real dispatchers, in the rig's virtual time."""

import asyncio
import random
from unittest.mock import AsyncMock, Mock, patch

import pytest

from shoal.ledger.balances import Balances
from shoal.wire import frames, messages
from shoal.wire.messages import Fates
from shoal.worker.core import LONGEST_REDIAL_S, Worker
from shoal.worker.display import Display
from shoal.worker.receipts import Awaiting, Receipt, Receipts
from shoal.worker.upgrading import upgrade_command
from tests.promises.rig import NEAR_S, Device, Rig
from tests.promises.toys import toy
from tests.promises.wires import Wire
from tests.store.fakes import away


class Volunteer(Device):
    """The rig's device as a `Host`, so that the worker does its own dialling and claiming."""

    def __init__(self, rig, receipts=None):
        slots = [(info.layer, info.hash) for layer in toy().manifest.slices for info in layer]
        super().__init__(rig, "volunteer", slots, NEAR_S)
        self.dialled_at, self.slice_cache.recheck = [], AsyncMock()
        self.worker = Worker(self, self.credentials, 1 << 30, rng=random.Random(0), receipts=receipts)
        self.receipts, self.running = self.worker.receipts, asyncio.create_task(self.worker.run())
        rig.devices.append(self)

    async def sleep(self, seconds):
        due = asyncio.Event()
        self.rig.after(seconds, due.set)
        await due.wait()

    async def find_dispatchers(self):
        return list(self.rig.names)

    async def dial(self, url, listener):
        self.dialled_at.append(self.rig.now)
        if not self.rig.stations[url].alive:
            raise ConnectionRefusedError
        self.wires[url] = Wire(self.rig.stations[url], self, listener)
        self.rig.after(0.1, self.rig.grant, self)
        return self.wires[url]

    async def play(self, seconds=120, until=None):
        for _ in range(int(seconds * 50)):
            if until and until():
                return
            self.rig.run(0.02)
            await asyncio.sleep(0)
        assert until is None

    async def serve_a_chat(self, **options):
        reply = self.rig.chat(**options)
        await self.play(until=lambda: reply.done)
        reply.assert_exact()

    async def drain(self):
        await self.play(until=asyncio.create_task(self.worker.drain()).done)
        assert self.worker.unsettled == 0
        assert (
            self.worker.credited == self.earned_pieces == (await Balances(self.rig.store).of(self.id)).total
        )


@pytest.fixture
async def volunteer():
    volunteer = Volunteer(Rig(dispatchers=2))
    await volunteer.play(4)
    yield volunteer
    volunteer.running.cancel()


async def test_it_dials_its_primary_and_standby_and_drains_with_all_credit(volunteer):
    assert volunteer.worker.lines.keys() == {"d0", "d1"}
    await volunteer.serve_a_chat()
    await volunteer.drain()
    reply = volunteer.rig.chat(seed=2)
    await volunteer.play(2)
    assert reply.tokens == []


async def test_it_claims_at_the_standby_what_a_dead_dispatcher_owed(volunteer):
    volunteer.rig.station.store.network = away
    await volunteer.serve_a_chat(max_tokens=30)
    volunteer.rig.station.crash()
    await volunteer.drain()
    assert any(frame[0] == frames.CLAIM for frame in volunteer.sent)


async def test_it_backs_off_while_all_are_away_and_then_comes_back(volunteer):
    rig = volunteer.rig
    for station in rig.stations.values():
        station.crash()
    await volunteer.play(60)
    recent = [at for at in volunteer.dialled_at if at > rig.now - 30]
    assert 2 <= len(recent) <= 30
    assert "cannot reach" in volunteer.worker.trouble
    rig.restart("d1")
    await volunteer.serve_a_chat()
    await volunteer.drain()


@pytest.mark.parametrize("down_s", [0.5, 2, 4, 30])
async def test_a_restarted_standby_leases_as_soon_as_the_device_has_redialled(volunteer, down_s):
    rig, before = volunteer.rig, volunteer.wires["d1"]
    rig.stations["d1"].crash()
    await volunteer.play(down_s)
    rig.restart("d1")
    await volunteer.play(LONGEST_REDIAL_S + 0.5, until=lambda: volunteer.wires["d1"] is not before)
    await volunteer.play(0.3, until=lambda: volunteer.wires["d1"].listener.leases)


async def test_it_gives_up_a_silent_connection(volunteer):
    silent = volunteer.wires["d0"]
    silent.post = lambda frame: None
    await volunteer.play(until=lambda: volunteer.wires["d0"] is not silent)
    assert not silent.open
    await volunteer.drain()


async def test_it_leaves_the_relay_once_it_can_dial_directly_and_seldom_tries_before(volunteer):
    async def dial_somehow(url, listener):
        front, _, name = url.rpartition("/relay/")
        if not front and is_blocked:
            tries.append(url)
            raise TimeoutError
        wire = await dial(name, listener)
        relayed.extend([wire] if front else [])
        return wire

    worker, is_blocked, tries, relayed = volunteer.worker, True, [], []
    dial, volunteer.dial, sign = volunteer.dial, dial_somehow, volunteer.credentials.sign
    worker._fronts = lambda: ["front"]
    worker._credentials = Mock(sign=lambda url, challenge, relay: sign(url, challenge))
    with patch("shoal.worker.core.relay_url", "{}/relay/{}".format):
        worker.redial()
        await volunteer.play(40)
    assert [wire.open for wire in relayed] == [True, True] and len(tries) <= 8
    is_blocked = False
    await volunteer.play(until=lambda: not any(wire.open for wire in relayed))
    await volunteer.serve_a_chat()
    await volunteer.drain()


async def test_a_redial_keeps_what_is_unsettled(volunteer):
    await volunteer.serve_a_chat()
    assert volunteer.worker.unsettled
    volunteer.worker.redial()
    await volunteer.serve_a_chat(seed=2)
    await volunteer.drain()


async def test_it_waits_as_long_as_a_refusal_asks(volunteer):
    refused = volunteer.wires["d0"]
    refused.session.refuse("full", 20.0, volunteer.rig.now)
    await volunteer.play(19)
    assert volunteer.wires["d0"] is refused
    await volunteer.play(until=lambda: volunteer.wires["d0"] is not refused)


async def test_a_refusal_may_come_before_the_hello(volunteer):
    async def dial_a_full_one(url, listener):
        listener.on_frame(messages.encode(messages.Refusal("this dispatcher is full", 5.0)))
        return await dial(url, listener)

    dial, volunteer.dial = volunteer.dial, dial_a_full_one
    volunteer.worker.redial()
    await volunteer.play(1)
    assert volunteer.worker.trouble == "this dispatcher is full"
    assert not any(wire.open for wire in volunteer.wires.values())
    volunteer.dial = dial
    await volunteer.serve_a_chat()


@pytest.mark.parametrize("retry_after_s", [None, 300.0])
async def test_turned_away_it_says_how_to_upgrade_and_serves_where_it_can(volunteer, retry_after_s, capsys):
    refused = volunteer.wires["d0"]
    refused.listener.on_frame(messages.encode(messages.Refusal("too old", retry_after_s, upgrade_to="9.0")))
    await volunteer.play(30)
    assert volunteer.wires["d0"] is refused and volunteer.worker.lines["d1"].welcomed
    display = Display(volunteer.slice_cache, volunteer.receipts)
    display.worker, showing = volunteer.worker, asyncio.create_task(display.show())
    await asyncio.sleep(0)
    showing.cancel()
    assert f"wants 9.0. Run this, and start again:\n  {upgrade_command()}\n" in capsys.readouterr().err


@pytest.mark.parametrize(("leases", "work"), [([10**6], b""), ([1], b"no work")])
async def test_it_declines_a_call_that_it_cannot_answer(volunteer, leases, work):
    call = frames.pack_call(7, 0, bytes(frames.TICKET_BYTES), frames.pack_lease_ids(leases), work.ljust(8))
    volunteer.wire.listener.on_frame(call)
    assert volunteer.sent[-1] == messages.encode(messages.Decline(7))


def test_receipts_are_bounded_and_a_fate_counts_once():
    receipts, awaiting = Receipts(max_bytes=100_000), Awaiting()
    ticket = frames.INTERVAL.pack(bytes(16), 0, 3)
    kept = sum(receipts.keep(awaiting, call, Receipt(ticket, b"", bytes(1000))) for call in range(1000))
    assert 0 < kept == receipts.count <= 100
    assert list(awaiting.calls) == list(range(kept))
    receipts.settle(awaiting, Fates(used=[0, 0], late=[0, 999], wrong=[1], unchecked=[2]))
    assert (receipts.credited_pieces, receipts.refused_pieces) == (3, 3)
    assert (receipts.count, len(receipts.unclaimed)) == (kept - 2, 1)


async def orphan_a_chats_calls(volunteer):
    for station in volunteer.rig.stations.values():
        station.store.network = away
    await volunteer.serve_a_chat()
    for station in volunteer.rig.stations.values():
        station.crash()
    await volunteer.play(1)
    assert volunteer.receipts.unclaimed


async def test_it_claims_without_the_slices(volunteer):
    await orphan_a_chats_calls(volunteer)
    volunteer.slice_cache.slices, volunteer.slots, volunteer.compute = {}, [], None
    volunteer.rig.restart("d0")
    await volunteer.drain()


async def test_a_receipt_without_its_result_waits_for_its_slices_and_holds_up_no_stop():
    volunteer = Volunteer(Rig(), Receipts(max_result_bytes=0))
    await orphan_a_chats_calls(volunteer)
    held, count = volunteer.slice_cache.slices, volunteer.receipts.count
    volunteer.slice_cache.slices, volunteer.slots = {}, []
    volunteer.rig.restart("d0")
    await volunteer.play(until=asyncio.create_task(volunteer.worker.drain()).done)
    assert len(volunteer.receipts.stranded) == volunteer.receipts.count == count
    volunteer.slice_cache.slices = held
    volunteer.receipts.retry_stranded()
    await volunteer.drain()
    volunteer.running.cancel()


def test_what_a_connection_to_the_last_cluster_owed_is_not_claimed_in_the_next():
    receipts, awaiting = Receipts(), Awaiting("first")
    receipts.follow("first")
    receipts.keep(awaiting, 1, Receipt(bytes(frames.TICKET_BYTES), bytes(32), b"work"))
    receipts.follow("rebuilt")
    receipts.orphan(awaiting)
    assert (receipts.count, list(receipts.unclaimed)) == (0, [])


def test_it_shows_no_credit_twice_for_receipts_that_were_loaded_after_the_total_came():
    receipts, awaiting = Receipts(), Awaiting()
    display = Display(None, receipts)
    display.note_total(100)
    receipts.restore([Receipt(frames.INTERVAL.pack(bytes(16), 0, 3) + bytes(16), bytes(32), b"work")])
    claim = receipts.begin_claim(awaiting, receipts.unclaimed.pop())
    receipts.settle(awaiting, messages.Fates(claims_credited=[claim]))
    assert list(display._credit()) == ["credit 100", "3 in this run"]


async def test_it_shows_no_credit_twice_that_the_ledger_had_before_its_fate_came(volunteer):
    display = Display(volunteer.slice_cache, volunteer.receipts)
    await volunteer.serve_a_chat()
    volunteer.rig.station.dispatcher.sweep(volunteer.rig.now)
    volunteer.rig.station.commit()
    total = (await Balances(volunteer.rig.store).of(volunteer.id)).total
    assert total > volunteer.worker.credited
    display.note_total(total)
    await volunteer.serve_a_chat(seed=2)
    await volunteer.drain()
    shown = int(next(display._credit()).removeprefix("credit ").replace(",", ""))
    assert total < shown <= volunteer.worker.credited


def claim_on_a_slow_uplink(volunteer, count, size_bytes, bytes_per_s=30_000):
    """Returns a list that gets each claim's time in transit."""
    rig, free_at, in_transit = volunteer.rig, 0.0, []

    def crawl(wire, frame):
        nonlocal free_at
        free_at = max(free_at, rig.now) + len(frame) / bytes_per_s
        if frame[0] == frames.CLAIM:
            in_transit.append(free_at - rig.now)
        rig.after(free_at - rig.now, wire.post, frame)
        return True

    rig.stations["d1"].crash()
    rig.station.dispatcher._credit.judge = lambda device, claim: (
        rig.station.dispatcher._credit.tell(device, "claims_credited", claim.id) or True
    )
    volunteer.intercept = crawl
    ticket, result = frames.INTERVAL.pack(bytes(16), 0, 1) + bytes(16), (b"", bytes(size_bytes))
    volunteer.receipts.restore(Receipt(ticket, bytes(32), bytes(8), result) for _ in range(count))
    return in_transit


async def test_large_claims_on_a_slow_uplink_go_one_at_a_time_and_end(volunteer):
    """Each takes longer than four heartbeats."""
    wire, in_transit = volunteer.wires["d0"], claim_on_a_slow_uplink(volunteer, 3, 900_000)
    await volunteer.play(200, until=lambda: volunteer.worker.credited == 3)
    assert volunteer.wires["d0"] is wire and len(in_transit) == 3 and max(in_transit) < 35


@pytest.mark.parametrize(("size_bytes", "bytes_per_s"), [(3_600_000, 30_000), (240_000, 2000)])
async def test_a_claim_that_takes_two_minutes_to_send_is_paid(volunteer, size_bytes, bytes_per_s):
    wire = volunteer.wires["d0"]
    claim_on_a_slow_uplink(volunteer, 1, size_bytes, bytes_per_s)
    await volunteer.play(400, until=lambda: volunteer.worker.credited == 1)
    assert volunteer.wires["d0"] is wire


async def test_a_chat_passes_a_claim_that_is_on_its_way(volunteer):
    claim_on_a_slow_uplink(volunteer, 1, 4_000_000, 100_000)
    await volunteer.play(until=lambda: not volunteer.receipts.unclaimed)
    await volunteer.serve_a_chat(max_tokens=2)
    assert volunteer.worker.lines["d0"].awaiting.claims


async def test_a_dispatcher_that_falls_silent_under_a_large_claim_is_soon_given_up(volunteer):
    silent = volunteer.wires["d0"]
    claim_on_a_slow_uplink(volunteer, 1, 4_000_000)
    await volunteer.play(until=lambda: not volunteer.receipts.unclaimed)
    silent.post = lambda frame: None
    await volunteer.play(45, until=lambda: not silent.open)


async def test_real_claims_are_put_together_from_their_parts(volunteer, monkeypatch):
    monkeypatch.setattr(frames, "PART_BYTES", 200)
    volunteer.rig.station.store.network = away
    await volunteer.serve_a_chat()
    volunteer.rig.station.crash()
    await volunteer.drain()
    assert any(frame[0] == frames.PART for frame in volunteer.sent)


async def test_a_long_list_of_slices_is_reported_seldom_and_its_last_state_always(volunteer):
    del volunteer.sent[:]
    for number in range(1500):
        volunteer.slice_cache.slices[f"{number:064x}"] = None
        volunteer.worker._report_holdings()
    await volunteer.play(3)
    lists = [messages.decode_from_device(frame).cached for frame in volunteer.sent if b'"holdings"' in frame]
    assert sum(map(len, lists)) < 20 * 1500 and lists[-1] == list(volunteer.slice_cache.slices)


async def test_a_claim_that_never_gets_through_is_tried_ever_more_seldom(volunteer):
    rig, tries = volunteer.rig, []

    def choke(wire, frame):
        if frame[0] == frames.CLAIM:
            tries.append(rig.now)
            wire.post = lambda frame: None
            rig.after(10, wire.close)
        return False

    volunteer.intercept = choke
    volunteer.receipts.restore([Receipt(bytes(44), bytes(32), bytes(8), (b"", bytes(900_000)))])
    await volunteer.play(200)
    assert 2 <= len(tries) <= 4 and volunteer.receipts.count == 1
