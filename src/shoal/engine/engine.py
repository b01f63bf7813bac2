"""The one way into an engine's logic, which does no I/O and takes the time as an argument.

Its host passes in links, messages and ticks. Then it schedules a batch, runs it anywhere, and updates the
engine with it, as plan/scheduler.py tells. A narrow trunk runs on the loop, or in one thread for replies and
one for prompts. A wide one runs in the trunk's process.

It runs ahead on unchecked sums. A lie and a rejected draft both truncate a chat's token buffer, and only what
is checked is released, shared or mirrored. A silent dispatcher's bundles go to the standby too.
"""

import math
import secrets
from collections.abc import Callable
from functools import partial
from typing import Any, cast

from shoal.engine.drafter import Drafter
from shoal.engine.kv.mirror import FirstCopy, Holds, NextCopy
from shoal.engine.link import Link
from shoal.engine.plan.chats import Chats
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.remote.routes import Peer, Routes
from shoal.engine.rules import SIBLINGS_REPORT_S, TICK_S, Rules
from shoal.engine.version import Version
from shoal.engine.watchers import Watchers
from shoal.wire.chat_messages import (
    Changes,
    FindPrefixes,
    GossipMessage,
    Load,
    Mirror,
    Start,
    Stop,
    ToEngine,
    Watch,
)
from shoal.wire.cluster_map import Cell
from shoal.wire.row_messages import Attach, FromDispatcher

Incoming = ToEngine | FromDispatcher | FirstCopy | NextCopy | Holds | Load | Changes


class Engine:
    def __init__(
        self,
        kv_bytes: int,
        rules: Rules,
        drafter: Drafter | None = None,
        wake: Callable[[], None] = lambda: None,
    ) -> None:
        """`wake` is called when there is something to plan that no call has caused."""
        self._rules = rules
        self._routes = Routes()
        self._chats = chats = Chats(kv_bytes, rules, self._routes, drafter, wake)
        self.starvation = chats.pace.starvation
        scheduler = chats.scheduler
        self._budget, self._bundles = scheduler.budget, scheduler.bundles
        self._peers: dict[Link, Peer] = {}
        self._watchers = Watchers()
        self._others: dict[Link, Load] = {}  # The other engines' last reports.
        self._gauge = FleetUnits()
        self.is_trunk_silent = False  # Its host says so. Then it lacks every layer.
        self._ticks, self._life = 0, secrets.randbits(62)
        self._reviewed_at: float | None = None
        self._busy = self._stranded_s = 0.0
        self.schedule, self.update = scheduler.schedule, scheduler.update
        self.ready, self.prefill_due_at = scheduler.ready, scheduler.prefill_due_at
        self._sample_more = scheduler.passes.sample_more
        self._handlers: dict[type, Callable[[Link, Any, float], None]] = {
            Start: self._chats.start,
            Stop: chats.stop,
            Mirror: chats.set_mirror,
            FindPrefixes: lambda link, question, now: link.send(chats.pages.prefixes.answer(question)),
            FirstCopy: chats.take_copy,
            NextCopy: chats.take_copy,
            Holds: lambda link, holds, now: chats.mirrors.on_holds(holds),
            Watch: self._on_watch,
            Load: self._on_load,
            Changes: self._on_changes,
            GossipMessage: self._on_gossip,
        }

    def add_version(self, version: Version) -> None:
        self._chats.versions.setdefault(version.id, version)
        self._report()

    def follow(self, versions: set[str], cells: list[Cell], engines: int, now: float) -> None:
        """The cluster's map has changed."""
        self._chats.retire(versions, now)
        self._budget.engines = max(engines, 1)
        self._routes.follow(cells)

    def on_dispatcher(self, name: str, link: Link) -> Callable[[list[FromDispatcher], float], None]:
        """Returns a quicker way than `handle` to pass in its messages, a frame at a time."""
        peer = self._peers[link] = self._routes.peers[name] = Peer(link.send)
        self._routes.changed()
        link.send(Attach())
        return partial(self._bundles.take, peer)

    def on_engine(self, name: str, link: Link) -> None:
        self._chats.mirrors.links[name] = link
        link.send(Watch(gossip=False, takes_changes=True))

    def on_close(self, link: Link, now: float) -> None:
        if peer := self._peers.pop(link, None):
            self._routes.remove(peer)
            self._bundles.on_lost(peer)
        else:
            self._watchers.remove(link)
            self._others.pop(link, None)
            self._chats.on_close(link, now)

    def handle(self, link: Link, message: Incoming, now: float) -> None:
        if peer := self._peers.get(link):
            self._bundles.take(peer, [cast(FromDispatcher, message)], now)
        else:
            self._handlers[type(message)](link, message, now)

    def release(self, now: float) -> float:
        """Ends a turn, and sends the tokens that are due. Returns when there will be more to do unasked."""
        output, is_behind = self._chats.output, self._sample_more(now)
        if output.due_at <= now:
            output.release_due(now)
        due_at = now if is_behind else output.due_at
        return min(due_at, self.ready.look_at_parked(now)) if self.ready.parked else due_at

    def tick(self, now: float, busy: float = 0.0) -> None:
        """Every TICK_S. `busy` is the share of its processors' time that the process has just used."""
        self._busy += (min(busy, 1.0) - self._busy) * TICK_S
        for peer in self._routes.tick():
            self._bundles.on_quiet(peer)
        self._chats.send_copies()
        self._ticks += 1
        if self._ticks % 2 == 0:
            self._review(now)

    def load(self) -> Load:
        chats, admission = self._chats, self._chats.admission
        return Load(
            chats=len(chats.interactive),
            room=math.floor(max(min(admission.room, 1 << 20), 0)) if chats.versions else 0,
            versions=sorted({chat.version.id for chat in chats.by_key.values()}),
            context={version.id: chats.pages.context(version) for version in chats.versions.values()},
            waiting=len(chats.interactive) - admission.running,
            backlog_tokens=admission.backlog_tokens,
            wait_s=admission.longest_wait_s,
            retry_after_s=admission.headroom.wait_s(admission.room),
            work_tokens=chats.scheduler.passes.work_tokens,
            capacity_tokens_per_s=self._gauge.tokens_per_s,
            layer_s=[self._bundles.layer_s[layer] for layer in range(self._gauge.layers)],
            busy=self._busy,
            of_idle=self._budget.slowdown,
            is_holding=self._budget.is_holding,
            decode_s=chats.pace.decode_s,
            is_slow=chats.pace.is_slow,
            lacks_memory=admission.lacks_memory,
            idle_layer_s=self._gauge.row_s,
            fullness=self._routes.fullness(),
            dispatchers_busy=self._routes.busiest(),
            lacking_layers=self._lacking_layers(),
            unreached=[
                version.id
                for version in chats.versions.values()
                if any(map(self._routes.is_unreached, range(version.layers)))
            ],
            stalled=sorted({chat.version.id for chat in chats.by_key.values() if chat.waiting_for}),
            batch_chats=len(chats.by_key) - len(chats.interactive),
            is_starved=self.starvation.is_bad,
            replies_per_s=self._budget.replies_per_s,
            life=self._life,
            pace_s=chats.scheduler.cadence.wanted_pace_s,
            spent_per_s=self._budget.spent_per_s,
        )

    def metrics(self) -> dict[str, float]:
        return self._chats.metrics() | {"busy_share": self._busy}

    def _review(self, now: float) -> None:
        elapsed_s = now - (now if self._reviewed_at is None else self._reviewed_at)
        self._reviewed_at = now
        self._gauge = FleetUnits.read(self._routes.health())
        self._bundles.offer_stuck()
        self._chats.review(self._gauge, self._busy, self._others.values(), elapsed_s, now)
        self._chats.even_out(self._others, elapsed_s, now)
        self._leave_if_stranded(elapsed_s, now)
        self._report()

    def _lacking_layers(self) -> int:
        return self._gauge.layers if self.is_trunk_silent else self._routes.lacking_layers()

    def _leave_if_stranded(self, elapsed_s: float, now: float) -> None:
        """All may lack a layer, such as a new version's last."""
        lacking, others = self._lacking_layers(), self._others.items()
        well = {link: load for link, load in others if load.lacking_layers < lacking}
        self._stranded_s = self._stranded_s + min(elapsed_s, 2 * TICK_S) if well else 0.0
        if self._stranded_s >= (SIBLINGS_REPORT_S if self.is_trunk_silent else self._rules.stranded_s):
            self._chats.give_up(well, now)

    def _report(self) -> None:
        if self._watchers.watches:
            self._watchers.report(self.load())

    def _on_load(self, link: Link, load: Load, now: float) -> None:
        self._others[link] = load
        self._chats.mirrors.versions[link] = load.context

    def _on_changes(self, link: Link, changes: Changes, now: float) -> None:
        self._on_load(link, changes.applied_to(self._others[link]), now)

    def _on_watch(self, link: Link, watch: Watch, now: float) -> None:
        self._watchers.add(link, watch, self.load())

    def _on_gossip(self, link: Link, message: GossipMessage, now: float) -> None:
        if link not in self._others:
            self._watchers.pass_on(message)
