"""Runs the devices, kills and freezes them, and reads their credit all the while."""

import asyncio
import contextlib
import hashlib
import itertools
import os
import random
import signal
import sys
from asyncio.subprocess import PIPE, Process
from pathlib import Path

import aiohttp
import msgspec

from checks.clients import Clients
from checks.coordinator import SHOAL
from checks.device import Plan, is_rounded, sleep_until
from checks.findings import COMPACT_CHECKS, SPLIT_CHECKS
from checks.harms import content_of, damage
from checks.records import Blackout, Departure, Drought, Ended, Journal, Mending, Reading, Unsought, now_ms
from checks.web import NETWORK_ERRORS, open_session

ROOT = Path(__file__).parent.parent
DEVICE_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1"}
FIRST_DROUGHT_MS, DROUGHT_MS, DROUGHT_EVERY_MS = 14_000, 7_000, 100_000
LIAR_LIFE_MS = 15_000  # A liar is soon barred, so another identity takes its place.
PROVERS, GPUS = 9, 3
LURKERS = 3  # A ring is often barred for its sums before it is asked for a compact proof.
UNPINNED = "replayer", "quitter", "creditor", "shirker"
CALM_END_MS = 10_000
SPOIL_GAP_MS = 60_000
READ_GAP_S, READ_TIMEOUT_S, PAGE = 0.4, 8.0, 10
LAST_READ_TRIES = 30
ASK_GAP_S = 3.0


def debts_folder(record: Path, seed: int) -> Path:
    return record / f"debts-{seed}"


def plan_droughts(began: int, until: int) -> list[Drought]:
    starts = range(began + FIRST_DROUGHT_MS, until - DROUGHT_MS - CALM_END_MS, DROUGHT_EVERY_MS)
    return [Drought(start, start + DROUGHT_MS) for start in starts]


class Fleet:
    def __init__(self, plan: Plan, out: Path, journal: Journal, lease_s: float) -> None:
        self._plan, self._out, self._journal, self._lease_s = plan, out, journal, lease_s
        self._rng = random.Random(plan.seed)
        self._running: dict[str, Process] = {}
        self._lives = itertools.count()

    async def run(self, honest: int, session: aiohttp.ClientSession) -> None:
        for drought in self._plan.droughts:
            self._journal.add(drought)
        self._journal.add(Departure(self._plan.until))
        readers = [asyncio.create_task(self._keep_reading(session, url)) for url in self._plan.urls]
        roles = ["honest"] * honest + ["replayer", "replayer", "sleeper", "lapser", "lapser", "quitter"]
        liars = ["liar", "impostor"]
        if self._plan.fleet == "ring":
            roles = ["honest"] * honest + ["prover", "lurker"] * 3
            liars = ["colluder", "accomplice", "accomplice"]
        elif self._plan.fleet != "whole":
            roles += ["prover"] * PROVERS + ["gpu"] * GPUS + ["smuggler", "smuggler"]
            liars += ["bluffer", "framer"]
            if any(map(is_rounded, self._plan.models)):
                liars += ["colluder", "accomplice", "accomplice"]
                roles += ["lurker"] * LURKERS
        else:
            self._journal.add(Unsought(SPLIT_CHECKS))
        if "colluder" not in liars:
            self._journal.add(Unsought(COMPACT_CHECKS))
        roles += ["creditor", "shirker"] + ["migrant"] * bool(self._plan.homes)
        Path(self._plan.debts).mkdir()
        async with asyncio.TaskGroup() as group:
            for number, role in enumerate(roles):
                group.create_task(self._keep_alive(f"{role}-{number}", role))
            group.create_task(self._harass(honest))
            group.create_task(self._black_out())
            group.create_task(self._spoil_slices(honest))
            group.create_task(self._chat_as_volunteers())
            for number, at in enumerate(range(now_ms(), self._plan.until - LIAR_LIFE_MS, LIAR_LIFE_MS)):
                await sleep_until(at)
                for place, role in enumerate(liars):
                    name = f"{role}-{number}" + "+" * liars[:place].count(role)
                    group.create_task(self._live(name, role, at + LIAR_LIFE_MS))
        for reader in readers:
            reader.cancel()
        for url in self._plan.urls:
            for _ in range(LAST_READ_TRIES):
                if await self._read(session, url, final=True):
                    break
                await asyncio.sleep(1)

    async def _keep_alive(self, name: str, role: str) -> None:
        while now_ms() < self._plan.until:
            await self._live(name, role, self._plan.until)
            await asyncio.sleep(1)

    async def _live(self, name: str, role: str, until: int) -> None:
        folder = str(Path(self._plan.folder, name))
        seed = random.Random(f"{self._plan.seed} {name}").getrandbits(32)  # Whatever others there are.
        plan = msgspec.structs.replace(self._plan, role=role, folder=folder, seed=seed, until=until)
        plan.homes = self._homes_of(name, role)
        await self._record_life(name, plan)

    async def _record_life(self, name: str, plan: Plan) -> None:
        with Journal(self._out / f"{next(self._lives):03}-{name}.life.gz") as journal:
            # In a group of its own, a frozen device is safe from the hang-up when its shell exits.
            command = sys.executable, "-m", "checks.device"
            environment = os.environ | DEVICE_ENVIRONMENT
            process = await asyncio.create_subprocess_exec(
                *command, stdin=PIPE, stdout=PIPE, cwd=ROOT, env=environment, process_group=0
            )
            assert process.stdin and process.stdout
            process.stdin.write(msgspec.json.encode(plan))
            process.stdin.close()
            self._running[name] = process
            try:
                unfinished = b""
                while data := await process.stdout.read(1 << 16):
                    lines, newline, unfinished = (unfinished + data).rpartition(b"\n")
                    journal.file.write(lines + newline)
                    await asyncio.sleep(0.02)
                if status := await process.wait():
                    killed = status == -signal.SIGKILL
                    journal.add(Ended(now_ms(), 0, "killed" if killed else "crashed", status))
            finally:
                _signal([self._running.pop(name)], signal.SIGKILL)

    def _homes_of(self, name: str, role: str) -> list[str]:
        """Each fleet gets its share of every kind. Those that the cluster places move when theirs is away."""
        homes = self._plan.homes
        if role == "migrant" or not homes:
            return homes
        number = int(name.rpartition("-")[2].rstrip("+"))
        return [] if role in UNPINNED else [homes[number % len(homes)]]

    async def _chat_as_volunteers(self) -> None:
        """Two devices get keys for their credit, and use them until the last freeze."""
        until = self._plan.until - CALM_END_MS - int(self._lease_s * 1000)
        keys = [await self._earn_key(name, until) for name in ("honest-0", "honest-1")]
        async with open_session(Path(self._plan.ca) if self._plan.ca else None, reuse=False) as session:
            await Clients(session, self._journal, self._plan.urls, keys, self._plan.seed).run_as_volunteers(
                until
            )

    async def _earn_key(self, name: str, until: int) -> str:
        options = [f"--dir={self._plan.folder}/{name}", *[f"--ca={self._plan.ca}"] * bool(self._plan.ca)]
        for url in itertools.cycle(self._plan.urls):
            await asyncio.sleep(ASK_GAP_S)
            process = await asyncio.create_subprocess_exec(
                *SHOAL, "identity", "api-key", url, *options, stdout=PIPE, stderr=PIPE
            )
            if (key := (await process.communicate())[0]) or now_ms() > until:
                break
        return key.decode().strip()

    async def _harass(self, honest: int) -> None:
        """Spares the first half of the honest devices, whose totals can then be held to the piece."""
        while True:
            await asyncio.sleep(self._rng.uniform(5, 12))
            pause_s = self._rng.choice([0, 0, 1, self._lease_s + 2])
            victim = self._running.get(f"honest-{self._rng.randrange(honest // 2, honest)}")
            if now_ms() + pause_s * 1000 > self._plan.until - CALM_END_MS:
                return
            if victim and pause_s:
                await _freeze([victim], pause_s)
            elif victim:
                _signal([victim], signal.SIGKILL)

    async def _spoil_slices(self, honest: int) -> None:
        """One device goes on with damaged files. Another restarts on them, and must fetch them again."""
        rng = random.Random(f"{self._plan.seed} slices")
        while True:
            spared, killed = f"honest-{rng.randrange(honest // 2)}", f"honest-{honest - 1}"
            while not (self._slices_of(killed) and killed in self._running) and now_ms() < self._plan.until:
                await asyncio.sleep(1)
            began, victim = now_ms(), self._running.get(killed)
            if victim is None:
                return
            _signal([victim], signal.SIGKILL)
            for path in self._slices_of(spared) + self._slices_of(killed):
                with contextlib.suppress(FileNotFoundError):
                    damage(path, rng)
            while not (mended := self._has_whole_slices(killed)) and now_ms() < self._plan.until:
                await asyncio.sleep(0.5)
            self._journal.add(Mending("mends: slices", killed, began, now_ms() if mended else None))
            if now_ms() + 2 * SPOIL_GAP_MS > self._plan.until:
                return
            await sleep_until(now_ms() + SPOIL_GAP_MS)

    def _slices_of(self, name: str) -> list[Path]:
        return sorted(Path(self._plan.folder, name, "slices").glob("*.slice"))

    def _has_whole_slices(self, name: str) -> bool:
        paths = self._slices_of(name)
        hashes = [hashlib.sha256(content_of(path) or b"").hexdigest() for path in paths]
        return bool(paths) and hashes == [path.stem for path in paths]

    async def _black_out(self) -> None:
        """All devices miss a term at once, so their stale answers are the only ones that there are."""
        pause_s = self._lease_s + 1
        await sleep_until(self._plan.until - CALM_END_MS - int(pause_s * 1000))
        began = now_ms()
        await _freeze(list(self._running.values()), pause_s)
        self._journal.add(Blackout(began, now_ms()))

    async def _keep_reading(self, session: aiohttp.ClientSession, url: str) -> None:
        while True:
            await self._read(session, url, final=False)
            await asyncio.sleep(READ_GAP_S)

    async def _read(self, session: aiohttp.ClientSession, url: str, final: bool) -> bool:
        began, credits, after = now_ms(), {}, ""
        try:
            async with asyncio.timeout(READ_TIMEOUT_S):
                while after is not None:
                    query = {"after": after, "limit": str(PAGE)}
                    async with session.get(f"{url}/v1/credits", params=query, raise_for_status=True) as reply:
                        page = await reply.json()
                    credits.update(page["credits"])
                    after = page["next"]
        except NETWORK_ERRORS:
            return False
        self._journal.add(Reading(url, began, now_ms(), credits, final))
        return True


def _signal(processes: list[Process], number: int) -> None:
    for process in processes:
        if process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                process.send_signal(number)


async def _freeze(processes: list[Process], seconds: float) -> None:
    _signal(processes, signal.SIGSTOP)
    await asyncio.sleep(seconds)
    _signal(processes, signal.SIGCONT)
