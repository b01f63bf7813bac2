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

Totals = dict[str, float]


def layer_fields(
    readings: Sequence[Counters], emulated: EmulatedCalls | None, duration_s: float, ramp_s: float = 0.0
) -> dict[str, Any]:
    grown, _ = growth(readings, duration_s)
    if not (emulated and grown.keys() >= COUNTERS and all(grown[count] for count in MEANS.values())):
        return dict.fromkeys([*FIELDS, "layer_parts_ms"])
    away, in_engine, at_dispatcher, queued = (_mean_ms(grown, seconds) for seconds in list(MEANS)[:4])
    tick, to_devices = _as_replies_met_ms(readings, emulated, duration_s, ramp_s)
    to_dispatchers, lag = away - at_dispatcher - tick, 1000 * emulated.lag_s
    at_devices = at_dispatcher - queued - tick - to_devices - lag
    # Else calls were lost, or the ramp's or prompts' calls queued for far longer than the timed replies'.
    is_known = to_devices >= 0 and at_devices >= 0
    # Else the two sides timed other replies, as when a backlog drains, or prompts' frames waited longer.
    is_way_known = to_dispatchers >= 0
    return {
        "layer_ms": away + in_engine,
        "layer_devices_ms": at_devices if is_known else None,
        "layer_coordinators_ms": in_engine + queued + 2 * tick,
        "layer_network_ms": to_dispatchers + to_devices if is_known and is_way_known else None,
        "layer_emulator_ms": lag,
        "layer_parts_ms": {
            "in_engine": in_engine,
            "in_dispatcher": queued + 2 * tick,
            "to_dispatchers": to_dispatchers if is_way_known else None,
            "to_devices": to_devices if is_known else None,
        },
    }


def _as_replies_met_ms(
    readings: Sequence[Counters], emulated: EmulatedCalls, duration_s: float, ramp_s: float
) -> tuple[float, float]:
    """A tick, and the way to the devices. Each dispatcher weighs as much as the replies that it answered.

    So a standby that takes only prompts and proofs counts for nothing, however long its frames wait.
    """
    by_process = defaultdict(list)
    for reading in readings:
        by_process[reading.process].append(reading)
    replies = ticks = ways = 0.0
    for process, own in by_process.items():
        grown, whole = growth(own, duration_s)
        if count := grown["reply_jobs_total"]:
            # The warm-up has few calls, and many greetings that wait for keys to load.
            any_tick = _mean_ms(growth(own, duration_s, -ramp_s)[0], "frame_seconds_total")
            # Only the whole run has the same calls on both sides. A few slow ones would outweigh a short way.
            call, held = _mean_ms(whole, "sum_call_seconds_total"), 1000 * emulated.call_s.get(process, 0)
            replies += count
            ticks += count * _mean_ms(grown, "frame_seconds_total")
            ways += count * (call - any_tick - held)
    return ticks / replies, ways / replies


def _mean_ms(totals: Totals, seconds: str) -> float:
    return 1000 * totals[seconds] / max(totals[MEANS[seconds]], 1)


def growth(readings: Sequence[Counters], until_s: float, from_s: float = 0.0) -> tuple[Totals, Totals]:
    """Of each counter over all processes, in that span and in all. A restarted one counts from 0."""
    grown: Totals = defaultdict(float)
    whole: Totals = defaultdict(float)
    latest: dict[str, Counters] = {}
    for reading in sorted(readings, key=lambda each: each.at_s):
        before, latest[reading.process] = latest.get(reading.process, reading), reading
        timed_s = min(reading.at_s, until_s) - max(before.at_s, from_s)
        steps = {name: total - before.totals.get(name, 0) for name, total in reading.totals.items()}
        is_new = before is reading or min(steps.values()) < 0
        for name, step in steps.items():
            whole[name] += reading.totals[name] if is_new else step
            if timed_s > 0 and not is_new:
                grown[name] += step * timed_s / (reading.at_s - before.at_s)
    return grown, whole
