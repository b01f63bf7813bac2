"""Small scenarios drawn from a seed: another model shape, fleet and traffic each time.

A policy that is tuned to one fleet fails on some of these. The order of the draws defines the family.
"""

import math
import random
from typing import Any

import msgspec

from shoal.lab.bound import VALUE_BYTES, bound_tokens_per_s
from shoal.lab.scenario import MATRICES_PER_EXPERT, DeviceGroup, ModelShape

LAYERS = 4
Z_95 = 1.645
WIDTHS = [(7168, 2048), (4096, 1536), (6144, 2560), (5120, 4096)]
THINK_S = [2, 6]

Table = dict[str, Any]


def draw_scenario(seed: int, load: float, bursts: bool = False) -> Table:
    """The tables of its file. Its chats ask for about `load` times the fleet's bound.

    With `bursts`, the first 30 s are calm, the next bring long prompts, and the last a wave of new chats.
    """
    rng = random.Random(seed)
    model = _draw_model(rng)
    devices = _draw_devices(rng, model)
    best = devices[-1]["name"]
    events: list[Table] = [
        {"do": "outage", "network": "carrier-0", "wiped": 0.1},
        {"do": "slow", "group": best, "share": 0.5, "factor": 8},
        {"do": "pause", "group": best, "share": 0.3},
    ]
    event = {"at_s": 35, "for_s": 20, **rng.choice(events)}
    chats = draw_chats(rng, model, devices, load, bursts)
    return {
        "seed": seed,
        "coordinators": 1,
        "ramp_s": 40,
        "duration_s": 90,
        "origin_gbit": 8,
        "download_speedup": 8,
        "model": model,
        "devices": devices,
        "chats": chats,
        "events": [event | {"at_s": 62}] * (event["do"] == "outage") if bursts else [event],
    }


def draw_toy(rng: random.Random, hidden: int, intermediate: int) -> Table:
    """The widths and the skew of a toy that stands for a model of these widths."""
    return {
        "hidden": 64,
        "intermediate": 32,
        "hot_experts": 0.05,
        "hot_share": round(rng.uniform(0.25, 0.5), 2),
        "hot_layout": rng.choice(["scattered", "scattered", "adjacent"]),
        "full_hidden": hidden,
        "full_intermediate": intermediate,
    }


def _draw_model(rng: random.Random) -> Table:
    hidden, intermediate = rng.choice(WIDTHS)
    expert_bytes = MATRICES_PER_EXPERT * hidden * intermediate
    return {
        "layers": LAYERS,
        "experts": rng.choice([128, 192, 256]),
        "top_k": rng.choice([4, 6, 8]),
        "experts_per_slice": rng.choice([n for n in (4, 8, 16, 32) if 0.25e9 < n * expert_bytes < 0.8e9]),
        **draw_toy(rng, hidden, intermediate),
    }


def _draw_devices(rng: random.Random, model: Table) -> list[Table]:
    slices = model["experts"] // model["experts_per_slice"]
    phones = LAYERS * max(rng.randint(120, 260), 5 * slices)
    distance = between(rng, 0.7, 2.5)

    def group(
        name: str, network: str, count: float, budget_gb: int, rtt_ms: int, up_mbit: float, expert_ms: float
    ) -> Table:
        return {
            "name": name,
            "count": round(count),
            "network": network,
            "networks": 1 if name == "stars" else 5,
            "budget_gb": budget_gb,
            "rtt_ms": [round(rtt_ms * distance), round(rtt_ms * distance * rng.uniform(1.8, 2.8))],
            "jitter": round(between(rng, 0.05, 0.3), 2),
            "up_mbit": round(up_mbit, 1),
            "down_mbit": round(up_mbit * rng.uniform(4, 10)),
            "expert_ms": expert_ms,
            "slow_rate": round(between(rng, 0.003, 0.03), 3),
            "slow_s_range": [0.5, 3],
            "uptime_s": round(between(rng, 900, 7200)),
            "downtime_s": 60,
        }

    groups = [group("phones", "carrier", phones, 1, 45, between(rng, 3, 15), 4)]
    count, budget_gb = phones * between(rng, 0.05, 0.4), rng.choice([2, 3, 5])
    groups.append(group("laptops", "isp", count, budget_gb, 25, between(rng, 8, 30), 2))
    if rng.random() < 0.75:
        count, budget_gb = phones * between(rng, 0.02, 0.08), rng.choice([5, 7, 11, 22])
        groups.append(group("gpus", "isp", count, budget_gb, 15, between(rng, 15, 100), 0.15))
    if rng.random() < 0.4:
        groups.append(group("stars", "fibre", LAYERS * rng.randint(1, 3), 22, 8, between(rng, 200, 600), 0.1))
    return groups


def draw_chats(
    rng: random.Random, model: Table, devices: list[Table], load: float, bursts: bool = False
) -> list[Table]:
    """Enough sessions to ask for `load` times the bound, if the last group of devices set their pace."""
    shape, groups = msgspec.convert(model, ModelShape), msgspec.convert(devices, list[DeviceGroup])
    best = groups[-1]
    gap_s = LAYERS * (best.rtt_ms.p95 / 1000 + shape.full_hidden * VALUE_BYTES / best.up_bytes_per_s)
    bound = bound_tokens_per_s(shape, groups)
    tokens_per_s = load * bound

    def kind(name: str, share: float, prompt: list[int], reply: list[int], system_tokens: int) -> Table:
        turn_s = _mean(*THINK_S) + (5 + _mean(*prompt) / 50 + _mean(*reply)) * gap_s
        return {
            "name": name,
            "sessions": max(1, round(share * tokens_per_s * turn_s / (_mean(*prompt) + _mean(*reply)))),
            "prompt_tokens": prompt,
            "reply_tokens": reply,
            "turns": [2, 4],
            "think_s": THINK_S,
            "system_tokens": system_tokens,
            "temperature": 0.7,
            "deadline_s": 300,
            "retry_rate": 0.01,
            "cancel_rate": 0.03,
        }

    long_share = rng.uniform(0.1, 0.6)
    chats = [
        kind("chat", 1 - long_share, [20, 90], [40, 120], rng.choice([0, 100, 400])),
        kind("documents", long_share, [500, 1500], [30, 80], 0),
    ]
    return chats + _draw_bursts(rng, bound, chats[0]) if bursts else chats


def _draw_bursts(rng: random.Random, bound: float, usual: Table) -> list[Table]:
    """Long prompts that would fill the fleet for 3 to 10 s, and then up to twice as many chats as usual."""
    length = round(between(rng, 1500, 5000))
    once = {"turns": [1, 1], "system_tokens": 0, "start_s": 32, "stop_s": 33}
    documents = {
        "sessions": math.ceil(between(rng, 3, 10) * bound / length),
        "prompt_tokens": [length, length],
    }
    wave = {"sessions": math.ceil(between(rng, 0.5, 1) * usual["sessions"]), "start_s": 64, "stop_s": 75}
    return [usual | {"name": "long-burst"} | once | documents, usual | {"name": "wave"} | wave]


def between(rng: random.Random, low: float, high: float) -> float:
    return math.exp(rng.uniform(math.log(low), math.log(high)))


def _mean(median: float, p95: float) -> float:
    """Of a log-normal distribution."""
    return median * math.exp((math.log(p95 / median) / Z_95) ** 2 / 2)
