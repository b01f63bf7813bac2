"""Prometheus's text format, for what only a front knows."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily
from prometheus_client.registry import Collector

from shoal.front.status.figures import Figures
from shoal.front.traffic import Histogram, Traffic
from shoal.process.metric_help import OF_CHATS


@dataclass
class Sample(Collector):
    traffic: Traffic
    overview: Figures

    def collect(self) -> Iterator[Metric]:
        yield from self._of_chats()
        yield from self._of_traffic()

    def _of_chats(self) -> Iterator[Metric]:
        for name, value in msgspec.structs.asdict(self.overview).items():
            if isinstance(value, int | float):
                yield GaugeMetricFamily(f"shoal_chats_{name}", OF_CHATS[name], value)

    def _of_traffic(self) -> Iterator[Metric]:
        about = "Requests for a reply that have ended at this coordinator, by outcome or error code."
        requests = CounterMetricFamily("shoal_requests", about, labels=["outcome"])
        for outcome, count in self.traffic.outcomes.items():
            requests.add_metric([outcome], count)
        yield requests
        about = "Time from offering a chat to an engine until its first token, at this coordinator."
        yield _histogram("shoal_first_token_seconds", about, self.traffic.first_tokens)
        about = "Time between two tokens of a reply, at this coordinator."
        yield _histogram("shoal_token_gap_seconds", about, self.traffic.gaps)


def _histogram(name: str, about: str, histogram: Histogram) -> Metric:
    bounds = [*map(str, histogram.bounds_s), "+Inf"]
    buckets = list(zip(bounds, itertools.accumulate(histogram.counts), strict=True))
    return HistogramMetricFamily(name, about, buckets, histogram.sum_s)
