"""How the whole cluster's chats are doing, in figures. No I/O."""

import itertools
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from statistics import fmean, median
from typing import TypeVar

import msgspec

from shoal.front.engines.choice import EngineLoad
from shoal.front.traffic import FIRST_TOKEN_BOUNDS_S, GAP_BOUNDS_S, RecentTraffic, percentile

K = TypeVar("K")


class Figures(msgspec.Struct, kw_only=True):
    """Over the last half minute. A figure is None if nothing has shown it."""

    summary: list[str] = []
    bottleneck: str | None = None
    open: int
    waiting: int  # In line at an engine.
    wait_s: float
    unread_tokens: int
    stuck: int  # They wait for a slice.
    missing_slice: str | None
    engine_without_memory: str | None
    first_token_p50_s: float | None
    first_token_p99_s: float | None
    gap_p50_s: float | None
    gap_p99_s: float | None
    reply_tokens_per_s: float
    work_tokens_per_s: float
    capacity_tokens_per_s: float | None
    layers: int
    slowest_layer: int | None
    slowest_layer_s: float | None
    median_layer_s: float | None
    idle_layer_s: float | None  # If nothing queued.
    fullest_layer: int | None
    fullest_layer_share: float | None  # Of its devices' uplinks.
    busiest_dispatcher: str | None
    busiest_dispatcher_share: float | None
    busiest_engine: str | None
    busiest_engine_share: float | None


def measure(
    engines: Sequence[EngineLoad], windows: Sequence[RecentTraffic], uncovered: Sequence[str]
) -> Figures:
    """This front's window comes first."""
    loads = [engine.load for engine in engines]
    first_tokens = [window.first_token_counts for window in windows]
    gaps = [window.gap_counts for window in windows]
    stuck = sum((Counter(window.stuck) for window in windows), Counter[str]())
    missing_slice = _highest(stuck)[0] or next(iter(uncovered), None)
    # The times of layers are those of rows that were answered, so they say nothing while rows are stuck.
    layers_s = _by_layer(load.layer_s for load in loads if load.chats and not stuck)
    slowest = _highest(layers_s)
    fullest = _highest(_by_layer(load.fullness for load in loads))
    dispatcher = _highest({name: busy for load in loads for name, busy in load.dispatchers_busy.items()})
    engine = _highest({engine.name: engine.load.busy for engine in engines if engine.load.chats})
    return Figures(
        open=sum(load.chats for load in loads),
        waiting=sum(load.waiting for load in loads),
        wait_s=_median(load.wait_s for load in loads if load.waiting) or 0.0,
        unread_tokens=sum(load.backlog_tokens for load in loads),
        stuck=stuck.total(),
        missing_slice=missing_slice,
        engine_without_memory=next((engine.name for engine in engines if engine.load.lacks_memory), None),
        first_token_p50_s=percentile(FIRST_TOKEN_BOUNDS_S, first_tokens, 0.5),
        first_token_p99_s=percentile(FIRST_TOKEN_BOUNDS_S, first_tokens, 0.99),
        gap_p50_s=percentile(GAP_BOUNDS_S, gaps, 0.5),
        gap_p99_s=percentile(GAP_BOUNDS_S, gaps, 0.99),
        reply_tokens_per_s=sum(window.tokens_per_s for window in windows),
        work_tokens_per_s=windows[0].work_tokens_per_s,
        capacity_tokens_per_s=0.0 if missing_slice else _median(load.capacity_tokens_per_s for load in loads),
        layers=max((len(load.layer_s) for load in loads), default=0),
        slowest_layer=slowest[0],
        slowest_layer_s=slowest[1],
        median_layer_s=_median(layers_s.values()),
        idle_layer_s=_median(load.idle_layer_s for load in loads),
        fullest_layer=fullest[0],
        fullest_layer_share=fullest[1],
        busiest_dispatcher=dispatcher[0],
        busiest_dispatcher_share=dispatcher[1],
        busiest_engine=engine[0],
        busiest_engine_share=engine[1],
    )


def duration(time_s: float | None) -> str:
    time_s = time_s or 0.0
    if time_s >= 1:
        return f"{time_s:.{int(time_s < 10)}f} s"
    return f"{1000 * time_s:.{int(time_s < 0.01)}f} ms"


def _by_layer(reports: Iterable[list[float]]) -> dict[int, float]:
    layers = enumerate(itertools.zip_longest(*reports))
    return {layer: fmean(filter(None, values)) for layer, values in layers if any(values)}


def _highest(values: Mapping[K, float]) -> tuple[K, float] | tuple[None, None]:
    return max(values.items(), key=lambda entry: entry[1]) if values else (None, None)


def _median(values: Iterable[float]) -> float | None:
    known = list(filter(None, values))
    return median(known) if known else None
