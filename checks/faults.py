"""Faults of whole coordinators: kills, lost disks, pauses, limps, crashes and cuts."""

import contextlib
import itertools
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import psutil

from checks import network
from checks.conduct import owes
from checks.coordinator import BOOT_MS, ROLES, Coordinator
from checks.network import Host
from checks.records import Fault, FrontLoss, Journal, Limp, now_ms
from checks.web import total

DEBT_S = 30  # For the creditor to start, and be given work.
IN_TURN_S = 1.5  # Engines that go within a second count as one loss.
LIMP_S, WHOLE_LIMP_S = 3.0, 5.0
ENGINE_SPELLS_S, WHOLE_SPELLS_S = (0.06, 0.01), (0.02, 0.02)  # Frozen, and running.
HANG_MS = 5_000  # Until the supervisor kills a role that stands still.
ALONE_S = 2.0  # After a front's loss, before another fault can excuse its siblings.
NAP_S, KILLED_S = 2.0, 4.0  # A frozen carrier wakes after the first, and is killed before the second.
TRUNK_ORDERS_S = 0.3  # For engines to give a frozen trunk some.
RECONNECT_MS = 8_000  # After a cut, TCP waits about as long again before it retransmits.


class Saboteur:
    """Deals faults from a shuffled deck, so a long run has them all. Each returns the fronts it took."""

    def __init__(self, coordinators: list[Coordinator], load: Host, journal: Journal, seed: int) -> None:
        self._coordinators, self._load, self._journal = coordinators, load, journal
        self._rng = random.Random(seed)
        self._deck: list[str] = []
        self._limps, self._in_turn = 0, itertools.cycle(coordinators)
        self._faults: dict[str, Callable[[Coordinator, float], list[Coordinator]]] = {
            "kill, disk kept": partial(self._kill, disk="kept"),
            "kill, old disk": partial(self._kill, disk="old"),
            "kill, empty disk": partial(self._kill, disk="empty"),
            "kill all": partial(self._kill_all, disk="kept"),
            "kill all, one old disk": partial(self._kill_all, disk="old"),
            "pause": self._pause,
            "crash an engine": partial(self._crash, role="engine"),
            "crash a dispatcher": partial(self._crash, role="dispatcher"),
            "cut from everyone": partial(self._cut, inward=True, outward=True, users=True),
            "cut from peers": partial(self._cut, inward=True, outward=True, users=False),
            "cut inward": partial(self._cut, inward=True, outward=False, users=False),
            "cut outward": partial(self._cut, inward=False, outward=True, users=False),
        }

    def snapshot_disks(self) -> None:
        for each in self._coordinators:
            began = now_ms()
            each.copy_disk()
            hit = {each.url: list(ROLES)}
            self._journal.add(Fault(f"snapshot: {each.name}", [each.url], began, now_ms() + 100, True, hit))

    def crash_a_debtor(self, debts: Path) -> None:
        """The deck's kills may all hit dispatchers that are idle and owe nothing. This one can't."""
        until = time.monotonic() + DEBT_S
        while time.monotonic() < until:
            for each in self._coordinators:
                if owes(debts, each.host.address):
                    began, what = now_ms(), f"crash a dispatcher that owes a fate: {each.name}"
                    each.crash("dispatcher")
                    print(f"{time.strftime('%X')} {what}", flush=True)
                    self._journal.add(Fault(what, [], began, now_ms() + 1000, hit={each.url: ["dispatcher"]}))
                    return
            time.sleep(0.1)
        raise RuntimeError("no dispatcher gave the creditor any work")

    def crash_engines_in_turn(self) -> None:
        """As a reply that kills its engines would. It draws nothing, so a seed deals the same faults."""
        for each in self._coordinators:
            began, what = now_ms(), f"crash the engines in turn: {each.name}"
            print(f"{time.strftime('%X')} {what}", flush=True)
            each.crash("engine")
            self._journal.add(Fault(what, [], began, now_ms() + 1000, True, {each.url: ["engine"]}))
            time.sleep(IN_TURN_S)

    def lose_single_fronts(self) -> None:
        """Kills one front of a coordinator, and hangs one of another, each beside a sibling. No draws."""
        longest_up = sorted(self._coordinators, key=lambda each: each.front_due)
        for victim, number in zip(longest_up, (signal.SIGKILL, signal.SIGSTOP), strict=False):
            if victim.front_due < now_ms() and len(fronts := victim.processes("front")) > 1:
                print(f"{time.strftime('%X')} {number.name} to one front: {victim.name}", flush=True)
                _signal_all(fronts[:1], number)
                victim.front_due = now_ms() + BOOT_MS + (HANG_MS if number == signal.SIGSTOP else 0)
                loss = FrontLoss(victim.url, now_ms(), victim.front_due, victim.clients_beside(fronts[0]))
                self._journal.add(loss)
                time.sleep(ALONE_S)

    def harm_carriers(self) -> None:
        """Each way in turn, at the coordinator that has the most. No draws."""
        for what, frozen_s in ("kill", 0), ("pause", NAP_S), ("hang", KILLED_S), ("orphan", NAP_S):
            victim, carriers = self._await_carriers()
            struck, began = carriers if what == "orphan" else carriers[::2], now_ms()
            struck += victim.porters()[::2]
            print(
                f"{time.strftime('%X')} {what} {len(struck)} carriers or porters: {victim.name}", flush=True
            )
            _signal_all(struck, signal.SIGSTOP if frozen_s else signal.SIGKILL)
            time.sleep(frozen_s / 2)
            if what == "orphan":
                victim.crash("dispatcher")
            time.sleep(frozen_s / 2)
            _signal_all(struck, signal.SIGCONT)
            hit = {victim.url: ["dispatcher"]}
            self._journal.add(Fault(f"{what} carriers: {victim.name}", [], began, now_ms() + 1000, hit=hit))
            time.sleep(ALONE_S)

    def _await_carriers(self) -> tuple[Coordinator, list[psutil.Process]]:
        until = time.monotonic() + DEBT_S
        while time.monotonic() < until:
            found = [(each, each.busy_carriers()) for each in self._coordinators]
            if (most := max(found, key=lambda each: len(each[1])))[1]:
                return most
            time.sleep(0.5)
        raise RuntimeError("no carrier has a device")

    def harm_trunks(self) -> None:
        """Each way in turn, each at the next coordinator that has one. No draws."""
        ways = ("kill", 0), ("pause", NAP_S), ("hang", HANG_MS / 1000 + NAP_S), ("orphan", NAP_S)
        for what, frozen_s in ways:
            victim, trunk = self._await_trunk()
            began = now_ms()
            print(f"{time.strftime('%X')} {what} the trunk: {victim.name}", flush=True)
            _signal_all(trunk, signal.SIGSTOP if frozen_s else signal.SIGKILL)
            if what == "orphan":  # It wakes with orders from engines that have been replaced.
                time.sleep(TRUNK_ORDERS_S)
                victim.crash("engine")
            time.sleep(frozen_s)
            _signal_all(trunk, signal.SIGCONT)
            hit = {victim.url: ["engine"]}
            self._journal.add(
                Fault(f"{what} the trunk: {victim.name}", [], began, now_ms() + 1000, True, hit)
            )
            time.sleep(ALONE_S)

    def _await_trunk(self) -> tuple[Coordinator, list[psutil.Process]]:
        until = time.monotonic() + DEBT_S
        while time.monotonic() < until:
            victim = next(self._in_turn)
            if trunk := victim.trunks():
                return victim, trunk
            time.sleep(0.5)
        raise RuntimeError("no coordinator has a trunk")

    def limp_in_turn(self) -> None:
        """Each engine, so that replies leave it and come back, and then a whole coordinator. No draws."""
        if not (up := [each for each in self._coordinators if each.is_listening()]):
            return
        victim, began, before = up[self._limps % len(up)], now_ms(), _moves(up)
        self._limps += 1
        for each in up:
            _limp(partial(_signal_all, each.processes("engine")), LIMP_S, *ENGINE_SPELLS_S)
        _limp(victim.signal, WHOLE_LIMP_S, *WHOLE_SPELLS_S)
        limp = Limp(
            began, now_ms(), sum(after - before[url] for url, after in _moves(up).items() if url in before)
        )
        print(f"{time.strftime('%X')} limped, {victim.name} as a whole: {limp.moves} moves", flush=True)
        self._journal.add(limp)

    def strike(self, longest_s: float, await_store: Callable[[], None]) -> Coordinator | None:
        """Returns the coordinator whose disk it has lost, if any."""
        self._deck = self._deck or self._rng.sample(list(self._faults), len(self._faults))
        what, victim = self._deck.pop(), self._rng.choice(self._coordinators)
        seconds = min(longest_s, self._rng.choice([2, 4, 8, 14]))
        if loses_disk := what.endswith(("old disk", "empty disk")):
            await_store()  # Two disks lost at once are more than the store promises to survive.
        is_starting = what == "pause" and victim.front_due > now_ms() and not victim.is_listening()
        began = now_ms()
        print(f"{time.strftime('%X')} {what}: {victim.name}, {seconds:.0f} s", flush=True)
        away = self._faults[what](victim, seconds)
        ended = now_ms() + (BOOT_MS if what.startswith("kill") else RECONNECT_MS if "cut" in what else 1000)
        if is_starting:  # A frozen front can't get on with starting.
            victim.front_due += now_ms() - began
            ended = max(ended, victim.front_due)
        fronts, takes_engine = [each.url for each in away], what != "crash a dispatcher"
        parts = ["links"] if "cut" in what else what.split()[-1:] if "crash" in what else list(ROLES)
        hit = {each.url: parts for each in away or [victim]}
        self._journal.add(Fault(f"{what}: {victim.name}", fronts, began, ended, takes_engine, hit))
        time.sleep(self._rng.uniform(2, 7))
        return victim if loses_disk else None

    def _kill(self, victim: Coordinator, seconds: float, disk: str) -> list[Coordinator]:
        victim.kill()
        if disk != "kept":
            shutil.rmtree(victim.data)
        if disk == "old":
            subprocess.run(["cp", "-a", "--sparse=always", victim.old_data, victim.data], check=True)
        time.sleep(seconds)
        victim.start()
        return [victim]

    def _kill_all(self, victim: Coordinator, seconds: float, disk: str) -> list[Coordinator]:
        others = [each for each in self._coordinators if each is not victim]
        for each in self._coordinators:
            each.signal(signal.SIGSTOP)
        for each in others:
            each.kill()
        self._kill(victim, 0, disk)
        for each in others:
            time.sleep(self._rng.uniform(0, seconds / 4))
            each.start()
        return self._coordinators

    def _pause(self, victim: Coordinator, seconds: float) -> list[Coordinator]:
        victim.signal(signal.SIGSTOP)
        time.sleep(seconds)
        victim.signal(signal.SIGCONT)
        return [victim]

    def _crash(self, victim: Coordinator, seconds: float, role: str) -> list[Coordinator]:
        victim.crash(role)
        return []

    def _cut(
        self, victim: Coordinator, seconds: float, inward: bool, outward: bool, users: bool
    ) -> list[Coordinator]:
        others = [each.host for each in self._coordinators if each is not victim] + [self._load] * users
        paths = [(other, victim.host) for other in others] * inward
        paths += [(victim.host, other) for other in others] * outward
        network.drop(paths)
        time.sleep(seconds)
        network.restore(paths)
        return [victim] * users


def _limp(send: Callable[[int], None], seconds: float, frozen_s: float, running_s: float) -> None:
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        send(signal.SIGSTOP)
        time.sleep(frozen_s)
        send(signal.SIGCONT)
        time.sleep(running_s)


def _signal_all(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _moves(coordinators: list[Coordinator]) -> dict[str, int]:
    """A front also counts a move when an engine refuses a new chat."""
    answers = {each.url: each.get("/metrics") for each in coordinators}
    return {
        url: total(text, "moved_streams") - total(text, "refusals") for url, text in answers.items() if text
    }
