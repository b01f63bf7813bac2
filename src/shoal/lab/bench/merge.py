"""Makes the report from the parts' records."""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.lab import recovery
from shoal.lab.bench.faults import Fault, excuses, seen_faults
from shoal.lab.bench.gauges import gauge_fields
from shoal.lab.bench.journal import Counters, Gauge, Sighting, Usage, only, read_journals
from shoal.lab.bench.layer_time import growth, layer_fields
from shoal.lab.bench.records import ClientsRecord, LedgerRecord, load_records
from shoal.lab.bench.slowest import slowest_gap_fields, slowest_process_fields
from shoal.lab.bench.usage import usage_fields
from shoal.lab.bound import bound_tokens_per_s
from shoal.lab.card.figures import card_fields
from shoal.lab.fleet.records import read_records
from shoal.lab.fleet.summary import Serving, summarize
from shoal.lab.load import timing
from shoal.lab.load.audit import combine
from shoal.lab.load.batches import batch_fields
from shoal.lab.load.records import Timing
from shoal.lab.load.timing import Gaps
from shoal.lab.scenario import Scenario

PLAYED_KEYS = set(Scenario.__struct_fields__) - {"seed", "coordinators", "expect"}


class Merged(NamedTuple):
    """The report, and what else the plot needs."""

    scenario: Scenario
    report: dict[str, Any]
    timings: list[Timing]
    faults: list[Fault]
    series: dict[str, list[float]]  # A value for each second.


def merge(scenario: Scenario, folders: Sequence[Path]) -> Merged:
    clients = load_records(ClientsRecord, folders)
    scenario = _as_played(scenario, clients)
    entries, duration_s = read_journals(folders), scenario.duration_s
    timings = [each for record in clients for each in record.timings]
    findings = combine([record.findings for record in clients])
    gaps, faults = Gaps(timings), seen_faults(scenario, entries)
    fleet = fleet_fields(scenario, folders, serving_spans(only(Sighting, entries), clients[0].slices))
    usage = usage_fields(scenario, only(Usage, entries), fleet["pieces_used"])
    series = fleet.pop("series") | usage.pop("series")
    layer = layer_fields(only(Counters, entries), fleet.pop("sum_calls"), duration_s, scenario.ramp_s)
    grown, _ = growth(only(Counters, entries), duration_s)
    timed_faults = [fault for fault in faults if fault.do != "copy_disk"]
    before = [each.settled for each in only(Sighting, entries) if each.at_s < -scenario.ramp_s]
    requests = timing.request_fields(timings, duration_s)
    bound = bound_tokens_per_s(scenario.model, scenario.devices)
    report = {
        "wrong_answers": findings.wrong_answers,
        "second_answers": findings.second_answers,
        **timing.deadline_fields(timings, excuses(scenario, entries)),
        "tokens_checked": findings.tokens_checked,
        **timing.gap_fields(gaps, duration_s),
        **gauge_fields(only(Gauge, entries), duration_s),
        **slowest_gap_fields(scenario, timings, gaps, timed_faults),
        **layer,
        **slowest_process_fields(only(Counters, entries), duration_s),
        "emulated_acceptance": scenario.drafts and scenario.drafts.acceptance,
        "emulated_fit": scenario.drafts and scenario.drafts.fit,
        **requests,
        **timing.reread_fields(timings, duration_s),
        **batch_fields(next((record.batch for record in clients if record.batch), None)),
        "bound_tokens_per_s": bound,
        "work_over_bound": requests["work_tokens_per_s"] / bound if bound else None,
        **dict.fromkeys(recovery.OPTIONAL_FIELDS),
        **fleet,
        **recovery.rollout_fields(scenario, _served_at_s(only(Sighting, entries), [*clients[0].slices][-1])),
        **usage,
        **card_fields(scenario, grown, usage["cpu_us_per_row"], fleet["rows_per_s"]),
        "faults": [f"{do} c{each.coordinator} at {each.from_s:.0f} s" for do, each in timed_faults],
        **timing.failover_fields(timings, gaps, [fault.absence for fault in timed_faults]),
        "settled_before_ramp": before[-1] if before else None,
        "audit_examples": findings.examples,
        "seed": scenario.seed,
        "coordinators": scenario.coordinators,
    }
    return Merged(scenario, report, timings, timed_faults, series)


def _as_played(scenario: Scenario, clients: list[ClientsRecord]) -> Scenario:
    """With the seed and the number of coordinators that the parts were given."""
    if not clients:
        raise BadInput("these folders have no record of a clients part")
    if len({record.time_zero for record in clients}) > 1:
        raise BadInput("these folders have records of more than one run")
    found, played = sorted(record.part for record in clients), clients[0].scenario
    if found != list(range(clients[0].parts)):
        raise BadInput(f"there were {clients[0].parts} clients parts, but these folders have {found}")
    if any(getattr(played, key) != getattr(scenario, key) for key in PLAYED_KEYS):
        raise BadInput("these records are of another scenario")
    return replace(played, expect=scenario.expect)


def serving_spans(sightings: list[Sighting], slices: dict[str, list[str]]) -> list[Serving]:
    """Between the last sighting of one version and the first of the next, only their common slices count."""
    version = next(iter(slices))
    spans, seen_s = [Serving(-math.inf, frozenset(slices[version]))], -math.inf
    for sighting in sorted(sightings, key=lambda each: each.at_s):
        if sighting.serving in slices and sighting.serving != version:
            version = sighting.serving
            spans.append(Serving(seen_s, spans[-1].slices.intersection(slices[version])))
            spans.append(Serving(sighting.at_s, frozenset(slices[version])))
        seen_s = sighting.at_s
    return spans


def _served_at_s(sightings: list[Sighting], version: str) -> float | None:
    return min((sighting.at_s for sighting in sightings if sighting.serving == version), default=None)


def fleet_fields(scenario: Scenario, folders: Sequence[Path], versions: list[Serving]) -> dict[str, Any]:
    records, ledgers = read_records(folders), load_records(LedgerRecord, folders)
    if (
        len(ledgers) != len({path.parent for folder in folders for path in folder.rglob("*.fleet")})
        or not ledgers
    ):
        raise BadInput("a fleet part's record is missing, or it did not get as far as reading the ledger")
    read = [ledger.balances for ledger in ledgers if ledger.balances is not None]
    balances = {device: pieces for part in read for device, pieces in part.items()}
    urls = {url for record in records for second in record.seconds for url in second.intake_bytes}
    urls.update(url for record in records for url in record.answered)
    dispatchers = {url: ledgers[0].dispatchers[urlsplit(url).netloc] for url in urls}
    return summarize(
        scenario, records, balances if len(read) == len(ledgers) else None, versions, dispatchers
    )
