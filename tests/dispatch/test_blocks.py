"""One address may be a stranger with many connections, or a carrier with thousands of phones."""

import asyncio
import random
from ipaddress import ip_address
from unittest.mock import AsyncMock

import pytest

from shoal.dispatch import limits
from shoal.dispatch.devices.blocks import Block, Blocks
from shoal.dispatch.devices.tickets import Tickets
from shoal.ledger.balances import Balances
from shoal.model.experts.expert import compute
from shoal.model.experts.work import PROOFS, Work, encode_work, read_rows
from shoal.wire import messages
from shoal.worker.core import Worker
from shoal.worker.receipts import Receipt
from tests.dispatch.asking import Asker
from tests.dispatch.fuzzing import CREDENTIALS, Stranger
from tests.promises.rig import Device, Rig
from tests.promises.station import SECRET
from tests.promises.toys import HIDDEN, SLICES, toy
from tests.promises.wires import FAR_S, Wire

NAT = ip_address("203.0.113.7")


def refusals(blocks, addresses, now):
    return [refusal for address in addresses if (refusal := blocks.enter(address, now)[1])]


def test_one_subscriber_has_only_so_many_connections_and_its_neighbour_has_its_own():
    blocks = Blocks()
    blocks.dispatchers = 16
    subnet = (ip_address(f"2001:db8::{host:x}") for host in range(1000))
    assert 0 < len(refusals(blocks, subnet, 0.0)) < 600
    assert not refusals(blocks, [ip_address("2001:db8:0:1::1"), NAT], 0.0)


def test_hanging_up_renews_no_allowance_and_a_block_that_is_gone_is_forgotten():
    blocks, welcomed = Blocks(), 0
    for second in range(60):
        for _ in range(2000):
            block, refusal = blocks.enter(NAT, second)
            block.connections -= 1
            welcomed += not refusal
        blocks.forget_idle(second + 0.5)
    most, per_s = limits.BLOCK_DIALS
    assert welcomed == pytest.approx(most + 59 * per_s, abs=1)
    blocks.forget_idle(120.0)
    assert blocks.enter(NAT, 120.0)[0] is not block


@pytest.mark.parametrize("dispatchers", [2, 16, 120])
def test_three_thousand_phones_may_dial_at_once_and_again_after_a_drop(dispatchers):
    blocks = Blocks()
    blocks.dispatchers, share = dispatchers, 2 * 3000 // dispatchers
    assert not refusals(blocks, [NAT] * share, 0.0)
    blocks.enter(NAT, 60.0)[0].connections = 0
    assert not refusals(blocks, [NAT] * share, 60.0)


def test_hellos_draw_on_the_allowance_by_their_size():
    rig = Rig()
    slice_cache = messages.Holdings([f"{number:064x}" for number in range(messages.MAX_SLICES)])
    hello, chatter = messages.encode(CREDENTIALS.hello(1, slice_cache)), Block(rig.now).chatter
    welcomed = sum(not Stranger(rig, hello, chatter=chatter).refusal for _ in range(100))
    assert 0 < welcomed * len(hello) <= limits.BLOCK_CHATTER[0] * limits.CONTROL_BYTES_A_UNIT * 1.01


class Phone(Device):
    """The host of a whole worker, which dials and claims at its own pace."""

    def __init__(self, rig, chatter):
        info = toy().manifest.slices[0][len(rig.devices) % SLICES]
        super().__init__(rig, f"phone {len(rig.devices)}", [(0, info.hash)], FAR_S, chatter)
        self.slice_cache.recheck, self.info = AsyncMock(), info
        self.worker = Worker(self, self.credentials, 1 << 30, rng=random.Random(len(rig.devices)))
        self.receipts = self.worker.receipts
        rig.devices.append(self)

    async def sleep(self, seconds):
        due = asyncio.Event()
        self.rig.after(seconds, due.set)
        await due.wait()

    async def find_dispatchers(self):
        return ["d0"]

    async def dial(self, url, listener):
        self.rig.after(0.2, self.rig.grant, self)
        return Wire(self.rig.station, self, listener)

    def compute(self, slices, work, done):
        done(*compute(slices, work))

    def intercept(self, wire, frame):
        return False

    def lose_fates(self, calls, row):
        """As if it had answered so many calls just before its link went."""
        (row,) = read_rows(row, HIDDEN)
        work = encode_work(Work(0, PROOFS, [row._replace(picks=[(self.info.first_expert, 0.5)])]))
        hashes, issue = bytes.fromhex(self.info.hash), self.rig.station.writer.issue
        tickets = Tickets(SECRET, self.id, hashes)
        issued = (tickets.issue(*issue(self.id, 1), 1, work, False) for _ in range(calls))
        self.receipts.restore(Receipt(ticket, hashes, work) for ticket in issued)


async def play(rig, seconds, until):
    for _ in range(20 * seconds):
        rig.run(0.05)
        await asyncio.sleep(0)
        if until():
            return
    raise AssertionError(f"not within {seconds} s")


@pytest.mark.parametrize(
    ("count", "calls", "unit_bytes"), [(2000, 10, 32 << 10), (200, 150, 32 << 10), (100, 100, 64)]
)
async def test_a_herd_that_dials_and_claims_at_once_is_served_and_paid(count, calls, unit_bytes, monkeypatch):
    """With a small unit, each claim is as dear as one of real width."""
    monkeypatch.setattr(limits, "FRAME_BYTES_A_UNIT", unit_bytes)
    rig = Rig()
    asker, chatter = Asker(rig), Block(rig.now).chatter
    phones = [Phone(rig, chatter) for _ in range(count)]
    for phone in phones:
        phone.lose_fates(calls, asker.row())
    running = [asyncio.create_task(phone.worker.run()) for phone in phones]
    try:
        await play(rig, 3, lambda: asker.health and asker.health.strength == count)
        await play(rig, 60, lambda: all(phone.worker.credited == calls for phone in phones))
        bundle = asker.ask(asker.row())
        await play(rig, 1, lambda: bundle in asker.checked_at)
    finally:
        for task in running:
            task.cancel()
    assert len(rig.station.wires) == count, "one was turned away, or gave up, and dialled again"
    assert await Balances(rig.store).page(limit=count) == {phone.id: calls for phone in phones}
