"""A coordinator's record in the store: what it runs, what it has, and that it lives."""

import contextlib
import math
from functools import partial

import msgspec

from shoal.cluster import trials
from shoal.cluster.fleets import Entrance
from shoal.cluster.state import (
    MEMBERS_PREFIX,
    MISSING_DISK_METRIC,
    ORIGIN_LIMIT_METRIC,
    CoordinatorRecord,
    State,
    overwrite,
)
from shoal.config.settings import WORKING_KINDS, Address, Kind, load_settings, make_url
from shoal.errors import BadInput
from shoal.process.role import Role
from shoal.steward.hub import Hub
from shoal.steward.reachability import Reachability
from shoal.store.base import Store
from shoal.store.fleets import prefix_of
from shoal.text.body import REPLY_REVISION
from shoal.wire.chat_messages import FromEngine, Load, Watch
from shoal.wire.cluster_map import Coordinator, Process
from shoal.wire.peers import Dialer, Link


class CoordinatorHeartbeat:
    def __init__(self, role: Role, store: Store, hub: Hub) -> None:
        self._role, self._store, self._hub = role, store, hub
        self._reachability = Reachability(role.settings.name, role.security)
        self._key = prefix_of(role.settings.fleet) + MEMBERS_PREFIX + role.settings.name
        self._origin_gbit = role.settings.origin_gbit
        self._running: dict[int, list[str]] = {}  # By engine: the versions that have chats.
        self._contexts: dict[int, dict[str, int]] = {}  # By engine and version.
        self._edition: int | None = None
        self._is_trial: bool | None = None
        self._watchers = [
            Dialer(
                role.settings.local_host,
                engine.port,
                role.security,
                FromEngine,
                partial(self._note_load, index),
                on_open=lambda link: link.send(Watch(gossip=False)),
            )
            for index, engine in enumerate(self._processes("engine"))
        ]

    async def beat(self, state: State | None, spread_s: float = 0.0) -> None:
        if self._is_trial is None:
            self._is_trial = await trials.is_trial(self._role.settings.dir, self._store)
        value, last, self._edition = (
            msgspec.msgpack.encode(self._member(state, spread_s)),
            self._edition,
            None,
        )
        self._edition = await overwrite(self._store, self._key, value, last)

    def _member(self, state: State | None, spread_s: float = 0.0) -> CoordinatorRecord:
        settings = self._role.settings
        with contextlib.suppress(BadInput):  # The file may be in the middle of an edit.
            self._origin_gbit = load_settings(self._role.config).origin_gbit
        own_origin_url = settings.public_url("http", settings.public_port("origin"))
        busy = {version for versions in self._running.values() for version in versions}
        if serving := state.map.serving if state else None:
            busy.add(serving)
        reports, ready = self._hub.reports(), self._role.library.ready_versions()
        origin = reports.get(settings.process_name("origin", 0))
        working = [reports[name] for name in settings.process_names(WORKING_KINDS) if name in reports]
        busy.update(version for each in working for version in each.busy)
        unfit = self._hub.unfit(serving) + ([] if origin else settings.process_names(["origin"]))
        limit_gbit = origin.values.get(ORIGIN_LIMIT_METRIC) if origin else None
        url = (settings.front_url or settings.url).rstrip("/") if settings.count("front") else ""
        inner_url = make_url("http", settings.uses_tls, settings.peer_host, settings.port)
        return CoordinatorRecord(
            coordinator=Coordinator(
                settings.name,
                url,
                (settings.origin_url or settings.slice_store or own_origin_url).rstrip("/"),
            ),
            address=Address(settings.peer_host, settings.first_port),
            publish_url=settings.publish_url + (trials.PATH if self._is_trial else ""),
            engines=self._processes("engine"),
            dispatchers=self._processes("dispatcher"),
            origin_gbit=min(self._origin_gbit, limit_gbit or math.inf),
            ready=ready,
            busy=sorted(busy),
            missing_disk_bytes=int(origin.values.get(MISSING_DISK_METRIC, 0)) if origin else 0,
            lost=origin.lost if origin else {},
            hindered=origin.hindered if origin else {},
            loading=[version for version in ready if any(version not in each.runnable for each in working)],
            unfit=unfit,
            serving=serving if all(each.serving == serving for each in working) else None,
            closing=state.map.closing if state else (),
            revision=REPLY_REVISION,
            reaches=tuple(sorted(set(self._hub.reached()) - self._reachability.cut_from(state))),
            slice_store=(settings.slice_store or "").rstrip("/"),
            entrance=Entrance(settings.name, url, inner_url, settings.public_host) if url else None,
            is_closed=settings.closed,
            context=max((each.get(serving or "", 0) for each in self._contexts.values()), default=0),
            spread_ms=round(1000 * spread_s, 1),
        )

    def _processes(self, kind: Kind) -> list[Process]:
        settings, path = self._role.settings, trials.PATH if self._is_trial else ""
        return [
            Process(
                settings.process_name(kind, index),
                settings.name,
                settings.peer_host,
                settings.peer_port(kind, index),
                settings.public_url("ws", settings.public_port(kind, index)) + path
                if kind == "dispatcher"
                else "",
            )
            for index in range(settings.count(kind))
        ]

    def _note_load(self, engine: int, link: Link, message: FromEngine) -> None:
        if isinstance(message, Load):
            # The chats of an engine that has restarted wait for it to load their versions again.
            awaited = [version for version in self._running.get(engine, []) if version not in message.context]
            self._running[engine] = [*message.versions, *awaited]
            self._contexts[engine] = message.context or self._contexts.get(engine, {})
