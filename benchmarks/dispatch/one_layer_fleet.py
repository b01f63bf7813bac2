"""One layer's devices around a real dispatcher, in virtual time. `one_layer.py` puts chats on them."""

import heapq
import itertools
import time
from collections import Counter
from math import inf

from shoal.dispatch.devices.handshake import Venue
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.duties import Duties
from shoal.dispatch.judging.keyring import Keyring
from shoal.lab.fleet.charges import Charges
from shoal.lab.fleet.roster import deal, draw_roster
from shoal.lab.fleet.scale import Scale
from shoal.lab.fleet.timeline import Timeline
from shoal.lab.scenario import Slow
from shoal.ledger.writer import CreditWriter
from shoal.market.catalogue import Offering
from shoal.market.market import Market
from shoal.model.experts.compact import compact
from shoal.model.experts.expert import Slice, compute
from shoal.model.experts.proof import Checker
from shoal.model.experts.work import HEADER, PROOFS, split_work
from shoal.wire import frames, messages
from shoal.wire.cluster_map import Cell, ClusterMap
from shoal.wire.credentials import Credentials
from shoal.wire.market_messages import Grant, Grants, Lead

SECRET = bytes(32)
LOOP_LATENESS_S = 0.0005  # The mean of what busy event loops add to a result.
TIMER_S = 0.001
LEAST_HOLDERS = 3
DOWNLOAD_S = 2.0  # For all of a device's slices.


class World:
    """The clock, the dispatcher with its timer, and the market's link."""

    def __init__(self, scenario, model, rules, make_policy, cpu_clock=float):
        self.market, self.downloads, self._serials = None, 0, itertools.count(1)
        self.scale = Scale(scenario, max(info.size_bytes for info in model.manifest.slices[0]))
        self.now, self.rng, self.charges = 0.0, scenario.stream("one layer"), Charges(scenario.model)
        self.counts, self.cpu_s = Counter(), 0.0
        self.slices = {info.hash: Slice.load(model.path(info.hash)) for info in model.manifest.slices[0]}
        self._events, self._order, self._tick_at = [], itertools.count(), inf
        checker = Checker(SECRET, scenario.model.hidden, scenario.model.intermediate)
        keyring = Keyring(SECRET, lambda held: checker.make_keys(self.slices[held]))
        parts = CreditWriter(None), keyring, [SECRET], Venue("", SECRET)
        self.dispatcher = Dispatcher(*parts, 30, rules, make_policy, cpu_clock)
        cluster = ClusterMap(1, 1, "", [], [], [], [Cell(0, ("d",))], [model.version], model.version)
        self.dispatcher.follow(Duties("d", cluster, lambda _: model.manifest), 0.0)
        self.tell(self, Lead(1))

    def open_market(self, model):
        self.market = Market()
        self.market.origin_bytes_per_s = 1e18
        self.market.follow(Offering([0], {model.version: model.manifest.slices[:1]}, model.version), 0.0)

    def send(self, report):
        if self.market:
            self.market.report("d", report, self.now)
            grants = self.market.clear(self.now).get("d", [])
            self.at(self.now, self.tell, self, Grants(next(self._serials), grants))

    def at(self, due, action, *arguments):
        heapq.heappush(self._events, (due, next(self._order), action, arguments))

    def run(self, until):
        while self._events[0][0] < until:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)

    def timed(self, action, *arguments):
        started = time.perf_counter()
        action(*arguments, self.now)
        self.cpu_s += time.perf_counter() - started

    def tell(self, link, message):
        self.timed(self.dispatcher.on_message, link, message)
        self._set_timer(0.0)

    def _set_timer(self, least_s):
        due_at = max(self.dispatcher.due_at, self.now + least_s)
        if due_at < self._tick_at:
            self._tick_at = due_at
            self.at(due_at, self._tick)

    def _tick(self):
        if self.now == self._tick_at:
            self.timed(self._turn)
            self._tick_at = inf
            self._set_timer(TIMER_S)

    def _turn(self, now):
        self.dispatcher.tick(now)
        while self.dispatcher.work(now):
            pass


class Emulated:
    row_by_row = True

    def __init__(self, world, profile, hashes):
        self.world, self.profile = world, profile
        self.silent_until = 0.0
        self.timeline = Timeline(profile, world.rng)
        self._slices, self._credentials = tuple(map(world.slices.get, hashes)), Credentials(profile.secret)
        self.cached, self._wanted, self._loading = hashes, hashes, None
        self._session = world.dispatcher.connect(self, profile.network, world.now)
        budget_bytes = world.scale.budget_bytes(profile.group.budget_gb)
        self._say(
            self._credentials.hello(budget_bytes, messages.Holdings(self.cached), row_by_row=self.row_by_row)
        )
        if not world.market:
            grant = Grant(self._credentials.id, [(0, held) for held in hashes])
            world.at(2.0, world.tell, world, Grants(1, [grant]))
        world.at(world.rng.uniform(2, 5), self._heartbeat)

    def send(self, frame):
        self.world.at(max(self.world.now, self.silent_until), self._receive, frame)

    def _heartbeat(self):
        self._say(messages.Heartbeat())
        self.world.at(max(self.world.now + 4.5, self.silent_until), self._heartbeat)

    def _say(self, message):
        self.world.at(self.timeline.say(self.world.now, 50), self._deliver, messages.encode(message))

    def _deliver(self, frame):
        if self.world.now < self.silent_until:
            self.world.at(self.silent_until, self._deliver, frame)
        else:
            self.world.timed(self._session.on_frame, frame)

    def _receive(self, frame):
        if frame[0] == frames.CALL:
            self._answer(frame)
        elif isinstance(message := messages.decode_to_device(frame), messages.Ping):
            self._say(messages.Pong(message.nonce))
        elif isinstance(message, messages.Challenge):
            self._say(self._credentials.sign("", message))
        elif isinstance(message, messages.Assignment) and self.world.market:
            self._wanted = [offer.hash for offer in message.slices]
            if not self._loading:
                self._download()

    def _download(self):
        """Keeps the slice that has arrived, and begins the next."""
        if self._loading:
            self.world.downloads += 1
            self._slices = tuple({*self._slices, self.world.slices[self._loading]})
        self.cached = [held for held in self._wanted if held in self.cached or held == self._loading]
        self._loading = next((held for held in self._wanted if held not in self.cached), None)
        self._say(messages.Holdings(self.cached, self._loading))
        if self._loading:
            self.world.at(self.world.now + DOWNLOAD_S / len(self._wanted), self._download)

    def _answer(self, frame):
        world, charges, group = self.world, self.world.charges, self.profile.group
        call, flags, ticket, _, work = frames.unpack_call(frame)
        rows, pieces, _, wants = HEADER.unpack_from(work)
        sums, proofs = compute(self._slices, work)
        call_bytes = charges.call_bytes(len(frame), rows)
        self.timeline.receive(world.now, call_bytes)
        size_bytes, proving_s = charges.result_bytes(rows, pieces, wants, sums, proofs), 0.0
        if nonce := frames.nonce_of(frame):
            size_bytes, proving_s = charges.compact_bytes(work, proofs), charges.proving_s(pieces)
            proofs = compact(self._slices, work, proofs, nonce + ticket)
        if flags & frames.ROW_BY_ROW:  # The result is delivered whole, as a carrier would join it.
            *early, last = (HEADER.unpack_from(each)[1] for each in split_work(work, self._slices[0].hidden))
            for its_pieces in early:
                self.timeline.compute_and_send(its_pieces, size_bytes / rows)
            due = self.timeline.answer(last, size_bytes / rows)
        else:
            due = self.timeline.answer(charges.expert_times(work, rows, pieces), size_bytes, proving_s)
        result = frames.pack_result(call, sums, proofs if wants & PROOFS else b"")
        world.at(due + world.rng.expovariate(1 / LOOP_LATENESS_S), self._deliver, result)
        counts = world.counts
        counts["calls"] += 1
        counts["pieces"] += pieces
        counts["hedged"] += pieces * (flags & frames.HEDGE)
        counts["bytes"] += size_bytes
        counts["call bytes"] += call_bytes
        counts[group.name, wants] += size_bytes


def gather_devices(world, scenario, demand):
    """Without a market, each device takes the slices with the fewest holders of its size for their demand."""
    shape, hashes, devices = scenario.model, list(world.slices), []
    holders = {group.name: Counter() for group in scenario.devices}
    profiles = deal(draw_roster(scenario), shape.layers // 2, shape.layers)
    for profile in world.rng.sample(profiles, len(profiles)):
        held = holders[profile.group.name]
        need = [(held[at] >= LEAST_HOLDERS, (held[at] + 0.5) / demand[at], at) for at in range(len(hashes))]
        taken = [
            at for *_, at in sorted(need)[: int(profile.group.budget_gb * 1e9 // shape.full_slice_bytes)]
        ]
        held.update(taken)
        devices.append(Emulated(world, profile, [] if world.market else [hashes[at] for at in sorted(taken)]))
    return devices


def inflict(world, devices, event, for_s):
    """Any fault but slowness is played as silence."""
    candidates = [each for each in devices if event.covers(each.profile.group, each.profile.network)]
    for device in world.rng.sample(candidates, round(event.share * len(candidates))):
        if isinstance(event, Slow):
            device.timeline.slowness = event.factor
            world.at(world.now + for_s, setattr, device.timeline, "slowness", 1.0)
        else:
            device.silent_until = world.now + for_s
