"""One term as a fleet's leader: keeps its state in the store, and runs the market and the folding."""

import asyncio
import logging
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from shoal.cluster import contexts
from shoal.cluster.fleets import Card, Figures, Fleet, does_chores
from shoal.cluster.publication import Publication, read_choice, read_publication
from shoal.cluster.state import MEMBERS_PREFIX, STATE_KEY, CoordinatorRecord, State, round_s
from shoal.ledger.balances import Balances
from shoal.ledger.folding import fold_forever
from shoal.market.service import MarketService
from shoal.model.format import Manifest
from shoal.model.picks import Picks
from shoal.process.role import Role
from shoal.steward.cards import Cards
from shoal.steward.membership import Membership
from shoal.steward.planner import FIRST_STATE, Planner, as_dialled
from shoal.store import cadence, sound
from shoal.store.base import Store, StoreAway
from shoal.store.fleets import FleetStore

log = logging.getLogger(__name__)

# A round that took longer was held up by the store or by a pause, and so were the heartbeats.
MAX_COUNTED_ROUND_S = 1.0
WAIT_LOGGED_EVERY_S = 10.0
CHORES_LOOK_S = 0.5
CONTEXTS_LOOK_S = 5.0
MOST_SPREAD_MS = 10.0  # Between a fleet's coordinators. A token may make that trip at every layer.
MARKET_STATUS_KEPT_S = 0.25  # Every front asks for it, and it lists every slice.


class Leader:
    def __init__(
        self, role: Role, store: Store, epoch: int, market: MarketService, on_state: Callable[[State], None]
    ) -> None:
        self.epoch = epoch
        self._role, self._shared, self._market, self._on_state = role, store, market, on_state
        self._store = FleetStore(store, role.settings.fleet)
        self._cards: Cards | None = None
        self._planner: Planner | None = None
        self._state = FIRST_STATE
        self._followed = FIRST_STATE.map
        self._followed_unused: frozenset[str] = frozenset()
        self._market_rebuilt = self._lacks_manifest = False
        self._picks: dict[str, Picks] = {}  # Of the versions in the map, and the wanted one.
        self._wait_due_at = self._contexts_due_at = 0.0
        self._seen: dict[str, contexts.Seen] = {}  # Of engines that are away too.
        self._kept_status: tuple[float, dict[str, Any]] | None = None  # And when it was made.

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._market.run())
            tasks.create_task(self._market.answer_detours(self._store))
            tasks.create_task(self._market.standings.run(Balances(self._shared).totals))
            tasks.create_task(self._fold_while_first())
            last = time.monotonic()
            while True:
                elapsed_s, last = time.monotonic() - last, time.monotonic()
                try:
                    with sound.vital():
                        await self._round(min(elapsed_s, MAX_COUNTED_ROUND_S))
                except StoreAway as error:
                    log.debug("the store is away: %s", error)
                await cadence.rest(round_s(self._state))

    async def _fold_while_first(self) -> None:
        def is_first() -> bool:
            return self._state is not FIRST_STATE and does_chores(self._state.fleet, self._state.fleets)

        while True:
            async with asyncio.TaskGroup() as tasks:
                while not is_first():
                    await asyncio.sleep(CHORES_LOOK_S)
                folding = tasks.create_task(fold_forever(self._shared))
                while is_first():
                    await asyncio.sleep(CHORES_LOOK_S)
                folding.cancel()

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
            "fleet": state.fleet,
            "fleets": [self._summary(card, roster) for card in (self._cards.all if self._cards else [])],
            "differing_in_closed": self._planner.misfits,
        }

    def _summary(self, card: Card, roster: Membership) -> dict[str, Any]:
        fleet = card.fleet
        figures = self._figures(roster) if fleet.name == self._state.fleet else card.figures
        return {
            "name": fleet.name,
            "model": fleet.model,
            "own_name": fleet.own_name,
            "serving": fleet.serving,
            "live": not fleet.is_away,
            "closed": fleet.is_closed,
            "device_share": fleet.device_share,
            "coordinators": fleet.members,
            "urls": [each.url for each in fleet.entrances],
            "is_spread": figures.spread_ms > MOST_SPREAD_MS,
        } | msgspec.structs.asdict(figures)

    def _figures(self, roster: Membership) -> Figures:
        status = self._market_status()
        spreads_ms = [each.spread_ms for name, each in roster.members.items() if name in roster.live]
        return Figures(status["devices"], status["uncovered_slices"], max(spreads_ms, default=0.0))

    def _lacking(self, planned: State, roster: Membership) -> list[str] | None:
        """What keeps this fleet from running a job. A dead coordinator may still be in the map."""
        live = [roster.members[name] for name in planned.members if name in roster.live]
        can_run = any(each.entrance for each in live) and any(each.engines for each in live)
        return self.uncovered() if can_run or not planned.map.serving else ["a front or an engine"]

    def _card_for(self, planned: State, roster: Membership) -> Fleet:
        settings, serving = self._role.settings, planned.map.serving
        members = [roster.members[name] for name in planned.members]
        last = next((each for each in planned.fleets if each.name == settings.fleet), Fleet(settings.fleet))
        name, context = (last.own_name, last.context) if serving == last.serving else ("", 0)
        if manifest := serving and self._role.library.manifest(serving):  # An empty disk has none yet.
            name, most = manifest.name, manifest.architecture.context
            held = [contexts.held_of(serving or "", each.contexts) for each in self._seen.values()]
            context = min(max([*held, *(each.context for each in members)], default=0) or most, most)
        return Fleet(
            name=settings.fleet,
            epoch=self.epoch,
            serial=planned.map.serial,
            is_closed=settings.closed,
            device_share=settings.device_share,
            model=name and (settings.served_model_name or name),
            own_name=name,
            context=context,
            versions=tuple(planned.map.versions),
            serving=serving,
            wanted=planned.wanted,
            is_staged=planned.is_staged,
            members=tuple(planned.members),
            addresses=planned.addresses,
            entrances=tuple(each.entrance for each in members if each.entrance),
        ).after(last)

    def _market_status(self) -> dict[str, Any]:
        if self._kept_status is None or time.monotonic() - self._kept_status[0] > MARKET_STATUS_KEPT_S:
            self._kept_status = time.monotonic(), self._market.status()
        return self._kept_status[1]

    async def _round(self, elapsed_s: float) -> None:
        record = await self._store.get(STATE_KEY)
        first = replace(FIRST_STATE, fleet=self._role.settings.fleet)
        record = record or await self._store.put_if_absent(STATE_KEY, msgspec.msgpack.encode(first))
        state = msgspec.msgpack.decode(record.value, type=State)
        if state.map.epoch > self.epoch:
            return
        cards = self._cards = self._cards or Cards(self._shared, first.fleet, state.fleets)
        choice, members, _ = await asyncio.gather(
            self._read_choice(state), self._store.scan(MEMBERS_PREFIX), cards.read(elapsed_s)
        )
        await self._read_contexts(cards)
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
        roster = self._planner.roster
        is_stalled = cards.is_stalled(partial(self._lacking, planned, roster), elapsed_s)
        own = replace(self._card_for(planned, roster), is_stalled=is_stalled)
        if not await cards.write(own, partial(self._figures, roster)):
            return
        planned = replace(planned, fleets=tuple(card.fleet for card in cards.all))
        if planned != state:
            if not await self._store.cas(STATE_KEY, record.edition, msgspec.msgpack.encode(planned)):
                return
            _log_changes(state, planned)
        self._state = planned
        self._on_state(planned)
        gbit = sum(member.origin_gbit for name, member in roster.members.items() if name in roster.live)
        self._inform_market(gbit or self._role.settings.origin_gbit, self._planner.unused)
        for name in roster.gone:
            await self._store.delete(MEMBERS_PREFIX + name)

    async def _read_contexts(self, cards: Cards) -> None:
        """So that other fleets' fronts go by the same context as this one's."""
        if time.monotonic() >= self._contexts_due_at:
            with sound.passing_damage():
                record = await self._store.get(contexts.KEY) if len(cards.all) > 1 else None
                self._seen = contexts.decode(record.value if record else b"")
            self._contexts_due_at = time.monotonic() + CONTEXTS_LOOK_S

    async def _read_choice(self, state: State) -> tuple[str | None, bool]:
        with sound.passing_damage():
            return await read_choice(self._store, state.map.serving is not None)
        return state.wanted, state.is_staged

    async def _read_publications(self, state: State, wanted: str | None) -> bool:
        """Returns whether the wanted one says to stage, which is all that a store of 0.3.0 has of that."""
        picks, is_staged = {}, False
        for version in filter(None, {*state.map.versions, wanted}):
            is_waiting = version == wanted and version != state.map.serving
            if is_waiting or version not in self._picks:
                publication = Publication(state.is_staged and version == state.wanted)
                with sound.passing_damage():
                    publication = await read_publication(self._store, version)
                picks[version] = publication.picks
                is_staged |= is_waiting and publication.is_staged
            else:
                picks[version] = self._picks[version]
        self._picks = picks
        return is_staged

    def _inform_market(self, origin_gbit: float, unused: frozenset[str]) -> None:
        self._market.origin_bytes_per_s = origin_gbit * 1e9 / 8
        self._market.unfit = self._state.unfit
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
