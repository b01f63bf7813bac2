"""The run over time, with its events marked."""

import math
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from shoal.lab.bench.merge import Merged
from shoal.lab.load.timing import Gaps, quantile, token_times_s
from shoal.lab.scenario import CoordinatorEvent

MAX_GAP_POINTS = 300
# The series of each panel below the first.
PANELS = (
    ("tokens_per_s",),
    ("pieces_used", "pieces_hedged", "calls"),
    ("devices_online",),
    ("downloads", "uncovered_slices"),
    ("coordinator_cores",),
    ("coordinator_mb",),
)


def draw(merged: Merged, title: str, path: Path) -> None:
    duration_s = merged.scenario.duration_s
    tokens, _ = np.histogram(token_times_s(merged.timings), np.arange(math.ceil(duration_s) + 1))
    series = merged.series | {"tokens_per_s": tokens.tolist()}
    figure = Figure(figsize=(11, 12), layout="constrained")
    panels = list(figure.subplots(1 + len(PANELS), sharex=True, height_ratios=[2] + [1] * len(PANELS)))
    _draw_gaps(panels[0], Gaps(merged.timings), duration_s)
    for panel, names in zip(panels[1:], PANELS, strict=True):
        for name in names:
            panel.stairs(series[name], baseline=None, label=name.replace("_", " "))
    for panel in panels:
        panel.set(xlim=(0, duration_s), ylim=(0, 1.1 * max(panel.get_ylim()[1], 1e-3)))
        panel.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
    _mark_events(panels, merged)
    panels[-1].set_xlabel("seconds after the ramp")
    figure.suptitle(title, parse_math=False)
    figure.savefig(path, dpi=90)


def _draw_gaps(panel: Axes, gaps: Gaps, duration_s: float) -> None:
    step_s = math.ceil(duration_s / MAX_GAP_POINTS)
    starts_s = np.arange(0, duration_s, step_s)
    windows = [gaps.length_s[gaps.touching(start_s, start_s + step_s)] for start_s in starts_s]
    for label, share in (("p99 gap, s", 0.99), ("median gap, s", 0.5)):
        panel.plot(starts_s + step_s / 2, np.array([quantile(w, share) for w in windows], float), label=label)


def _mark_events(panels: list[Axes], merged: Merged) -> None:
    planned = (event for event in merged.scenario.events if not isinstance(event, CoordinatorEvent))
    spans = [(event.do, event.at_s, event.at_s + getattr(event, "for_s", 0)) for event in planned]
    spans += [(f"{do} {each.coordinator}", each.from_s, each.until_s) for do, each in merged.faults]
    for number, (label, from_s, until_s) in enumerate(sorted(spans, key=lambda span: span[1])):
        for panel in panels:
            panel.axvspan(from_s, until_s, color="grey", alpha=0.12, linewidth=0)
            panel.axvline(from_s, color="grey", linewidth=0.6)
        place = (from_s, 0.94 - 0.07 * (number % 6))
        panels[0].annotate(f" {label}", place, xycoords=("data", "axes fraction"), fontsize=7)
