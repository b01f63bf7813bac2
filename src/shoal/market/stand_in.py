"""Stands in for the market while none can be elected, so that a dispatcher that restarts can lease.

It only gives a device without a grant the slices that it has. It keeps no books and moves nobody.
"""

from functools import partial

from shoal.market.catalogue import Catalogue, Offering
from shoal.market.service import PATIENCE_S
from shoal.wire.cluster_map import ClusterMap, Process, cells_by_id
from shoal.wire.market_messages import DeviceReport, Grant, Grants, Lead, Report, Slot
from shoal.wire.peers import Dialer, Link, Security

# Below every grant of the epoch's own market, so a device that still works under one keeps it.
SERIAL = 0


class StandIn:
    def __init__(
        self, cluster_map: ClusterMap, offering: Offering, dispatchers: list[Process], security: Security
    ) -> None:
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
        link.send(Grants(SERIAL, [], confirms_only=True))

    def _answer(self, dispatcher: str, link: Link, report: Report) -> None:
        grants = [
            Grant(device.device, slots)
            for device in report.devices
            if device.granted is None and (slots := self._at_hand(device, dispatcher))
        ]
        if grants:
            link.send(Grants(SERIAL, grants, confirms_only=True))

    def _at_hand(self, device: DeviceReport, dispatcher: str) -> list[Slot]:
        """Where a layer has several cells, the device has dialled the dispatcher of its own."""
        digests = dict.fromkeys([*device.cached, device.loading or ""])
        return [
            max(slots, key=lambda slot: dispatcher in self._cells[slot.cell].dispatchers).key
            for digest in digests
            if (slots := self._catalogue.by_hash.get(digest))
        ]
