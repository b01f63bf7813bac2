"""A whole cluster on loopback: coordinators, a model and workers, in one folder that it resumes from."""

import asyncio
import contextlib
import json
import math
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from shoal.cli.complaints import passing_on_complaints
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
from shoal.cluster.library import Library
from shoal.config import secrets
from shoal.config.ports import check_free
from shoal.deploy.local import (
    SHOAL,
    LocalCoordinator,
    ProcessGroup,
    plan_cluster,
    wait_for_status,
    wait_until_ready,
)
from shoal.errors import BadInput
from shoal.model.format import Damaged, Model
from shoal.model.toy import make_toy
from shoal.origin.publishing import publish
from shoal.store.replicas.mongod import find_mongod
from shoal.system.cores import usable_cores
from shoal.system.durable import write_private, write_whole
from shoal.upgrade.local import keep_earlier_settings, start_upgraded
from shoal.worker.attestation import move_id
from shoal.worker.identity import load_identity

DEFAULT_PORT = 8600
DEFAULT_WORKERS = 8
COPIES = 3
TOY_HIDDEN = 256  # Up to this width, a second thread costs more than it gains.
MAX_THREADS = 8
# From here a real model gets two engines and two dispatchers. More would only run from colder caches.
CORES_FOR_TWO = 8
DRAIN_S = 2.0
WATCH_S = 0.2
REPAIR_S = 2.0


@dataclass(frozen=True)
class Wishes:
    """None stands for the last run's choice, or else the default."""

    port: int | None = None
    coordinators: int | None = None
    workers: int | None = None
    model: str | None = None
    settings: dict[str, Any] = field(default_factory=dict)
    fails_jobs: bool = False  # If an upgrade of the folder needs that.


class LoopbackCluster:
    def __init__(
        self, folder: Path, wishes: Wishes, say: Callable[[str], None], lock_fds: Sequence[int] = ()
    ) -> None:
        self._folder, self._wishes, self._say = folder, wishes, say
        self._index_file, self._choices_file = folder / "cluster.json", folder / "choices.json"
        self._resumed = self._choices_file.exists()
        self._choices = self._choose()
        self._model = Model.open(self._choices.model_dir)
        self._model.manifest.check_servable()
        self.key: str | None = None  # That of a private cluster.
        self.coordinators = self._plan_coordinators()
        self._worker_dirs = [folder / "workers" / str(index) for index in range(self._choices.workers)]
        self.workers = self._plan_workers([self._model])
        self._awaits_rollout = True
        self._reaper = Reaper(self._index_file, lock_fds)

    async def start(self) -> None:
        """Returns when the workers have their slices, every front answers, and cluster.json is written."""
        self._index_file.unlink(missing_ok=True)
        self._say(f"Starting {len(self.coordinators)} coordinator(s), with logs in {self._folder}/c*/log")
        with passing_on_complaints([each.log for each in self.coordinators], self._say):
            plan = [each.settings for each in self.coordinators]
            await start_upgraded(
                self._folder, plan, self._start_coordinators, self._say, self._wishes.fails_jobs
            )
            status = await wait_until_ready(self.coordinators)
        self._save_choices(model_is_published=False)
        is_own = status["wanted"] == self._model.version and not status["staged"]
        # What was published into the cluster since the last run stays, unless a model is asked for.
        if self._wishes.model or status["wanted"] is None or is_own:
            self._say(f"Publishing {self._model.manifest.name}")
            await self._publish(self.coordinators[0])
            self._save_choices(model_is_published=True)
            self._make_room_beside(status["serving"])
        else:
            self._say(f"Resuming version {status['wanted']}. If its files are lost, publish it again")
            self._resume_beside(status["serving"] or status["wanted"])
        self._say(f"Starting {len(self.workers)} worker(s)")
        await self._move_old_ids()
        for worker in self.workers:
            worker.start()
            self._reaper.watch(worker.pgid, turn=1)
        urls = [coordinator.url for coordinator in self.coordinators]
        status = await wait_for_status(
            urls, self._has_settled, [*self.coordinators, *self.workers], ready=bool(self.workers)
        )
        if status["serving"] != status["wanted"]:
            self._say(
                f"Version {status['wanted']} does not serve yet: {status['rollout_wait']}".removesuffix(": ")
            )
        self._write_index()

    def _start_coordinators(self) -> None:
        for coordinator in self.coordinators:
            coordinator.start() if self._resumed else coordinator.bootstrap()
            self._reaper.watch(coordinator.pgid, turn=2)

    async def watch(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._repair_forever())
            await self._report_stops()

    def _save_choices(self, model_is_published: bool) -> None:
        """A model that fails to be published must not take the place of the one that serves."""
        choices = self._choices
        if self._resumed and self._wishes.model and not model_is_published:
            choices = msgspec.structs.replace(choices, model_dir=read_choices(self._choices_file).model_dir)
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

    async def _repair_forever(self) -> None:
        """A file that no coordinator has whole is sent again from the model's folder."""
        version, last_failure = self._model.version, ""
        while True:
            await asyncio.sleep(REPAIR_S)
            try:
                front = random.choice(self.coordinators)
                async with asyncio.timeout(REPAIR_S):
                    status = await wait_for_status([front.url])
                live = [each for each in status["coordinators"] if each["live"]]
                if status["wanted"] == version and live and all(version in each["lost"] for each in live):
                    await self._publish(front, status["staged"])
                    self._say(f"Repaired the model's files from {self._choices.model_dir}")
            except TimeoutError:
                continue
            except BadInput as failure:
                if last_failure != str(failure):
                    last_failure = str(failure)
                    self._say(f"Cannot repair the model's files: {failure}")

    async def _publish(self, front: LocalCoordinator, stage: bool = False) -> None:
        await publish(
            Path(self._choices.model_dir), front.url, secrets.admin_key(front.settings), stage=stage
        )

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

    def _has_settled(self, status: dict[str, Any]) -> bool:
        if not self.workers:
            return status["serving"] is not None
        is_current = status["serving"] == status["wanted"] or status["staged"] or not self._awaits_rollout
        covered = status["serving"] and is_current and status["uncovered_slices"] == 0
        return bool(covered and status["devices"] >= len(self.workers) and status["settled"])

    def _choose(self) -> Choices:
        wishes, last = self._wishes, Choices(self._wishes.coordinators or 1, DEFAULT_WORKERS, "")
        if self._resumed:
            write_private(self._folder / OWN_FILE, b"")  # Damaged choices may have to be removed.
            last = read_choices(self._choices_file)
        else:
            check_unused(self._folder)
        if wishes.coordinators not in (None, last.coordinators):
            raise BadInput(f"{self._folder} holds a cluster of {last.coordinators}: use another --dir")
        model_dir = self._find_model(wishes.model) if wishes.model else self._last_model(last.model_dir)
        toy_dir = self._folder / "model"
        if not model_dir or (model_dir == str(toy_dir) and not is_whole(toy_dir)):
            check_room_for_toy(toy_dir)
            model_dir = make_toy(toy_dir).files.parent
        return Choices(
            last.coordinators, last.workers if wishes.workers is None else wishes.workers, str(model_dir)
        )

    def _find_model(self, source: str) -> Path:
        from shoal.importing import find_or_import  # Slow to load.

        return find_or_import(source, self._folder / "models", self._say)

    def _last_model(self, model_dir: str) -> str:
        if (place := Path(model_dir := followed(model_dir, self._folder))).parent != self._folder / "models":
            return model_dir
        from shoal.importing import reuse  # Slow to load.

        return str(reuse(place, self._say))

    def _plan_coordinators(self) -> list[LocalCoordinator]:
        count = self._choices.coordinators
        if count > 1 and "store_uri" not in self._wishes.settings:
            find_mongod()
        if count > 1 and "first_port" in self._wishes.settings:
            raise BadInput("several coordinators can't share one `first_port`: leave it out")
        common = self._defaults() | self._wishes.settings
        overrides = [dict(common) for _ in range(count)]
        for values in overrides:
            values.pop("port", None)
        port = common.get("port") if self._wishes.port is None else self._wishes.port
        if port != 0:
            overrides[0]["port"] = port or DEFAULT_PORT
        last = last_ports(self._folder, [f"c{index}" for index in range(count)])
        if port is not None:
            last[0].pop("port", None)
        overrides = [values | ports for values, ports in zip(overrides, last, strict=True)]
        plan = plan_cluster(self._folder, overrides)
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

    def _make_room_beside(self, serving: str | None) -> None:
        """A rollout needs holders for both versions at once."""
        if serving and serving != self._model.version:
            with contextlib.suppress(Damaged):  # Then nobody can be given its slices.
                library = Library(self.coordinators[0].settings.library_dir)
                self.workers = self._plan_workers([self._model, library.model(serving)])

    def _resume_beside(self, serving: str) -> None:
        """What the user has published may lack room, and what serves may be larger than our model."""
        self._awaits_rollout = False
        with contextlib.suppress(Damaged):
            models = self._model, Library(self.coordinators[0].settings.library_dir).model(serving)
            count = max(len(self._worker_dirs), 1)
            self.workers = self._plan_workers(
                [max(models, key=lambda model: worker_budget_bytes(model, count))]
            )

    def _plan_workers(self, models: list[Model]) -> list[ProcessGroup]:
        return [self._plan_worker(worker_dir, models) for worker_dir in self._worker_dirs]

    def _plan_worker(self, worker_dir: Path, models: list[Model]) -> ProcessGroup:
        worker_dir.mkdir(parents=True, exist_ok=True)
        budget = sum(worker_budget_bytes(model, len(self._worker_dirs)) for model in models)
        options = {"--budget": budget, "--dir": worker_dir, "--cores": self._threads()}
        options["--priority"] = "normal"  # Their owner is the one who waits for them.
        urls = [coordinator.url for coordinator in self.coordinators]
        words = [str(word) for option in options.items() for word in option] + ["--on-battery"]
        return ProcessGroup(
            [*SHOAL, "worker", *urls, *words, "--name", f"local-{worker_dir.name}"], worker_dir / "log"
        )

    def _is_toy(self) -> bool:
        return self._model.manifest.architecture.hidden <= TOY_HIDDEN

    def _threads(self) -> int:
        """Few engines and workers compute at any one moment, so each may use half of the machine."""
        return 1 if self._is_toy() else max(1, min(MAX_THREADS, usable_cores() // 2))

    def _defaults(self) -> dict[str, Any]:
        defaults = {"drain_s": DRAIN_S, "engine_threads": self._threads()}
        defaults["private"] = self._wishes.settings.get("api_keys") is not False
        if not self._is_toy() and "cores" not in self._wishes.settings:
            count = 2 if usable_cores() >= CORES_FOR_TWO * self._choices.coordinators else 1
            defaults |= {"engines": count, "dispatchers": count}
        return defaults

    def _write_index(self) -> None:
        index = {
            "model_dir": self._choices.model_dir,
            "coordinators": [
                {"url": each.url, "pgid": each.pgid, "dir": str(each.settings.dir), "command": each.command}
                for each in self.coordinators
            ],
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


def worker_budget_bytes(model: Model, workers: int) -> int:
    """Three copies between the workers, but none holds over half of the slices, unless it is alone."""
    sizes = [info.size_bytes for layer in model.manifest.slices for info in layer]
    least = math.ceil(len(sizes) / workers)
    return max(least, min(math.ceil(COPIES * len(sizes) / workers), len(sizes) // 2)) * max(sizes)
