"""The front's links to every engine in the cluster, and the streams that run over them."""

import itertools
import logging
import math
import time
from collections.abc import Callable
from typing import Protocol

from shoal.cluster.contexts import held_of
from shoal.front.engines.choice import EngineLoad, rank
from shoal.model.format import Model
from shoal.wire.chat_messages import (
    Changes,
    Failed,
    FindPrefixes,
    FoundPrefixes,
    FromEngine,
    GossipMessage,
    Load,
    Mirror,
    Queued,
    Start,
    Started,
    Stop,
    Token,
    Waiting,
    Watch,
)
from shoal.wire.cluster_map import ClusterMap, Process
from shoal.wire.peers import Dialer, Link, Security

log = logging.getLogger(__name__)

STRANDED_S = 5.0  # As long as an engine waits itself, so one that can still hand its chats over is first.


OnFound = Callable[["RemoteEngine", FoundPrefixes | None], None]  # With None, its link has ended.


class StreamListener(Protocol):
    def on_queued(self, wait_s: float, now_s: float) -> None: ...
    def on_started(self, started: Started, now_s: float) -> None: ...
    def on_token(self, token: Token, now_s: float) -> None: ...
    def on_waiting(self, slice_name: str) -> None: ...
    def on_failed(self, failure: Failed) -> None: ...
    def on_lost(self, now_s: float) -> None: ...
    def move_on(self) -> None: ...


class RemoteEngine(EngineLoad):
    def __init__(
        self,
        process: Process,
        security: Security,
        on_gossip: Callable[[bytes], None],
        on_found: OnFound,
        front: str = "",
    ) -> None:
        super().__init__(process.name, process.coordinator)
        self.work_tokens = 0  # Since this front began to watch it.
        self.contexts: dict[str, int] = {}  # By version, also while it restarts and loads them again.
        self.is_behind = False  # It lacks more layers than another does.
        self.is_stranded = False  # It has for long been behind.
        self.has_long_lacked = False  # A layer of the serving version, which it might have but for a link.
        self._behind_s = self._lacking_s = math.inf  # Since when.
        self._on_gossip, self._on_found, self._front = on_gossip, on_found, front
        self._is_unmapped = False
        self._numbers = itertools.count()
        self._listeners: dict[int, StreamListener] = {}
        self._unanswered: dict[int, int] = {}  # By stream, the tokens that are reserved for it.
        self._dialer = Dialer(
            process.host, process.port, security, FromEngine, self._on_message, self._on_open, self._on_close
        )

    def fits(self, version: str, tokens: int) -> bool:
        return tokens <= self.contexts.get(version, math.inf)

    def has_outlived(self, life: int) -> bool:
        """Whether the process that reported this is heard again."""
        return self.up and self.load.life == life != 0

    def review(self, fewest_lacking: float, serving: str | None, now_s: float) -> None:
        lacking = self.load.lacking_layers if self.up else 0
        is_unreached = self.up and serving in self.load.unreached
        self.is_behind = lacking > fewest_lacking
        self._behind_s = min(self._behind_s, now_s) if self.is_behind else math.inf
        self._lacking_s = min(self._lacking_s, now_s) if is_unreached else math.inf
        self.is_stranded = now_s - self._behind_s > STRANDED_S
        self.has_long_lacked = now_s - self._lacking_s > STRANDED_S

    def new_stream(self) -> int:
        return next(self._numbers)

    def start(self, start: Start, new_tokens: int, listener: StreamListener) -> None:
        self.reserve(new_tokens)
        self._listeners[start.stream] = listener
        self._unanswered[start.stream] = new_tokens
        self.send(start)

    def stop(self, stream: int) -> None:
        if self._forget(stream):
            self.send(Stop(stream))

    def send(self, message: Start | Stop | Mirror | FindPrefixes | GossipMessage) -> None:
        if self._dialer.link:
            self._dialer.link.send(message)

    def close(self) -> None:
        self._is_unmapped = True
        self._dialer.close()

    def _forget(self, stream: int) -> StreamListener | None:
        if stream in self._unanswered:
            self.release(self._unanswered.pop(stream))
        return self._listeners.pop(stream, None)

    def _on_open(self, link: Link) -> None:
        link.send(Watch(takes_changes=True, front=self._front))

    def _on_close(self, link: Link) -> None:
        self.up = False
        self._on_found(self, None)
        if self._listeners:
            log.warning("lost engine %s; moving its %d streams", self.name, len(self._listeners))
        for stream in list(self._listeners):
            listener = self._forget(stream)
            if listener and self._is_unmapped:  # The engine may be well, so this is no chat's doing.
                listener.move_on()
            elif listener:
                listener.on_lost(time.monotonic())

    def _on_message(self, link: Link, message: FromEngine) -> None:
        if isinstance(message, Token):
            if listener := self._listeners.get(message.stream):
                listener.on_token(message, time.monotonic())
        elif isinstance(message, Changes):
            self._on_load(message.applied_to(self.load))
        elif isinstance(message, Load):
            self._on_load(message)
        elif isinstance(message, FoundPrefixes):
            self._on_found(self, message)
        elif isinstance(message, GossipMessage):
            self._on_gossip(message.data)
        elif listener := self._listeners.get(message.stream):
            if isinstance(message, Waiting):
                listener.on_waiting(message.slice_name)
            elif isinstance(message, Failed):
                self._forget(message.stream)
                listener.on_failed(message)
            else:
                self._on_taken(message, listener)

    def _on_load(self, load: Load) -> None:
        self.work_tokens += load.work_tokens - self.load.work_tokens if self.up else 0
        self.contexts |= load.context
        self.report(load)

    def _on_taken(self, message: Queued | Started, listener: StreamListener) -> None:
        if message.stream in self._unanswered:
            self.confirm(self._unanswered.pop(message.stream))
        if isinstance(message, Queued):
            listener.on_queued(message.wait_s, time.monotonic())
        else:
            listener.on_started(message, time.monotonic())


class Engines:
    def __init__(self, coordinator: str, security: Security, front: str = "") -> None:
        self.on_gossip: Callable[[bytes], None] = lambda data: None
        self.on_found: OnFound = lambda engine, found: None
        # By engine and version, also of those that have left the map. None until the store has said.
        self.remembered: dict[str, dict[str, int]] | None = None
        self._coordinator, self._front = coordinator, front
        self._security = security
        self._engines: dict[Process, RemoteEngine] = {}
        self._serving: str | None = None

    def follow(self, cluster_map: ClusterMap) -> None:
        self._serving = cluster_map.serving
        for process in self._engines.keys() - set(cluster_map.engines):
            gone = self._engines.pop(process)
            gone.close()
            if self.remembered is not None and gone.contexts:
                self.remembered[gone.name] = gone.contexts
        for process in cluster_map.engines:
            if process not in self._engines:
                self._engines[process] = RemoteEngine(
                    process, self._security, self.on_gossip, self.on_found, self._front
                )

    def tick(self, now_s: float) -> None:
        said = [engine.load.lacking_layers for engine in self.reached]
        for engine in self._engines.values():
            engine.review(min(said, default=math.inf), self._serving, now_s)

    def ranked(self, opening: bytes) -> list[RemoteEngine]:
        return rank(self._engines.values(), opening)

    def context(self, model: Model) -> int:
        """The most tokens that one chat can have. An engine that is away for now still counts."""
        version, model_context = model.version, model.manifest.architecture.context
        reports = [engine.contexts for engine in self._engines.values()]
        fitting = max((report[version] for report in reports if version in report), default=model_context)
        return min(fitting, model_context)

    def possible_context(self, model: Model) -> int:
        """More can surely never fit. An engine that has yet to load the model may hold all of its context.

        One that left before that may never return, and counts for what it held of other versions.
        """
        most = model.manifest.architecture.context
        if self.remembered is None:
            return most
        known = {name: held_of(model.version, held) for name, held in self.remembered.items()}
        known |= {engine.name: engine.contexts.get(model.version, most) for engine in self._engines.values()}
        return min(max(known.values(), default=most), most)

    @property
    def said_contexts(self) -> dict[str, dict[str, int]]:
        return {engine.name: dict(engine.contexts) for engine in self._engines.values() if engine.contexts}

    @property
    def reached(self) -> list[RemoteEngine]:
        return [engine for engine in self._engines.values() if engine.up]

    def have_room(self, version: str, tokens: int) -> bool:
        return any(each.room > 0 and each.fits(version, tokens) for each in self.reached)

    @property
    def obstacle(self) -> str | None:
        """Why no engine could run any chat."""
        return None if self.reached else "no engine can be reached"

    @property
    def room(self) -> int:
        return sum(max(engine.room, 0) for engine in self.reached)

    @property
    def work_tokens(self) -> int:
        return sum(engine.work_tokens for engine in self._engines.values())

    @property
    def cut_off(self) -> bool:
        """Whether there are engines on other coordinators, and none of them can be reached."""
        remote = [engine for engine in self._engines.values() if engine.coordinator != self._coordinator]
        return bool(remote) and not any(engine.up for engine in remote)

    def close(self) -> None:
        for engine in self._engines.values():
            engine.close()
