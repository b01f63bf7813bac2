"""The coordinators that run on this machine, and the scenario's faults for them."""

import asyncio
import contextlib
import logging
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Collection, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from shoal.config.settings import Settings
from shoal.deploy.local import LocalCoordinator
from shoal.lab.bench.journal import Healed, Journal, Struck
from shoal.lab.bench.observer import POLL_S, newest_status
from shoal.lab.bench.release import Release
from shoal.lab.bench.switchboard import Switchboard
from shoal.lab.card.figures import VARIABLE
from shoal.lab.clock import Clock
from shoal.lab.scenario import CoordinatorEvent, KillCoordinator, PauseCoordinator, Scenario, SlowCoordinator

log = logging.getLogger(__name__)

# Every machine asks who leads this long before a fault, so that none sees the victim's successor.
ASK_AHEAD_S = 1.0
COPY_AHEAD_S = 1.0


class GuardedCoordinator(LocalCoordinator):
    """Has a shell beside it, which kills its process group when this process dies, even by SIGKILL."""

    _guard: subprocess.Popen[bytes] | None = None

    def start(self, *extra_arguments: str) -> None:
        super().start(*extra_arguments)
        command = ["sh", "-c", f"read _; kill -9 -{self.pgid} 2>/dev/null"]
        self._guard = subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True)

    def kill(self) -> None:
        if self._guard:
            self._guard.communicate()
            self._guard = None
        super().kill()

    @property
    def old_disk(self) -> Path:
        return self.settings.dir.with_name("old-data")


class Stage:
    def __init__(
        self,
        scenario: Scenario,
        plan: Sequence[Settings],
        own: Collection[int],
        secret: str,
        out: Path,
        release: Release,
    ) -> None:
        """`plan` has every coordinator of the cluster, and `own` the indexes of those to run here."""
        self.coordinators: Mapping[int, GuardedCoordinator] = {
            index: GuardedCoordinator(plan[index], secret) for index in own
        }
        for coordinator in self.coordinators.values():
            coordinator.log = out / f"{coordinator.settings.name}.log"
            coordinator.command[:0] = release.prefix
            if scenario.card:
                coordinator.command[:0] = "env", f"{VARIABLE}={msgspec.json.encode(scenario.card).decode()}"
        self.switchboard = Switchboard(self.coordinators)
        self._scenario, self._plan, self._journal = scenario, plan, Journal(out)

    @contextlib.asynccontextmanager
    async def running(self, *, bootstrap: bool, proxied: bool = False) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as stack:
            if proxied:
                await stack.enter_async_context(self.switchboard.running())
            for coordinator in self.coordinators.values():
                stack.callback(coordinator.kill)
                (coordinator.bootstrap if bootstrap else coordinator.start)()
            yield

    async def play(self, clock: Clock, origin_gbit: float, events: Mapping[int, CoordinatorEvent]) -> None:
        """Returns when the timed part is over and every fault has healed."""
        await clock.sleep_until(-self._scenario.ramp_s)
        for coordinator in self.coordinators.values():
            coordinator.change_settings(origin_gbit=origin_gbit)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._copy_disks(clock, events.values()))
            for number, event in events.items():
                tasks.create_task(self._play_event(clock, number, event))
        await clock.sleep_until(self._scenario.duration_s)

    async def _copy_disks(self, clock: Clock, events: Collection[CoordinatorEvent]) -> None:
        """Each is frozen meanwhile, so that its copy is what a crash would have left."""
        wanted = {e.which for e in events if isinstance(e, KillCoordinator) and e.disk == "old"}
        await clock.sleep_until(-COPY_AHEAD_S)
        for index, coordinator in self.coordinators.items():
            if wanted & {index, "leader"} and not coordinator.old_disk.exists():
                with self._noted(clock, None, "copy_disk", index), _frozen(coordinator):
                    await _copy(coordinator.settings.dir, coordinator.old_disk)

    async def _play_event(self, clock: Clock, number: int, event: CoordinatorEvent) -> None:
        await clock.sleep_until(event.at_s - ASK_AHEAD_S)
        index = await self._find_leader(clock) if event.which == "leader" else event.which
        if index is None or index not in self.coordinators:
            return
        await clock.sleep_until(event.at_s)
        coordinator = self.coordinators[index]
        heal_s = min(clock.now_s() + event.for_s, self._scenario.duration_s)
        log.info("%.0f s: %s %s", clock.now_s(), event.do, coordinator.settings.name)
        with self._noted(clock, number, event.do, index):
            if isinstance(event, KillCoordinator):
                coordinator.kill()
                await clock.sleep_until(heal_s)
                await _restart(coordinator, event)
            elif isinstance(event, PauseCoordinator):
                with _frozen(coordinator):
                    await clock.sleep_until(heal_s)
            elif isinstance(event, SlowCoordinator):
                draws = self._scenario.stream("spells", number)
                while clock.now_s() < heal_s:
                    with _frozen(coordinator):
                        await asyncio.sleep(draws.expovariate(1000 / event.spell_ms))
                    await asyncio.sleep(draws.expovariate(1000 / event.spell_ms) * (1 / event.share - 1))
            else:
                self.switchboard.isolated.append(index)
                await clock.sleep_until(heal_s)
                self.switchboard.isolated.remove(index)

    async def _find_leader(self, clock: Clock) -> int | None:
        """Waits if nobody leads."""
        while clock.now_s() < self._scenario.duration_s:
            if status := await newest_status([settings.url for settings in self._plan], ASK_AHEAD_S):
                return [settings.name for settings in self._plan].index(status["leader"])
            await asyncio.sleep(POLL_S)
        return None

    @contextlib.contextmanager
    def _noted(self, clock: Clock, event: int | None, do: str, index: int) -> Iterator[None]:
        self._journal.add(Struck(event, do, index, clock.now_s()), durable=True)
        yield
        self._journal.add(Healed(event, index, clock.now_s()))


@contextlib.contextmanager
def _frozen(coordinator: LocalCoordinator) -> Iterator[None]:
    coordinator.signal(signal.SIGSTOP)
    yield
    coordinator.signal(signal.SIGCONT)


async def _copy(source: Path, target: Path) -> None:
    """Most of a store member's folder is zeros set aside for its journal, which cp need not write."""
    await asyncio.to_thread(lambda: subprocess.check_call(["cp", "-aT", "--sparse=always", source, target]))


async def _restart(coordinator: GuardedCoordinator, event: KillCoordinator) -> None:
    coordinator.kill()  # An overlapping event may have restarted it.
    if event.disk != "kept":
        await asyncio.to_thread(shutil.rmtree, coordinator.settings.dir, ignore_errors=True)
    if event.disk == "old":
        await _copy(coordinator.old_disk, coordinator.settings.dir)
    if not coordinator.running:
        coordinator.start()
