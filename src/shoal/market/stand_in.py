"""Stands in for the market while none can be elected, or it is beyond a cut, so that dispatchers can lease.

It only gives a device the slices that it has. It keeps no books and moves nobody.
"""

from functools import partial

from shoal.market.catalogue import Catalogue, Offering
from shoal.market.service import PATIENCE_S
from shoal.wire.cluster_map import ClusterMap, Process, cells_by_id
from shoal.wire.market_messages import STAND_IN_SERIAL, DeviceReport, Grant, Grants, Lead, Report, Slot
from shoal.wire.peers import Dialer, Link, Security


class StandIn:
    def __init__(
        self,
        cluster_map: ClusterMap,
        offering: Offering,
        dispatchers: list[Process],
        security: Security,
        market_runs: bool = False,
    ) -> None:
        """If the `market_runs`, devices go on changing slices, on the word of their other dispatchers."""
        self._market_runs = market_runs
        self._cells, self._catalogue = cells_by_id(cluster_map.cells), Catalogue(offering)
        self._dialers = [
            Dialer(
                process.host,
                process.port,
                security,
                Report,
                on_message=partial(self._answer, process.name),
                on_open=partial(self._greet, cluster_map.epoch),
                patience_s=PATIENCE_S,
            )
            for process in dispatchers
        ]

    def close(self) -> None:
        for dialer in self._dialers:
            dialer.close()

    def _greet(self, epoch: int, link: Link) -> None:
        link.send(Lead(epoch, stands_in=True))
        link.send(Grants(STAND_IN_SERIAL, [], confirms_only=True))

    def _answer(self, dispatcher: str, link: Link, report: Report) -> None:
        grants = [
            Grant(device.device, slots)
            for device in report.devices
            if self._needs_grant(device) and (slots := self._at_hand(device, dispatcher))
        ]
        if grants:
            link.send(Grants(STAND_IN_SERIAL, grants, confirms_only=True))

    def _needs_grant(self, device: DeviceReport) -> bool:
        if not self._market_runs:
            return device.granted is None
        granted = {digest for _, digest in device.granted or ()}
        return any(digest not in granted and digest in self._catalogue.by_hash for digest in device.cached)

    def _at_hand(self, device: DeviceReport, dispatcher: str) -> list[Slot]:
        """Where a layer has several cells, the device has dialled the dispatcher of its own."""
        digests = dict.fromkeys([*device.cached, device.loading or ""])
        return [
            max(slots, key=lambda slot: dispatcher in self._cells[slot.cell].dispatchers).key
            for digest in digests
            if (slots := self._catalogue.by_hash.get(digest))
        ]
