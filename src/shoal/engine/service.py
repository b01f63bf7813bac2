"""The engine's process: links and timers around the `Engine`."""

import asyncio
import logging
import math
from collections.abc import Callable
from time import monotonic

from shoal.cluster.role import Role
from shoal.engine import mirror
from shoal.engine.chat import Chat
from shoal.engine.engine import Engine
from shoal.engine.routes import Peer
from shoal.model.trunk.forward import Trunk
from shoal.wire import peers
from shoal.wire.chat_messages import Start, Stop, ToEngine
from shoal.wire.cluster_map import ClusterMap, Process
from shoal.wire.row_messages import Attach, FromDispatcher, Health, Mixed, Verdict

log = logging.getLogger(__name__)

TICK_S, TICKS_A_REVIEW = 0.1, 2
MIRROR_PATIENCE_S = 3.0
# A quiet dispatcher's rows go to its standby long before this. If it only stalled, its link is still there.
DISPATCHER_PATIENCE_S = 3.0
TIMER_RESOLUTION_S = 0.001


class Service:
    def __init__(self, role: Role) -> None:
        self.engine = Engine(int(role.settings.kv_cache_gb * 1e9), self.copy)
        self._role, self._experts = role, self.engine.scheduler.experts
        self._loop = asyncio.get_running_loop()
        self._dispatchers: dict[Process, peers.Dialer] = {}
        self._mirrors: dict[Process, peers.Dialer] = {}
        self._mirrors_by_name: dict[str | None, peers.Dialer] = {}
        self._watchers: set[peers.Link] = set()
        self._step_due = False
        self._alarm_at = math.inf

    async def load(self, version: str) -> None:
        model = self._role.library.model(version)
        trunk = await asyncio.to_thread(Trunk, model, self._role.settings.engine_threads)
        self.engine.models[version] = model.manifest, trunk
        self._send_load()

    def on_map(self, cluster: ClusterMap) -> None:
        engine = self.engine
        engine.retire(set(cluster.versions), monotonic())
        engine.routes.follow(cluster.cells)
        serving = {name for cell in cluster.cells for name in cell.dispatchers}
        dispatchers = {process for process in cluster.dispatchers if process.name in serving}
        _keep_dialled(self._dispatchers, dispatchers, self._dial_dispatcher)
        others = {process for process in cluster.engines if process.name != self._role.name}
        _keep_dialled(self._mirrors, others, self._dial_mirror)
        self._mirrors_by_name = {process.name: dialer for process, dialer in self._mirrors.items()}

    def on_message(self, link: peers.Link, message: ToEngine | mirror.Copy) -> None:
        now = monotonic()
        if isinstance(message, mirror.Copy):
            if lacks := mirror.take_copy(message, self.engine.prefixes, self._trunk_of, now):
                link.send(lacks)
        elif isinstance(message, Start):
            self.engine.start(message, (link.send, message.stream), now)
            self._step_soon()
        elif isinstance(message, Stop):
            self.engine.stop((link.send, message.stream), now)
        else:
            self._watchers.add(link)
            link.send(self.engine.load())

    def on_close(self, link: peers.Link) -> None:
        self._watchers.discard(link)
        for listener in [listener for listener in self.engine.listening if listener[0] == link.send]:
            self.engine.stop(listener, monotonic(), at_once=False)

    def copy(self, chat: Chat) -> None:
        dialer = self._mirrors_by_name.get(chat.request.mirror)
        if dialer and dialer.link:
            mirror.send_copy(chat.sequence, dialer.link)

    async def review_forever(self) -> None:
        while True:
            for _ in range(TICKS_A_REVIEW):
                await asyncio.sleep(TICK_S)
                for peer in self.engine.routes.tick():
                    self._experts.on_quiet(peer)
            self.engine.review(monotonic())
            self._send_load()
            for chat in self.engine.chats.values():
                if mirror.is_behind(chat.sequence):
                    self.copy(chat)

    def metrics(self) -> dict[str, float]:
        engine = self.engine
        return {
            "chats": len(engine.chats),
            "kv_bytes": engine.prefixes.used_bytes,
            "tokens_total": engine.scheduler.released_tokens,
            "recomputed_tokens_total": engine.recomputed_tokens,
            "rollbacks_total": engine.scheduler.rollbacks,
            "release_delay_seconds": engine.scheduler.cadence.delay_s,
            "layer_delay_seconds": engine.admission.delay_s,
            "prompt_wait_seconds": engine.admission.prompt_wait_s,
        }

    def _send_load(self) -> None:
        load = self.engine.load()
        for link in self._watchers:
            link.send(load)

    def _trunk_of(self, version: str) -> Trunk | None:
        return self.engine.models[version][1] if version in self.engine.models else None

    def _dial_mirror(self, process: Process) -> peers.Dialer:
        return peers.Dialer(
            process.host,
            process.port,
            self._role.security,
            mirror.Lacks,
            lambda link, lacks: mirror.copy_again(lacks, self.engine.prefixes, link),
            patience_s=MIRROR_PATIENCE_S,
        )

    def _dial_dispatcher(self, process: Process) -> peers.Dialer:
        routes, experts = self.engine.routes, self._experts
        peer: Peer

        def on_open(link: peers.Link) -> None:
            nonlocal peer
            peer = routes.peers[process.name] = Peer(link.send)
            routes.changed()
            link.send(Attach())

        def on_message(link: peers.Link, message: FromDispatcher) -> None:
            if isinstance(message, Mixed):
                experts.on_mixed(peer, message, monotonic())
            elif isinstance(message, Verdict):
                experts.on_verdict(peer, message, monotonic())
            elif isinstance(message, Health):
                routes.update(peer, message.cells)
            else:
                experts.on_stuck(peer, message)
            if not self._step_due:
                self._step_soon()

        def on_close(link: peers.Link) -> None:
            log.warning("lost dispatcher %s", process.name)
            if routes.peers.get(process.name) is peer:
                del routes.peers[process.name]
            routes.changed()
            experts.on_lost(peer)

        return peers.Dialer(
            process.host,
            process.port,
            self._role.security,
            FromDispatcher,
            on_message,
            on_open,
            on_close,
            DISPATCHER_PATIENCE_S,
        )

    def _step_soon(self) -> None:
        if not self._step_due:
            self._step_due = True
            self._loop.call_soon(self._step)

    def _step(self) -> None:
        self._step_due = False
        scheduler, now = self.engine.scheduler, monotonic()
        scheduler.step(now)
        scheduler.convoys.busy_s += monotonic() - now
        due_at = scheduler.due_at
        if due_at <= now:
            self._step_soon()
        elif due_at < self._alarm_at:
            self._alarm_at = due_at
            self._loop.call_later(due_at - now + TIMER_RESOLUTION_S, self._on_alarm)

    def _on_alarm(self) -> None:
        self._alarm_at = math.inf
        self._step()


def _keep_dialled(
    dialers: dict[Process, peers.Dialer], wanted: set[Process], dial: Callable[[Process], peers.Dialer]
) -> None:
    for process in dialers.keys() - wanted:
        dialers.pop(process).close()
    for process in wanted - dialers.keys():
        dialers[process] = dial(process)


async def main(role: Role, service_type: type[Service] = Service) -> None:
    service = service_type(role)
    role.load_versions(service.load)
    role.follow_map(service.on_map)
    role.report_metrics(service.metrics)
    accepts = ToEngine | mirror.Copy
    await peers.serve(
        role.settings.listen, role.peer_port, role.security, accepts, service.on_message, service.on_close
    )
    await service.review_forever()
