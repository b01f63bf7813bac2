"""Stands in for the market while none can be elected, or it is beyond a cut, so that dispatchers can lease.

It only gives a device the slices that it has. It keeps no books and moves nobody. Beyond a cut it also
passes reports to the market through the store, and once that answers, it only passes on its grants.
"""

import asyncio
import contextlib
from functools import partial

from shoal.market.catalogue import Catalogue, Offering
from shoal.market.confirming import confirmations, has_ungranted
from shoal.market.detour import Detour
from shoal.market.service import TIMEOUT_S
from shoal.store.base import Store, StoreAway
from shoal.wire.cluster_map import ClusterMap, Process, cells_by_id
from shoal.wire.market_messages import STAND_IN_SERIAL, DeviceReport, Grants, Lead, Report
from shoal.wire.peers import Dialer, Link, Message, Security


class StandIn:
    def __init__(
        self,
        cluster_map: ClusterMap,
        offering: Offering,
        dispatchers: list[Process],
        security: Security,
        market_runs: bool = False,
        store: Store | None = None,
    ) -> None:
        """If the `market_runs`, devices go on changing slices, on the word of their other dispatchers."""
        self._market_runs, self._store, self._epoch = market_runs, store, cluster_map.epoch
        self._detours: dict[Link, tuple[list[Message], asyncio.Task[None]]] = {}  # With the unsent reports.
        self._led: set[Link] = set()  # The market answers these.
        self._cells, self._catalogue = cells_by_id(cluster_map.cells), Catalogue(offering)
        self._dialers = [
            Dialer(
                process.host,
                process.port,
                security,
                Report,
                on_message=partial(self._answer, process.name),
                on_open=partial(self._greet, cluster_map.epoch),
                on_close=self._end_detour,
                timeout_s=TIMEOUT_S,
            )
            for process in dispatchers
        ]

    def close(self) -> None:
        for dialer in self._dialers:
            dialer.close()
        self._store = None
        for link in list(self._detours):
            self._end_detour(link)

    def _greet(self, epoch: int, link: Link) -> None:
        link.send(Lead(epoch, stands_in=True))
        link.send(Grants(STAND_IN_SERIAL, [], confirms_only=True))

    def _answer(self, dispatcher: str, link: Link, report: Report) -> None:
        if self._market_runs and self._store:
            if link not in self._detours:
                self._detours[link] = [], asyncio.create_task(self._pass_on(self._store, dispatcher, link))
            self._detours[link][0].append(report)
        if link in self._led:
            return
        needy = filter(self._needs_grant, report.devices)
        if grants := confirmations(needy, dispatcher, self._catalogue, self._cells):
            link.send(Grants(STAND_IN_SERIAL, grants, confirms_only=True))

    async def _pass_on(self, store: Store, dispatcher: str, link: Link) -> None:
        """The link ends with its detour, since only a new link's first reports have every device."""

        def on_grants(grants: Grants) -> None:
            self._led.add(link)
            link.send(grants)

        with contextlib.closing(link), contextlib.suppress(StoreAway, OSError):
            detour = await Detour.open(store, dispatcher, self._epoch)
            detour.outbox = self._detours[link][0]
            while True:
                await detour.listen(Grants, on_grants)
                await detour.speak()

    def _end_detour(self, link: Link) -> None:
        self._led.discard(link)
        if link in self._detours:
            self._detours.pop(link)[1].cancel()

    def _needs_grant(self, device: DeviceReport) -> bool:
        return has_ungranted(device, self._catalogue) if self._market_runs else device.granted is None
