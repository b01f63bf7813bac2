"""An upgrade, repairs and a restore, while users chat and have keys, files and jobs."""

import contextlib
import os
import shutil
from collections.abc import AsyncIterator, Coroutine, Sequence
from pathlib import Path
from typing import Any

from checks.layouts import MAIN
from checks.records import Act, Thing, now_ms
from checks.stories.damage import damage_mongo, damage_sqlite
from checks.stories.judge_stores import JOBBER, PAYER, is_known
from checks.stories.stage import PATIENCE_S, Stage, each_of, until
from checks.stories.users import Admin, User

HOSTS = {"sqlite": 1, "members": 3, "uri": 2}
ACTS = "upgrade", "repair", "lost-wal", "restore"
CHATS = 3  # That each account completes before a backup, and after it, beside the load.


class StoreStory:
    def __init__(self, stage: Stage, store: str, old: Path | None) -> None:
        self._stage, self._store, self._old = stage, store, old
        self._all, self._first = stage.coordinators, stage.coordinators[0]
        self._urls = [each.url for each in self._all[:2]]
        self._things: list[Thing] = []
        self._acts: list[Act] = []

    async def play(self, acts: Sequence[str]) -> None:
        stage = self._stage
        async with stage.step("start"):
            await self._found()
        with contextlib.ExitStack() as load:
            load.callback(self._note_things)
            for user in self._payer, self._payer, self._user, self._user:
                load.enter_context(user.chatting(streams=user is self._user))
            for number, kind in enumerate(acts):
                await self._act(kind, stage.out / f"{number}.backup")
            async with stage.step("publish another version, and retry every id"):
                await stage.publish("second", MAIN)
                await each_of([self._payer.chat(), self._payer.revisit(), self._user.revisit()])
        async with stage.step("read the charges"):
            await self._admin.read_use()

    def _note_things(self) -> None:
        for thing in self._things:
            self._stage.journal.add(thing)

    async def _found(self) -> None:
        stage = self._stage
        if self._old:
            os.environ["PYTHONPATH"] = str(self._old)
            print("from", await stage.shoal("--version"))
        await stage.prepare(["first", "second"], self._store == "uri")
        for each in self._all[2:]:
            each.set("roles", [])
        self._start("--bootstrap")
        await until(self._first.status)
        stage.lend("first", self._urls, MAIN)
        names = PAYER, JOBBER, "user"
        *keys, _ = await each_of([*map(stage.create_key, names), stage.publish("first", MAIN)])
        self._payer, self._jobber, self._user = (
            User(stage, self._urls, name, key) for name, key in zip(names, keys, strict=True)
        )
        self._admin = Admin(stage, self._urls)

    async def _act(self, kind: str, backup: Path) -> None:
        stage = self._stage
        async with stage.step(f"{kind}: make things, back up, end some, and make more"):
            backup_began = await self._live_on(backup, finishes_jobs=kind != "upgrade")
        async with stage.step(f"{kind}: the manual's steps"):
            act = Act(kind, backup_began, 0, goes_back=kind in ("lost-wal", "restore"))
            await stage.stop(*self._all, kill=kind != "upgrade")
            act.at = now_ms()
            await getattr(self, f"_{kind.replace('-', '_')}")(act, backup)
            self._acts.append(act)
            stage.journal.add(act)
        async with stage.step(f"{kind}: serve again"):
            await each_of(self._payer.chat(url) for url in self._urls)
            await stage.insist("jobs", "resume")
        async with stage.step(f"{kind}: look at everything"):
            await each_of([self._payer.revisit(), self._user.revisit(), self._look(), self._read_totals()])

    async def _live_on(self, backup: Path, finishes_jobs: bool) -> int:
        """Returns when the backup began. Some jobs are open in it, and some things end after it."""
        stage, admin, user, jobber = self._stage, self._admin, self._user, self._jobber
        await self._make_things()
        key, other_key, file, response = await self._keep(
            admin.leave_key(), admin.leave_key(), user.leave_file(), user.leave_response()
        )
        await user.look(response)
        await stage.pause_jobs()
        unwanted, *waiting = await self._keep(
            user.leave_response(), jobber.leave_response(), jobber.leave_batch()
        )
        await self._read_totals()
        began = now_ms()
        await stage.insist("store", "backup", backup, at=self._first)
        endings = [
            admin.end(key, "revoked"),
            admin.end(other_key, "rotated"),
            user.end(unwanted, "cancelled"),
        ]
        await each_of([*endings, user.end(file, "deleted"), user.end(response, "deleted")])
        if finishes_jobs:
            await stage.insist("jobs", "resume")
            await each_of([*map(jobber.look, waiting), self._make_things()])
            await self._read_totals()
        return began

    async def _make_things(self) -> None:
        jobber = self._jobber
        made = await self._keep(
            self._admin.leave_key(), jobber.leave_file(), jobber.leave_response(), jobber.leave_batch()
        )
        chats = [each.chat() for each in (self._payer, self._user) for _ in range(CHATS)]
        await each_of([*chats, *map(jobber.look, made[1:])])

    async def _keep(self, *steps: Coroutine[Any, Any, Thing]) -> list[Thing]:
        self._things += (made := await each_of(steps))
        return made

    async def _look(self) -> None:
        """At ended keys last, once the others have been reinstated."""
        users = {each.account: each for each in (self._jobber, self._user)}
        keys = [each for each in self._things if each.kind == "keys"]
        due = [each for each in keys if not each.ended and is_known(each.made, now_ms(), self._acts)]
        await each_of(self._admin.look(each, is_due=True) for each in due)
        await each_of(self._admin.look(each, is_due=False) for each in keys if each not in due)
        for user in users.values():
            await user.await_key()
        await each_of(users[each.account].look(each) for each in self._things if each.kind != "keys")

    async def _read_totals(self) -> None:
        await each_of(
            [self._admin.read_use(), self._stage.witnesses.read_credit(self._stage.session, self._urls[0])]
        )

    def _start(self, *options: str) -> None:
        for each in self._all:
            each.start(*options)

    @contextlib.asynccontextmanager
    async def _members_alone(self, *options: str) -> AsyncIterator[None]:
        members = self._all if self._store == "members" else []
        for each in members:
            each.start(*options, program=("store", "serve"))
        if members:
            await self._stage.shoal("store", "status", f"--wait={PATIENCE_S}", at=self._first)
        yield
        await self._stage.stop(*members)

    async def _upgrade(self, act: Act, backup: Path) -> None:
        """The first device stays on the old release."""
        del os.environ["PYTHONPATH"]
        if self._store == "members":
            self._start()
            await self._stage.shoal("store", "upgrade", at=self._first)
        else:
            await self._stage.shoal("store", "upgrade", at=self._first)
            self._start()
        self._stage.lend("upgraded", self._urls, MAIN)

    async def _repair(self, act: Act, backup: Path) -> None:
        async with self._members_alone():
            if self._store == "sqlite":
                act.damaged_ids = damage_sqlite(self._first.data / "store.sqlite", backup)
            else:
                act.damaged_ids = await damage_mongo(self._first.config, backup)
            await self._stage.shoal("store", "repair", f"--backup={backup}", at=self._first)
        self._start()

    async def _lost_wal(self, act: Act, backup: Path) -> None:
        for end in "wal", "shm":
            (self._first.data / f"store.sqlite-{end}").unlink()
        await self._stage.shoal("store", "repair", f"--backup={backup}", "--yes", at=self._first)
        await self._stage.shoal("store", "reinstate", "--all", at=self._first)
        self._start()

    async def _restore(self, act: Act, backup: Path) -> None:
        """Among several, one coordinator's folder is lost too."""
        stage = self._stage
        if self._store == "members":
            await each_of(stage.shoal("store", "set-aside", backup, at=each) for each in self._all)
        for each in self._all[1:2]:
            shutil.rmtree(each.data)
        async with self._members_alone("--bootstrap"):
            await stage.shoal("store", "restore", "--replace", "--yes", backup, at=self._first)
            await stage.shoal("store", "reinstate", "--all", at=self._first)
        self._start()
