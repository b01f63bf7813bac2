"""The token path in memory and in virtual time: real dispatchers, an engine, workers' lines and the ledger.

The rig keeps its own record of leases and of work, from the frames alone, and holds the code to it.
"""

import asyncio
import hashlib
import heapq
import itertools
import random
from functools import partial
from types import SimpleNamespace

from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.planning.policy import Policy
from shoal.engine.rules import TICK_S as ENGINE_TICK_S
from shoal.ledger.balances import Balances
from shoal.model.experts.expert import compute
from shoal.model.experts.work import HEADER, PROOFS
from shoal.wire import frames, messages
from shoal.wire.cluster_map import Cell
from shoal.wire.credentials import Credentials
from shoal.wire.market_messages import Grant, Grants
from shoal.worker.line import Line
from shoal.worker.receipts import Receipts
from tests.engine.hosting import make_engine, step
from tests.promises.station import RULES, SECRET, Station, read_keys
from tests.promises.toys import EVERY_SLICE, LAYERS, SLICES, Reply, toy, weights
from tests.promises.wires import FAR_S, NEAR_S, TICK_S, Actor, Wire
from tests.store.fakes import MemoryStore, direct


class Device(Actor):
    """The host of a real worker's lines and receipts. It heartbeats, redials and claims once a second."""

    def __init__(self, rig, name, slots, delay_s, chatter=None):
        super().__init__(rig)
        self.name, self.slots, self.delay_s, self.chatter = name, slots, delay_s, chatter
        self.credentials = Credentials(hashlib.sha256(name.encode()).hexdigest())
        self.id = self.credentials.id
        self.slice_cache = SimpleNamespace(slices={held: EVERY_SLICE[held] for _, held in slots})
        self.receipts, self.wires, self.claims = Receipts(), {}, True
        self.lie = None  # From the work and its right sums and proofs, to those that are told.
        self.withholds, self.withheld = lambda wants: False, []
        self.right_pieces = self.lies_told = 0
        self.sent, self.works = [], []
        self.told, self._is_called = {}, False

    @property
    def wire(self):
        return next(iter(self.wires.values()))

    def receive(self, wire, frame):
        self._is_called = True
        wire.listener.on_frame(frame)
        self._is_called = False

    def claim_of(self, receipt, claim_id=10**6):
        return receipt.claim(claim_id, *self.told[id(receipt.work)])

    @property
    def earned_pieces(self):
        return self.right_pieces - self.receipts.probe_pieces

    def compute(self, slices, work, done):
        if not self._is_called:  # A claim tells what the result told.
            done(*self.told.get(id(work)) or compute(slices, work))
            return
        _, pieces, _, wants = HEADER.unpack_from(work)
        self.works.append(work)
        right = compute(slices, work)
        sums, proofs = self.lie(work, *right) if self.lie else right
        told = sums, proofs if wants & PROOFS else right[1]
        self.right_pieces += pieces * (told == right)
        self.lies_told += told != right
        self.told[id(work)] = told  # Equal works may be told differently. `works` keeps each alive.
        done(*told)

    def intercept(self, wire, frame):
        self.sent.append(frame)
        if frame[0] == frames.RESULT and self.withholds(wire.wants(frame)):
            self.withheld.append((wire, frame))
            return True
        return False

    def let_go(self):
        withheld, self.withheld, self.withholds = self.withheld, [], lambda wants: False
        for wire, frame in withheld:
            wire.post(frame)

    def beat(self):
        for name, station in self.rig.stations.items():
            if station.alive and (name not in self.wires or self.wires[name].listener.closed.is_set()):
                self._dial(station)
        lines = [wire.listener for wire in self.wires.values() if wire.listener.takes_claims]
        if lines and self.claims and self.receipts.unclaimed:
            self.rig.rng.choice(lines).claim(min(len(self.receipts.unclaimed), 500))
        for wire in self.wires.values():
            wire.listener.heartbeat()

    def _dial(self, station):
        line = Line(self, self.receipts, lambda assignment: None)
        wire = self.wires[station.name] = Wire(station, self, line)
        holdings = messages.Holdings(list(self.slice_cache.slices))
        hello = self.credentials.hello(1 << 30, holdings, row_by_row=self.rig.row_by_row)
        line.open(wire, hello, partial(self.credentials.sign, station.name))
        self.rig.after(4 * self.delay_s, self.rig.grant, self)


class Rig:
    """Every dispatcher serves every layer. The rig itself plays the market."""

    network = None  # Of all devices. Otherwise each has its own.
    row_by_row = False  # Whether they offer it. `works` and `lie` then get one row at a time.

    def __init__(
        self, dispatchers=1, policy=Policy, seed=0, models=None, drafter=None, rules=RULES, **engine
    ):
        random.seed(seed)
        self.rules, self.after_tick = rules, lambda station: None
        self.now, self.rng, self.policy, self.store = 100.0, random.Random(seed), policy, MemoryStore()
        self.models, self.epoch, self.devices, self.replies = models or [toy()], 1, [], []
        self.ticket_secrets, self.past_secrets = [SECRET], []
        self.make_keyring = partial(Keyring, SECRET, read_keys)
        self._events, self._serial = [], itertools.count()
        self.names = tuple(f"d{number}" for number in range(dispatchers))
        self.cells = [Cell(layer, self.names) for layer in range(LAYERS)]
        self.engine = make_engine(self.models, drafter=drafter, **engine)
        self.tell_engine()
        self.stations = {name: Station(self, name) for name in self.names}
        Actor(self).every(TICK_S, self.step_engine)
        Actor(self).every(ENGINE_TICK_S, lambda: self.engine.tick(self.now))

    @property
    def station(self):
        return self.stations["d0"]

    @property
    def rollbacks(self):
        return self.engine.metrics()["rollbacks_total"]

    def tell_engine(self):
        self.engine.follow({model.version for model in self.models}, self.cells, 1, self.now)

    def step_engine(self):
        step(self.engine, self.now)

    def after(self, delay_s, action, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._serial), action, arguments))

    def run(self, seconds, until=lambda: False):
        end = self.now + seconds
        while self._events[0][0] <= end and not until():
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)
        if not until():
            self.now = end

    def run_until(self, holds):
        self.run(120, holds)
        assert holds()

    def device(self, slices=range(SLICES), delay_s=NEAR_S, model=None, chatter=None):
        """A holder of these slices of every layer. Where a layer has more, they are dealt out in turn."""
        model = model or toy()
        weights(model)
        slots = [
            (layer, info.hash)
            for layer, infos in enumerate(model.manifest.slices)
            for at in slices
            for info in infos[at::SLICES]
        ]
        device = Device(self, f"device {len(self.devices)}", slots, delay_s, chatter)
        self.devices.append(device)
        device.beat()
        device.every(1.0, device.beat)
        return device

    def phones(self, copies=1, model=None):
        return [self.device([at], FAR_S, model) for _ in range(copies) for at in range(SLICES)]

    def warm_up(self):
        """Until the devices are leased, proven and measured."""
        self.run(4)

    def grant(self, device):
        grants = Grants(next(self._serial), [Grant(device.id, device.slots)])
        for station in self.stations.values():
            station.act(station.tell, station.market, grants)

    def restart(self, name):
        self.stations[name].crash()
        self.stations[name] = Station(self, name)

    def chat(self, *arguments, **options):
        reply = Reply(*arguments, clock=lambda: self.now, **options)
        reply.began_at = self.now
        self.replies.append(reply.start_on(self.engine, self.now))
        return self.replies[-1]

    def finish(self, *replies):
        self.run_until(lambda: all(reply.done for reply in replies))
        for reply in replies:
            reply.assert_exact()

    def balances(self):
        ledger = asyncio.run(Balances(self.store).page())
        return {device.name: ledger.get(device.id, 0) for device in self.devices}

    def assert_acknowledged_is_durable(self):
        balances = self.balances()
        assert all(device.receipts.credited_pieces <= balances[device.name] for device in self.devices)

    def settle(self):
        """Every device says goodbye. The ledger must then hold each right piece once, and no wrong one."""
        for station in self.stations.values():
            station.store.network = direct
        for device in self.devices:
            device.let_go()
            device.claims = True
        self.run(2)
        for device in self.devices:
            for wire in device.wires.values():
                wire.listener.say(messages.Goodbye())
        self.run(1)
        self.run_until(lambda: not any(device.receipts.count for device in self.devices))
        right = {device.name: device.earned_pieces for device in self.devices}
        assert self.balances() == right
        assert {device.name: device.receipts.credited_pieces for device in self.devices} == right
