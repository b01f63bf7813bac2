"""How the whole cluster's chats are doing, in plain words. The cause comes first. No I/O."""

from collections.abc import Sequence

from shoal.front.engines.choice import EngineLoad
from shoal.front.status.bottleneck import bottleneck
from shoal.front.status.figures import Figures, duration, measure
from shoal.front.traffic import RecentTraffic


def survey(
    engines: Sequence[EngineLoad], windows: Sequence[RecentTraffic], uncovered: Sequence[str]
) -> Figures:
    figures = measure(engines, windows, uncovered)
    figures.bottleneck = bottleneck(figures)
    sentences = figures.bottleneck, _chats(figures), _times(figures), _work(figures)
    figures.summary = [sentence for sentence in sentences if sentence]
    return figures


def _chats(figures: Figures) -> str:
    stuck = f", {figures.stuck:,} waiting for a slice" if figures.stuck else ""
    return f"Chats: {figures.open:,} open{stuck}, {figures.waiting:,} waiting in line."


def _times(figures: Figures) -> str:
    times = {
        "Time to first token": (figures.first_token_p50_s, figures.first_token_p99_s),
        "Gap between tokens": (figures.gap_p50_s, figures.gap_p99_s),
    }
    return " ".join(
        f"{name}: {duration(usual_s)}, and {duration(worst_s)} for the slowest 1%."
        for name, (usual_s, worst_s) in times.items()
        if usual_s
    )


def _work(figures: Figures) -> str:
    shares = {
        "the fullest layer's uplinks": figures.fullest_layer_share,
        "the busiest dispatcher": figures.busiest_dispatcher_share,
        "the busiest engine": figures.busiest_engine_share,
    }
    used = ", ".join(f"{share:.0%} of {name}" for name, share in shares.items() if share is not None)
    return f"Work: {figures.work_tokens_per_s:,.0f} tokens a second." + f" In use: {used}." * bool(used)
