"""However a request ends, its memory is freed at once, without a collection."""

import asyncio
import contextlib
import gc
import json
import socket
import uuid
from collections import Counter
from types import FrameType, FunctionType

import pytest
import uvloop

from shoal.client import EARLY_HEADER
from shoal.front.accounts.keys import Account
from shoal.front.ids import records
from shoal.front.queue import wait_queue
from shoal.front.requests import exchange
from shoal.wire.chat_messages import Failed
from tests.front.queue.test_silent_line import stop_line
from tests.front.scripted import Rig, chat, until

HURRIED = {"X-Deadline-Seconds": "1"}
FORMS = {
    "whole": ("chat/completions", chat()),
    "stream": ("chat/completions", chat(stream=True)),
    "choices": ("completions", {"prompt": "hello", "max_tokens": 6, "n": 3, "logprobs": 1, "stream": True}),
    "response": ("responses", {"input": "hello", "max_output_tokens": 16, "stream": True}),
}


def full_name(thing: object) -> str:
    if isinstance(thing, FrameType):
        return f"{thing.f_globals['__name__']}.{thing.f_code.co_qualname}"
    named = thing if isinstance(thing, FunctionType) else type(thing)
    return f"{named.__module__}.{named.__qualname__}"


@contextlib.contextmanager
def counting_garbage():
    """At the end it counts Shoal's objects, functions and frames that only a collection could free."""
    found = Counter()
    while gc.collect():
        pass
    gc.disable()
    try:
        yield found
        gc.set_debug(gc.DEBUG_SAVEALL)
        gc.collect()
        found.update(name for name in map(full_name, gc.garbage) if name.startswith("shoal."))
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
        gc.enable()


class Caller:
    """It uses bare sockets, since a client's own garbage would count too."""

    def __init__(self, rig: Rig, key: str, route: str, body: dict, patch: pytest.MonkeyPatch) -> None:
        self.rig, self.key, self.route, self.body, self.patch = rig, key, route, body, patch

    async def send(self, headers=(), **more) -> socket.socket:
        data, loop = json.dumps(self.body | more), asyncio.get_running_loop()
        fields = {"Host": "localhost", "Connection": "close", "Content-Length": len(data), **dict(headers)}
        fields["Authorization"] = f"Bearer {self.key}"
        head = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
        connection = socket.create_connection(("127.0.0.1", self.rig.roles[0].public_port))
        connection.setblocking(False)
        await loop.sock_sendall(connection, f"POST /v1/{self.route} HTTP/1.1\r\n{head}\r\n{data}".encode())
        return connection

    async def ask(self, headers=(), **more) -> bytes:
        reply = b""
        with await self.send(headers, **more) as connection:
            while data := await asyncio.get_running_loop().sock_recv(connection, 1 << 16):
                reply += data
        return reply

    @property
    def is_running(self) -> bool:
        return any(each.running and each.heading for each in self.rig.fronts[0]._replies.open)


async def completed_and_replayed(caller: Caller):
    named = {"Idempotency-Key": uuid.uuid4().hex}
    for _ in range(2):
        assert b"logits_digest" in await caller.ask(named)


async def hung_up_and_retried(caller: Caller):
    named = {"Idempotency-Key": uuid.uuid4().hex}
    caller.rig.script(automatic=False)
    for headers in named, {}:
        with await caller.send(headers):
            await until(lambda: caller.is_running)
        await until(lambda: not caller.is_running)
    caller.rig.script(automatic=True)
    assert b"logits_digest" in await caller.ask(named)


async def overdue(caller: Caller):
    caller.rig.script(automatic=False)
    assert b"deadline" in await caller.ask(HURRIED)


async def failed_under_way(caller: Caller):
    caller.rig.script(automatic=False)
    reply = asyncio.create_task(caller.ask())
    await until(lambda: caller.is_running)
    for engine in caller.rig.engines:
        for link, number in engine.streams:
            link.send(Failed(number, "grammar"))
    assert b'"error"' in await reply


async def refused_by_engines(caller: Caller):
    caller.rig.script(busy_for_s=1e6)
    assert b"overloaded" in await caller.ask({"Idempotency-Key": uuid.uuid4().hex})


async def invalid(caller: Caller):
    length = "max_tokens" if "max_tokens" in caller.body else "max_output_tokens"
    for more in {"top_p": 2}, {length: 100_000}:
        for headers in {"Idempotency-Key": uuid.uuid4().hex}, {}:
            assert (await caller.ask(headers, **more)).startswith(b"HTTP/1.1 40")


async def store_away(caller: Caller):
    caller.patch.setattr(records, "STORE_TIMEOUT_S", 0.1)
    caller.rig.store.away = True
    assert b"store_away" in await caller.ask({"Idempotency-Key": uuid.uuid4().hex})
    caller.rig.fronts[0]._accounts._by_key.clear()
    for _ in range(2):
        assert b"store_away" in await caller.ask()


async def refused_in_line(caller: Caller):
    stop_line(caller.rig)
    caller.patch.setattr(exchange, "QUEUE_SILENT_S", 0)
    caller.patch.setattr(wait_queue, "MAX_WAIT_S", 0.05)
    caller.patch.setattr(wait_queue, "HERD", 0)
    for headers in {EARLY_HEADER: "1"}, {}:
        assert b"come at once" in await caller.ask(headers)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    "ending",
    [
        completed_and_replayed,
        hung_up_and_retried,
        overdue,
        failed_under_way,
        refused_by_engines,
        invalid,
        store_away,
        refused_in_line,
    ],
)
def test_a_request_leaves_nothing_for_the_garbage_collector(
    tmp_path, two_versions, monkeypatch, ending, form
):
    async def run():
        rig = Rig(tmp_path, two_versions)
        await rig.start(drain_s=0)
        try:
            key = await rig.fronts[0]._accounts.create(Account("ada"))
            caller = Caller(rig, key, *FORMS[form], monkeypatch)
            await completed_and_replayed(caller)  # The first loads the model's text.
            with counting_garbage() as garbage:
                await ending(caller)
                await until(lambda: not rig.fronts[0]._runner.server.connections)
                await asyncio.sleep(0.05)
            assert not garbage
        finally:
            rig.store.away = False
            await rig.close()

    uvloop.run(run())  # As in a role. The transports of asyncio's own loop have cycles.
