"""What the bench tells the emulated card, and what a report says of it."""

from collections.abc import Mapping
from typing import Any

import msgspec

from shoal.lab.scenario import Scenario
from shoal.model.toy_trunk import DEEPSEEK_V3

VARIABLE = "SHOAL_EMULATED_CARD"  # It has a scenario's `[card]`, as JSON.
COUNTERS = BATCHES, CHARGED, CPU, LATE, UPLOADS = (
    "card_batches_total",
    "card_charged_seconds_total",
    "card_cpu_seconds_total",
    "card_late_seconds_total",
    "card_uploads_total",
)
FIELDS = ("card_busy_share", "card_late_ms", "card_uploads", "card_cpu_us_per_row", "server_us_per_row")
LAB_ROLES = {"bench", "clients", "fleet", "oracle"}


def card_fields(
    scenario: Scenario, grown: Mapping[str, float], us_per_row: Mapping[str, float], rows_per_s: float
) -> dict[str, Any]:
    """`grown` has the counters' growth in the timed part, and `us_per_row` each role's CPU time."""
    assumed = {"card_times_assumed": scenario.card and msgspec.structs.asdict(scenario.card)}
    if not (grown.get(BATCHES) and rows_per_s):
        return assumed | dict.fromkeys([*FIELDS, "server_parts_us"])
    card_us = 1e6 * grown[CPU] / scenario.duration_s / rows_per_s
    parts = {role: us for role, us in us_per_row.items() if role not in LAB_ROLES}
    parts["trunk"] = parts.get("trunk", card_us) - card_us
    parts["front"] = parts.get("front", 0) * scenario.model.layers / DEEPSEEK_V3.layers
    return assumed | {
        "card_busy_share": grown[CHARGED] / scenario.duration_s / scenario.coordinators,
        "card_late_ms": 1000 * grown[LATE] / grown[BATCHES],
        "card_uploads": round(grown[UPLOADS]),
        "card_cpu_us_per_row": card_us,
        "server_us_per_row": sum(parts.values()),
        "server_parts_us": parts,
    }
