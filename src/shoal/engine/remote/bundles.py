"""The engine's bundles at dispatchers. Each is answered once, whichever dispatchers come and go.

A bundle is one pass at one layer. It may be answered before its check, and then stays open until a verdict
comes. If its dispatcher is lost first, another computes it again with the check, and the two are compared.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import Protocol

import msgspec

from shoal.engine.chat import Chat, Pass
from shoal.engine.remote.routes import Peer, Route, Routes
from shoal.engine.rules import LEAST_SAMPLES, QUICKEST_FADES
from shoal.wire.row_messages import (
    Drop,
    Echo,
    ExpertOutput,
    FromDispatcher,
    Keep,
    Priority,
    Rows,
    Stuck,
    Verdict,
)

REPLY, PROMPT = Priority.REPLY, Priority.PROMPT


class Outcomes(Protocol):
    def on_checked(self, pass_: Pass, now: float) -> None: ...

    def on_wrong(self, pass_: Pass, now: float) -> None: ...


class SentBundle(msgspec.Struct, gc=False):
    id: int
    pass_: Pass
    layer: int
    rows: bytes
    sent_at: float
    peers: tuple[Peer, ...] = ()  # Those that work on it. Mostly a peer's own tuple, which is never cold.
    cell: int = 0
    unchecked: bytes | None = None  # The answer that the engine has gone ahead with.
    source: Peer | None = None  # Whose verdict on that answer counts.


class Bundles:
    def __init__(self, routes: Routes, outcomes: Outcomes, on_ready: Callable[[Pass], None]) -> None:
        # Of replies' bundles: how many were answered, their time until then, and from then to the next.
        self.reply_bundles, self.away_s, self.inside_s = 0, 0.0, 0.0
        self.layer_s: dict[int, float] = defaultdict(float)  # What the last few dozen have taken.
        self._layer_bundles = Counter[int]()
        self.quickest_s = math.inf  # Of those, at any layer.
        self._routes, self._outcomes, self._on_ready = routes, outcomes, on_ready
        self._bundles: dict[int, SentBundle] = {}
        self._stuck: set[int] = set()
        self._missing: dict[int, dict[Peer, str]] = {}  # By bundle, the slice that each dispatcher lacks.
        self._issued = 0

    def ask(self, pass_: Pass, layer: int, rows: bytes, now: float) -> None:
        self._issued = bundle_id = self._issued + 1
        bundle = self._bundles[bundle_id] = SentBundle(bundle_id, pass_, layer, rows, now)
        pass_.bundles.add(bundle_id)
        if layer and pass_.is_reply:
            self.inside_s += now - pass_.answered_at
        if route := self._routes.sole.get(layer):
            self._send(bundle, route, True, now)
        else:
            self._route(bundle)

    def take(self, peer: Peer, messages: Iterable[FromDispatcher], now: float) -> None:
        """A dispatcher's frame. Every row comes through here twice, so its usual way has few calls."""
        bundles, peer.was_heard = self._bundles, True
        for message in messages:
            if type(message) is ExpertOutput:
                if (bundle := bundles.get(message.bundle)) is None:
                    continue
                if bundle.unchecked is not None:
                    if message.checked:
                        self._judge(bundle, peer, message.totals == bundle.unchecked, now)
                    continue
                # A bundle that went to a second dispatcher took so long because of the first.
                timed = bundle.peers[0] if len(bundle.peers) > 1 else peer
                if message.checked:
                    self._close(bundle, peer)
                else:
                    bundle.unchecked, bundle.source = message.totals, peer
                    if len(bundle.peers) > 1:
                        self._leave_to(bundle, peer)
                pass_ = bundle.pass_
                pass_.totals = message.totals
                if pass_.previous is None or pass_.previous.layer > pass_.layer:
                    self._on_ready(pass_)
                if pass_.is_reply and bundle.layer < pass_.version.layers:
                    took_s, pass_.answered_at = now - bundle.sent_at, now
                    self.reply_bundles += 1
                    self.away_s += took_s
                    timed.took_s[bundle.cell].append(took_s)
                    count = min(self._layer_bundles[bundle.layer] + 1, LEAST_SAMPLES)
                    self._layer_bundles[bundle.layer] = count
                    self.layer_s[bundle.layer] += (took_s - self.layer_s[bundle.layer]) / count
                    self.quickest_s *= QUICKEST_FADES
                    if took_s < self.quickest_s:
                        self.quickest_s = took_s
            elif type(message) is Verdict:
                if (bundle := bundles.get(message.bundle)) and bundle.source is peer:
                    self._judge(bundle, peer, message.right, now)
            elif type(message) is Stuck:
                self._on_stuck(peer, message)
            elif type(message) is Echo:
                peer.lag.on_echo(now - message.sent_at)
            else:
                self._routes.update(peer, message, now)  # type: ignore[arg-type]

    def cancel(self, pass_: Pass) -> None:
        for bundle_id in list(pass_.bundles):
            self._close(self._bundles[bundle_id], None)

    def keep(self, pass_: Pass, rejected: int) -> None:
        """So many rows after the pass's end were wrong drafts, so no verdict need wait for their proofs."""
        for bundle_id in pass_.bundles:
            bundle = self._bundles[bundle_id]
            if bundle.source:
                is_last = bundle.layer + 1 == pass_.version.layers and not pass_.version.trunk.multi_token
                rows = pass_.scored - rejected if is_last else pass_.end - pass_.start
                bundle.source.held.append(Keep(bundle_id, rows))

    def _on_stuck(self, peer: Peer, stuck: Stuck) -> None:
        bundle = self._bundles.get(stuck.bundle)
        if bundle is None or peer not in bundle.peers:
            return
        self._stuck.add(bundle.id)
        if stuck.dropped:
            peer.send(Drop(bundle.id))  # It may have been sent the bundle anew since it said so.
            self._leave(bundle, peer)
        else:
            self._missing.setdefault(bundle.id, {})[peer] = stuck.slice_name

    def missing_slices(self) -> dict[Chat, str]:
        """What chats wait for. A bundle does not while one of its dispatchers may only be slow."""
        waiting: dict[Chat, str] = {}
        for bundle_id, names in self._missing.items():
            bundle = self._bundles[bundle_id]
            if bundle.layer == bundle.pass_.version.layers:  # Only a draft does.
                continue
            named = [names[peer] for peer in bundle.peers if names.get(peer)]
            if named and all(names.get(peer) for peer in bundle.peers if peer.may_serve(bundle.layer)):
                waiting.setdefault(bundle.pass_.chat, named[0])
        return waiting

    def on_lost(self, peer: Peer) -> None:
        for bundle in self._bundles.values():
            if peer in bundle.peers:
                self._leave(bundle, peer)
                if bundle.peers:
                    self._stuck.add(bundle.id)
                else:
                    self._route(bundle)

    def on_quiet(self, peer: Peer) -> None:
        """Hedges its bundles to the standby, well before its link would be given up."""
        for bundle in self._bundles.values():
            if peer in bundle.peers:
                self._route(bundle)

    def offer_stuck(self) -> None:
        """A bundle that is stuck goes to every dispatcher of its layer, since any may have the holder."""
        for bundle_id in self._stuck:
            bundle = self._bundles[bundle_id]
            peer, cell = self._routes.best(bundle.layer) or (None, bundle.cell)
            if peer and peer in bundle.peers and cell != bundle.cell and not peer.strength(bundle.cell):
                # A dispatcher has a bundle in one cell only, and another of its cells is the covered one.
                peer.send(Drop(bundle.id))
                self._leave(bundle, peer)
                self._send(bundle, (peer, cell), False)
            for route in self._routes.every(bundle.layer):
                if route[0] not in bundle.peers:
                    self._send(bundle, route, False)

    def _route(self, bundle: SentBundle) -> None:
        route = self._routes.best(bundle.layer)
        if route and route[0] not in bundle.peers:
            self._send(bundle, route, bundle.unchecked is None)
            if not route[0].is_quiet:
                return
        self._stuck.add(bundle.id)

    def _send(self, bundle: SentBundle, route: Route, may_run_ahead: bool, sent_at: float = 0.0) -> None:
        peer, bundle.cell = route
        bundle.peers += peer.alone
        peer.idle_rounds = 0
        pass_, version = bundle.pass_, bundle.pass_.version.id
        is_urgent = pass_.is_reply or pass_.is_owed or pass_.chat.is_quick
        priority = (
            REPLY if is_urgent else PROMPT
        )  # Also when it is sent again, since tokens wait for its check.
        rows = Rows(bundle.id, version, bundle.cell, priority, may_run_ahead, bundle.rows, 0, sent_at)
        if not is_urgent:
            rows.prompt_tokens, rows.is_batch = pass_.chat.rank_tokens, pass_.chat.request.is_batch
        peer.send(rows)
        if peer.held:
            peer.send_held()

    def _leave_to(self, bundle: SentBundle, answerer: Peer) -> None:
        """Another's verdict would be on its own answer."""
        for peer in bundle.peers:
            if peer is not answerer:
                peer.send(Drop(bundle.id))
        bundle.peers = answerer.alone
        if answerer.is_quiet:
            self._stuck.add(bundle.id)

    def _leave(self, bundle: SentBundle, peer: Peer) -> None:
        bundle.peers = tuple(other for other in bundle.peers if other is not peer)
        self._missing.get(bundle.id, {}).pop(peer, None)
        if bundle.source is peer:
            bundle.source = None

    def _judge(self, bundle: SentBundle, peer: Peer, right: bool, now: float) -> None:
        self._close(bundle, peer)
        if not right:
            self._outcomes.on_wrong(bundle.pass_, now)
        elif not bundle.pass_.bundles:
            self._outcomes.on_checked(bundle.pass_, now)

    def _close(self, bundle: SentBundle, answerer: Peer | None) -> None:
        del self._bundles[bundle.id]
        self._stuck.discard(bundle.id)
        self._missing.pop(bundle.id, None)
        bundle.pass_.bundles.remove(bundle.id)
        for peer in bundle.peers:
            if peer is not answerer:
                peer.held.append(Drop(bundle.id))
