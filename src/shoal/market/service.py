"""Runs the market in the leader's steward: a link to every dispatcher, and a round every few moments."""

import asyncio
import contextlib
import gc
import time
from collections.abc import Callable, Collection, Mapping
from functools import partial
from typing import Any

from shoal.market.catalogue import Offering
from shoal.market.detour import PREFIX, Detour
from shoal.market.far_market import FarMarket
from shoal.market.market import Market
from shoal.market.standings import Standings
from shoal.model.format import Manifest, SliceInfo
from shoal.model.picks import Picks
from shoal.store.base import Store, StoreAway
from shoal.wire.cluster_map import Cell, ClusterMap, cells_by_id
from shoal.wire.market_messages import STAND_IN_SERIAL, Grants, Lead, Report
from shoal.wire.peers import Dialer, Link, Security

ROUND_S = 0.05
BUSY_ROUND_S = 0.005
QUIET_S = 0.5  # After the last dispatcher's first report.
UNREACHABLE_S = 3.0  # A dispatcher that has not answered by then is not waited for.
TIMEOUT_S = 5.0
DETOURS_SOUGHT_EVERY_S = 1.0
SIDE_AWAITED_S = 60.0  # For a side of a cut to serve, before a new version may take over without it.
FULLY_COLLECTED_DEVICES = 5000
YOUNG_ONLY_GC_THRESHOLDS = 1_000_000, 10, 2**31 - 1


def rest_s(worked_s: float, is_busy: bool) -> float:
    """However much work waits, the market leaves half of the core to the rest of the steward."""
    return max(worked_s, BUSY_ROUND_S if is_busy else ROUND_S)


def collect_garbage(market: Market) -> None:
    """A full collection takes about 10 us for each device. So a large fleet's leader makes only young ones.

    The few cycles that outlive those wait until its term ends. A device that leaves is in none.
    """
    if len(market.roster.devices) > FULLY_COLLECTED_DEVICES:
        gc.set_threshold(*YOUNG_ONLY_GC_THRESHOLDS)
        gc.collect(1)


class MarketService:
    def __init__(
        self,
        epoch: int,
        security: Security,
        may_decide: Callable[[], bool],
        market_factory: Callable[[], Market] = Market,
    ) -> None:
        self._epoch, self._security, self._may_decide = epoch, security, may_decide
        self._market = market_factory()
        self._far = FarMarket(self._market)
        self.standings = Standings()
        self._beyond: set[str] = set()  # The dispatchers that report to the far market.
        self._idle_s: dict[str, float] = {}  # By side of a cut: since it served, or the cut was heard of.
        self.unfit: Collection[str] = ()  # Dispatchers that the store shows to be down.
        self._silent_at: dict[str, float] = {}  # By dispatcher: since when it has had no link.
        self._dialers: dict[tuple[str, str, int], Dialer] = {}
        self._links: dict[str, Link | Detour] = {}
        self._awaited: dict[str, float] = {}  # Dispatchers that have not reported yet, and until when.
        self._told_sure: dict[str, bool] = {}  # By dispatcher: whether it believes that we may decide.
        # Those waits are in time spent listening, since the market's own pause is nobody's silence.
        self._quiet_until = self._listened_s = self._round_at = 0.0
        self._following = self._rebuilt = False
        self._cells: dict[int, Cell] = {}
        self._serial = 0
        self._heard_s = 0.0  # The CPU time of reports since the last round.

    @property
    def origin_bytes_per_s(self) -> float:
        return self._market.origin_bytes_per_s

    @origin_bytes_per_s.setter
    def origin_bytes_per_s(self, rate: float) -> None:
        self._market.origin_bytes_per_s = rate

    def follow(
        self,
        cluster_map: ClusterMap,
        manifests: dict[str, Manifest],
        picks: Mapping[str, Picks] = {},
        successor: str | None = None,
        is_staged: bool = False,
        unused: frozenset[str] = frozenset(),
    ) -> None:
        offering = Offering.of(cluster_map, manifests)._replace(
            picks=picks, successor=successor, is_staged=is_staged, unused=unused
        )
        # A leader that lacks a manifest would revoke the grants of that version.
        if not self._following and list(offering.versions) != cluster_map.versions:
            return
        self._following, self._cells = True, cells_by_id(cluster_map.cells)
        self._market.follow(offering, time.monotonic())
        self._dial({(process.name, process.host, process.port) for process in cluster_map.dispatchers})
        self._stock_far_market()

    async def run(self) -> None:
        usual_thresholds = gc.get_threshold()
        try:
            while True:
                began_s = time.thread_time()
                self._round(time.monotonic())
                collect_garbage(self._market)
                worked_s, self._heard_s = self._heard_s + time.thread_time() - began_s, 0.0
                await asyncio.sleep(rest_s(worked_s, self._market.busy))
        finally:
            gc.set_threshold(*usual_thresholds)
            self._dial(set())

    async def answer_detours(self, store: Store) -> None:
        """For dispatchers that it cannot dial, and whose coordinators reach the store."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(DETOURS_SOUGHT_EVERY_S)
                with contextlib.suppress(StoreAway):
                    records = await store.scan(PREFIX) if self._unlinked() else []
                    self._watch_sides(is_heard_of=bool(records))
                    for key, record in records:
                        name = key.removeprefix(PREFIX)
                        if name in self._unlinked() and Detour.awaits(record, self._epoch):
                            detour = Detour(store, key, record.edition)
                            self._link(name, detour, is_told_sure=False)
                            if self._dials_every_layer():
                                self._beyond.add(name)
                                self._stock_far_market()
                            tasks.create_task(self._keep_detour(store, name, detour))

    def _watch_sides(self, is_heard_of: bool) -> None:
        """Time without the store does not count, since the far side has no other way to speak."""
        if len(self._dialled()) >= len(self._dialers):
            self._idle_s = {}
        elif self._idle_s or is_heard_of:
            for side, serves in self._sides_serve().items():
                is_idle = side in self._idle_s and not serves
                self._idle_s[side] = self._idle_s[side] + DETOURS_SOUGHT_EVERY_S if is_idle else 0.0

    def _sides_serve(self) -> dict[str, bool]:
        """One book for both sides says nothing of either."""
        is_one_book = bool(self._links.keys() - self._dialled() - self._beyond)
        near = not is_one_book and self._dials_every_layer() and self._market.serves
        return {"near": near, "far": bool(self._beyond) and self._far.serves}

    def _awaited_sides(self) -> list[str]:
        recent = [side for side, idle_s in self._idle_s.items() if idle_s < SIDE_AWAITED_S]
        awaited = [side for side in recent if not self._sides_serve()[side]]
        # In a cut's first seconds, its far side has yet to speak through the store.
        silences_s = (
            time.monotonic() - self._silent_at[name] for name in self._unlinked() if name not in self.unfit
        )
        is_new_cut = not self._idle_s and min(silences_s, default=SIDE_AWAITED_S) < SIDE_AWAITED_S
        return ["far"] if is_new_cut else awaited

    async def _keep_detour(self, store: Store, name: str, detour: Detour) -> None:
        with contextlib.suppress(StoreAway, ConnectionError):
            with contextlib.suppress(TimeoutError):
                while self._links.get(name) is detour and self._dials_every_layer() == (name in self._beyond):
                    await detour.speak()
                    await detour.listen(Report, partial(self._hear, name, detour))
            await store.delete(PREFIX + name)
        self._closed(name, detour)

    def _dials_every_layer(self) -> bool:
        """If not, its own side can't serve alone, and one market shares the devices out over all layers."""
        direct, cells = self._dialled(), self._cells.values()
        reached = {cell.layer for cell in cells if direct.intersection(cell.dispatchers)}
        return all(cell.layer in reached or cell.only_drafts for cell in cells)

    def _dialled(self) -> set[str]:
        return {name for name, link in self._links.items() if not isinstance(link, Detour)}

    def _stock_far_market(self) -> None:
        if self._beyond:
            direct, offering = self._dialled(), self._market.holdings.catalogue.offering
            cells = [at for at, cell in self._cells.items() if not direct.issuperset(cell.dispatchers)]
            self._far.follow(offering._replace(cells=cells or offering.cells), time.monotonic())

    def _unlinked(self) -> set[str]:
        return {name for name, _, _ in self._dialers} - self._links.keys()

    def carries(self, version: str) -> bool:
        """In a cut, it must on each side that serves."""
        if self._awaited_sides() and version != (self._market.holdings.catalogue.offering.serving or version):
            return False
        sides = [self._market, self._far] if self._beyond else [self._market]
        if at_work := [side for side in sides if side.serves]:
            return all(side.carries(version) for side in at_work)
        return any(side.carries(version) for side in sides)

    def uncovered(self, version: str) -> list[SliceInfo]:
        return self._market.uncovered(version)

    def status(self) -> dict[str, Any]:
        status = self._market.status() | {"rebuilt": self._rebuilt}
        if self._beyond and not status["rollout_wait"] and (far := self._far.status())["rollout_wait"]:
            status["rollout_wait"] = f"beyond a network cut, {far['rollout_wait']}"
            status["rollout_idle"] = far["rollout_idle"]
        if (
            self._market.holdings.book.filling
            and not status["rollout_wait"]
            and (sides := self._awaited_sides())
        ):
            where = "beyond" if "far" in sides else "on the leader's side of"
            status["rollout_wait"] = f"the devices {where} a network cut are awaited"
        return status

    def _round(self, now: float) -> None:
        self._listened_s += min(now - self._round_at, 2 * ROUND_S)
        self._round_at, listened_s = now, self._listened_s
        if not self._rebuilt and self._dialers:
            waiting = any(name in self._links or listened_s < until for name, until in self._awaited.items())
            self._rebuilt = not waiting and listened_s >= self._quiet_until
        if self._beyond or len(self._links) < len(self._dialers):
            self._market.doubt_loads(now)
        self._serial += 1
        is_sure = self._may_decide()
        grants = self._market.clear(now, self._rebuilt and is_sure)
        if self._beyond:
            grants |= self._far.clear(now, self._rebuilt and is_sure)
            for name in self._beyond:
                if confirmed := self._far.confirm_guests(name, self._cells):
                    self._links[name].send(Grants(STAND_IN_SERIAL, confirmed, confirms_only=not is_sure))
        credited = self.standings.take_answers()
        for name, link in self._links.items():
            if name in grants or name in credited or self._told_sure[name] != is_sure:
                self._told_sure[name] = is_sure
                link.send(Grants(self._serial, grants.get(name, []), not is_sure, credited.get(name, {})))

    def _dial(self, addresses: set[tuple[str, str, int]]) -> None:
        for address in self._dialers.keys() - addresses:
            self._dialers.pop(address).close()
        for name, host, port in addresses - self._dialers.keys():
            self._awaited[name] = self._listened_s + UNREACHABLE_S
            self._silent_at[name] = time.monotonic()
            self._dialers[name, host, port] = Dialer(
                host,
                port,
                self._security,
                Report,
                on_message=partial(self._hear, name),
                on_open=partial(self._opened, name),
                on_close=partial(self._closed, name),
                timeout_s=TIMEOUT_S,
            )

    def _opened(self, name: str, link: Link) -> None:
        self._link(name, link, is_told_sure=True)
        link.send(Lead(self._epoch))

    def _link(self, name: str, link: Link | Detour, is_told_sure: bool) -> None:
        self._lose(name)  # The first reports on a link have every device.
        self._links[name], self._told_sure[name] = link, is_told_sure

    def _closed(self, name: str, link: Link | Detour) -> None:
        if self._links.get(name) is link:
            del self._links[name]
            self._silent_at[name] = time.monotonic()
            self._lose(name)

    def _lose(self, name: str) -> None:
        self._market.lose(name, time.monotonic())
        if name in self._beyond:
            self._beyond.remove(name)
            self._far.lose(name, time.monotonic())
            if not self._beyond:
                self._far = FarMarket(self._market)

    def _hear(self, name: str, link: Link | Detour, report: Report) -> None:
        now = time.monotonic()
        known, began_s = len(self._market.roster.devices), time.thread_time()
        if self._links.get(name) is link:
            (self._far if name in self._beyond else self._market).report(name, report, now)
            self.standings.ask(name, report.on_probation)
            collect_garbage(self._market)
        self._heard_s += time.thread_time() - began_s
        # Devices at work come first. Newcomers are not waited for, since strangers can make any number.
        has_more_holders = report.is_partial and bool(report.devices and report.devices[-1].proven)
        if self._awaited.pop(name, None) or (has_more_holders and len(self._market.roster.devices) > known):
            self._quiet_until = self._listened_s + QUIET_S
