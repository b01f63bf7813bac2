"""Small scenarios for the fleet's tests."""

from typing import Any

import msgspec

from shoal.lab.scenario import Scenario

MODEL = {
    "layers": 2,
    "experts": 8,
    "top_k": 2,
    "experts_per_slice": 4,
    "hidden": 64,
    "intermediate": 32,
    "hot_experts": 0,
    "hot_share": 0,
    "full_hidden": 7168,
    "full_intermediate": 2048,
}


def group(**changes: Any) -> dict[str, Any]:
    return {
        "name": "phones",
        "count": 1,
        "network": "carrier",
        "budget_gb": 1,
        "rtt_ms": [2, 2],
        "jitter": 0,
        "up_mbit": 1000,
        "down_mbit": 1000,
        "expert_ms": 0,
    } | changes


def make_scenario(*groups: dict[str, Any], **changes: Any) -> Scenario:
    tables = {"seed": 1, "coordinators": 1, "ramp_s": 0, "duration_s": 10, "origin_gbit": 8, "model": MODEL}
    return msgspec.convert(tables | {"devices": list(groups or [group()])} | changes, Scenario)
