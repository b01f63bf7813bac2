"""What people type wrongly, and what their editors do to files, gets a result or one clear line."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

import pytest
from aiohttp import web
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.cli.remote import coordinator_url
from shoal.config.settings import load_settings, parse_assignments
from shoal.lab.scenario import load_scenario
from shoal.model.toy import make_toy
from shoal.system.terminal import printable

SMOKE = Path(__file__).parents[2] / "scenarios" / "smoke.toml"


async def shoal(*arguments, input=None):
    return await asyncio.to_thread(
        CliRunner().invoke, main, list(map(str, arguments)), input, catch_exceptions=False, color=True
    )


def as_notepad_saves(text: str) -> bytes:
    return text.replace("\n", "\r\n").encode("utf-8-sig")


@pytest.fixture
async def answering():
    """Starts a server that gives one answer to every request, and returns its URL."""
    runners = []

    async def start(text, status=200):
        async def answer(request):
            return web.Response(text=text, status=status, content_type="application/json")

        runners.append(runner := web.ServerRunner(web.Server(answer)))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        return f"http://127.0.0.1:{runner.addresses[0][1]}"

    yield start
    for runner in runners:
        await runner.cleanup()


@pytest.fixture(scope="module")
def toy(tmp_path_factory):
    return make_toy(tmp_path_factory.mktemp("toy"), layers=1).files.parent


@pytest.mark.parametrize("answer", ["<html>", "{}", "[]"])
async def test_the_url_of_another_server_is_refused(answering, toy, answer):
    url = await answering(answer)
    for command in (["status"], ["credits"], ["chat", "hi"], ["keys", "list", "--admin-key", "key\r"]):
        assert "not a Shoal coordinator" in (await shoal(*command, "--url", url)).output
    assert "not a coordinator's" in (await shoal("model", "publish", toy, "--url", url)).output


@pytest.mark.parametrize("url", ["http://[::1", "http://", "http://127.0.0.1:99999", "127.0.0.1"])
async def test_a_malformed_url_is_refused(url):
    assert "a host and maybe a port" in (await shoal("status", "--url", url)).output


@pytest.mark.parametrize("ending", ["/", "/v1", "/v1/", "/join", "\r"])
def test_a_pasted_link_leads_to_its_coordinator(ending):
    assert coordinator_url(f"https://a.example:8600{ending}") == "https://a.example:8600"


async def test_a_server_s_words_cannot_control_the_terminal(answering, toy):
    url = await answering(json.dumps({"error": {"message": "no\x1b[2J\x9b"}}, ensure_ascii=False), 400)
    for command in (["status"], ["model", "publish", toy]):
        output = (await shoal(*command, "--url", url)).output
        assert "[2J" in output and not {"\x1b", "\x9b"} & set(output)


def test_only_controls_are_kept_from_the_terminal():
    assert printable("a\x1b\r\u202e\n", keep="\n") == "a\ufffd\ufffd\ufffd\n"
    text = "oui\u00a0! はい\u3000👩\u200d💻"
    assert printable(text) == text


async def test_a_folder_that_cannot_be_made_is_named(tmp_path):
    file = tmp_path / "identity"
    file.write_text(json.dumps({"secret": "a" * 64}))
    result = await shoal("identity", "import", file, "--dir", file / "below")
    assert (result.exit_code, str(file / "below") in result.output) == (2, True)


@pytest.mark.parametrize(
    ("setting", "named"),
    [
        ("prefix_table=missing", "missing"),
        ("prefix_table=ca.pem", "line 1"),
        ("store_uri=postgres://127.0.0.1", "URI"),
    ],
)
@pytest.mark.timeout(60)
async def test_a_coordinator_refuses_what_would_crash_its_roles(tmp_path, setting, named):
    await shoal("init", tmp_path, "127.0.0.1", "--set", "dir=data", "--set", setting)
    result = await shoal("coordinator", "--config", tmp_path / "c0" / "shoal.toml")
    assert (result.exit_code, named in result.output) == (2, True), result.output


def test_a_setting_that_is_a_string_needs_no_quotes():
    given = ["log_level=debug", 'dir="a b"', "lease_s=10"]
    assert parse_assignments(given) == {"log_level": "debug", "dir": "a b", "lease_s": 10}


async def test_files_may_have_a_byte_order_mark_and_windows_line_ends(tmp_path, toy):
    path = tmp_path / "file.toml"
    path.write_bytes(as_notepad_saves('name = "a"\ndir = "données"\nsecret_file = "secret"\n'))
    assert load_settings(path).dir == tmp_path / "données"
    path.write_bytes(as_notepad_saves(SMOKE.read_text()))
    assert load_scenario(path) == load_scenario(SMOKE)
    line = json.dumps({"messages": [{"role": "user", "content": "hi"}], "seed": 1, "max_tokens": 2})
    output = (await shoal("reference", toy, input=as_notepad_saves(f"{line}\n\n{line}\n"))).output
    first, second = (json.loads(answer)["choices"] for answer in output.splitlines())
    assert first == second


@pytest.mark.parametrize(
    "line",
    [
        "worker http://127.0.0.1:1 --dir=~/x",
        "worker status --dir=~/x",
        "identity show --dir=$HOME/x",
        "init ~/x localhost",
        "model toy ~/x",
        "bench smoke.toml --out=~/x",
        "status --ca=~/ca.pem",
    ],
)
async def test_a_path_that_no_shell_has_expanded_makes_no_folder(tmp_path, monkeypatch, line):
    monkeypatch.chdir(tmp_path)
    assert "write the full path" in (await shoal(*line.split())).output
    assert not list(tmp_path.iterdir())


def test_a_workers_controls_load_none_of_its_slow_libraries(tmp_path):
    command = [sys.executable, "-X", "importtime", "-m", "shoal", "worker", "status", "--dir", tmp_path]
    said = subprocess.run(command, capture_output=True, text=True).stderr
    assert "no worker has run" in said and not {"numpy", "aiohttp"} & set(said.split())


@pytest.mark.parametrize(
    ("line", "advice"),
    [("stauts", "none of status, pause"), ("http://127.0.0.1:1 --monthly-traffic 500", "mean 500GB?")],
)
async def test_a_volunteers_slip_gets_advice(line, advice):
    assert advice in (await shoal("worker", *line.split())).output
