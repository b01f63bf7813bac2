"""Prometheus's text format, for this coordinator's processes and for the cluster as a whole."""

import contextlib
from collections.abc import Awaitable, Iterator
from dataclasses import dataclass
from typing import Any

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from shoal.process.metric_help import OF_CLUSTER, OF_PROCESSES
from shoal.process.role import Role
from shoal.store.base import StoreAway


@dataclass
class _Sample(Collector):
    processes: dict[str, dict[str, float]]
    status: dict[str, Any]  # Empty while there is no leader.

    def collect(self) -> Iterator[Metric]:
        yield from self._of_processes()
        yield from self._of_cluster()

    def _of_processes(self) -> Iterator[Metric]:
        for name in sorted({name for values in self.processes.values() for name in values}):
            kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            family = kind(f"shoal_{name}", OF_PROCESSES.get(name, ""), labels=["process"])
            for process, values in self.processes.items():
                if name in values:
                    family.add_metric([process], values[name])
            yield family

    def _of_cluster(self) -> Iterator[Metric]:
        for name, value in {"has_leader": bool(self.status), **self.status}.items():
            if isinstance(value, int | float):
                yield GaugeMetricFamily(f"shoal_cluster_{name}", OF_CLUSTER.get(name, ""), value)


async def metrics_page(role: Role, status: Awaitable[bytes], *more: Collector) -> web.Response:
    of_cluster: dict[str, Any] = {}
    with contextlib.suppress(StoreAway):
        of_cluster = msgspec.json.decode(await status)
    text = b"".join(map(generate_latest, (*more, _Sample(await role.metrics(), of_cluster))))
    return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_LATEST})
