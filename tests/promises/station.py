"""The rig's dispatchers."""

import contextlib
from functools import cache

from shoal.dispatch.devices.handshake import Venue
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.duties import Duties
from shoal.dispatch.rules import Rules
from shoal.ledger.writer import CreditWriter
from shoal.model.experts.proof import Checker
from shoal.store.base import StoreAway
from shoal.wire.cluster_map import ClusterMap, Coordinator, Process
from shoal.wire.market_messages import Lead
from shoal.wire.row_messages import ExpertOutput
from tests.engine.hosting import Link
from tests.promises.toys import EVERY_SLICE, weights
from tests.promises.wires import LEASE_S, NEAR_S, TICK_S, Actor
from tests.promises.witness import Witness

SECRET = bytes(range(32))
RULES = Rules(tick_s=TICK_S, least_slack_s=TICK_S)
PARTS_A_TURN = 3  # Few, so that frames and faults come between the parts of a step.


@cache
def _keys_of(held):
    return Checker(SECRET, held.hidden, held.intermediate).make_keys(held)


def read_keys(slice_hash):
    return _keys_of(EVERY_SLICE[slice_hash]) if slice_hash in EVERY_SLICE else None


class Station(Actor):
    """A dispatcher's process, with its link to the engine."""

    cpu_share = 0.0

    def __init__(self, rig, name):
        super().__init__(rig)
        self.name, self.wires, self.answers, self.store = name, [], 0, rig.store.client()
        self.withholds, self.withheld = lambda message: False, []
        self.hidden_of = {}  # By version.
        self.witness = Witness(self.hidden_of.get)
        self.writer = CreditWriter(self.store, lambda: rig.now)
        self.dispatcher = Dispatcher(
            self.writer,
            rig.make_keyring(),
            rig.ticket_secrets,
            Venue(name, SECRET),
            LEASE_S,
            rig.rules,
            rig.policy,
            lambda: self.cpu_share * rig.now,
            rig.past_secrets,
        )
        self.follow(rig.models)
        self.reports = []
        self.market = Link(self.reports.append)
        self.tell(self.market, Lead(rig.epoch))
        self.commit()
        self.attach()
        self.every(TICK_S, self._tick)
        self.every(1.0, self.commit)

    @property
    def bundles(self):
        """Those that it still works on."""
        return self.dispatcher.metrics()["jobs"]

    def follow(self, models, serving=None):
        for model in models:
            weights(model)
            self.hidden_of[model.version] = model.manifest.architecture.hidden
        manifests = {model.version: model.manifest for model in models}
        processes = [Process(name, "c", "", 0, name) for name in self.rig.names]
        coordinators = [Coordinator("c", "", "origin")]
        cluster = ClusterMap(1, 1, "c", coordinators, [], processes, self.rig.cells, list(manifests), serving)
        self.dispatcher.follow(Duties(self.name, cluster, manifests.get), self.rig.now)

    def commit(self):
        with contextlib.suppress(StopIteration, StoreAway):
            self.dispatcher.commit().send(None)

    def attach(self):
        rig = self.rig

        def to_engine(message):
            self.answers += isinstance(message, ExpertOutput)
            self.witness.on_answer(link, message)
            if self.withholds(message):
                self.withheld.append(message)
            else:
                rig.after(NEAR_S, self.deliver, message, peer)

        link = self.link = Link(to_engine)
        peer = self.peer = Link(lambda message: rig.after(NEAR_S, self.act, self._take, link, message))
        rig.engine.on_dispatcher(self.name, peer)

    def detach(self):
        """The engine gives its link up, as it does when the dispatcher is silent."""
        if self.peer:
            self.rig.engine.on_close(self.peer, self.rig.now)
            self.peer = None
            self.act(self._drop, self.link)

    def crash(self):
        self.alive = False
        self.detach()
        for wire in self.wires:
            wire.close()

    def deliver(self, message, peer):
        if peer is self.peer:
            self.rig.engine.handle(peer, message, self.rig.now)
            self.rig.step_engine()

    def pieces(self, fate):
        return self.dispatcher.metrics()[f"pieces_{fate}_total"]

    def pieces_by_fate(self):
        return {fate: self.pieces(fate) for fate in ("used", "late", "stale", "wrong")}

    def barred_s(self, device):
        return self.dispatcher.barred_s(device.id, self.rig.now)

    def tell(self, link, message):
        self.witness.on_request(link, message)
        self.dispatcher.on_message(link, message, self.rig.now)
        if self.dispatcher.due_at <= self.rig.now:
            self.rig.after(0, self.act, self._tick)

    def _take(self, link, message):
        if not link.closed:
            self.tell(link, message)

    def _drop(self, link):
        link.close()
        self.dispatcher.on_link_closed(link)

    def _tick(self):
        if self.dispatcher.due_at <= self.rig.now:
            self.dispatcher.tick(self.rig.now)
            if all(self.dispatcher.work(self.rig.now) for _ in range(PARTS_A_TURN)):
                self.rig.after(TICK_S / 10, self.act, self._tick)
            self.rig.after_tick(self)
