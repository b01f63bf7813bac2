"""One fleet of a cluster on loopback: a model, its coordinators and its workers."""

import asyncio
import contextlib
import math
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

from shoal.cluster.library import Library
from shoal.config import secrets
from shoal.deploy.local import SHOAL, LocalCoordinator, ProcessGroup, wait_for_status
from shoal.errors import BadInput
from shoal.model.format import Damaged, Model
from shoal.origin.publishing import publish
from shoal.system.cores import usable_cores

COPIES = 3
TOY_HIDDEN = 256  # Up to this width, a second thread costs more than it gains.
MAX_THREADS = 8
REPAIR_S = 2.0


class LocalFleet:
    def __init__(
        self,
        model_dir: str,
        coordinators: list[LocalCoordinator],
        worker_dirs: list[Path],
        say: Callable[[str], None],
        is_alone: bool,
    ) -> None:
        self.model_dir, self.model = model_dir, Model.open(model_dir)
        self.coordinators, self._worker_dirs, self._say = coordinators, worker_dirs, say
        self._pinning = [] if is_alone else ["--fleet", coordinators[0].settings.fleet]
        self.workers = self._plan_workers([self.model])
        self._awaits_rollout = True

    async def publish_or_resume(self, status: dict[str, Any], is_asked_for: bool) -> bool:
        """True if it publishes. What was published since the last run stays, unless a model is asked for."""
        is_own = status["wanted"] == self.model.version and not status["staged"]
        if is_asked_for or status["wanted"] is None or is_own:
            self._say(
                f"Publishing {self.coordinators[0].settings.served_model_name or self.model.manifest.name}"
            )
            await self._publish(self.coordinators[0])
            self._make_room_beside(status["serving"])
            return True
        self._say(f"Resuming version {status['wanted']}. If its files are lost, publish it again")
        self._resume_beside(status["serving"] or status["wanted"])
        return False

    async def settle(self) -> None:
        urls, watched = [each.url for each in self.coordinators], [*self.coordinators, *self.workers]
        status = await wait_for_status(
            urls, self._has_settled, watched, ready=bool(self.workers), say=self._say
        )
        if status["serving"] != status["wanted"]:
            self._say(
                f"Version {status['wanted']} does not serve yet: {status['rollout_wait']}".removesuffix(": ")
            )

    async def repair_forever(self) -> None:
        """A file that no coordinator has whole is sent again from the model's folder."""
        version, last_failure = self.model.version, ""
        while True:
            await asyncio.sleep(REPAIR_S)
            try:
                front = random.choice(self.coordinators)
                async with asyncio.timeout(REPAIR_S):
                    status = await wait_for_status([front.url])
                live = [each for each in status["coordinators"] if each["live"]]
                if status["wanted"] == version and live and all(version in each["lost"] for each in live):
                    await self._publish(front, status["staged"])
                    self._say(f"Repaired the model's files from {self.model_dir}")
            except TimeoutError:
                continue
            except BadInput as failure:
                if last_failure != str(failure):
                    last_failure = str(failure)
                    self._say(f"Cannot repair the model's files: {failure}")

    async def _publish(self, front: LocalCoordinator, stage: bool = False) -> None:
        await publish(Path(self.model_dir), front.url, secrets.admin_key(front.settings), stage=stage)

    def _has_settled(self, status: dict[str, Any]) -> bool:
        if not self.workers:
            return status["serving"] is not None
        is_current = status["serving"] == status["wanted"] or status["staged"] or not self._awaits_rollout
        covered = status["serving"] and is_current and status["uncovered_slices"] == 0
        return bool(covered and status["devices"] >= len(self.workers) and status["settled"])

    def _make_room_beside(self, serving: str | None) -> None:
        """A rollout needs holders for both versions at once."""
        if serving and serving != self.model.version:
            with contextlib.suppress(Damaged):  # Then nobody can be given its slices.
                library = Library(self.coordinators[0].settings.library_dir)
                self.workers = self._plan_workers([self.model, library.model(serving)])

    def _resume_beside(self, serving: str) -> None:
        """What the user has published may lack room, and what serves may be larger than our model."""
        self._awaits_rollout = False
        with contextlib.suppress(Damaged):
            models = self.model, Library(self.coordinators[0].settings.library_dir).model(serving)
            count = max(len(self._worker_dirs), 1)
            self.workers = self._plan_workers(
                [max(models, key=lambda model: worker_budget_bytes(model, count))]
            )

    def _plan_workers(self, models: list[Model]) -> list[ProcessGroup]:
        return [self._plan_worker(worker_dir, models) for worker_dir in self._worker_dirs]

    def _plan_worker(self, worker_dir: Path, models: list[Model]) -> ProcessGroup:
        worker_dir.mkdir(parents=True, exist_ok=True)
        budget = sum(worker_budget_bytes(model, len(self._worker_dirs)) for model in models)
        options = {"--budget": budget, "--dir": worker_dir, "--cores": threads_for(self.model)}
        options["--priority"] = "normal"  # Their owner is the one who waits for them.
        urls = [coordinator.url for coordinator in self.coordinators]
        words = [str(word) for option in options.items() for word in option] + [
            "--on-battery",
            *self._pinning,
        ]
        return ProcessGroup(
            [*SHOAL, "worker", *urls, *words, "--name", f"local-{worker_dir.name}"], worker_dir / "log"
        )


def is_toy(model: Model) -> bool:
    return model.manifest.architecture.hidden <= TOY_HIDDEN


def threads_for(model: Model) -> int:
    """Few engines and workers compute at any one moment, so each may use half of the machine."""
    return 1 if is_toy(model) else max(1, min(MAX_THREADS, usable_cores() // 2))


def worker_budget_bytes(model: Model, workers: int) -> int:
    """Three copies between the workers, but none holds over half of the slices, unless it is alone."""
    sizes = [info.size_bytes for layer in model.manifest.slices for info in layer]
    least = math.ceil(len(sizes) / workers)
    return max(least, min(math.ceil(COPIES * len(sizes) / workers), len(sizes) // 2)) * max(sizes)
