"""Two models and a closed fleet, through publishes, a coordinator's moves, an outage and a trial."""

import asyncio
import contextlib
import re
import shutil
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

from checks.coordinator import Coordinator
from checks.layouts import MAIN, OTHER
from checks.records import Published, Thing, now_ms
from checks.stories.judge_sights import CLOSED, MEMBER, MISSPELLED, REHEARSER, SHARED_MODEL, TRIAL
from checks.stories.stage import Stage, each_of, until
from checks.stories.users import User
from checks.verdict import version_of

HOSTS = 4
TAKEOVER_S = 20  # Jobs leave a fleet that has been away for 15 s, if another may have them.
UNINVITED = "uninvited"


def _place(coordinator: Coordinator, fleet: str) -> None:
    coordinator.set("fleet", fleet)
    coordinator.set("closed", fleet == CLOSED)
    coordinator.set("served_model_name", OTHER if fleet == OTHER else SHARED_MODEL)


class FleetStory:
    """The closed fleet begins with the name and the weights of `main`'s model."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._main, self._other, self._closed, self._mover = stage.coordinators
        self._urls = [each.url for each in stage.coordinators]
        self._jobs: list[tuple[User, Thing]] = []

    async def play(self) -> None:
        stage = self._stage
        async with stage.step("start"):
            await self._found()
        with contextlib.ExitStack() as load:
            for number, user in enumerate(self._users + self._strays):
                load.enter_context(user.chatting(streams=number % 2 == 0))
            async with stage.step("chat at every front"):
                await self._ask_everywhere()
                await each_of(each.chat(self._main.url) for each in self._strays)
            await self._operate()
            async with stage.step("retry some ids"):
                await each_of(each.revisit(one_in=4) for each in self._users)

    async def _found(self) -> None:
        stage, urls = self._stage, self._urls
        await stage.prepare(["alpha-1", "alpha-2", "other-1", "other-2"], has_own_mongod=True)
        for each, fleet in zip(stage.coordinators, (MAIN, OTHER, CLOSED, CLOSED), strict=True):
            _place(each, fleet)
            each.start("--bootstrap")
        await until(lambda: all(len(each.status().get("fleets", ())) == 3 for each in stage.coordinators))
        invitation = (await stage.insist("fleet", "invite", CLOSED)).split()[0].partition("#key=")[2]
        for fleet in MAIN, OTHER, CLOSED:
            stage.lend(fleet, list(urls), fleet, fleet, invitation if fleet == CLOSED else None)
        stage.lend(UNINVITED, list(urls), UNINVITED, CLOSED)
        keys = [
            stage.create_key("user"),
            stage.create_key(MEMBER, "--closed-only"),
            stage.create_key(REHEARSER),
        ]
        orders = [
            self._publish(*each) for each in (("alpha-1", MAIN), ("alpha-1", CLOSED), ("other-1", OTHER))
        ]
        user, member, self._trial_key, *_ = await each_of([*keys, *orders])
        self._others = User(stage, urls, "user", user, OTHER)
        self._insiders = [
            User(stage, urls, "user", user, f"{SHARED_MODEL}:closed"),
            User(stage, urls, MEMBER, member),
        ]
        self._users = [User(stage, urls, "user", user, SHARED_MODEL), self._others, *self._insiders]
        self._strays = [User(stage, urls, "user", user, MISSPELLED), User(stage, urls, MEMBER, member, OTHER)]

    async def _operate(self) -> None:
        stage, backup = self._stage, self._stage.out / "trial.backup"
        async with stage.step("move a coordinator from the closed fleet to main"):
            await self._move(MAIN)
        async with stage.step("back up, and publish to the other fleet"):
            await stage.insist("store", "backup", backup, at=self._main)
            await self._publish("other-2", OTHER)
            await self._others.chat()
        async with stage.step("stop the closed fleet, and try the backup in the other one's place"):
            await self._rehearse_in_an_outage(backup)
        async with stage.step("start both again"):
            self._start(self._other, self._closed)
            await self._ask_everywhere()
        async with stage.step("move the coordinator to the other fleet, and publish to main"):
            await self._move(OTHER, self._publish("alpha-2", MAIN))

    async def _publish(self, model: str, fleet: str) -> None:
        """Through a coordinator of another fleet."""
        url = (self._closed if fleet == MAIN else self._main).url
        await self._stage.publish(model, fleet, f"--fleet={fleet}", f"--url={url}")

    async def _move(self, fleet: str, *meanwhile: Coroutine[Any, Any, None]) -> None:
        """A job may lose its version if a publish comes while nobody runs it, so `main` then has none."""
        await self._leave_jobs(self._users[bool(meanwhile) :])
        await self._stop(self._mover)
        _place(self._mover, fleet)
        self._start(self._mover)
        await each_of(meanwhile)
        await self._ask_everywhere()

    async def _stop(self, *some: Coordinator) -> None:
        for each in some:
            self._urls.remove(each.url)
        await self._stage.stop(*some)

    def _start(self, *some: Coordinator) -> None:
        for each in some:
            each.start()
            self._urls.append(each.url)

    async def _ask_everywhere(self) -> None:
        await each_of(each.chat(url) for each in self._users for url in self._urls)
        await each_of(each.try_once(url) for each in self._strays for url in self._urls)
        jobs, self._jobs = self._jobs, []
        await each_of(user.look(job) for user, job in jobs)

    async def _leave_jobs(self, users: list[User]) -> None:
        steps = [(user, leave()) for user in users for leave in (user.leave_response, user.leave_batch)]
        self._jobs += zip((user for user, _ in steps), await each_of(step for _, step in steps), strict=True)

    async def _rehearse_in_an_outage(self, backup: Path) -> None:
        """Jobs wait for both fleets. The trial has the other one's address, and its older version."""
        stage = self._stage
        await stage.pause_jobs()
        await self._leave_jobs(self._users)
        await self._stop(self._other, self._closed)
        await stage.insist("jobs", "resume")
        takeover = asyncio.create_task(asyncio.sleep(TAKEOVER_S))
        trial = await self._start_trial(backup)
        rehearser = User(stage, [trial.url], REHEARSER, self._trial_key, OTHER)
        await rehearser.chat()
        with rehearser.chatting():
            await each_of(
                each.try_once(url) for each in (self._others, *self._insiders) for url in self._urls
            )
            await each_of([rehearser.chat(), self._users[0].chat()])
            await takeover
        await stage.dismiss(TRIAL)  # Or it would join the live fleet, which gets that address back.
        await stage.stop(trial)

    async def _start_trial(self, backup: Path) -> Coordinator:
        """It needs a host's name of its own only while it is published to."""
        stage, live = self._stage, self._other
        trial = Coordinator(live.host, stage.site / TRIAL)
        shutil.copytree(live.folder, trial.folder, ignore=shutil.ignore_patterns("data", "log"))
        trial.config.write_text(re.sub(r"(?m)^store_uri = .*\n", "", trial.config.read_text()))
        trial.set("public_host", "localhost")
        await stage.shoal("store", "restore", "--trial", "--yes", backup, at=trial)
        await stage.shoal("store", "reinstate", "--all", at=trial)
        trial.start()
        await until(trial.status)
        stage.journal.add(Published(TRIAL, version_of(stage.models["other-1"]), now_ms()))
        words = "model", "publish", stage.models["other-1"], "--trial", "--no-wait", f"--fleet={OTHER}"
        await stage.insist(*words, "--url=https://localhost:8600", on=trial.host)
        await stage.stop(trial)
        trial.set("public_host", trial.host.address)
        trial.start()
        stage.lend(TRIAL, [trial.url], TRIAL)
        return trial
