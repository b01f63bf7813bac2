"""What only the coordinators can see: the gaps before the release buffer, drafts, and a layer's time."""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Sequence
from statistics import fmean, median

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from shoal.lab.bench.journal import Counters, Gauge, Journal
from shoal.lab.bench.layer_time import COUNTERS
from shoal.lab.bench.observer import TIMEOUT_S
from shoal.lab.card import figures
from shoal.lab.clock import Clock
from shoal.lab.load.timing import WINDOW_S
from shoal.lab.trust import trusted

MEDIAN, P99 = "shoal_unpaced_gap_p50_seconds", "shoal_unpaced_gap_p99_seconds"
DRAFTS, KEPT = "shoal_drafts_total", "shoal_drafts_kept_total"
READ_EVERY_S = 2.0
LAST_READING_S = 5.0  # After the timed part, until the last calls are answered and show in the metrics.


async def watch_metrics(urls: Sequence[str], clock: Clock, journal: Journal) -> None:
    """Reads one coordinator's metrics at a time."""
    for url in itertools.cycle(urls):
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            timeout = aiohttp.ClientTimeout(TIMEOUT_S)
            async with aiohttp.request(
                "GET", f"{url}/metrics", timeout=timeout, raise_for_status=True, ssl=trusted()
            ) as reply:
                note_metrics(await reply.text(), round(clock.now_s(), 3), journal)
        await asyncio.sleep(READ_EVERY_S / len(urls))


def note_metrics(text: str, at_s: float, journal: Journal) -> None:
    by_process: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for sample in (sample for family in text_string_to_metric_families(text) for sample in family.samples):
        if sample.name in (MEDIAN, P99, DRAFTS, KEPT) and sample.value:
            journal.add(Gauge(at_s, sample.labels["process"], sample.name, sample.value))
        elif (name := sample.name.removeprefix("shoal_")) in COUNTERS or name in figures.COUNTERS:
            by_process[sample.labels["process"]][name] = sample.value
    for process, totals in by_process.items():
        journal.add(Counters(at_s, process, totals))


def gauge_fields(gauges: Sequence[Gauge], duration_s: float) -> dict[str, float | None]:
    timed = [gauge for gauge in gauges if 0 <= gauge.at_s < duration_s]
    medians_s = [gauge.value for gauge in timed if gauge.name == MEDIAN]
    by_window = defaultdict(list)
    for gauge in timed:
        if gauge.name == P99:
            by_window[gauge.at_s // WINDOW_S].append(gauge.value)
    drafts, kept = (
        sum({g.process: g.value for g in timed if g.name == name}.values()) for name in (DRAFTS, KEPT)
    )
    return {
        "unpaced_gap_p99_s": max(map(fmean, by_window.values()), default=None),
        "unpaced_gap_p50_s": median(medians_s) if medians_s else None,
        "drafts_kept_share": kept / drafts if drafts else None,
    }
