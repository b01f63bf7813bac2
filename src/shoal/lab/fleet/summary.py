"""The report's device-side fields, from the shards' records and the ledger."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from shoal.errors import BadInput
from shoal.lab import recovery
from shoal.lab.fleet.records import LATENESS_BIN_S, DownloadRecord, Second, ShardRecord, Span
from shoal.lab.scenario import Scenario

WAYS = "from_devices", "to_devices"


class Serving(NamedTuple):
    """From `from_s` until the next one's, new requests go to a version with these slice hashes."""

    from_s: float
    slices: frozenset[str]


class EmulatedCalls(NamedTuple):
    """Means for the calls that wanted sums."""

    call_s: dict[str, float]  # Over the whole run, by the dispatcher's name.
    lag_s: float  # In the timed part.


def summarize(
    scenario: Scenario,
    records: list[ShardRecord],
    balances: Mapping[str, int] | None,
    versions: list[Serving],
    dispatchers: Mapping[str, str],
) -> dict[str, Any]:
    """`balances` are the ledger's, by device id, read after the fleet has finished, or None if that failed.
    `dispatchers` has each dispatcher's name, by its `device_url`.

    Besides the report's fields, the result has `corrupt_results_used` (a broken promise if above 0),
    `pieces_used` and `calls` (in the timed part), `unsettled_devices`, `sum_calls` (an `EmulatedCalls`)
    and `series`: lists with a value for each second.
    """
    recorded = sum(len(record.accounts) for record in records)
    if recorded != scenario.device_count:
        raise BadInput(f"the fleet's records have {recorded} devices, not {scenario.device_count}")
    duration_s = scenario.duration_s
    seconds = [second for record in records for second in record.seconds]
    downloads = [download for record in records for download in record.downloads]
    gaps = list(_uncovered(records, versions, duration_s))
    swaps = [
        (each.replaced, each.slice_hash)
        for each in downloads
        if each.replaced and 0 <= each.start_s < duration_s
    ]
    return {
        **_verdicts(records),
        **_credit(records, balances),
        **_work(seconds),
        **_rows(scenario, records, seconds),
        "sum_calls": _sum_calls(records, seconds, dispatchers),
        **_downloads(downloads, duration_s),
        **recovery.coverage_fields(scenario, gaps),
        "moved_share": recovery.moved_share(scenario, swaps, versions[0].slices, versions[-1].slices),
        "uplink_share": _uplink_share(scenario, seconds),
        "beside_share": _beside_share(records),
        "coordinator_gbit": _busiest_intake_bytes(seconds, dispatchers) * 8 / 1e9 / duration_s,
        "emulator_late_p99_ms": _late_p99_s(records) * 1000,
        "unsettled_devices": sum(record.unsettled_devices for record in records),
        "series": _series(
            records, downloads, [(gap.start_s, gap.end_s) for gap in gaps], math.ceil(duration_s)
        ),
    }


def _verdicts(records: list[ShardRecord]) -> dict[str, int]:
    return {
        "stale_results_used": sum(record.verdicts.stale_used for record in records),
        "stale_results_refused": sum(record.verdicts.stale_refused for record in records),
        "corrupt_results_used": sum(record.verdicts.corrupt_used for record in records),
        "corrupt_results_refused": sum(record.verdicts.corrupt_refused for record in records),
    }


def _credit(records: list[ShardRecord], balances: Mapping[str, int] | None) -> dict[str, int | None]:
    """Device by device, so that one's loss cannot hide another's gain."""
    if balances is None:
        return {"credits_lost": None, "credits_doubled": None}
    books = {device: book for record in records for device, book in record.accounts.items()}
    sent = Counter({device: book.sent for device, book in books.items()})
    owed = Counter(
        {device: book.acknowledged if book.barred else book.sent for device, book in books.items()}
    )
    credited = Counter(balances)
    return {"credits_lost": (owed - credited).total(), "credits_doubled": (credited - sent).total()}


def _work(seconds: list[Second]) -> dict[str, Any]:
    done: Counter[str] = Counter()
    for second in seconds:
        done.update(second.pieces_done)
    asked = sum(second.pieces_asked for second in seconds)
    return {
        "calls": sum(second.calls for second in seconds),
        "pieces_used": sum(second.pieces_used for second in seconds),
        "hedge_share": sum(second.pieces_hedged for second in seconds) / max(1, asked),
        "work_share": {group: pieces / max(1, done.total()) for group, pieces in done.items()},
    }


def _rows(scenario: Scenario, records: list[ShardRecord], seconds: list[Second]) -> dict[str, Any]:
    rows = sum(second.pieces_used for second in seconds) / scenario.model.top_k
    traffic = sum((Counter(record.traffic) for record in records), Counter[str]())
    return {
        "rows_per_s": rows / scenario.duration_s,
        **{
            f"{unit}_per_row": {way: traffic[f"{unit}_{way}"] / rows for way in WAYS if rows}
            for unit in ("bytes", "packets")
        },
    }


def _sum_calls(
    records: list[ShardRecord], seconds: list[Second], dispatchers: Mapping[str, str]
) -> EmulatedCalls | None:
    if not (timed := sum(each.sum_calls for each in seconds)):
        return None
    calls, held_s = Counter[str](), defaultdict[str, float](float)
    for url, answered in (each for record in records for each in record.answered.items()):
        calls[dispatchers[url]] += answered.calls
        held_s[dispatchers[url]] += answered.call_s
    return EmulatedCalls(
        {name: held_s[name] / calls[name] for name in calls}, sum(each.sum_lag_s for each in seconds) / timed
    )


def _downloads(downloads: list[DownloadRecord], duration_s: float) -> dict[str, int]:
    timed = [download for download in downloads if download.end_s > 0 and download.start_s < duration_s]
    started = [download for download in timed if download.start_s >= 0]
    edges = sorted(edge for download in timed for edge in ((download.start_s, 1), (download.end_s, -1)))
    return {
        "downloads": sum(not download.resumed for download in started),
        "peak_downloads": max(accumulate(step for _, step in edges), default=0),
        "cached_downloads": sum(download.cached for download in started),
    }


def _uncovered(
    records: list[ShardRecord], versions: list[Serving], duration_s: float
) -> Iterator[recovery.Gap]:
    landed_s = defaultdict(list)
    for download in (download for record in records for download in record.downloads if download.whole):
        landed_s[download.slice_hash].append(download.end_s)
    ends_s = [version.from_s for version in versions[1:]] + [duration_s]
    for version, end_s in zip(versions, ends_s, strict=True):
        for slice_hash in version.slices:
            held = (span for record in records for span in record.held.get(slice_hash, ()))
            for from_s, until_s in _gaps(held, max(0.0, version.from_s), min(end_s, duration_s)):
                downloaded = any(from_s < at_s <= until_s for at_s in landed_s[slice_hash])
                yield recovery.Gap(from_s, until_s, downloaded or until_s >= duration_s)


def _gaps(spans: Iterable[Span], from_s: float, until_s: float) -> Iterator[Span]:
    for start_s, end_s in sorted([*spans, (until_s, math.inf)]):
        if from_s < min(start_s, until_s):
            yield from_s, start_s
        from_s = max(from_s, end_s)


def _uplink_share(scenario: Scenario, seconds: list[Second]) -> float:
    """Of the whole fleet's uplinks, those of absent and idle devices too."""
    sent_bytes = sum(sum(second.intake_bytes.values()) for second in seconds)
    offered_bytes_per_s = sum(group.count * group.up_bytes_per_s for group in scenario.devices)
    return sent_bytes / scenario.duration_s / offered_bytes_per_s


def _beside_share(records: list[ShardRecord]) -> float | None:
    """Of the bytes that devices sent, those for a dispatcher on their own machine."""
    sent: defaultdict[bool, float] = defaultdict(float)
    for record in records:
        for second in record.seconds if record.host else ():
            for url, size_bytes in second.intake_bytes.items():
                sent[urlsplit(url).hostname == record.host] += size_bytes
    return sent[True] / (sent[True] + sent[False]) if sent else None


def _busiest_intake_bytes(seconds: list[Second], dispatchers: Mapping[str, str]) -> float:
    intake = defaultdict[str, float](float)
    for second in seconds:
        for url, size_bytes in second.intake_bytes.items():
            intake[dispatchers[url].partition("/")[0]] += size_bytes
    return max(intake.values(), default=0.0)


def _late_p99_s(records: list[ShardRecord]) -> float:
    timers: Counter[int] = Counter()
    for record in records:
        timers.update(record.lateness)
    left = 0.99 * timers.total()
    for late_bins, count in sorted(timers.items()):
        left -= count
        if left <= 0:
            return (late_bins + 1) * LATENESS_BIN_S
    return 0.0


def _series(
    records: list[ShardRecord], downloads: list[DownloadRecord], gaps: list[Span], length: int
) -> dict[str, list[int]]:
    by_second = list(zip(*(record.seconds for record in records), strict=True))
    counts = ("calls", "pieces_used", "pieces_hedged", "devices_online")
    return {
        **{name: [sum(getattr(part, name) for part in parts) for parts in by_second] for name in counts},
        "downloads": _overlapping([(download.start_s, download.end_s) for download in downloads], length),
        "uncovered_slices": _overlapping(gaps, length),
    }


def _overlapping(spans: list[Span], length: int) -> list[int]:
    """How many spans touch each second."""
    counts = [0] * length
    for start_s, end_s in spans:
        for second in range(max(0, math.floor(start_s)), math.ceil(min(length, end_s))):
            counts[second] += 1
    return counts
