"""Grants that keep no books and move nobody: a device gets the slices that it has."""

from collections.abc import Iterable

from shoal.market.catalogue import Catalogue
from shoal.wire.cluster_map import Cell
from shoal.wire.market_messages import DeviceReport, Grant, Slot


def confirmations(
    devices: Iterable[DeviceReport], dispatcher: str, catalogue: Catalogue, cells: dict[int, Cell]
) -> list[Grant]:
    def at_hand(device: DeviceReport) -> list[Slot]:
        """Where a layer has several cells, the device has dialled the dispatcher of its own."""
        return [
            max(slots, key=lambda slot: dispatcher in cells[slot.cell].dispatchers).key
            for digest in dict.fromkeys([*device.cached, device.loading or ""])
            if (slots := catalogue.by_hash.get(digest))
        ]

    return [Grant(device.device, slots) for device in devices if (slots := at_hand(device))]


def has_ungranted(device: DeviceReport, catalogue: Catalogue) -> bool:
    granted = {digest for _, digest in device.granted or ()}
    return any(digest not in granted and digest in catalogue.by_hash for digest in device.cached)
