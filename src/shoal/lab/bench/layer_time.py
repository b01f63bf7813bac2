"""Where a reply's time at one layer goes. docs/emulated-fleet.md has the method.

Each figure is the difference of two means that were each taken on one clock, so clocks need not agree.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from shoal.lab.bench.journal import Counters
from shoal.lab.fleet.summary import EmulatedCalls

# Each counter of seconds, and the counter of what they were spent on.
MEANS = {
    "layer_away_seconds_total": "layer_jobs_total",
    "layer_inside_seconds_total": "layer_jobs_total",
    "reply_seconds_total": "reply_jobs_total",
    "reply_queued_seconds_total": "reply_jobs_total",
    "sum_call_seconds_total": "sum_calls_total",
    "frame_seconds_total": "frames_total",
}
COUNTERS = frozenset([*MEANS, *MEANS.values()])
FIELDS = ("layer_ms", "layer_devices_ms", "layer_coordinators_ms", "layer_network_ms", "layer_emulator_ms")


def layer_fields(readings: Sequence[Counters], emulated: EmulatedCalls, duration_s: float) -> dict[str, Any]:
    grown = _growth(readings, duration_s)
    if not (emulated.calls and grown.keys() >= COUNTERS and all(grown[count] for count in MEANS.values())):
        return dict.fromkeys([*FIELDS, "layer_parts_ms"])
    away, in_engine, at_dispatcher, queued, call, tick = (
        1000 * grown[seconds] / grown[count] for seconds, count in MEANS.items()
    )
    lag = 1000 * emulated.lag_s / emulated.calls
    to_dispatchers = away - at_dispatcher - tick
    # The two means are not over quite the same calls, and a short way is less than their error.
    to_devices = max(0.0, call - tick - 1000 * emulated.call_s / emulated.calls)
    return {
        "layer_ms": away + in_engine,
        "layer_devices_ms": at_dispatcher - queued - tick - to_devices - lag,
        "layer_coordinators_ms": in_engine + queued + 2 * tick,
        "layer_network_ms": to_dispatchers + to_devices,
        "layer_emulator_ms": lag,
        "layer_parts_ms": {
            "in_engine": in_engine,
            "in_dispatcher": queued + 2 * tick,
            "to_dispatchers": to_dispatchers,
            "to_devices": to_devices,
        },
    }


def _growth(readings: Sequence[Counters], duration_s: float) -> dict[str, float]:
    """Of each counter in the timed part, over all processes. One that was restarted counts from 0 again."""
    grown: defaultdict[str, float] = defaultdict(float)
    latest: dict[str, Counters] = {}
    for reading in sorted(readings, key=lambda each: each.at_s):
        before, latest[reading.process] = latest.get(reading.process, reading), reading
        timed_s = min(reading.at_s, duration_s) - max(before.at_s, 0)
        steps = {name: total - before.totals.get(name, 0) for name, total in reading.totals.items()}
        if timed_s > 0 and min(steps.values()) >= 0:
            for name, step in steps.items():
                grown[name] += step * timed_s / (reading.at_s - before.at_s)
    return grown
