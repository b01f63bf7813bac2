"""The engine's process: links, timers and runners around the `Engine`."""

import asyncio
import logging
import math
from collections.abc import Callable
from functools import partial
from time import monotonic, process_time

from shoal.config.trunks import is_shared
from shoal.engine.drafter import Drafter
from shoal.engine.drafts.lookup import LookupDrafter
from shoal.engine.engine import Engine, Incoming
from shoal.engine.inboxes import Inboxes
from shoal.engine.kv.mirror import FirstCopy, Holds, NextCopy
from shoal.engine.rules import TICK_S, TIMEOUT_S, TIMER_S, Rules
from shoal.engine.run.batch import Batch, compute
from shoal.engine.run.cpu import CpuRunner, open_own
from shoal.engine.run.shared import SharedRunner
from shoal.engine.troubles import Troubles
from shoal.engine.version import Version
from shoal.model.format import Damaged
from shoal.process.role import Role
from shoal.wire import peers
from shoal.wire.chat_messages import Changes, GossipMessage, Load, ToEngine
from shoal.wire.cluster_map import ClusterMap, Process
from shoal.wire.row_messages import FromDispatcher

log = logging.getLogger(__name__)


class EngineService:
    def __init__(self, role: Role, rules: Rules, drafter: Drafter | None) -> None:
        self._role = role
        self._engine = Engine(role.settings.kv_cache_bytes, rules, drafter, self._step_soon)
        self._loop = asyncio.get_running_loop()
        self._crash: BaseException | None = None
        self._rules, self._outgoing = rules, peers.outgoing_of(self._loop)
        self._replies = CpuRunner("replies", self._commit, self._on_crash)
        self._prompts = CpuRunner("prompts", self._commit, self._on_crash)
        self._dispatchers: dict[Process, peers.Dialer] = {}
        self._mirrors: dict[Process, peers.Dialer] = {}
        self._troubles = Troubles()
        self._shared: dict[str, SharedRunner] = {}  # By version.
        self._step_due = False
        self._alarm_at = math.inf

    async def serve(self) -> None:
        role = self._role
        role.load_versions(self._load)
        role.follow_map(self.on_map)
        role.report_metrics(self._metrics)
        accepts = ToEngine | FirstCopy | NextCopy
        take = Inboxes(self._on_message, self._on_close).add
        await peers.serve(role.settings.listen, role.peer_port, role.security, accepts, take, take)
        self._watching = asyncio.create_task(self._engine.starvation.watch_forever())
        while self._crash is None:
            began, cpu_s = monotonic(), process_time()
            await asyncio.sleep(TICK_S)
            now = monotonic()
            busy, shared = (process_time() - cpu_s) / (now - began), self._shared.values()
            busy /= 1 if shared else role.settings.engine_threads
            for runner in shared:
                runner.tick()
            self._engine.is_trunk_silent = any(runner.is_silent for runner in shared)
            self._engine.tick(now, max(busy, sum(runner.busy for runner in shared)))
            self._replies.tick(TICK_S)
            self._prompts.tick(TICK_S)
            self._step_soon()
        raise self._crash

    def on_map(self, cluster: ClusterMap) -> None:
        self._engine.follow(set(cluster.versions), cluster.cells, len(cluster.engines), monotonic())
        serving = {name for cell in cluster.cells for name in cell.dispatchers}
        dispatchers = {process for process in cluster.dispatchers if process.name in serving}
        _keep_dialled(self._dispatchers, dispatchers, self._dial_dispatcher)
        others = {process for process in cluster.engines if process.name != self._role.name}
        _keep_dialled(self._mirrors, others, self._dial_mirror)
        for version in self._shared.keys() - set(cluster.versions):
            self._shared.pop(version).close()

    async def _load(self, version: str) -> None:
        model, settings = self._role.library.model(version), self._role.settings
        runner = SharedRunner(self._commit, self._on_crash) if is_shared(settings, model.manifest) else None
        if runner:
            trunk = await runner.open(model, settings.kv_cache_bytes, settings.count("engine"))
        else:
            trunk = await asyncio.to_thread(open_own, model, settings.engine_threads, settings.kv_cache_bytes)
        try:
            loaded = await asyncio.to_thread(
                Version, model, shared_prompts=settings.shared_prompts, trunk=trunk
            )
        except Damaged:
            if runner:
                runner.close()
            raise
        if runner:
            self._shared[version], runner.version = runner, loaded
        self._engine.add_version(loaded)

    def _metrics(self) -> dict[str, float]:
        metrics = self._engine.metrics()
        for news in self._troubles.review(metrics, monotonic()):
            log.warning("%s", news)
        return metrics

    def _on_message(self, link: peers.Link, message: Incoming) -> None:
        self._engine.handle(link, message, monotonic())
        self._step_soon()

    def _on_close(self, link: peers.Link) -> None:
        self._engine.on_close(link, monotonic())

    def _on_crash(self, error: BaseException) -> None:
        self._crash = error

    def _dial_mirror(self, process: Process) -> peers.Dialer:
        on_open = partial(self._engine.on_engine, process.name)
        address = process.host, process.port, self._role.security
        return peers.Dialer(
            *address,
            Holds | Load | Changes | GossipMessage,
            self._on_message,
            on_open,
            self._on_close,
            TIMEOUT_S,
        )

    def _dial_dispatcher(self, process: Process) -> peers.Dialer:
        def on_close(link: peers.Link) -> None:
            log.warning("lost dispatcher %s", process.name)
            self._on_close(link)

        def on_open(link: peers.Link) -> None:
            def on_frame(messages: list[FromDispatcher]) -> None:
                try:
                    take(messages, monotonic())
                except Exception as error:
                    self._on_crash(error)  # As in a step: the bundle's chat would hang.
                if not self._step_due:
                    self._step_soon()

            take, link.on_frame = self._engine.on_dispatcher(process.name, link), on_frame

        address = process.host, process.port, self._role.security
        return peers.Dialer(*address, FromDispatcher, self._on_message, on_open, on_close, TIMEOUT_S)

    def _step_soon(self) -> None:
        """After all the messages that have come by now, so that their rows make one batch."""
        if not self._step_due:
            self._step_due = self._outgoing.is_due = True
            self._loop.call_soon(self._step)

    def _step(self) -> None:
        engine, rules, now = self._engine, self._rules, monotonic()
        self._outgoing.is_due = True
        try:
            if self._replies.is_free and (batch := engine.schedule(True, now)):
                self._run(batch, self._replies, rules.inline_decode_s)
            if self._has_room_for_prompts() and (batch := engine.schedule(False, now)):
                self._outgoing.flush()  # Replies' rows don't wait for it.
                self._run(batch, self._prompts, rules.inline_prefill_s)
            due_at = engine.release(now)
        except Exception as error:
            # A batch that is lost would leave its chats hanging. A restart moves them to their mirrors.
            self._on_crash(error)
            return
        self._outgoing.flush()
        self._step_due = False
        if engine.ready.replies and self._replies.is_free:
            due_at = now
        if self._has_room_for_prompts():
            due_at = min(due_at, engine.prefill_due_at())
        if due_at <= now:
            self._step_soon()
        elif due_at < self._alarm_at:
            self._alarm_at = due_at
            self._loop.call_later(due_at - now + TIMER_S, self._on_alarm, due_at)

    def _has_room_for_prompts(self) -> bool:
        """Others wait here, where their turns decide."""
        if self._shared and (rows := sum(runner.prompt_rows for runner in self._shared.values())):
            out_s = rows * self._engine.ready.costs[False].unit_s
            return self._prompts.is_free and out_s < self._rules.shared_prefill_s
        return self._prompts.is_free

    def _run(self, batch: Batch, runner: CpuRunner, inline_s: float) -> None:
        if not batch.version.trunk.backend:
            if batch.orders:  # The passes of a version that has retired are all abandoned.
                self._shared[batch.version.id].run(batch)
        elif batch.expected_s < inline_s:
            compute(batch)
            self._engine.update(batch, monotonic())
        else:
            runner.run(batch)

    def _commit(self, batch: Batch) -> None:
        self._step_soon()
        self._engine.update(batch, monotonic())

    def _on_alarm(self, due_at: float) -> None:
        if self._alarm_at == due_at:
            self._alarm_at = math.inf
            self._step_soon()


def _keep_dialled(
    dialers: dict[Process, peers.Dialer], wanted: set[Process], dial: Callable[[Process], peers.Dialer]
) -> None:
    for process in dialers.keys() - wanted:
        dialers.pop(process).close()
    for process in wanted - dialers.keys():
        dialers[process] = dial(process)


async def main(
    role: Role,
    rules: Rules | None = None,
    drafter: Callable[[Role], Drafter | None] = lambda role: LookupDrafter(),
) -> None:
    await EngineService(role, rules or Rules(), drafter(role)).serve()
