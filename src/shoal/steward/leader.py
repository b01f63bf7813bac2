"""One term as leader: keeps the cluster's state in the store, and runs the market and the folding."""

import asyncio
import logging
import time
from collections.abc import Callable
from typing import Any

import msgspec

from shoal.cluster.publication import read_choice, read_publication
from shoal.cluster.state import MEMBERS_PREFIX, STATE_KEY, CoordinatorRecord, State, round_s
from shoal.ledger.balances import Balances
from shoal.ledger.folding import fold_forever
from shoal.market.service import MarketService
from shoal.model.format import Manifest
from shoal.model.picks import Picks
from shoal.process.role import Role
from shoal.steward.planner import FIRST_STATE, Planner, as_dialled
from shoal.store import cadence
from shoal.store.base import Store, StoreAway

log = logging.getLogger(__name__)

# A round that took longer was held up by the store or by a pause, and so were the heartbeats.
MAX_COUNTED_ROUND_S = 1.0
WAIT_LOGGED_EVERY_S = 10.0
MARKET_STATUS_KEPT_S = 0.25  # Every front asks for it, and it lists every slice.


class Leader:
    def __init__(
        self, role: Role, store: Store, epoch: int, market: MarketService, on_state: Callable[[State], None]
    ) -> None:
        self.epoch = epoch
        self._role, self._store, self._market, self._on_state = role, store, market, on_state
        self._planner: Planner | None = None
        self._state = FIRST_STATE
        self._followed = FIRST_STATE.map
        self._followed_unused: frozenset[str] = frozenset()
        self._market_rebuilt = self._lacks_manifest = False
        self._picks: dict[str, Picks] = {}  # Of the versions in the map, and the wanted one.
        self._wait_due_at = 0.0
        self._kept_status: tuple[float, dict[str, Any]] | None = None  # And when it was made.

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._market.run())
            tasks.create_task(self._market.answer_detours(self._store))
            tasks.create_task(self._market.standings.run(Balances(self._store).totals))
            tasks.create_task(fold_forever(self._store))
            last = time.monotonic()
            while True:
                elapsed_s, last = time.monotonic() - last, time.monotonic()
                try:
                    await self._round(min(elapsed_s, MAX_COUNTED_ROUND_S))
                except StoreAway as error:
                    log.debug("the store is away: %s", error)
                await cadence.rest(round_s(self._state))

    @property
    def successor(self) -> str | None:
        return self._planner.successor if self._planner else None

    def uncovered(self) -> list[str] | None:
        """None until the market has heard from the dispatchers: before that, all would look uncovered."""
        if not self._market_rebuilt:
            return None
        if self._planner and self._planner.roster.unreached_by(self._role.settings.name):
            return []  # Any slice may have a holder there.
        serving = self._followed.serving
        return [info.name for info in self._market.uncovered(serving)] if serving else []

    def status(self) -> dict[str, Any] | None:
        """None until the market knows the map, unless that waits for a manifest, which publishing brings."""
        behind = self._followed != self._state.map
        if self._planner is None or self._state is FIRST_STATE or (behind and not self._lacks_manifest):
            return None
        state, roster = self._state, self._planner.roster
        coordinators = {
            name: {
                **msgspec.structs.asdict(member.coordinator),
                "publish_url": member.publish_url,
                "live": name in roster.live,
                "versions": member.ready,
                "missing_disk_bytes": member.missing_disk_bytes,
                "lost": member.hindered | member.lost,
                "loading": member.loading,
                "unfit": member.unfit,
                "serving": member.serving,
                "revision": member.revision,
            }
            for name, member in roster.members.items()
        }
        market = self._market_status() | ({"settled": False} if behind else {})
        return market | {
            "leader": state.map.leader,
            "epoch": self.epoch,
            "coordinators": [each for name, each in coordinators.items() if name in state.members],
            "joining": [
                each for name, each in coordinators.items() if name not in state.members and each["live"]
            ],
            "slice_store_groups": roster.slice_store_groups,
            "cells": state.map.cells,
            "versions": state.map.versions,
            "serving": state.map.serving,
            "wanted": state.wanted,
            "staged": state.is_staged,
        }

    def _market_status(self) -> dict[str, Any]:
        if self._kept_status is None or time.monotonic() - self._kept_status[0] > MARKET_STATUS_KEPT_S:
            self._kept_status = time.monotonic(), self._market.status()
        return self._kept_status[1]

    async def _round(self, elapsed_s: float) -> None:
        record = await self._store.get(STATE_KEY)
        record = record or await self._store.put_if_absent(STATE_KEY, msgspec.msgpack.encode(FIRST_STATE))
        state = msgspec.msgpack.decode(record.value, type=State)
        if state.map.epoch > self.epoch:
            return
        choice, members = await asyncio.gather(read_choice(self._store), self._store.scan(MEMBERS_PREFIX))
        wanted, has_staging = choice
        is_staged = await self._read_publications(state, wanted) or (
            has_staging and wanted != state.map.serving
        )
        beats = {
            key.removeprefix(MEMBERS_PREFIX): (
                beat.edition,
                msgspec.msgpack.decode(beat.value, type=CoordinatorRecord),
            )
            for key, beat in members
        }
        if self._planner is None:
            self._planner = Planner(
                self._role.settings, self.epoch, state, self._layers_of, self._carries, self._draft_layers_of
            )
        planned = self._planner.step(state, beats, wanted, elapsed_s, is_staged)
        if planned is not state:
            if not await self._store.cas(STATE_KEY, record.edition, msgspec.msgpack.encode(planned)):
                return
            _log_changes(state, planned)
        self._state = planned
        self._on_state(planned)
        roster = self._planner.roster
        gbit = sum(member.origin_gbit for name, member in roster.members.items() if name in roster.live)
        self._inform_market(gbit or self._role.settings.origin_gbit, self._planner.unused)
        for name in roster.gone:
            await self._store.delete(MEMBERS_PREFIX + name)

    async def _read_publications(self, state: State, wanted: str | None) -> bool:
        """Returns whether the wanted one says to stage, which is all that a store of 0.3.0 has of that."""
        picks, is_staged = {}, False
        for version in filter(None, {*state.map.versions, wanted}):
            is_waiting = version == wanted and version != state.map.serving
            if is_waiting or version not in self._picks:
                publication = await read_publication(self._store, version)
                picks[version] = publication.picks
                is_staged |= is_waiting and publication.is_staged
            else:
                picks[version] = self._picks[version]
        self._picks = picks
        return is_staged

    def _inform_market(self, origin_gbit: float, unused: frozenset[str]) -> None:
        self._market.origin_bytes_per_s = origin_gbit * 1e9 / 8
        self._log_wait()
        self._market_rebuilt = self._market_rebuilt or self._market.status()["rebuilt"]
        cluster_map = self._state.map
        if (cluster_map, unused) == (self._followed, self._followed_unused):
            return
        manifests: dict[str, Manifest] = {}
        for version in cluster_map.versions:
            manifest = self._role.library.manifest(version)
            self._lacks_manifest = manifest is None
            if manifest is None:  # A map without it would end the version's grants.
                return
            manifests[version] = manifest
        dialled = as_dialled(cluster_map, self._role.settings)
        self._market.follow(
            dialled, manifests, self._picks, self._state.wanted, self._state.is_staged, unused
        )
        self._followed, self._followed_unused, self._kept_status = cluster_map, unused, None

    def _log_wait(self) -> None:
        is_waiting = self._state.wanted != self._state.map.serving and not self._state.is_staged
        if is_waiting and time.monotonic() >= self._wait_due_at:
            self._wait_due_at = time.monotonic() + WAIT_LOGGED_EVERY_S
            if cause := self._market_status().get("rollout_wait"):
                log.info("version %s waits: %s", self._state.wanted, cause)

    def _layers_of(self, version: str) -> int | None:
        manifest = self._role.library.manifest(version)
        return manifest.architecture.layers if manifest else None

    def _draft_layers_of(self, version: str) -> int:
        manifest = self._role.library.manifest(version)
        return manifest.architecture.draft_layers if manifest else 0

    def _carries(self, version: str) -> bool:
        return self._market_rebuilt and version in self._followed.versions and self._market.carries(version)


def _log_changes(before: State, after: State) -> None:
    if after.members != before.members:
        log.info("the coordinators are now %s", after.members)
    if (after.map.versions, after.map.serving) != (before.map.versions, before.map.serving):
        log.info("the versions are now %s, and %s serves", after.map.versions, after.map.serving)
    if after.map.cells != before.map.cells:
        log.info("placed %d cells anew", sum(cell not in before.map.cells for cell in after.map.cells))
