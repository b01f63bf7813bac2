"""The one sentence that says why chats are as slow as they are. No I/O."""

from typing import NamedTuple

from shoal.front.status.figures import Figures, duration

FULL = 0.8
SUSPECT = 0.5  # Enough while layers queue: on a crowded machine, no process gets a whole core.
SLOWER = 3.0  # A layer that takes so many times the median, or what idle devices would.
LONG_READING_S = 2.0


class _Limit(NamedTuple):
    share: float
    sentence: str


def bottleneck(figures: Figures) -> str | None:
    """None while nothing is asked of the cluster, and nothing is amiss."""
    if figures.missing_slice:
        stuck = f": {figures.stuck:,} of {figures.open:,} chats wait for it" if figures.open else ""
        return f"No device that answers holds the slice '{figures.missing_slice}'{stuck}. Add devices."
    if not figures.open:
        return None
    if figures.engine_without_memory:
        line = f"{figures.waiting:,} chats wait in line for room"
        return f"The KV cache of {figures.engine_without_memory} is full: {line}. Raise `kv_cache_gb`."
    limit, queue = _limit(figures), _queue(figures)
    return f"{limit} {queue}" if limit and queue else limit or queue or _devices(figures)


def _limit(figures: Figures) -> str | None:
    """A busy coordinator makes layers look slow too, so they are blamed last."""
    usual_s, idle_s = figures.median_layer_s or 0.0, figures.idle_layer_s or 0.0
    fullest = max(_shares(figures))
    if fullest.share > (SUSPECT if usual_s > SLOWER * idle_s > 0 else FULL):
        return fullest.sentence
    if (figures.slowest_layer_s or 0) > SLOWER * usual_s:
        times = f"{duration(figures.slowest_layer_s)} against a usual {duration(usual_s)}"
        return f"The devices of layer {figures.slowest_layer} are too slow or too few: it takes {times}."
    return None


def _shares(figures: Figures) -> list[_Limit]:
    uplinks = figures.fullest_layer_share or 0.0
    dispatcher, engine = figures.busiest_dispatcher_share or 0.0, figures.busiest_engine_share or 0.0
    return [
        _Limit(
            uplinks,
            f"The devices' uplinks are the limit: {uplinks:.0%} is in use at layer {figures.fullest_layer}. "
            "Add devices.",
        ),
        _Limit(
            dispatcher,
            f"Dispatcher {figures.busiest_dispatcher} is the limit: it is {dispatcher:.0%} busy. "
            "Give the coordinators more cores, or faster ones.",
        ),
        _Limit(
            engine,
            f"Engine {figures.busiest_engine} is the limit: it is {engine:.0%} busy. "
            "Give the coordinators more cores.",
        ),
    ]


def _queue(figures: Figures) -> str | None:
    if figures.waiting:
        return (
            f"{figures.waiting:,} prompts wait in line, and a long one would wait {duration(figures.wait_s)}."
        )
    if figures.unread_tokens > LONG_READING_S * figures.work_tokens_per_s > 0:
        return f"Long prompts are being read: {figures.unread_tokens:,} tokens are still in line."
    return None


def _devices(figures: Figures) -> str | None:
    if figures.median_layer_s is None:
        return None
    layers = f"each of {figures.layers} layers waits {duration(figures.median_layer_s)} for them"
    return f"The devices' speed and distance set the pace: {layers}. Nothing is full."
