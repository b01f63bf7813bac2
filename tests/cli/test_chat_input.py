"""`shoal chat` and its client send what they were given, and only to the cluster that was named."""

import asyncio
import contextlib
import os
import pty
import signal
import sys
import termios

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from click.testing import CliRunner

from shoal.cli import chat
from shoal.client import Attempt, Client, RequestFailed
from tests.clusters import eventually


@pytest.fixture
def asked(monkeypatch):
    """The URLs that each request could have gone to."""
    urls = []

    async def complete(client, *_, **__):
        urls.append(client.urls)
        return Attempt("")

    monkeypatch.setattr(Client, "complete", complete)
    monkeypatch.setattr(chat, "call", lambda *_: {"coordinators": []})
    return urls


@pytest.mark.parametrize(
    ("given", "listed", "kept"),
    [
        ("http://127.0.0.1:9000", ["http://127.0.0.1:8600", "http://localhost:8610", "http://[::1]:1"], 0),
        ("http://a.example:8600", ["http://b.example", "http://127.0.0.1:8600"], 1),
        ("http://localhost:8600", ["http://127.0.0.1:8600", "http://127.0.0.1:8610"], 2),
        ("https://a.example", ["https://b.example", "http://c.example"], 1),
    ],
)
def test_a_chat_leaves_neither_its_cluster_nor_tls(asked, monkeypatch, given, listed, kept):
    monkeypatch.setattr(chat, "call", lambda *_: {"coordinators": listed})
    CliRunner().invoke(chat.command, ["--url", given, "hello"], catch_exceptions=False)
    assert asked == [[given, *listed[:kept]]]


@pytest.mark.parametrize("arguments", [["\udcbd of 30"], ["--system", "\udcbd", "hello"], []])
def test_text_in_another_encoding_is_refused(asked, arguments):
    done = CliRunner().invoke(chat.command, arguments, input="½ of 30\n".encode("cp1252"))
    assert done.exit_code and "UTF-8" in done.output and not asked


async def test_a_long_line_on_a_terminal_arrives_whole(tmp_path):
    ours, theirs = pty.openpty()
    program = "from shoal.cli.chat import Path, _lines; Path('line').write_text(next(_lines()))"
    child = await asyncio.create_subprocess_exec(
        sys.executable, "-c", program, stdin=theirs, stdout=theirs, stderr=theirs, cwd=tmp_path
    )
    await asyncio.to_thread(os.read, ours, 100)  # The prompt.
    await asyncio.to_thread(os.write, ours, b"x" * 4500 + b"\r")
    await child.wait()
    os.close(ours)
    os.close(theirs)
    assert len((tmp_path / "line").read_text()) == 4500


@pytest.mark.parametrize("was_suspended", [False, True])
async def test_a_long_line_that_is_pasted_during_a_reply_arrives_whole(tmp_path, was_suspended):
    ours, theirs = pty.openpty()
    os.mkfifo(reply := tmp_path / "reply")
    program = (
        "from shoal.cli.chat import Path, _lines; lines = _lines(); next(lines); "
        "Path('reply').read_text(); Path('line').write_text(next(lines))"
    )
    modes = termios.tcgetattr(theirs)
    child = await asyncio.create_subprocess_exec(
        sys.executable, "-c", program, stdin=theirs, stdout=theirs, stderr=theirs, cwd=tmp_path
    )
    await asyncio.to_thread(os.read, ours, 100)  # The prompt.
    asyncio.get_running_loop().add_reader(ours, lambda: echo.extend(os.read(ours, 10_000)))
    echo = bytearray()
    os.write(ours, b"first\r")
    with await asyncio.to_thread(reply.open, "w"):
        if was_suspended:
            termios.tcsetattr(theirs, termios.TCSANOW, modes)
            await eventually(lambda: termios.tcgetattr(theirs) != modes or child.send_signal(signal.SIGCONT))
        await asyncio.to_thread(os.write, ours, b"x" * 4500 + b"\r")
        await eventually(lambda: echo.count(b"x") >= 4000)
    await child.wait()
    asyncio.get_running_loop().remove_reader(ours)
    assert termios.tcgetattr(theirs) == modes
    os.close(ours)
    os.close(theirs)
    assert len((tmp_path / "line").read_text()) == 4500


async def test_a_retry_has_the_first_body_and_a_refusal_is_final_on_any_session():
    history, bodies = [{"role": "user", "content": "hi"}], []

    async def answer(request):
        bodies.append(await request.read())
        if len(bodies) == 1:
            return web.Response(text='data: {"choices": [{"text": "half"}]}\n')
        return web.json_response({"error": {"message": "No.", "status": 400}}, status=400)

    def allow_two(_):
        assert len(bodies) < 2

    app = web.Application()
    app.router.add_post("/v1/chat/completions", answer)
    async with Server(app) as server, aiohttp.ClientSession(raise_for_status=True) as session:
        client = Client(session, [str(server.make_url(""))])
        with pytest.raises(RequestFailed, match="No"):
            await client.complete({"messages": history}, history.append, on_attempt=allow_two)
    assert bodies[0] == bodies[1]


async def test_editing_is_off_after_ctrl_z_though_another_thread_takes_the_signal_to_go_on():
    ours, theirs = pty.openpty()
    program = """
import signal, termios
from shoal.cli import chat
modes = termios.tcgetattr(0)
chat._leave_editing_to_readline()
signal.signal(signal.SIGCONT, signal.SIG_DFL)  # Its handler would not run.
termios.tcsetattr(0, termios.TCSANOW, modes)  # As a shell does.
signal.raise_signal(signal.SIGTSTP)
assert not termios.tcgetattr(0)[3] & termios.ICANON
"""
    child = await asyncio.create_subprocess_exec(sys.executable, "-c", program, stdin=theirs)

    def has_ended():
        with contextlib.suppress(ProcessLookupError):
            os.kill(child.pid, signal.SIGCONT)
        return child.returncode is not None

    await eventually(has_ended)
    os.close(ours)
    os.close(theirs)
    assert child.returncode == 0
