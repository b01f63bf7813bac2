"""Faults within a coordinator that is up: damaged files, hung roles and a changed setting.

Each must mend by itself. How long that took goes on record.
"""

import contextlib
import hashlib
import json
import os
import random
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil

from checks.coordinator import BOOT_MS, ROLES, Coordinator
from checks.findings import MENDING_MS
from checks.records import Fault, FrontLoss, Journal, Mending, now_ms

ROLLING_S = 60  # About what it takes to restart all three in turn.
HUNG_AT_ONCE = 3
READERS = ("engine", "dispatcher", "front", "origin")
DAMAGE_BYTES = 4096
LOOK_GAP_S, TIMEOUT_MS = 0.2, 30_000


def damage(path: Path, rng: random.Random) -> None:
    """Overwrites a part and keeps the file's time, or cuts it short, or removes it."""
    stat, how = path.stat(), rng.choice(["overwrite", "overwrite", "cut", "remove"])
    if how == "remove":
        path.unlink()
    elif how == "cut":
        os.truncate(path, rng.randrange(stat.st_size))
    else:
        with path.open("r+b") as file:
            file.seek(rng.randrange(stat.st_size // 2))
            file.write(rng.randbytes(min(DAMAGE_BYTES, stat.st_size // 4)))
        os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))


def content_of(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def when(holds: Callable[[], object], until: int) -> int | None:
    """The time at which it was first seen to hold."""
    while not holds():
        if now_ms() > until:
            return None
        time.sleep(LOOK_GAP_S)
    return now_ms()


class Harms:
    """Deals the three kinds in rounds, so that a short run has each."""

    def __init__(
        self,
        coordinators: list[Coordinator],
        models: list[Path],
        journal: Journal,
        seed: int,
        await_store: Callable[[], None],
    ) -> None:
        self._coordinators, self._journal, self._await_store = coordinators, journal, await_store
        self._rng = random.Random(f"{seed} harms")
        manifests = [(model / "manifest.json").read_bytes() for model in models]
        self._manifests = {hashlib.sha256(each).hexdigest(): json.loads(each) for each in manifests}
        self._layers = len(json.loads(manifests[0])["layers"])
        self._deck: list[Callable[[], None]] = []
        self._roles: list[str] = []
        self._cells_per_layer, self._left_s = 1, 0.0

    def strike(self, left_s: float) -> None:
        self._left_s = left_s
        kinds = [self._damage_files, self._hang_roles, self._change_cells]
        self._deck = self._deck or self._rng.sample(kinds, len(kinds))
        self._deck.pop()()

    def _damage_files(self) -> None:
        victim = self._rng.choice(self._coordinators)
        crashed = [role for role in READERS if self._rng.random() < 0.5]
        rng = random.Random(self._rng.random())  # How many files there are depends on timing.
        version, whole = self._serving_files(victim)
        began = now_ms()
        what = announce(f"damage {len(whole)} files, and crash {crashed}: {victim.name}")
        for path in whole:
            with contextlib.suppress(FileNotFoundError):
                damage(path, rng)
        for role in crashed:
            victim.crash(role)

        def mended() -> bool:
            retired = version not in victim.status().get("versions", [version])
            return retired or all(content_of(path) == content for path, content in whole.items())

        self._await_mending("mends: files", what, began, mended)
        fronts = [victim.url] * ("front" in crashed)
        hit = {victim.url: ["files", *crashed]}
        self._journal.add(Fault(what, fronts, began, began + BOOT_MS, "engine" in crashed, hit))

    def _serving_files(self, victim: Coordinator) -> tuple[str, dict[Path, bytes | None]]:
        """The trunk, the tokenizer, the manifest, the slices and their check keys, once it has them all."""
        library, until = victim.data / "library", now_ms() + 2 * TIMEOUT_MS
        while now_ms() < until:
            if version := victim.status().get("serving"):
                manifest = self._manifests[version]
                slices = [info["hash"] for layer in manifest["slices"] for info in layer]
                trunk = [each["hash"] for each in (*manifest["layers"], manifest["ends"])]
                paths = [library / "files" / name for name in (version, *trunk, *slices)]
                paths += [library / "files" / manifest["tokenizer"]["hash"]]
                paths += [library / "keys" / name for name in slices]
                if all((whole := {path: content_of(path) for path in paths}).values()):
                    return version, whole
            time.sleep(LOOK_GAP_S)
        raise RuntimeError(f"{victim.name} never had the serving version's files")

    def _hang_roles(self) -> None:
        hung = []
        for _ in range(HUNG_AT_ONCE):
            self._roles = self._roles or self._rng.sample(list(ROLES), len(ROLES))
            role, victim = self._roles.pop(), self._rng.choice(self._coordinators)
            process = _suspend(victim, role)
            if role == "front" and len(victim.processes(role)) > 1:
                loss = FrontLoss(victim.url, now_ms(), now_ms() + BOOT_MS, victim.clients_beside(process))
                self._journal.add(loss)
            hung.append((victim, role, process, now_ms(), announce(f"hang the {role}: {victim.name}")))
        for victim, role, process, began, what in hung:

            def replaced(victim: Coordinator = victim, role: str = role, old: Any = process) -> bool:
                running = victim.processes(role)
                return bool(running) and old not in running

            self._await_mending("mends: hangs", what, began, replaced)
            if role == "front":
                victim.front_due = now_ms() + BOOT_MS
            fronts, hit = [victim.url] * (role == "front"), {victim.url: [role]}
            self._journal.add(Fault(what, fronts, began, now_ms() + BOOT_MS, role == "engine", hit))

    def _change_cells(self) -> None:
        """Raises and lowers it by turns. It takes effect by a rolling restart, or when stewards crash."""
        self._cells_per_layer = self._rng.choice([2, 3]) if self._cells_per_layer == 1 else 1
        rolling = self._rng.random() < 0.5 and self._left_s > ROLLING_S
        how = "restart each in turn" if rolling else "crash the stewards"
        what = announce(f"set cells_per_layer to {self._cells_per_layer}, and {how}")
        for each in self._coordinators:
            each.set("cells_per_layer", self._cells_per_layer)
        for each in self._coordinators:
            if rolling:
                self._await_store()
                restart(each, what, self._journal, "cells")
            else:
                began, hit = now_ms(), {each.url: ["steward", "cells"]}
                each.crash("steward")
                self._journal.add(Fault(f"{what}: {each.name}", [], began, now_ms() + BOOT_MS, hit=hit))

        def followed() -> bool:
            counts = {len(each.status().get("cells", ())) for each in self._coordinators}
            return counts == {self._layers * self._cells_per_layer}

        self._await_mending("mends: cells", what, now_ms(), followed)

    def _await_mending(self, check: str, what: str, began: int, mended: Callable[[], bool]) -> None:
        self._journal.add(Mending(check, what, began, when(mended, began + MENDING_MS[check])))


def restart(victim: Coordinator, what: str, journal: Journal, *changed: str) -> None:
    began, hit = now_ms(), {victim.url: [*ROLES, "drain", *changed]}
    victim.stop()
    journal.add(Fault(f"its engine has stopped: {victim.name}", [], now_ms(), now_ms(), True))
    victim.start()
    journal.add(Fault(f"{what}: {victim.name}", [victim.url], began, now_ms() + BOOT_MS, hit=hit))


def _suspend(victim: Coordinator, role: str) -> psutil.Process:
    until = now_ms() + TIMEOUT_MS
    while now_ms() < until:
        for process in victim.processes(role):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
                return process
        time.sleep(LOOK_GAP_S)
    raise RuntimeError(f"{victim.name} has no {role}")


def announce(what: str) -> str:
    print(f"{time.strftime('%X')} {what}", flush=True)
    return what
