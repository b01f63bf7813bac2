"""Real fronts on a real store, with engines that do only what a test tells them."""

import asyncio
import contextlib
import hashlib
import json
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import aiohttp

from shoal.api.request import parse_request
from shoal.cluster.bans import Bans
from shoal.config import secrets
from shoal.config.ports import bind
from shoal.deploy.local import plan_coordinator
from shoal.engine.rules import Rules
from shoal.front.accounts.keys import ANONYMOUS
from shoal.front.ids.records import request_key
from shoal.front.ids.sealing import Seal, Sealing
from shoal.front.requests.admission import CONFIRMING_REVISION
from shoal.front.server import Front
from shoal.ledger.writer import CreditWriter
from shoal.model.format import Model
from shoal.model.toy import toy_words
from shoal.model.trunk.kv_cache import PAGE_TOKENS
from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.process.shared_counts import SharedCounts
from shoal.store import identity
from shoal.store.base import StoreAway
from shoal.store.sqlite import SqliteStore
from shoal.system.durable import write_private
from shoal.text import page_hashes
from shoal.text.body import Defaults
from shoal.text.options import PLAIN, Options
from shoal.text.request import lowest_revision
from shoal.text.scores import Scores
from shoal.text.tokenizer import Text
from shoal.wire.chat_messages import (
    Failed,
    FindPrefixes,
    FoundPrefixes,
    GossipMessage,
    Load,
    Match,
    Mirror,
    Queued,
    Start,
    Started,
    Stop,
    ToEngine,
    Token,
    Watch,
)
from shoal.wire.cluster_map import ClusterMap, Coordinator, Process
from shoal.wire.peers import Link, Security, serve

SECURITY = Security(b"t" * 32)
TIMEOUT_S = 30


def chat(text: str = "hello", **more: Any) -> dict[str, Any]:
    return {"model": "toy", "messages": [{"role": "user", "content": text}], "max_tokens": 6, **more}


def longest_wait_s(start: Start) -> float:
    is_new = not start.waited_s and start.timeout_s < math.inf
    return min(start.timeout_s, Rules().longest_wait_s) if is_new else start.timeout_s


async def until(holds: Callable[[], object]) -> None:
    async with asyncio.timeout(TIMEOUT_S):
        while not holds():
            await asyncio.sleep(0.005)


async def events(response: aiohttp.ClientResponse) -> AsyncIterator[dict[str, Any]]:
    async for line in response.content:
        if line.startswith(b"data: {"):
            yield json.loads(line[6:])


async def earn(rig: "Rig", device: str, pieces: int) -> None:
    writer = CreditWriter(rig.store)
    await writer.commit()
    writer.credit(device, *writer.issue(device, pieces), pieces)
    await writer.commit()


def text_of(chunks: list[dict[str, Any]]) -> str:
    return "".join(c["delta"].get("content", "") for each in chunks for c in each.get("choices", []))


@dataclass
class Stream:
    """Like a real engine's, its tokens are a pure function of the version, the prompt and the seed."""

    engine: "ScriptedEngine"
    link: Link
    start: Start
    stopped: bool = False

    def __post_init__(self) -> None:
        self.sent, self.digest = len(self.start.reply), self.start.digest
        start = self.start
        first = page_hashes.first_hash(start.version, start.account, start.prompt, PLAIN)
        hashes = page_hashes.extend([first], start.prompt, len(start.prompt) // PAGE_TOKENS)[1:]
        self.prefixes = [page_hashes.tag(hashes[0], each) for each in hashes]

    def send(self, count: int | None = None) -> None:
        start = self.start
        for _ in range(start.max_tokens - self.sent if count is None else count):
            inputs = (start.version, start.prompt, start.seed, self.sent, self.digest)
            self.digest = hashlib.sha256(repr(inputs).encode()).digest()[: len(FIRST_DIGEST)]
            token = self.engine.words[self.digest[0]]
            scores = b"" if Options.unpack(start.options).logprobs is None else Scores(-1.0, []).pack()
            self.link.send(Token(start.stream, token, self.digest, scores))
            self.sent += 1


@dataclass
class ScriptedEngine:
    coordinator: str
    words: list[int]
    started: asyncio.Queue[Stream]
    automatic: bool = True
    refuses: bool = False
    dies_of_chats: bool = False  # Before it answers.
    restarts_of_chats: bool = False
    busy_for_s: float | None = None  # It refuses whoever can't wait so long, and the others wait.
    room: int = 1000
    load: dict[str, Any] = field(default_factory=dict)
    streams: dict[tuple[Link, int], Stream] = field(default_factory=dict)
    links: set[Link] = field(default_factory=set)
    cached: set[bytes] = field(default_factory=set)  # The prefixes of all prompts that it has taken.
    ignores_searches: bool = False

    async def listen(self) -> Process:
        self.server = await serve("127.0.0.1", 0, SECURITY, ToEngine, self._receive, self.links.discard)
        self.name = f"{self.coordinator}/engine-0"
        return Process(self.name, self.coordinator, "127.0.0.1", self.server.sockets[0].getsockname()[1])

    def report(self) -> None:
        usual = {"chats": 0, "room": self.room, "versions": [], "context": {"some version": 1}}
        load = Load(**usual | self.load)
        for link in self.links:
            link.send(load)

    def die(self) -> None:
        self.server.close()
        self.restart()

    def restart(self) -> None:
        for link in list(self.links):
            link.close()

    def _found(self, question: FindPrefixes) -> FoundPrefixes:
        chats = Counter(prefix for stream in self.streams.values() for prefix in stream.prefixes)
        prompts = map(page_hashes.unpack_tags, question.prompts)
        held = [[prefix for prefix in prompt if prefix in self.cached] for prompt in prompts]
        matches = {place: Match(len(each), chats[each[-1]]) for place, each in enumerate(held) if each}
        return FoundPrefixes(question.number, matches)

    def _receive(self, link: Link, message: ToEngine) -> None:
        if isinstance(message, Watch):
            self.links.add(link)
            self.report()
        elif isinstance(message, Stop):
            if stream := self.streams.pop((link, message.stream), None):
                stream.stopped = True
                self.report()
        elif isinstance(message, GossipMessage):
            for watcher in self.links:
                watcher.send(message)
        elif isinstance(message, FindPrefixes):
            if not self.ignores_searches:
                link.send(self._found(message))
        elif isinstance(message, Mirror):
            self.streams[link, message.stream].start.mirror = message.mirror
        elif self.dies_of_chats:
            self.die()
        elif self.restarts_of_chats:
            self.restart()
        elif self.busy_for_s and (excess_s := self.busy_for_s - longest_wait_s(message)) > 0:
            link.send(Failed(message.stream, "busy", excess_s))
        elif self.refuses:
            link.send(Failed(message.stream, "full"))
        else:
            started = Started(message.stream, len(message.prompt) // 2)
            link.send(Queued(message.stream, self.busy_for_s) if self.busy_for_s else started)
            stream = self.streams[link, message.stream] = Stream(self, link, message)
            self.cached.update(stream.prefixes)
            self.started.put_nowait(stream)
            if self.automatic:
                stream.send()


class FlakyStore:
    """While `away`, calls fail. With `loses_replies`, that many writes happen and then seem to fail."""

    def __init__(self, path: Path) -> None:
        self.real = SqliteStore(path)
        self.away = False
        self.loses_replies = 0
        self.calls: list[str] = []

    def __getattr__(self, name: str) -> Callable[..., Any]:
        async def call(*arguments: Any, **named: Any) -> Any:
            if self.away:
                raise StoreAway("switched off")
            self.calls.append(name)
            result = await getattr(self.real, name)(*arguments, **named)
            if name == "put_if_absent" and self.loses_replies:
                self.loses_replies -= 1
                raise StoreAway("the reply was lost")
            return result

        return call

    async def close(self) -> None:
        """Fronts share it, so the rig closes it."""


class Rig:
    """Three coordinators' engines, and fronts for the first two."""

    def __init__(self, folder: Path, models: list[Model]) -> None:
        self.folder, self.models = folder, models
        self.library = {model.version: model for model in models}
        self.store = FlakyStore(folder / "store.db")
        self.started: asyncio.Queue[Stream] = asyncio.Queue()
        words = Text(models[0]).encode("".join(f" {word}" for word in toy_words()[:256]))
        self.engines = [ScriptedEngine(f"c{index}", words, self.started) for index in range(3)]
        self.roles: list[SimpleNamespace] = []
        self.tasks: list[asyncio.Task[None]] = []
        self.fronts: list[Front] = []
        self.successors: list[Callable[..., None]] = []  # What each front itself would do with a handoff.
        self.urls: list[str] = []
        self.status: dict[str, Any] = {"uncovered_slices": 0}
        self._followers: list[Callable[[ClusterMap], None]] = []

    async def start(self, **settings: Any) -> None:
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        await self.store.real.put_if_absent(identity.KEY, b'{"id": "new", "is_upgraded": true}')
        self._processes = [await engine.listen() for engine in self.engines]
        for name in ("c0", "c1"):
            self.roles.append(self._role(name, settings))
            self.urls.append(self.roles[-1].settings.url)
            self.fronts.append(Front(self.roles[-1]))
            self.successors.append(self.fronts[-1]._gossip.on_handoff)
            # A successor's write would come at a time that no test can know, and could undo its delete.
            self.fronts[-1]._gossip.on_handoff = lambda unsaved, confirm: confirm()
            self.tasks.append(asyncio.create_task(self.fronts[-1].run()))
        await until(lambda: len(self._followers) == 2)
        self.serve(self.models[0])
        await self.until_metric("engines_reached", 3)
        await until(lambda: all(len(front._engines.remembered or ()) == 3 for front in self.fronts))

    async def close(self) -> None:
        await self.session.close()
        for task in self.tasks:
            task.cancel()
        for task in self.tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task
        for engine in self.engines:
            engine.die()
        await self.store.real.close()

    def serve(self, serving: Model, *draining: Model, closing: tuple[str, ...] = ()) -> None:
        versions = self.status["versions"] = [model.version for model in (serving, *draining)]
        fronts = [Coordinator(role.settings.name, role.settings.url, "") for role in self.roles]
        cluster_map = ClusterMap(
            1, 1, "c0", fronts, self._processes, [], [], versions, serving.version, closing
        )
        for role, follow in zip(self.roles, self._followers, strict=True):
            role.map = cluster_map
            follow(cluster_map)

    def map(self, engine: Process) -> None:
        self._processes = [*self._processes, engine]
        self.serve(self.models[0])

    def unmap(self, engine: ScriptedEngine) -> None:
        self._processes = [process for process in self._processes if process.name != engine.name]
        self.serve(self.models[0])

    def script(self, **changes: Any) -> None:
        for engine in self.engines:
            vars(engine).update(changes)
            engine.report()

    async def until_metric(self, name: str, value: float) -> None:
        await until(lambda: all(role.read_metrics()[name] == value for role in self.roles))

    async def next_stream(self) -> Stream:
        return await asyncio.wait_for(self.started.get(), TIMEOUT_S)

    async def post(
        self, body: Any, id: str | None = None, front: int = 0, **headers: str
    ) -> aiohttp.ClientResponse:
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers |= {"Idempotency-Key": id} if id else {}
        route = "completions" if isinstance(body, dict) and "prompt" in body else "chat/completions"
        data = body if isinstance(body, bytes) else json.dumps(body).encode()
        return await self.session.post(f"{self.urls[front]}/v1/{route}", data=data, headers=headers)

    async def ask(self, *arguments: Any, **named: Any) -> tuple[int, dict[str, Any]]:
        async with await self.post(*arguments, **named) as response:
            return response.status, await response.json()

    async def get(self, path: str) -> tuple[int, Any]:
        async with self.session.get(self.urls[0] + path) as response:
            is_json = response.content_type == "application/json"
            return response.status, await (response.json() if is_json else response.text())

    def seal(self, body: Any, id: str) -> Seal:
        sealing = Sealing([self.roles[0].secret("content")], b"")
        request, model = parse_request(json.dumps(body).encode(), "chat"), self.models[0]
        revision = max(lowest_revision(request, Text(model)), CONFIRMING_REVISION)
        request = request.with_defaults(Defaults.of(model.manifest, revision))
        return sealing.content(request_key(ANONYMOUS.name, id), request).seal

    async def until_answers_kept(self, count: int) -> None:
        async with asyncio.timeout(TIMEOUT_S):
            while len(await self.store.real.scan("answer/")) != count:
                await asyncio.sleep(0.01)

    def _role(self, name: str, overrides: dict[str, Any]) -> SimpleNamespace:
        settings = plan_coordinator(self.folder, name, {"api_keys": False} | overrides)
        settings.secret_file.parent.mkdir()
        write_private(settings.secret_file, "s" * 64)

        async def status() -> bytes:
            return json.dumps(self.status).encode()

        async def metrics() -> dict[str, dict[str, float]]:
            return {f"{name}/front-0": role.read_metrics()}

        async def serving() -> str | None:
            return role.map and role.map.serving

        role = SimpleNamespace(
            name=f"{name}/front-0",
            settings=settings,
            index=0,
            security=SECURITY,
            public_port=settings.port,
            public_socket=lambda: bind(settings.listen, settings.port),
            public_tls=None,
            x25519_tls=None,
            counts=SharedCounts(),
            map=None,
            uncovered=[],
            fleets=(),
            neighbours={},
            confirmed_at=-math.inf,
            bans=Bans(),
            hand_over=None,
            have_copied=lambda stamp, everywhere: asyncio.sleep(0, False),
            cluster_key=None,
            library=SimpleNamespace(model=self.library.__getitem__),
            secret=lambda purpose: secrets.derive(settings.secret_file, purpose),
            secrets=secrets.read_secrets(settings.secret_file),
            open_store=lambda: self.store,
            follow_map=self._followers.append,
            report_metrics=lambda read: setattr(role, "read_metrics", read),
            load_versions=lambda load: None,
            serving=serving,
            obstacle=lambda: None if role.map and role.map.serving else "it has no model to serve yet",
            status=status,
            metrics=metrics,
        )
        return role
