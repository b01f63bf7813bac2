"""A whole cluster on loopback: coordinators, models and workers, in one folder that it resumes from."""

import asyncio
import contextlib
import json
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from shoal.cli.complaints import passing_on_complaints
from shoal.cli.local_fleet import LocalFleet, is_toy, threads_for
from shoal.cli.reaper import Reaper
from shoal.cli.resuming import (
    KEY_NAME,
    OWN_FILE,
    Choices,
    check_room_for_toy,
    check_unused,
    followed,
    is_whole,
    last_ports,
    last_secret,
    read_choices,
)
from shoal.cluster.stores import is_of_earlier_release
from shoal.config.ports import check_free
from shoal.config.settings import STORE_MEMBERS, load_settings
from shoal.deploy.local import (
    LocalCoordinator,
    ProcessGroup,
    plan_cluster,
    wait_for_status,
    wait_until_ready,
)
from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.toy import make_toy
from shoal.store.replicas.mongod import find_mongod
from shoal.system.cores import usable_cores
from shoal.system.durable import write_private, write_whole
from shoal.upgrade.local import keep_earlier_settings, start_upgraded
from shoal.worker.attestation import move_id
from shoal.worker.identity import load_identity

DEFAULT_PORT = 8600
DEFAULT_WORKERS = 8
# From here a real model gets two engines and two dispatchers. More would only run from colder caches.
CORES_FOR_TWO = 8
DRAIN_S = 2.0
ONLY_A_MEMBER = {"fleet": "store", "roles": []}  # The store's third, beside two fleets.
WATCH_S = 0.2


@dataclass(frozen=True)
class Wishes:
    """None stands for the last run's choice, or else the default."""

    port: int | None = None
    coordinators: int | None = None  # For each model,
    workers: int | None = None  # and so are these.
    models: Sequence[str] = ()
    settings: dict[str, Any] = field(default_factory=dict)
    fails_jobs: bool = False  # If an upgrade of the folder needs that.


def _entry(coordinator: LocalCoordinator) -> dict[str, Any]:
    return {
        "url": coordinator.url,
        "fleet": coordinator.settings.fleet,
        "pgid": coordinator.pgid,
        "dir": str(coordinator.settings.dir),
        "command": coordinator.command,
    }


class LoopbackCluster:
    def __init__(
        self, folder: Path, wishes: Wishes, say: Callable[[str], None], lock_fds: Sequence[int] = ()
    ) -> None:
        self._folder, self._wishes, self._say = folder, wishes, say
        self._index_file, self._choices_file = folder / "cluster.json", folder / "choices.json"
        self._resumed = self._choices_file.exists()
        self._choices = self._choose()
        self._models = [Model.open(each) for each in self._choices.model_dirs]
        for model in self._models:
            model.manifest.check_servable()
        self.key: str | None = None  # That of a private cluster.
        self.coordinators = self._plan_coordinators()
        self._worker_dirs = [
            folder / "workers" / str(index) for index in range(self._choices.workers * len(self._models))
        ]
        count, workers = self._choices.coordinators, self._choices.workers
        self._fleets = [
            LocalFleet(
                model_dir,
                self.coordinators[index * count :][:count],
                self._worker_dirs[index * workers :][:workers],
                say,
                is_alone=len(self._models) == 1,
            )
            for index, model_dir in enumerate(self._choices.model_dirs)
        ]
        self._reaper = Reaper(self._index_file, lock_fds)

    @property
    def workers(self) -> list[ProcessGroup]:
        return [worker for fleet in self._fleets for worker in fleet.workers]

    @property
    def _serving(self) -> list[LocalCoordinator]:
        return [coordinator for fleet in self._fleets for coordinator in fleet.coordinators]

    async def start(self) -> None:
        """Returns when the workers have their slices, every front answers, and cluster.json is written."""
        self._index_file.unlink(missing_ok=True)
        self._say(f"Starting {len(self.coordinators)} coordinator(s), with logs in {self._folder}/c*/log")
        with passing_on_complaints([each.log for each in self.coordinators], self._say):
            plan = [each.settings for each in self.coordinators]
            await start_upgraded(
                self._folder, plan, self._start_coordinators, self._say, self._wishes.fails_jobs
            )
            statuses = [await wait_until_ready(fleet.coordinators, self._say) for fleet in self._fleets]
        self._save_choices(published=0)
        for count, (fleet, status) in enumerate(zip(self._fleets, statuses, strict=True), 1):
            if await fleet.publish_or_resume(status, bool(self._wishes.models)):
                self._save_choices(published=count)
        self._say(f"Starting {len(self.workers)} worker(s)")
        await self._move_old_ids()
        for worker in self.workers:
            worker.start()
            self._reaper.watch(worker.pgid, turn=1)
        for fleet in self._fleets:
            await fleet.settle()
        if len(self._fleets) > 1:
            await wait_for_status(
                [each.url for each in self._serving], self._knows_all_fleets, self.coordinators, say=self._say
            )
        self._write_index()

    def _start_coordinators(self) -> None:
        for coordinator in self.coordinators:
            coordinator.start() if self._resumed else coordinator.bootstrap()
            self._reaper.watch(coordinator.pgid, turn=2)

    async def watch(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for fleet in self._fleets:
                tasks.create_task(fleet.repair_forever())
            await self._report_stops()

    def _save_choices(self, published: int) -> None:
        """A model that fails to be published must not take the place of the one that serves."""
        choices = self._choices
        if self._resumed and self._wishes.models:
            last = read_choices(self._choices_file).model_dirs
            choices = choices.with_models([*choices.model_dirs[:published], *last[published:]])
        write_private(self._choices_file, msgspec.json.encode(choices))

    async def _move_old_ids(self) -> None:
        """The workers in this folder have this cluster alone."""
        async with aiohttp.ClientSession() as session:
            for identity in map(load_identity, self._worker_dirs):
                while identity.secret:
                    with contextlib.suppress(OSError):
                        await move_id(session, self.coordinators[0].url, identity)
                        break
                    self.coordinators[0].check_running()
                    await asyncio.sleep(1)

    async def _report_stops(self) -> None:
        """Parts that stop are left stopped."""
        running = [*self.coordinators, *self.workers]
        while True:
            for group in [group for group in running if not group.running]:
                running.remove(group)
                self._say(f"Process group {group.pgid} has stopped; its log is {group.log}")
            await asyncio.sleep(WATCH_S)

    async def stop(self) -> None:
        """Workers go first, so that their credit is settled."""
        self._index_file.unlink(missing_ok=True)
        try:
            for groups in (self.workers, self.coordinators):
                await asyncio.gather(*(group.stop() for group in groups))
        finally:
            for group in (*self.workers, *self.coordinators):
                group.kill()
            self._reaper.dismiss()

    def _choose(self) -> Choices:
        wishes, last = self._wishes, Choices(self._wishes.coordinators or 1, DEFAULT_WORKERS, "")
        if self._resumed:
            write_private(self._folder / OWN_FILE, b"")  # Damaged choices may have to be removed.
            last = read_choices(self._choices_file)
        else:
            check_unused(self._folder)
        if wishes.coordinators not in (None, last.coordinators):
            raise BadInput(f"{self._folder} holds a cluster of {last.coordinators}: use another --dir")
        if self._resumed and len(wishes.models) not in (0, len(last.model_dirs)):
            raise BadInput(
                f"{self._folder} has {len(last.model_dirs)} model(s): give as many, or use another --dir"
            )
        model_dir, *others = list(
            map(self._find_model, wishes.models) if wishes.models else map(self._last_model, last.model_dirs)
        )
        toy_dir = self._folder / "model"
        if not model_dir or (model_dir == str(toy_dir) and not is_whole(toy_dir)):
            check_room_for_toy(toy_dir)
            model_dir = str(make_toy(toy_dir).files.parent)
        workers = last.workers if wishes.workers is None else wishes.workers
        return Choices(last.coordinators, workers, model_dir, others)

    def _find_model(self, source: str) -> str:
        from shoal.importing import find_or_import  # Slow to load.

        return str(find_or_import(source, self._folder / "models", self._say))

    def _last_model(self, model_dir: str) -> str:
        if (place := Path(model_dir := followed(model_dir, self._folder))).parent != self._folder / "models":
            return model_dir
        from shoal.importing import reuse  # Slow to load.

        return str(reuse(place, self._say))

    def _plan_coordinators(self) -> list[LocalCoordinator]:
        count = self._choices.coordinators * len(self._models)
        if count > 1 and "store_uri" not in self._wishes.settings:
            find_mongod()
        if count > 1 and "first_port" in self._wishes.settings:
            raise BadInput("several coordinators can't share one `first_port`: leave it out")
        common = self._wishes.settings
        if len(self._models) > 1 and (own := common.keys() & {"fleet", "served_model_name", "front_url"}):
            raise BadInput(f"several models can't share one `{min(own)}`: leave it out")
        overrides = [
            self._defaults(index) | common
            for index in range(len(self._models))
            for _ in range(self._choices.coordinators)
        ]
        members = self._store_members(count)
        if f"c{count}" in members:
            overrides.append(overrides[0] | ONLY_A_MEMBER)
        for values in overrides:
            values.pop("port", None)
        port = common.get("port") if self._wishes.port is None else self._wishes.port
        if port != 0:
            overrides[0]["port"] = port or DEFAULT_PORT
        last = last_ports(self._folder, [f"c{index}" for index in range(len(overrides))])
        if port is not None:
            last[0].pop("port", None)
        overrides = [values | ports for values, ports in zip(overrides, last, strict=True)]
        plan = plan_cluster(self._folder, overrides, members)
        for settings in plan:
            check_free(settings.listen, [settings.port, *settings.ports])
        secret = last_secret(plan, self._folder / "admin.key")
        write_private(self._folder / OWN_FILE, b"")
        write_private(self._folder / "admin.key", secret.admin_key)  # First: no other key fits a new secret.
        if plan[0].private:
            self.key = secret.cluster_key
            write_private(self._folder / KEY_NAME, self.key)
        keep_earlier_settings(plan)
        return [LocalCoordinator(settings, secret.text()) for settings in plan]

    def _store_members(self, count: int) -> list[str]:
        """Each is of another fleet, so that the store outlives any one.

        A folder keeps those that it has. It gains none in its upgrade, which may be declined.
        """
        if len(self._models) == 1 or "store_uri" in self._wishes.settings:
            return []
        last = [load_settings(config) for config in sorted(self._folder.glob("c[0-9]*/shoal.toml"))]
        kept = list(last[0].store_members) if last else []
        if any(map(is_of_earlier_release, last)):
            return kept
        wanted = [f"c{index}" for index in range(0, count + 1, self._choices.coordinators)]
        return list(dict.fromkeys([*kept, *wanted]))[:STORE_MEMBERS]

    def _knows_all_fleets(self, status: dict[str, Any]) -> bool:
        return sum(bool(each["serving"] and each["reached"]) for each in status["fleets"]) >= len(
            self._fleets
        )

    def _defaults(self, index: int) -> dict[str, Any]:
        """For the coordinators of that model."""
        model, names = self._models[index], [each.manifest.name for each in self._models]
        defaults: dict[str, Any] = {"drain_s": DRAIN_S, "engine_threads": threads_for(model)}
        if index:
            defaults["fleet"] = f"model-{index + 1}"
        if repeats := names[:index].count(names[index]):  # As two toys do.
            defaults["served_model_name"] = re.sub(
                r"[^\w./-]", "-", f"{names[index]}-{repeats + 1}", flags=re.ASCII
            )
        defaults["private"] = self._wishes.settings.get("api_keys") is not False
        if not is_toy(model) and "cores" not in self._wishes.settings:
            count = 2 if usable_cores() >= CORES_FOR_TWO * self._choices.coordinators * len(names) else 1
            defaults |= {"engines": count, "dispatchers": count}
        return defaults

    def _write_index(self) -> None:
        index = {
            "model_dir": self._choices.model_dir,
            "model_dirs": self._choices.model_dirs,
            "coordinators": list(map(_entry, self._serving)),
            "other_members": list(map(_entry, self.coordinators[len(self._serving) :])),
            "workers": [
                {
                    "id": load_identity(folder).id,
                    "pgid": each.pgid,
                    "dir": str(folder),
                    "command": each.command,
                }
                for each, folder in zip(self.workers, self._worker_dirs, strict=True)
            ],
        }
        write_whole(self._index_file, json.dumps(index, indent=2).encode())
