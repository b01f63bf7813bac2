"""The market's cases, drawn from a seed: a model, a fleet and an origin, and one kind of trouble for them.

Each case has the limits that the market is held to. The order of the draws defines the cases.
"""

import math
import random
from collections.abc import Callable

import msgspec

from shoal.lab import recovery
from shoal.lab.bound import bound_tokens_per_s
from shoal.lab.family import WIDTHS, Table, between, draw_toy
from shoal.lab.scenario import MATRICES_PER_EXPERT, Scenario
from shoal.lab.simulator.versions import LAYER_S

EVENT_S = 20
SETTLING_S, SETTLING_SHARE = 600, 0.5  # And the origin's time to send a slice to this share of the devices.


def draw_case(seed: int) -> Table:
    """The tables of its file. The seed's remainder picks the kind, so that all kinds are equally common."""
    rng = random.Random(f"market {seed}")
    model = _draw_model(rng)
    slices = model["layers"] * model["experts"] // model["experts_per_slice"]
    slice_gb = (
        model["experts_per_slice"]
        * MATRICES_PER_EXPERT
        * model["full_hidden"]
        * model["full_intermediate"]
        / 1e9
    )
    case = {
        "seed": seed,
        "coordinators": 3,
        "ramp_s": 30,
        "duration_s": 240,
        "origin_gbit": round(slices * slice_gb * 8 / between(rng, 60, 600), 2),
        "model": model,
        "devices": _draw_devices(rng, slices * between(rng, 2, 16), slice_gb),
    }
    case["chats"] = _chats(case, load=between(rng, 0.05, 0.5))
    return case | list(KINDS.values())[seed % len(KINDS)](rng, case)


def _outages(rng: random.Random, case: Table) -> Table:
    """The carriers drop, and with them or soon after, some of the other devices."""
    carriers = {"at_s": EVENT_S, "network": "carrier", "for_s": between(rng, 20, 300)}
    others = {
        "at_s": EVENT_S + rng.choice([0, 0, rng.uniform(0, 15)]),
        "network": "isp",
        "share": rng.uniform(0.2, 0.7),
        "for_s": between(rng, 60, 600),
    }
    events = [{"do": "outage", "wiped": rng.choice([0, rng.random()]), **each} for each in (carriers, others)]
    return {"events": events, "duration_s": 900, "expect": {"max": {"first_copies_over_bound": 1.25}}}


def _slow_holders(rng: random.Random, case: Table) -> Table:
    event = {"do": "slow", "at_s": EVENT_S, "share": rng.uniform(0.3, 0.6), "factor": 100, "for_s": 880}
    return {"events": [event], "duration_s": 900, "expect": {"max": {"first_copies_over_bound": 1.25}}}


def _cold_start(rng: random.Random, case: Table) -> Table:
    phones = case["devices"][0]
    crawlers = phones | {"name": "crawlers", "down_mbit": round(between(rng, 1, 10), 1)}
    liars = phones | {"name": "liars", "lies": 1}
    crawlers["count"] = math.ceil(phones["count"] * between(rng, 0.02, 0.3))
    liars["count"] = math.ceil(phones["count"] * between(rng, 0.002, 0.03))
    devices = [*case["devices"], crawlers, liars]
    limits = {"first_copies_over_bound": 1.5, "falsely_covered_s": 0}
    return {"start": "cold", "devices": devices, "duration_s": 1200, "expect": {"max": limits}}


def _steady(rng: random.Random, case: Table) -> Table:
    """The fleet has had time to follow the demand, which may be more than it can carry."""
    scenario = msgspec.convert(case, Scenario)
    return {
        "ramp_s": round(SETTLING_S + recovery.download_s(scenario, SETTLING_SHARE * scenario.device_count)),
        "chats": _chats(case, load=between(rng, 0.2, 1.5)),
        "events": [{"do": "kill_coordinator", "at_s": 100, "which": rng.choice(["leader", 1]), "for_s": 30}],
        "expect": {"max": {"moved_share": 0.005}},
    }


def _rollout(rng: random.Random, case: Table) -> Table:
    changed = round(between(rng, 0.02, 0.5), 2)
    events = [{"do": "publish", "at_s": EVENT_S, "seed": 1, "changed": changed}]
    allowed_s = EVENT_S + recovery.rollout_allowed_s(msgspec.convert(case, Scenario), changed)
    return {
        "events": events,
        "duration_s": round(1.2 * allowed_s),
        "expect": {"max": {"rollout_over_allowed": 1}},
    }


KINDS: dict[str, Callable[[random.Random, Table], Table]] = {
    "outages": _outages,
    "slow holders": _slow_holders,
    "cold start": _cold_start,
    "steady": _steady,
    "rollout": _rollout,
}


def _draw_model(rng: random.Random) -> Table:
    hidden, intermediate = rng.choice(WIDTHS)
    experts = rng.choice([128, 192, 256])
    width = rng.choice(
        [n for n in (4, 8, 16, 32) if 0.15e9 < n * MATRICES_PER_EXPERT * hidden * intermediate < 0.8e9]
    )
    return {
        "layers": max(2, round(between(rng, 100, 800) * width / experts)),
        "experts": experts,
        "top_k": rng.choice([4, 6, 8]),
        "experts_per_slice": width,
        **draw_toy(rng, hidden, intermediate),
    }


def _draw_devices(rng: random.Random, room: float, slice_gb: float) -> list[Table]:
    """With room for about so many slices in all."""
    phone_gb = rng.choice([1, round(1.1 * slice_gb, 2)])
    # Name, network, its part of the room, memory, round trip, downlink, and the time for an expert.
    kinds = [
        ("carrier-phones", "carrier", 1.0, phone_gb, 55, between(rng, 25, 100), 4),
        ("wifi-phones", "isp", between(rng, 0.3, 2), phone_gb, 35, between(rng, 40, 150), 4),
        (
            "laptops",
            "isp",
            rng.choice([0, between(rng, 0.2, 2)]),
            rng.choice([2, 3, 5]),
            25,
            between(rng, 80, 300),
            2,
        ),
        (
            "gpus",
            "isp",
            rng.choice([0, between(rng, 0.2, 2)]),
            rng.choice([5, 7, 11]),
            15,
            between(rng, 200, 900),
            0.15,
        ),
    ]
    parts = sum(kind[2] for kind in kinds)
    networks = {"carrier": rng.randint(1, 4), "isp": rng.randint(3, 20)}
    churn = rng.choice([{}, {"uptime_s": round(between(rng, 1800, 14400)), "downtime_s": 60}])
    return [
        {
            "name": name,
            "count": math.ceil(room * part / parts / (budget_gb // slice_gb)),
            "network": network,
            "networks": networks[network],
            "budget_gb": budget_gb,
            "rtt_ms": [rtt_ms, round(rtt_ms * 2.4)],
            "up_mbit": round(down_mbit / rng.uniform(4, 10), 1),
            "down_mbit": round(down_mbit),
            "expert_ms": expert_ms,
            **churn,
        }
        for name, network, part, budget_gb, rtt_ms, down_mbit, expert_ms in kinds
        if part
    ]


def _chats(case: Table, load: float) -> list[Table]:
    scenario = msgspec.convert(case, Scenario)
    tokens_per_s = load * bound_tokens_per_s(scenario.model, scenario.devices)
    return [
        {
            "name": "chat",
            "sessions": math.ceil(tokens_per_s * LAYER_S * scenario.model.layers / 1.5),
            "prompt_tokens": [16, 40],
            "reply_tokens": [32, 60],
            "turns": [2, 4],
            "think_s": [1, 3],
            "temperature": 0.7,
            "deadline_s": 600,
        }
    ]
