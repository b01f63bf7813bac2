"""How the whole cluster's chats are doing, and why, in figures and in plain words. No I/O."""

import itertools
from collections.abc import Sequence
from statistics import fmean, median

import msgspec

from shoal.front.choice import EngineLoad
from shoal.front.traffic import FIRST_TOKEN_BOUNDS_S, GAP_BOUNDS_S, RecentTraffic, percentile

NEARLY_FULL = 0.8
SLOW_LAYER_FACTOR = 3.0  # Times the median layer.


class Overview(msgspec.Struct, kw_only=True):
    """Over the last half minute. A figure is None if nothing has shown it."""

    summary: list[str] = []
    bottleneck: str | None = None
    open: int
    waiting: int
    wait_s: float
    first_token_p50_s: float | None
    first_token_p99_s: float | None
    gap_p50_s: float | None
    gap_p99_s: float | None
    reply_tokens_per_s: float
    work_tokens_per_s: float
    capacity_tokens_per_s: float | None
    slowest_layer: int | None
    slowest_layer_s: float | None
    median_layer_s: float | None
    busiest_engine: str | None
    busiest_engine_share: float | None


def survey(engines: Sequence[EngineLoad], windows: Sequence[RecentTraffic]) -> Overview:
    """This front's window comes first."""
    loads = [engine.load for engine in engines]
    first_tokens = [window.first_token_counts for window in windows]
    gaps = [window.gap_counts for window in windows]
    capacities = [load.capacity_tokens_per_s for load in loads if load.capacity_tokens_per_s]
    by_layer = enumerate(itertools.zip_longest(*(load.layer_s for load in loads if load.chats)))
    layers_s = {layer: fmean(filter(None, times_s)) for layer, times_s in by_layer if any(times_s)}
    busiest = max((engine for engine in engines if engine.load.chats), key=_busy, default=None)
    overview = Overview(
        open=sum(load.chats for load in loads),
        waiting=sum(load.waiting for load in loads),
        wait_s=median([load.wait_s for load in loads if load.waiting] or [0.0]),
        first_token_p50_s=percentile(FIRST_TOKEN_BOUNDS_S, first_tokens, 0.5),
        first_token_p99_s=percentile(FIRST_TOKEN_BOUNDS_S, first_tokens, 0.99),
        gap_p50_s=percentile(GAP_BOUNDS_S, gaps, 0.5),
        gap_p99_s=percentile(GAP_BOUNDS_S, gaps, 0.99),
        reply_tokens_per_s=sum(window.tokens_per_s for window in windows),
        work_tokens_per_s=windows[0].work_tokens_per_s,
        capacity_tokens_per_s=median(capacities) if capacities else None,
        slowest_layer=max(layers_s, key=layers_s.__getitem__, default=None),
        slowest_layer_s=max(layers_s.values(), default=None),
        median_layer_s=median(layers_s.values()) if layers_s else None,
        busiest_engine=busiest.name if busiest else None,
        busiest_engine_share=_busy(busiest) if busiest else None,
    )
    overview.bottleneck = _bottleneck(overview)
    sentences = _chats(overview), _times(overview), _work(overview), _slowest(overview), overview.bottleneck
    overview.summary = [sentence for sentence in sentences if sentence]
    return overview


def _busy(engine: EngineLoad) -> float:
    return engine.load.busy


def _time(time_s: float | None) -> str:
    time_s = time_s or 0.0
    if time_s >= 1:
        return f"{time_s:.{int(time_s < 10)}f} s"
    return f"{1000 * time_s:.{int(time_s < 0.01)}f} ms"


def _chats(overview: Overview) -> str:
    line = f" A new long prompt would wait about {_time(overview.wait_s)}." if overview.waiting else ""
    return f"Chats: {overview.open:,} open, {overview.waiting:,} waiting in line.{line}"


def _times(overview: Overview) -> str:
    figures = {
        "First token": (overview.first_token_p50_s, overview.first_token_p99_s),
        "Gap between tokens": (overview.gap_p50_s, overview.gap_p99_s),
    }
    return " ".join(
        f"{name}: {_time(usual_s)}, and {_time(worst_s)} for the slowest 1%."
        for name, (usual_s, worst_s) in figures.items()
        if usual_s
    )


def _work(overview: Overview) -> str:
    work, capacity = overview.work_tokens_per_s, overview.capacity_tokens_per_s
    share = f", {work / capacity:.0%} of the fleet's capacity of {capacity:,.0f}" if capacity else ""
    return f"Work: {work:,.0f} tokens a second{share}."


def _slowest(overview: Overview) -> str:
    sentences = []
    if overview.slowest_layer is not None:
        times = f"{_time(overview.slowest_layer_s)} against a usual {_time(overview.median_layer_s)}"
        sentences.append(f"Slowest layer: {overview.slowest_layer}, at {times}.")
    if overview.busiest_engine:
        share = f"computing {overview.busiest_engine_share:.0%} of the time"
        sentences.append(f"Busiest engine: {overview.busiest_engine}, {share}.")
    return " ".join(sentences)


def _bottleneck(overview: Overview) -> str | None:
    capacity = overview.capacity_tokens_per_s
    if (overview.slowest_layer_s or 0) > SLOW_LAYER_FACTOR * (overview.median_layer_s or 0):
        return f"Layer {overview.slowest_layer} holds chats up: its devices are too few or too slow."
    if (overview.busiest_engine_share or 0) > NEARLY_FULL:
        return f"Engine {overview.busiest_engine} is the limit: coordinators need more cores or a GPU."
    if capacity and overview.work_tokens_per_s > NEARLY_FULL * capacity:
        return "The fleet is the limit: more devices would make chats quicker."
    if overview.waiting:
        return "Long prompts take turns, to keep replies moving and within the engines' `kv_cache_gb`."
    return None
