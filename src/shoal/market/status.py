"""What the market tells operators and the steward."""

from typing import Any

from shoal.market.catalogue import Slot
from shoal.market.holdings import FleetHoldings
from shoal.market.roster import Roster


def describe(holdings: FleetHoldings, roster: Roster) -> dict[str, Any]:
    catalogue, book, downloads = holdings.catalogue, holdings.book, holdings.downloads
    versions = catalogue.offering.versions
    shown = catalogue.offering.serving or next(iter(versions), "")
    prices, loads = book.prices(None).tolist(), book.load.tolist()
    members = {version: set(slots) for version, slots in catalogue.by_version.items()}
    return {
        "uncovered_slices": len(catalogue.uncovered(shown)),
        "devices": sum(network.present for network in roster.networks.values()),
        "networks": {name: network.present for name, network in roster.networks.items() if network.present},
        "distrusted_networks": [
            name
            for name, network in roster.networks.items()
            if network.distrusted(holdings.rules.free_strikes)
        ],
        "downloads": len(downloads.running) - downloads.paused,
        "paused_downloads": downloads.paused,
        "origin_bytes_per_s": downloads.origin_bytes_per_s,
        "usual_pieces_per_s": round(book.demand.usual * catalogue.version_slots, 2),
        "download_bytes_per_s": round(downloads.measured_bytes_per_s),
        "slices": [
            _describe_slot(slot, prices[slot.index], loads[slot.index])
            | {
                "versions": [version for version in versions if slot in members[version]],
                "waited_s": round(book.demand.waited_s(slot)),
            }
            for slot in catalogue.slots
        ],
    }


def _describe_slot(slot: Slot, price: float, load_price: float) -> dict[str, Any]:
    utilisation = slot.demand / slot.capacity if slot.present and slot.capacity > 0 else 0.0
    return {
        "name": slot.info.name,
        "hash": slot.info.hash,
        "layer": slot.info.layer,
        "first_expert": slot.info.first_expert,
        "cell": slot.cell,
        "holders": len(slot.live),
        "coming": slot.present - len(slot.live),
        "away": slot.away,
        "networks": slot.networks,
        "pieces_per_s": round(slot.measured_demand, 2),
        "heat": round(slot.heat, 2),
        "utilisation": round(utilisation, 3),
        "price": float(f"{price:.3g}"),
        "why": _why(slot, load_price > price / 2),
    }


def _why(slot: Slot, for_load: bool) -> str:
    if not slot.present:
        return "no holder"
    if not slot.live:
        return "first copy on the way"
    if for_load:
        return f"load: {slot.measured_demand:,.0f} pieces a second on {_some(len(slot.live), 'holder')}"
    return f"risk: {_some(slot.present, 'holder')} on {_some(slot.networks, 'network')}"


def _some(count: int, noun: str) -> str:
    return f"{count} {noun}{'' if count == 1 else 's'}"
