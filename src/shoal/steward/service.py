"""The steward: its coordinator's member of the cluster. It beats, follows the map, and may lead."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from shoal.cluster import bans
from shoal.cluster.endings import awaited
from shoal.cluster.endings.entries import Latest, ordered
from shoal.cluster.endings.folder import Folder
from shoal.cluster.state import (
    MEMBERS_PREFIX,
    STATE_KEY,
    CoordinatorRecord,
    State,
    read_saved,
    round_s,
)
from shoal.config.settings import load_settings
from shoal.errors import BadInput
from shoal.market.catalogue import Offering
from shoal.market.market import Market
from shoal.market.service import MarketService
from shoal.market.stand_in import StandIn
from shoal.process.role import Role
from shoal.steward.copier import Copier
from shoal.steward.heartbeat import CoordinatorHeartbeat
from shoal.steward.hub import Hub
from shoal.steward.identity_sync import IdentitySync
from shoal.steward.leader import Leader
from shoal.steward.planner import as_dialled
from shoal.steward.ranging import Ranging
from shoal.steward.saved_state import SavedState
from shoal.store import cadence, sound
from shoal.store.base import StoreAway
from shoal.store.election import Election
from shoal.store.fleets import FleetStore, prefix_of
from shoal.wire.cluster_map import ClusterMap

log = logging.getLogger(__name__)

TICK_S = 0.1
STAND_IN_AFTER_S = 2.0  # Time to reach the store or the leader, after a start.
CUT_AFTER_S = 10.0  # The same while the store answers. A leader that had died would be replaced by then.
REACH_READ_EVERY_S = 3.0
LEADERLESS_WARNING = "neither the store nor the leader answers, so devices keep what they have"
CUT_WARNING = "a cut parts this coordinator from the leader, so the market is reached through the store"


class Steward:
    _is_unreached = False  # By the leader, on that one's word.

    def __init__(self, role: Role, market_factory: Callable[..., Market]) -> None:
        self._role, self._market_factory = role, market_factory
        self._store = role.open_store()
        self._fleet_store = FleetStore(self._store, role.settings.fleet)
        self._election = Election(self._fleet_store, role.settings.name)
        self._saved, saved = SavedState(role.settings.dir), read_saved(role.settings.dir)
        self._state = saved if saved and saved.fleet == role.settings.fleet else None
        self._identity_sync = IdentitySync(
            self._store, role.settings, self._state.map.epoch if self._state else 0
        )
        self._copier = Copier(self._store, role.settings.dir, lambda: self._identity_sync.greeted)
        self._hub = Hub(role, self._hear_rumour, self._status, self._copier)
        self._heartbeat = CoordinatorHeartbeat(role, self._store, self._hub)
        self._ranging = Ranging(self._hub.links)
        self._leader: Leader | None = None
        self._store_answers = False
        self._hub.announce_bans(saved_bans(role.settings.dir))
        role.report_metrics(self._metrics)

    async def run(self) -> None:
        with contextlib.closing(await self._hub.serve()):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._election.run(self._successor, cadence.rest))
                tasks.create_task(self._visit_store())
                tasks.create_task(self._identity_sync.run())
                tasks.create_task(self._save_state_forever())
                tasks.create_task(self._copier.run())
                tasks.create_task(self._spread_news())
                tasks.create_task(self._ranging.run())
                tasks.create_task(self._lead_when_elected())
                tasks.create_task(self._stand_in_when_leaderless())
                tasks.create_task(self._read_leaders_reach())

    async def _visit_store(self) -> None:
        while True:
            try:
                with sound.vital():
                    await self._heartbeat.beat(self._state, self._ranging.spread_s)
                    if not await self._follow_store():
                        continue
            except StoreAway as error:
                if self._store_answers:
                    log.warning("the store is away, so the map stands still: %s", error)
                self._store_answers = False
            await cadence.rest(round_s(self._state))

    async def _follow_store(self) -> bool:
        """False if the store was new to this folder, and must be read again."""
        known, asked_at = self._state, time.monotonic()
        state_key = prefix_of(self._role.settings.fleet) + STATE_KEY
        if (records := await self._identity_sync.read([state_key, bans.KEY])) is None:
            return False
        record, banned = records
        if not self._store_answers:
            log.info("the store answers")
        self._store_answers = True
        if record and self._state is known:  # Otherwise something newer came during the read.
            self._adopt_stored(msgspec.msgpack.decode(record.value, type=State))
        self._hub.announce_bans(banned.value if banned else b"")
        self._announce()
        self._hub.confirm(asked_at)
        return True

    def _hear_rumour(self, state: State) -> None:
        """A peer's word counts only without the store's."""
        if state.fleet != self._role.settings.fleet:
            return
        if not self._store_answers and (self._state is None or state.supersedes(self._state)):
            self._adopt(msgspec.structs.replace(state, is_hearsay=True))

    def _adopt_stored(self, state: State) -> None:
        self._adopt(msgspec.structs.replace(state, begun=self._identity_sync.begun))

    def _adopt(self, state: State) -> None:
        if state != self._state:
            self._state = state

    async def _save_state_forever(self) -> None:
        """For a start while the store is away. No beat waits for the disk."""
        try:
            while True:
                await self._saved.save(self._state)
                await asyncio.sleep(TICK_S)
        finally:
            await self._saved.save(self._state)

    def _announce(self) -> None:
        if self._state:
            self._identity_sync.coordinators = self._state.all_members
            self._hub.announce(self._state, self._role.library.ready_versions())

    async def _spread_news(self) -> None:
        while True:
            self._hub.dial_peers(self._state)
            self._ranging.own_fleet = self._state.addresses if self._state else ()
            self._announce()
            self._hub.announce_damage()
            self._hub.announce_neighbours(self._ranging.neighbours)
            if (leader := self._sure_leader()) and (uncovered := leader.uncovered()) is not None:
                self._hub.announce_uncovered(uncovered)
            await asyncio.sleep(TICK_S)

    async def _lead_when_elected(self) -> None:
        while True:
            if (epoch := self._election.epoch) is not None:
                try:
                    with sound.vital():
                        await awaited.begin(self._store, self._role.settings)
                except StoreAway:
                    await asyncio.sleep(TICK_S)
                    continue
                log.info("leading, in epoch %d", epoch)
                await self._lead(epoch)
                log.info("no longer leading epoch %d", epoch)
            await asyncio.sleep(TICK_S)

    async def _lead(self, epoch: int) -> None:
        """A term outlasts an outage of the store, with the market idle, unless another takes over."""
        election, role = self._election, self._role
        market = MarketService(epoch, role.security, lambda: election.epoch == epoch, self._market_factory)
        self._leader = Leader(role, self._store, epoch, market, self._adopt_stored)
        async with asyncio.TaskGroup() as tasks:
            term = tasks.create_task(self._leader.run())
            while election.epoch == epoch or (
                election.epoch is None and election.leader == role.settings.name
            ):
                await asyncio.sleep(TICK_S)
            self._leader = None
            term.cancel()

    async def _stand_in_when_leaderless(self) -> None:
        while True:
            if not (silence := self._silence()):
                await asyncio.sleep(TICK_S)
                continue
            _, is_cut = silence
            due_at = time.monotonic() + (CUT_AFTER_S if is_cut else STAND_IN_AFTER_S)
            while self._silence() == silence and time.monotonic() < due_at:
                await asyncio.sleep(TICK_S)
            if self._silence() == silence:
                log.warning(CUT_WARNING if is_cut else LEADERLESS_WARNING)
            while self._silence() == silence and (state := self._state):
                with contextlib.closing(self._stand_in(state.map, is_cut)):
                    while self._silence() == silence and self._state is state:
                        await asyncio.sleep(TICK_S)

    async def _read_leaders_reach(self) -> None:
        """A cut may part the market from the dispatchers here, and leave the stewards in touch."""
        while True:
            await asyncio.sleep(REACH_READ_EVERY_S)
            if self._state and not self._leader:
                with contextlib.suppress(StoreAway):
                    beat = await self._fleet_store.peek(MEMBERS_PREFIX + self._state.map.leader)
                    said = (
                        msgspec.msgpack.decode(beat.value, type=CoordinatorRecord).reaches if beat else None
                    )
                    self._is_unreached = said is not None and self._role.settings.name not in said

    def _silence(self) -> tuple[int, bool] | None:
        """While it has no link with the leader: that one's epoch, and whether the store answers."""
        if self._state is None or self._leader or (self._hub.hears_leader and not self._is_unreached):
            return None
        return self._state.map.epoch, self._store_answers

    def _stand_in(self, cluster_map: ClusterMap, is_cut: bool) -> StandIn:
        """A leader that has restarted serves all dispatchers, since the other stewards leave them to it."""
        role = self._role
        dispatchers = [
            process
            for process in as_dialled(cluster_map, role.settings).dispatchers
            if role.settings.name in (process.coordinator, cluster_map.leader)
        ]
        manifests = {
            name: manifest for name in cluster_map.versions if (manifest := role.library.manifest(name))
        }
        offering = Offering.of(cluster_map, manifests)
        return StandIn(cluster_map, offering, dispatchers, role.security, is_cut, self._fleet_store)

    def _sure_leader(self) -> Leader | None:
        return self._leader if self._leader and self._election.epoch == self._leader.epoch else None

    def _successor(self) -> str | None:
        leader = self._sure_leader()
        return leader.successor if leader else None

    def _status(self) -> dict[str, Any] | None:
        leader = self._sure_leader()
        return leader.status() if leader else None

    def _metrics(self) -> dict[str, float]:
        state = self._state
        return {
            "leading": float(self._election.epoch is not None),
            "store_answers": float(self._store_answers),
            "epoch": state.map.epoch if state else 0,
            "map_serial": state.map.serial if state else 0,
            "coordinators": len(state.members) if state else 0,
        }


def saved_bans(folder: Path) -> bytes:
    """For a start while the store is away."""
    return msgspec.json.encode(ordered(bans.Bans(), Latest(Folder(folder).read_orders())))


async def main(role: Role, market_factory: Callable[..., Market] = Market) -> None:
    with contextlib.suppress(BadInput):  # No other process depends on it, so it need not wait for theirs.
        cells_per_layer = load_settings(role.config).cells_per_layer
        role.settings = msgspec.structs.replace(role.settings, cells_per_layer=cells_per_layer)
    await Steward(role, market_factory).run()
