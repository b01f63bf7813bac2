"""The rig's dispatchers."""

import contextlib
from functools import cache

from shoal.dispatch.catalog import Catalog
from shoal.dispatch.dispatcher import Dispatcher
from shoal.dispatch.handshake import Venue
from shoal.dispatch.jobs import Client
from shoal.dispatch.keyring import Keyring
from shoal.dispatch.planner import Planner
from shoal.engine.routes import Peer
from shoal.ledger.writer import CreditWriter
from shoal.model.experts.proof import Checker
from shoal.store.base import StoreAway
from shoal.wire.cluster_map import ClusterMap, Coordinator, Process
from shoal.wire.row_messages import Health, Mixed, Rows, Verdict
from tests.promises.toys import toy, weights
from tests.promises.wires import LEASE_S, NEAR_S, TICK_S, Actor

SECRET = bytes(range(32))


class WholeProofs(Planner):
    def is_worth_splitting(self):
        return False


class SplitProofs(Planner):
    def is_worth_splitting(self):
        return True


class Crowded(SplitProofs):
    crowded_rows_per_s = -1


@cache
def _keys(slice_hash):
    held = (weights(toy()) | weights(toy(1))).get(slice_hash)
    return held and Checker(SECRET, held.hidden, held.intermediate).make_keys(held)


class Station(Actor):
    """A dispatcher's process, with its link to the engine."""

    def __init__(self, rig, name):
        super().__init__(rig)
        self.name, self.wires, self.answers, self.store = name, [], 0, rig.store.client()
        self.withholds, self.withheld = lambda message: False, []
        writer = CreditWriter(self.store, lambda: rig.now)
        self.dispatcher = Dispatcher(
            writer, Keyring(SECRET, _keys), [SECRET], Venue(name, SECRET), LEASE_S, rig.planner
        )
        self.follow(rig.models)
        self.dispatcher.reports.follow(rig, rig.epoch)
        self.commit()
        self.attach()
        self.every(TICK_S, self._tick)
        self.every(0.2, self._review)
        self.every(1.0, self.commit)

    def follow(self, models):
        manifests = {model.version: model.manifest for model in models}
        processes = [Process(name, "c", "", 0, name) for name in self.rig.names]
        coordinators = [Coordinator("c", "", "origin")]
        cluster = ClusterMap(1, 1, "c", coordinators, [], processes, self.rig.cells, list(manifests), None)
        self.dispatcher.follow(Catalog(self.name, cluster, manifests.get))

    def commit(self):
        with contextlib.suppress(StopIteration, StoreAway):
            self.dispatcher.credit.commit().send(None)

    def attach(self):
        rig = self.rig

        def to_engine(message):
            self.answers += isinstance(message, Mixed)
            if self.withholds(message):
                self.withheld.append(message)
            else:
                rig.after(NEAR_S, self.deliver, message, peer)

        client = self.client = Client(to_engine, to_engine)
        peer = self.peer = Peer(lambda message: rig.after(NEAR_S, self.act, self._take, client, message))
        self.dispatcher.clients.add(client)
        rig.engine.routes.peers[self.name] = peer
        rig.engine.routes.changed()

    def detach(self):
        """The engine gives its link up, as it does when the dispatcher is silent."""
        engine = self.rig.engine
        if engine.routes.peers.get(self.name) is self.peer:
            del engine.routes.peers[self.name]
            engine.routes.changed()
            engine.scheduler.experts.on_lost(self.peer)
            self.act(self.dispatcher.drop_client, self.client)

    def crash(self):
        self.alive = False
        self.detach()
        for wire in self.wires:
            wire.close()

    def deliver(self, message, peer):
        engine, now = self.rig.engine, self.rig.now
        if engine.routes.peers.get(self.name) is not peer:
            return
        if isinstance(message, Mixed):
            engine.scheduler.experts.on_mixed(peer, message, now)
        elif isinstance(message, Verdict):
            engine.scheduler.experts.on_verdict(peer, message, now)
        elif isinstance(message, Health):
            engine.routes.update(peer, message.cells)
        else:
            engine.scheduler.experts.on_stuck(peer, message)
        self.rig.step_engine()

    def pieces(self, fate):
        return self.dispatcher.gatherer.pieces[fate]

    def barred_s(self, device):
        return self.dispatcher.roster.bars.left_s(device.id, self.rig.now)

    def _take(self, client, message):
        if client not in self.dispatcher.clients:
            return
        if isinstance(message, Rows):
            self.dispatcher.router.submit(client, message, self.rig.now)
        elif job := client.jobs.get(message.job):
            job.close()

    def _tick(self):
        self.dispatcher.router.tick(self.rig.now, self.rig.now)
        self.dispatcher.router.serve_backlogs(self.rig.now)

    def _review(self):
        self.dispatcher.visit_some(0.2, self.rig.now)
        self.dispatcher.router.review(self.rig.now)
        self.client.send(self.dispatcher.health(self.rig.now))
