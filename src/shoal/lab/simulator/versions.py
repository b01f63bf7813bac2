"""The simulated model's versions: their slices at full size, and the demand that chats put on each."""

import random
from collections.abc import Iterator
from typing import NamedTuple

from shoal.lab.scenario import ModelShape, Scenario
from shoal.market.catalogue import Layers
from shoal.model.format import SliceInfo
from shoal.model.picks import Picks

LAYER_S = 0.033  # What a token spends at each layer; it turns open chats into tokens a second.
CALIBRATION_TOKENS = 1024
CALIBRATION_ERROR = (
    0.1  # Of a slice's picks, against those of chats. journal/expected-demand.md has real ones.
)


class SimulatedVersion(NamedTuple):
    name: str
    layers: Layers
    picks: dict[str, float]  # By slice hash: pieces for each token.

    @property
    def slices(self) -> Iterator[SliceInfo]:
        return (info for layer in self.layers for info in layer)


def slice_bytes(shape: ModelShape, experts: int) -> int:
    return experts * 3 * shape.full_hidden * shape.full_intermediate


def make_version(
    shape: ModelShape,
    name: str,
    rng: random.Random,
    base: SimulatedVersion | None = None,
    changed: float = 1.0,
) -> SimulatedVersion:
    """Slices that are not `changed` keep the hashes that they have in `base`."""
    starts = range(0, shape.experts, shape.experts_per_slice)
    places = [(layer, place) for layer in range(shape.layers) for place in range(len(starts))]
    renewed = set(rng.sample(places, round(changed * len(places))))
    layers: Layers = [[] for _ in range(shape.layers)]
    for layer, place in places:
        experts = min(shape.experts_per_slice, shape.experts - starts[place])
        info = SliceInfo(
            f"{name}/{layer}/{place}", layer, starts[place], experts, slice_bytes(shape, experts)
        )
        layers[layer].append(base.layers[layer][place] if base and (layer, place) not in renewed else info)
    picks = {}
    for slices in layers:
        shares = _expert_shares(shape, rng)
        for info in slices:
            picks[info.hash] = shape.top_k * sum(shares[info.first_expert : info.first_expert + info.experts])
    return SimulatedVersion(name, layers, picks)


def calibrate(version: SimulatedVersion, rng: random.Random, error: float = CALIBRATION_ERROR) -> Picks:
    return [
        [
            round(CALIBRATION_TOKENS * version.picks[info.hash] * rng.lognormvariate(0, error))
            for info in layer
        ]
        for layer in version.layers
    ]


def tokens_per_s(scenario: Scenario, at_s: float) -> float:
    """Prompt and reply tokens, if every open chat ran without a pause."""
    rate = 0.0
    for kind in scenario.chats:
        started = kind.start_s is None or kind.start_s <= at_s
        if started and (kind.stop_s is None or at_s < kind.stop_s):
            rate += kind.sessions * (1 + kind.prompt_tokens.median / kind.reply_tokens.median)
    return rate / (LAYER_S * scenario.model.layers)


def _expert_shares(shape: ModelShape, rng: random.Random) -> list[float]:
    count = round(shape.hot_experts * shape.experts)
    if count in (0, shape.experts):
        return [1 / shape.experts] * shape.experts
    first = rng.randrange(shape.experts - count + 1)
    adjacent = shape.hot_layout == "adjacent"
    hot = set(range(first, first + count) if adjacent else rng.sample(range(shape.experts), count))
    hot_share, cold_share = shape.hot_share / count, (1 - shape.hot_share) / (shape.experts - count)
    return [hot_share if expert in hot else cold_share for expert in range(shape.experts)]
