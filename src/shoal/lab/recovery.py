"""How soon lost slices were covered and a new version served, against what no placement could beat.

The bench and the simulator both use this, so their figures can be compared. Times count from the ramp's end.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from shoal.lab import scenario as events
from shoal.lab.scenario import BYTES_PER_MBIT, DeviceGroup, Scenario

STEP_S = 0.05
SAME_MOMENT_S = 1.0  # Records of an event may be this late.
RETURN_S = 10.0  # A cache that is back this soon after an outage could have been back at its end.
USELESS_DELAY_S, USELESS_SLOWDOWN = 2.0, 50
ROLLOUT_COPIES, ROLLOUT_SLACK, ROLLOUT_DOWNLOADS = 3, 3, 2

# Without a loss or a new version, these have nothing to measure.
OPTIONAL_FIELDS = (
    "event_at_s",
    "lost_slices",
    "first_copies_s",
    "first_covered_at_s",
    "covered_bound_s",
    "covered_over_bound",
    "first_copies_over_bound",
    "uncovered_bound_slice_s",
    "uncovered_over_bound",
    "rolled_out_at_s",
    "rollout_bound_s",
    "rollout_allowed_s",
    "rollout_over_allowed",
)

Absence = events.Outage | events.DropSlice | events.Pause | events.Slow


class Gap(NamedTuple):
    """A stretch in which one slice of the serving version had no live holder."""

    start_s: float
    end_s: float
    downloaded: bool  # False if it ended because a device returned with the slice.


class _Cohort(NamedTuple):
    devices: float
    room: int  # Slices, for each device.
    download_s: float
    from_s: float


def is_useless(group: DeviceGroup) -> bool:
    """Whether its devices always lie, or always answer seconds late."""
    late = (
        group.slow_rate == 1 and group.slow_s_range is not None and group.slow_s_range.low >= USELESS_DELAY_S
    )
    return late or group.lies == 1


def coverage_fields(scenario: Scenario, gaps: list[Gap]) -> dict[str, float]:
    """The bounds and ratios are those of the loss that left the most slices without a holder."""
    uncovered_slice_s = sum(gap.end_s - gap.start_s for gap in gaps)
    fields = {
        "uncovered_slice_s": uncovered_slice_s,
        "covered_at_s": max((gap.end_s for gap in gaps), default=0.0),
    }
    losses_s = [event.at_s for event in _absences(scenario)]
    losses_s += [0.0] * (scenario.start == "cold")
    lost_at_s = max(losses_s, key=lambda at_s: len(_open_at(gaps, at_s)), default=0.0)
    if not losses_s:
        return fields
    if not (lost := _open_at(gaps, lost_at_s)):
        return fields | {"lost_slices": 0, "covered_over_bound": 0.0, "first_copies_over_bound": 0.0}
    backlog = list(_least_backlog(scenario, lost, lost_at_s))
    bound_s = max(STEP_S, len(backlog) * STEP_S)
    first_covered_at_s = lost_at_s + SAME_MOMENT_S
    for gap in sorted(gaps):
        if gap.start_s <= first_covered_at_s:
            first_covered_at_s = max(first_covered_at_s, gap.end_s)
    first_copies_s = max(gap.end_s for gap in lost) - lost_at_s
    return fields | {
        "event_at_s": lost_at_s,
        "lost_slices": len(lost),
        "first_copies_s": first_copies_s,
        "first_covered_at_s": first_covered_at_s,
        "covered_bound_s": lost_at_s + bound_s,
        "covered_over_bound": (first_covered_at_s - lost_at_s) / bound_s,
        "first_copies_over_bound": first_copies_s / bound_s,
        "uncovered_bound_slice_s": sum(backlog) * STEP_S,
        "uncovered_over_bound": uncovered_slice_s / max(STEP_S, sum(backlog) * STEP_S),
    }


def rollout_fields(scenario: Scenario, served_at_s: float | None) -> dict[str, float | None]:
    """Of the last version that was published. If it never served, its time is None, and misses any limit."""
    published = [event for event in scenario.events if isinstance(event, events.Publish)]
    if not published:
        return {}
    event = max(published, key=lambda each: each.at_s)
    changed = round(event.changed * _slices(scenario))
    fields = {"rolled_out_at_s": served_at_s, "rollout_bound_s": event.at_s + download_s(scenario, changed)}
    if changed:
        allowed_s = rollout_allowed_s(scenario, event.changed)
        fields["rollout_allowed_s"] = event.at_s + allowed_s
        fields["rollout_over_allowed"] = (
            None if served_at_s is None else (served_at_s - event.at_s) / allowed_s
        )
    return fields


def rollout_allowed_s(scenario: Scenario, changed_share: float) -> float:
    copies = ROLLOUT_COPIES * round(changed_share * _slices(scenario))
    return ROLLOUT_SLACK * copies * _origin_s(scenario) + ROLLOUT_DOWNLOADS * _median_download_s(scenario)


def moved_share(
    scenario: Scenario, swaps: Iterable[tuple[str, str]], first: Collection[str], last: Collection[str]
) -> float:
    """A swap is a deleted slice and its successor. It is no move if a rollout calls for it."""
    return sum(old in last and new in first for old, new in swaps) / scenario.device_count


def download_s(scenario: Scenario, slices: float) -> float:
    """Until that many slices can have reached devices: by the origin, and by the fastest link."""
    quickest_s = min((cohort.download_s for cohort in _cohorts(scenario, 0.0)), default=0.0)
    return max(slices * _origin_s(scenario), quickest_s) if slices else 0.0


def _absences(scenario: Scenario) -> list[Absence]:
    """The events that take devices out of use."""
    return [
        event
        for event in scenario.events
        if isinstance(event, Absence)
        and not (isinstance(event, events.Slow) and event.factor < USELESS_SLOWDOWN)
    ]


def _open_at(gaps: list[Gap], at_s: float) -> list[Gap]:
    return [gap for gap in gaps if gap.start_s <= at_s + SAME_MOMENT_S < gap.end_s]


def _least_backlog(scenario: Scenario, lost: list[Gap], lost_at_s: float) -> Iterator[float]:
    """Step by step, how many of the lost slices neither caches nor origin, links and room could yet cover.

    Nobody knows which caches will return, so what the origin has sent of those slices is wasted.
    """
    returns_s = [event.at_s + event.for_s for event in _absences(scenario)]
    back_s = sorted(
        (
            max((at_s for at_s in returns_s if 0 <= gap.end_s - at_s <= RETURN_S), default=gap.end_s)
            for gap in lost
            if not gap.downloaded
        ),
        reverse=True,
    )
    cohorts = list(_cohorts(scenario, lost_at_s))
    kept, missing = _slices(scenario) - len(lost), len(lost)
    sent_share = 0.0
    for step in range(math.ceil((scenario.duration_s - lost_at_s) / STEP_S)):
        now_s = lost_at_s + step * STEP_S
        while back_s and back_s[-1] <= now_s:
            back_s.pop()
            missing -= 1
        by_links, room = 0.0, -float(kept)
        for each in cohorts:
            loads = min(each.room, max(0.0, now_s - each.from_s) // each.download_s)
            by_links += each.devices * loads
            room += each.devices * (each.room if each.from_s == lost_at_s else loads)
        delivered = max(0.0, min(by_links, room, sent_share * missing))
        if delivered >= missing:
            return
        yield missing - delivered
        sent_share += STEP_S / (missing * _origin_s(scenario))


def _cohorts(scenario: Scenario, at_s: float) -> Iterator[_Cohort]:
    """The useful devices, by when they are there, as it looks at that time."""
    absences = [
        event
        for event in _absences(scenario)
        if event.at_s <= at_s < event.at_s + event.for_s and not isinstance(event, events.DropSlice)
    ]
    absences.sort(key=lambda event: event.at_s + event.for_s, reverse=True)
    for group in scenario.devices:
        room, link_s = int(group.budget_gb * 1e9 // scenario.model.full_slice_bytes), _link_s(scenario, group)
        for network in group.network_names if room and not is_useless(group) else ():
            count = group.count / len(group.network_names)
            for event in absences:
                if event.covers(group, network):
                    yield _Cohort(count * event.share, room, link_s, event.at_s + event.for_s)
                    count *= 1 - event.share
            yield _Cohort(count, room, link_s, at_s)


def _median_download_s(scenario: Scenario) -> float:
    groups = sorted(scenario.devices, key=lambda group: group.down_mbit)
    left = scenario.device_count / 2
    return next(_link_s(scenario, group) for group in groups if (left := left - group.count) <= 0)


def _slices(scenario: Scenario) -> int:
    return scenario.model.layers * math.ceil(scenario.model.experts / scenario.model.experts_per_slice)


def _link_s(scenario: Scenario, group: DeviceGroup) -> float:
    return scenario.model.full_slice_bytes / (group.down_mbit * BYTES_PER_MBIT * scenario.download_speedup)


def _origin_s(scenario: Scenario) -> float:
    rate = scenario.origin_gbit * 1000 * BYTES_PER_MBIT * scenario.download_speedup
    return scenario.model.full_slice_bytes / rate
