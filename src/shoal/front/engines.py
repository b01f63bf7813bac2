"""The front's links to every engine in the cluster, and the streams that run over them."""

import itertools
import logging
from typing import Protocol

from shoal.front.choice import EngineLoad, rank
from shoal.wire.chat_messages import Failed, FromEngine, Load, Start, Started, Stop, Token, Waiting, Watch
from shoal.wire.cluster_map import ClusterMap, Process
from shoal.wire.peers import Dialer, Link, Security

log = logging.getLogger(__name__)


class Listener(Protocol):
    def on_started(self, cached_tokens: int) -> None: ...
    def on_token(self, token: int, digest: bytes) -> None: ...
    def on_waiting(self, slice_name: str) -> None: ...
    def on_lost(self) -> None:
        """The engine refused the stream, or is gone."""


class Engine(EngineLoad):
    def __init__(self, process: Process, security: Security) -> None:
        super().__init__(process.name, process.coordinator)
        self._numbers = itertools.count()
        self._listeners: dict[int, Listener] = {}
        self._unanswered: set[int] = set()
        self._dialer = Dialer(
            process.host, process.port, security, FromEngine, self._on_message, self._on_open, self._on_close
        )

    def new_stream(self) -> int:
        return next(self._numbers)

    def start(self, start: Start, listener: Listener) -> None:
        assert self._dialer.link is not None, "only an engine that is up is given chats"
        self.reserve()
        self._listeners[start.stream] = listener
        self._unanswered.add(start.stream)
        self._dialer.link.send(start)

    def stop(self, stream: int) -> None:
        if self._forget(stream) and self._dialer.link:
            self._dialer.link.send(Stop(stream))

    def close(self) -> None:
        self._dialer.close()

    def _forget(self, stream: int) -> Listener | None:
        if stream in self._unanswered:
            self._unanswered.remove(stream)
            self.release()
        return self._listeners.pop(stream, None)

    def _on_open(self, link: Link) -> None:
        link.send(Watch())

    def _on_close(self, link: Link) -> None:
        self.up = False
        if self._listeners:
            log.warning("lost engine %s; moving its %d streams", self.name, len(self._listeners))
        for stream in list(self._listeners):
            if listener := self._forget(stream):
                listener.on_lost()

    def _on_message(self, link: Link, message: FromEngine) -> None:
        if isinstance(message, Load):
            self.report(message.chats, message.room)
        elif listener := self._listeners.get(message.stream):
            if isinstance(message, Token):
                listener.on_token(message.token, message.digest)
            elif isinstance(message, Waiting):
                listener.on_waiting(message.slice_name)
            elif isinstance(message, Failed):
                self._forget(message.stream)
                listener.on_lost()
            else:
                self._on_started(message, listener)

    def _on_started(self, message: Started, listener: Listener) -> None:
        if message.stream in self._unanswered:
            self._unanswered.remove(message.stream)
            self.confirm()
        listener.on_started(message.cached_tokens)


class Engines:
    def __init__(self, coordinator: str, security: Security) -> None:
        self._coordinator = coordinator
        self._security = security
        self._engines: dict[Process, Engine] = {}

    def follow(self, cluster_map: ClusterMap) -> None:
        for process in self._engines.keys() - set(cluster_map.engines):
            self._engines.pop(process).close()
        for process in cluster_map.engines:
            if process not in self._engines:
                self._engines[process] = Engine(process, self._security)

    def ranked(self, affinity: bytes) -> list[Engine]:
        return rank(self._engines.values(), affinity)

    @property
    def up(self) -> int:
        return sum(engine.up for engine in self._engines.values())

    @property
    def room(self) -> int:
        return sum(max(engine.room, 0) for engine in self._engines.values() if engine.up)

    @property
    def cut_off(self) -> bool:
        """Whether there are engines on other coordinators, and none of them can be reached."""
        remote = [engine for engine in self._engines.values() if engine.coordinator != self._coordinator]
        return bool(remote) and not any(engine.up for engine in remote)

    def close(self) -> None:
        for engine in self._engines.values():
            engine.close()
