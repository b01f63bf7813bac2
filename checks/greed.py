"""One account at one address that asks for all that is dearest, in spells, at one front after another."""

import asyncio
import contextlib
import itertools
import json
import random
import secrets
import ssl
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import aiohttp
import httpx2
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from checks import exchange
from checks.prompts import Content, Prompts, held_to
from checks.records import Attempt, Costly, Journal, Spell, now_ms
from checks.stalls import Stalls, from_now, silence_timeout
from checks.web import NETWORK_ERRORS, own_port, post_whole

FIRST_SPELL_S, SPELL_S, REST_S = 10.0, 12.0, 6.0
DEADLINE_S, OVERDUE_S = 12, 5.0  # This process is busy, so only a gross delay is the front's.
AGAIN_S = 3.0
REFERENCES, CLASSES, LONG_PATTERN_CLASSES = (1000, 2500), 200, 4700
CHOICES, ALTERNATIVES, SCORED_WORDS, UNREAD_RETRIES = 128, 20, 100, 30
UPLOADS, UPLOAD_BYTES = 100, 1_000_000
CHATTERERS, HEARTBEATS, HEARTBEAT_GAP_S = 200, 100, 0.2
HEARTBEAT = b'{"type":"heartbeat"}'


def chained(length: int) -> Content:
    links: Content = {f"d{at}": {"$ref": f"#/$defs/d{at + 1}"} for at in range(length)}
    return {"properties": {"a": {"$ref": "#/$defs/d0"}}, "$defs": links | {f"d{length}": {"type": "null"}}}


def folded(classes: int) -> Content:
    return {"properties": {"a": {"type": "string", "pattern": "(?i)" + r"[\s\S]" * classes}}}


def backtracking(length: int) -> Content:
    return {"properties": {"a" * length: {}}, "patternProperties": {"^(a|aa)+b": {}}}


class Greed:
    def __init__(
        self, session: aiohttp.ClientSession, ca: Path | None, journal: Journal, key: str, seed: int
    ) -> None:
        self._session, self._journal, self._key = session, journal, key
        self._tls = ssl.create_default_context(cafile=ca)
        self._rng = random.Random(f"{seed} greed")
        self._prompts, self._stalls = Prompts(self._rng), Stalls()

    async def run(self, urls: list[str], seconds: float) -> None:
        until = now_ms() + seconds * 1000
        watcher = asyncio.create_task(self._stalls.watch())
        await asyncio.sleep(FIRST_SPELL_S)
        async with asyncio.TaskGroup() as group:
            for url in itertools.cycle(urls):
                if now_ms() + DEADLINE_S * 1000 > until:
                    break
                spell = Spell(url, now_ms(), now_ms() + int(SPELL_S * 1000), {})
                group.create_task(self._cast(spell))
                await asyncio.sleep(min(SPELL_S + REST_S, (until - now_ms()) / 1000))
        watcher.cancel()

    async def _cast(self, spell: Spell) -> None:
        """Sizes are drawn, so that no grammar has been compiled before."""
        more = self._rng.randrange(100)
        schemas = [("references", chained(self._rng.randint(*REFERENCES)))]
        schemas += [("patterns", folded(classes + more)) for classes in (CLASSES, LONG_PATTERN_CLASSES)]
        schemas += [("patterns", folded(LONG_PATTERN_CLASSES - more)), ("patterns", backtracking(60 + more))]
        brief = self._prompts.short() | {"n": 8, "max_tokens": 8}
        await asyncio.gather(
            *(self._ask(spell, kind, brief | held_to(schema)) for kind, schema in schemas),
            self._ask_for_choices(spell),
            self._leave_unread(spell),
            _crowd(spell, UPLOADS, self._leave_unfinished),
            self._chatter(spell),
        )
        self._journal.add(spell)

    async def _ask(
        self,
        spell: Spell,
        kind: str,
        body: Content,
        is_fair: bool = False,
        route: str = "chat/completions",
        request: str = "",
    ) -> Any:
        """Returns the whole reply, if one came."""
        asked, reply = Costly(kind, spell.url, now_ms(), is_fair=is_fair), None
        request, stalled_ms = request or secrets.token_hex(8), from_now(self._stalls.count)
        try:
            async with silence_timeout(DEADLINE_S + OVERDUE_S, stalled_ms):
                whole = await post_whole(f"{spell.url}/v1/{route}", body, self._headers(request), self._tls)
            asked.status, reply, asked.broke_off, headers = whole
            asked.error, asked.retry_after = reply.get("error", {}), "Retry-After" in headers
            if receipt := reply.get("shoal"):
                ids = {request, receipt["request_id"], headers.get("X-Request-Id")}
                asked.is_named = len(ids) == 1 and headers.get("X-Seed") == str(receipt["seed"])
            spell.count(kind)
        except (OSError, httpx2.HTTPError, ValueError, KeyError) as error:
            asked.error = {"message": repr(error)[:120]}
        asked.ended, asked.stalled_ms, asked.port = now_ms(), stalled_ms(), own_port.get()
        self._journal.add(asked)
        return None if asked.error else reply

    def _headers(self, request: str) -> dict[str, str]:
        named = {"Idempotency-Key": request, "X-Deadline-Seconds": str(DEADLINE_S)}
        return named | {"Authorization": f"Bearer {self._key}"}

    async def _ask_for_choices(self, spell: Spell) -> None:
        """One of many choices goes on record as a reply of its own, since it must equal one."""
        content, sent = self._prompts.short() | {"logprobs": True, "top_logprobs": ALTERNATIVES}, now_ms()
        await self._ask(spell, "choices", content | {"n": CHOICES, "max_tokens": 4000})
        if reply := await self._ask(spell, "choices", content | {"n": CHOICES}, is_fair=True):
            index, receipt = self._rng.randrange(1, CHOICES), reply["shoal"]
            choice = reply["choices"][index]
            attempt = Attempt(receipt["request_id"], spell.url, content, False, DEADLINE_S, sent, "choice")
            attempt.outcome, attempt.status, attempt.ended = "done", 200, now_ms()
            attempt.versions, attempt.seed = [reply["system_fingerprint"]], receipt["seed"] + index
            attempt.text, attempt.logprobs = exchange.text_of(choice), exchange.logprobs_of(choice)
            attempt.digest, attempt.finish_reason = receipt["logits_digests"][index], choice["finish_reason"]
            self._journal.add(attempt)

    async def _leave_unread(self, spell: Spell) -> None:
        """An echo makes a large answer from little work of the fleet's."""
        request, prompt = secrets.token_hex(8), self._prompts.message(SCORED_WORDS)["content"]
        body = {"prompt": prompt, "echo": True, "max_tokens": 1, "n": CHOICES, "logprobs": ALTERNATIVES}
        data = json.dumps(body).encode()

        async def retry(spell: Spell) -> None:
            await self._hold(spell, "unread retries", "/v1/completions", self._headers(request), data)

        asked = asyncio.create_task(self._ask(spell, "choices", body, True, "completions", request))
        await asyncio.wait([asked], timeout=SPELL_S / 2)
        await asyncio.gather(asked, _crowd(spell, UNREAD_RETRIES, retry))

    async def _leave_unfinished(self, spell: Spell) -> None:
        path = f"/v1/deeds/{secrets.token_hex(12)}/{secrets.token_hex(32)}"
        path = self._rng.choice([path, path, "/v1/chat/completions"])
        await self._hold(spell, "uploads", path, {}, bytes(UPLOAD_BYTES), withheld=1)

    async def _hold(
        self, spell: Spell, kind: str, path: str, headers: dict[str, str], body: bytes, withheld: int = 0
    ) -> None:
        """Posts, and then neither reads nor hangs up."""
        front = urlsplit(spell.url)
        fields = headers | {"Host": front.netloc, "Content-Length": str(len(body) + withheld)}
        head = f"POST {path} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in fields.items())
        tls = self._tls if front.scheme == "https" else None
        _, writer = await asyncio.open_connection(front.hostname, front.port, ssl=tls)
        try:
            writer.write(f"{head}\r\n".encode() + body)
            spell.count(kind)
            await asyncio.sleep(SPELL_S)
        finally:
            writer.transport.abort()

    async def _chatter(self, spell: Spell) -> None:
        with contextlib.suppress(*NETWORK_ERRORS):
            directory = f"{spell.url}/v1/directory"
            async with asyncio.timeout(SPELL_S), self._session.get(directory) as response:
                dispatchers = (await response.json()).get("dispatchers")
            if dispatchers:
                url = self._rng.choice(dispatchers)
                await _crowd(spell, CHATTERERS, lambda spell: self._beat(spell, url))

    async def _beat(self, spell: Spell, url: str) -> None:
        """A device with no room for a slice, and far more heartbeats than it needs."""
        key = Ed25519PrivateKey.generate()
        hello = {"type": "hello", "protocol": 2, "key": key.public_key().public_bytes_raw().hex()}
        async with self._session.ws_connect(url) as socket:
            await socket.send_bytes(_encode(hello | {"budget_bytes": 0, "holdings": {"cached": []}}))
            beating = None
            try:
                async for frame in socket:
                    message = json.loads(frame.data) if frame.type is aiohttp.WSMsgType.BINARY else {}
                    if message.get("type") == "challenge":
                        signature = key.sign(f"shoal device\n{message['nonce']}\n{url}\n".encode())
                        await socket.send_bytes(_encode({"type": "signature", "ed25519": signature.hex()}))
                    elif message.get("type") == "welcome":
                        spell.count("chatter")
                        beating = asyncio.create_task(_keep_beating(socket))
            finally:
                if beating:
                    beating.cancel()


async def _keep_beating(socket: aiohttp.ClientWebSocketResponse) -> None:
    with contextlib.suppress(*NETWORK_ERRORS):
        while True:
            for _ in range(HEARTBEATS):
                await socket.send_bytes(HEARTBEAT)
            await asyncio.sleep(HEARTBEAT_GAP_S)


async def _crowd(spell: Spell, size: int, act: Callable[[Spell], Awaitable[None]]) -> None:
    """So many act at once until the spell ends, and come back if they are turned away."""

    async def one() -> None:
        while True:
            with contextlib.suppress(*NETWORK_ERRORS):
                await act(spell)
            await asyncio.sleep(AGAIN_S)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout((spell.ended - now_ms()) / 1000), asyncio.TaskGroup() as group:
            for _ in range(size):
                group.create_task(one())


def _encode(message: Content) -> bytes:
    return json.dumps(message).encode()
