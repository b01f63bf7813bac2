"""The promises hold when carriers have the sockets, whatever happens to those. All is in virtual time."""

import os
from collections import Counter
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest

from shoal.dispatch import _kernels
from shoal.dispatch import shared_memory as memory
from shoal.dispatch.carriers import carrier, remote
from shoal.dispatch.carriers import messages as m
from shoal.model.experts.work import PROOFS, SUMS
from shoal.wire import frames, messages
from shoal.worker.line import MAX_CALLS_IN_HAND
from tests.promises import rig as rigs
from tests.promises.lies import add_to_sums
from tests.promises.simulation import ChainSimulation, ShapesSimulation, Simulation
from tests.promises.station import SECRET, Station
from tests.promises.toys import LAYERS
from tests.promises.wires import Actor, Wire

HOP_S = 0.00005


class RigCarrier(Actor):
    """Both ends of one, with a pipe between them."""

    def __init__(self, station):
        super().__init__(station.rig)
        self.station, self.wires, soon = station, [], partial(self.rig.after, HOP_S, self.act)
        with memory.new_ring() as ring:
            self.far = carrier.Carrier(self._tell, soon, station.rows.file, ring, lambda: self.rig.now)
            self.near = remote.RemoteCarrier(self._order, station.rows, ring, self._on_socket)
        self.near.send(m.Secrets(SECRET, self.rig.ticket_secrets[0]))

    def kill(self):
        self.alive = False
        for wire in self.wires:
            wire.close()
        self.station.act(self.station.replace, self)

    def _order(self, order):
        self.rig.after(HOP_S, self.act, self.far.obey, self._copy(order, m.ToCarrier))

    def _tell(self, news):
        self.rig.told[type(news), bool(getattr(news, "placed", None))] += 1
        self.rig.after(HOP_S, self.station.act, self._hear, self._copy(news, m.FromCarrier))

    def _hear(self, news):
        if self in self.station.carriers:
            self.near.hear(news)

    def _copy(self, message, kinds):
        return msgspec.msgpack.decode(msgspec.msgpack.encode([message]), type=list[kinds])

    def _on_socket(self, socket, peer, forwarded):
        return self.wires[int(forwarded)].on_socket(socket, peer)


class CarriedStation(Station):
    """It keeps some sockets itself. After a restart its carriers may come late, when it has rows."""

    def __init__(self, rig, name):
        super().__init__(rig, name)
        self.carriers, self.rows = [], memory.SharedRows()
        rig.files.append(self.rows.file)
        if rig.devices and rig.rng.random() < 0.5:
            rig.after(1.5, self.act, self._start_carriers)
        else:
            self._start_carriers()
        self.every(0.2, self._ping)

    def replace(self, dead):
        if dead in self.carriers:
            self.carriers[self.carriers.index(dead)] = RigCarrier(self)
            dead.near.end()

    def crash(self):
        super().crash()
        for each in self.carriers:
            each.alive = False

    def _start_carriers(self):
        self.dispatcher.share_rows(self.rows, self._in_transit)
        self.carriers = [RigCarrier(self) for _ in range(2)]

    def _in_transit(self):
        return b"".join(each.near.in_transit() for each in self.carriers)

    def _ping(self):
        for each in self.carriers:
            each.near.keep_only(self.dispatcher.pool_numbers())
            each.near.ping()


class CarriedWire(Wire):
    """The fence is judged where the dispatcher hears of a result, and not where the carrier gets it."""

    def _connect(self, network):
        self.carrier, self.works = (
            self.rig.rng.choice([each for each in self.station.carriers if each.alive]),
            {},
        )
        self.carrier.wires.append(self)
        end = SimpleNamespace(send=self._leave, close=self.close, drop=self.close, report_to=lambda _: None)
        place = str(len(self.carrier.wires) - 1)
        self.carrier.act(lambda: setattr(self, "far", self.carrier.far.on_socket(end, network, place)))

    def on_socket(self, socket, network):
        send, ask, dispatcher = socket.send, socket.ask, self.station.dispatcher

        def note_message(frame):
            self._note(messages.decode_to_device(frame))
            send(frame)

        def note_call(holder, call, flags, wants, items, *rest):
            layer, region = holder.pool.layer, self.station.rows.region_of(holder.pool.layer.row_bytes)
            with memory.map_region(self.station.rows.file, region) as mapped, memoryview(mapped) as rows:
                work = _kernels.write_work(
                    rows, layer.row_bytes, layer.input_bytes, layer.floor, wants, items
                )
            self.works[call] = work
            self._calls[call] = sorted(holder.lease_ids), work, self.station.witness.moment()
            ask(holder, call, flags, wants, items, *rest)

        socket.send, socket.ask, socket.works = note_message, note_call, self.works
        self.session = dispatcher.connect(socket, network, self.rig.now, self.device.chatter)
        return SimpleNamespace(on_frame=self._hear, on_close=lambda: self.session.on_close(self.rig.now))

    def post(self, frame):
        self.rig.after(self.device.delay_s, self.carrier.act, self._reach_carrier, frame)

    def _reach_carrier(self, frame):
        if self.far:
            self.far.on_frame(frame)

    def _end_far_side(self):
        def end():
            self.far.on_close()
            self.far = None

        self.rig.after(self.device.delay_s, self.carrier.act, end)

    def _leave(self, frame):
        if frame[0] == frames.CALL:
            call, *_, leases, work = frames.unpack_call(frame)
            assert sorted(frames.unpack_lease_ids(leases)) == self._calls[call][0], "it names other leases"
            assert work == self.works[call], "a row was overwritten before its carrier had read it"
        if self.open:
            self.rig.after(self.device.delay_s, self.device.act, self.device.receive, self, frame)

    def _hear(self, news):
        if isinstance(news, m.Answer):
            self._arrive(frames.pack_result(news.call, b"", b""), news)
        else:
            self.session.on_frame(news, self.rig.now)


def any_wire(station, device, listener):
    is_carried = (
        any(each.alive for each in station.carriers) and station.rig.rng.random() < station.rig.carried
    )
    return (CarriedWire if is_carried else Wire)(station, device, listener)


@pytest.fixture(autouse=True)
def told(monkeypatch):
    """Counts carriers' messages, by kind and by whether they used the ring. That is small, and often full."""
    for name, value in {"told": Counter(), "files": [], "carried": 0.85}.items():
        monkeypatch.setattr(rigs.Rig, name, value, raising=False)
    monkeypatch.setattr(rigs, "Station", CarriedStation)
    monkeypatch.setattr(rigs, "Wire", any_wire)
    monkeypatch.setattr(carrier, "LEAST_RING_BYTES", 0)
    monkeypatch.setattr(memory, "RING_BYTES", 2048)
    yield rigs.Rig.told
    for file in rigs.Rig.files:
        os.close(file)


class CarrierFaults:
    def any_carrier(self):
        return self.rng.choice([each for station in self.rig.stations.values() for each in station.carriers])

    def fault_kill_carrier(self):
        self.any_carrier().kill()

    def fault_freeze_carrier(self):
        (frozen := self.any_carrier()).pause()
        self.later(frozen.wake)

    def fault_freeze_carrier_and_hang_up(self):
        """Its calls end while their orders are unread."""
        self.start_chat()
        (frozen := self.any_carrier()).pause()
        self.rig.run(0.02)
        for wire in frozen.wires:
            if hasattr(wire, "session"):
                frozen.station.act(wire.session.refuse, "a test", 0.0, self.rig.now)
        self.later(frozen.wake)


def with_faults(simulation):
    return type(simulation.__name__, (CarrierFaults, simulation), {})


@pytest.mark.parametrize("seeds", [(1, 2), (4, 7)])
def test_every_promise_holds_under_random_faults(told, seeds):
    met = sum((with_faults(Simulation)(seed).play(ends_with_revocation=True) for seed in seeds), Counter())
    assert met["wrong"] and met["stale"] and told[m.Answer, True] and told[m.Answer, False]


@pytest.mark.parametrize("simulation", [ChainSimulation, ShapesSimulation])
def test_so_they_do_with_drafts_and_with_two_versions(simulation, told):
    assert with_faults(simulation)(4).play()["wrong"] and told[m.Answer, True]


def carried_rig(phones=1):
    rigs.Rig.carried = 1
    rig = rigs.Rig()
    rig.device(delay_s=0.002), rig.phones(phones)
    rig.warm_up()
    return rig


def test_a_wrong_sum_is_caught_by_another_carriers_terms():
    rig = carried_rig()
    rig.devices[0].lie = add_to_sums(1, kinds=(SUMS,))
    rig.finish(rig.chat())
    assert rig.rollbacks and rig.station.barred_s(rig.devices[0])
    rig.settle()


def test_rows_stay_until_a_frozen_carrier_has_heard_that_their_calls_have_ended():
    rig = carried_rig(phones=0)
    wire, rows = rig.devices[0].wire, rig.station.dispatcher._tables.rows
    wire.carrier.pause()
    reply = rig.chat()
    rig.run(0.02)
    wire.session.refuse("a test", 0.0, rig.now)
    rig.devices[0].pause()
    reply.stop_on(rig.engine, rig.now)
    rig.run(2)
    asked = {row for _, items in wire.carrier.near._forgotten for row in memoryview(items).cast("q")[::2]}
    assert asked and rows.taken[list(asked)].all()
    wire.carrier.wake()
    rig.run_until(lambda: not rows.taken.any())


def test_the_answer_to_an_earlier_ping_frees_no_rows():
    near = carried_rig().station.carriers[0].near
    near.ping()
    near.keep(b"items")
    near.ping()
    near.hear([m.Pong(near.pings - 1, 0.0)])
    assert near.in_transit() == b"items"
    near.hear([m.Pong(near.pings, 0.0)])
    assert not near.in_transit()


def test_rows_that_came_before_the_first_carrier_are_shared_too(monkeypatch):
    start, rigs.Rig.carried = CarriedStation._start_carriers, 1
    monkeypatch.setattr(CarriedStation, "_start_carriers", lambda station: None)
    rig = rigs.Rig()
    first = rig.device()
    rig.warm_up()
    first.pause()
    reply = rig.chat()
    rig.run_until(lambda: rig.station.bundles)
    start(rig.station)
    rig.device()
    rig.finish(reply)
    assert not rig.rollbacks


def test_a_retired_version_leaves_no_keys_in_a_carrier():
    rig = carried_rig()
    assert any(each.far._keys for each in rig.station.carriers)
    rig.station.follow([])
    rig.run(1)
    for each in rig.station.carriers:
        assert not each.far._keys and not any(device.holdings for device in each.far._devices.values())


def test_no_frames_pile_up_behind_a_proof_that_waits_for_its_check(told):
    rig = carried_rig()
    phone = rig.devices[-1]
    for each in rig.devices[1:]:
        each.withholds = lambda wants: wants == PROOFS
    rig.chat()
    rig.run_until(lambda: phone.withheld)
    (wire, proof), before = phone.withheld[0], told[m.Frame, False]
    for _ in range(100):
        wire.far.on_frame(proof)
    assert told[m.Frame, False] == before + 99 and len(wire.carrier.far._queue) <= 1


def test_a_carrier_that_is_behind_makes_no_device_look_slow(monkeypatch):
    rig = carried_rig()
    rig.finish(rig.chat([1], 20))
    tables, near = rig.station.dispatcher._tables, rig.devices[0].wire.session.device
    before_s = near.pace.row_s
    monkeypatch.setitem(globals(), "HOP_S", 0.02)
    rig.finish(rig.chat([2], 5))
    calls = tables.sum_calls[0]
    rig.finish(rig.chat([3], 20))
    assert near.pace.row_s < 1.5 * before_s and tables.sum_calls[0] - calls < 1.2 * 20 * LAYERS


def test_a_carrier_forgets_the_calls_that_were_declined():
    rig = carried_rig()
    wire = rig.devices[0].wire
    wire.listener._in_hand += MAX_CALLS_IN_HAND
    asked = len(wire.works)
    rig.finish(rig.chat())
    wire.listener._in_hand -= MAX_CALLS_IN_HAND
    rig.run(2)
    assert len(wire.works) > asked and not wire.far.owed


def test_no_proofs_go_to_a_full_carrier_and_prompts_wait_while_most_are_full():
    rig = carried_rig()
    planner = rig.station.dispatcher._planner
    planner.intake.review, planner.intake._carriers = lambda: None, 1
    planner.intake._windows = {each.near.number: 0 for each in rig.station.carriers}
    rig.run(0.5)
    asked = sum(len(device.works) for device in rig.devices)
    first = rig.chat([1])
    rig.run(0.3)
    works = [work for device in rig.devices for work in device.works]
    assert len(works) > asked and first.tokens == []
    second = rig.chat([2] * 40)
    rig.run(0.3)
    assert any(policy.pool.waiting_prompts for policy in planner.policies.values())
    planner.intake._windows = dict.fromkeys(planner.intake._windows, 512)
    rig.finish(first, second)
