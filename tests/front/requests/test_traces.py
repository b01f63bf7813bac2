"""Each request leaves one line in the log, and its client gets the same timings."""

import asyncio
import json
import logging
import re
from operator import attrgetter
from pathlib import Path

import pytest

from shoal.front.requests import senders, trace
from shoal.front.requests.attempt import _WAITS as STEP_WAITS
from shoal.front.requests.exchange import _WAITS as STAGE_WAITS
from shoal.process.event_log import EventLog
from shoal.wire.chat_messages import Started, Waiting
from tests.front.jobs.clients import job, jsonl, line, once, results, sdk, submit
from tests.front.scripted import Rig, chat, until

SECRET = "my diagnosis"
PAUSE_MS = 200
BODIES = {
    "chat/completions": chat(SECRET),
    "completions": {"prompt": SECRET, "max_tokens": 6},
    "responses": job(SECRET, background=False),
}


@pytest.fixture
def logged(tmp_path, monkeypatch, caplog):
    """Waits for so many lines, and returns all that there are."""
    path = tmp_path / "events"
    caplog.set_level(logging.INFO, trace.log.name)

    async def read(count):
        await until(lambda: path.read_bytes().count(b"\n") >= count)
        assert SECRET not in path.read_text()
        return [json.loads(each) for each in path.read_text().splitlines()]

    with path.open("ab") as file:
        monkeypatch.setattr(trace, "events", events := EventLog(file.fileno()))
        yield read
        events.close()


def timings(text):
    return {name: int(ms) for name, ms in re.findall(r"(\w+);dur=(\d+)", text)}


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("route", BODIES)
async def test_each_wait_is_told_and_a_retry_has_the_same_body(rig: Rig, logged, route, streams):
    async def ask():
        body, headers = BODIES[route] | {"stream": streams}, {"Idempotency-Key": '","account":"eve'}
        async with rig.session.post(f"{rig.urls[0]}/v1/{route}", json=body, headers=headers) as response:
            text = await response.text()
        told = timings(text if streams else response.headers["Server-Timing"])
        return told, re.sub(r"(?m)^: .*\n\n", "", text)

    rig.script(automatic=False, busy_for_s=1)
    asking, stream = asyncio.create_task(ask()), await rig.next_stream()
    (attempt,) = rig.fronts[0]._replies.open
    await until(lambda: attempt.heading)
    number = stream.start.stream
    for then in Started(number, 0), Waiting(number, "a slice"), 1, 5:
        await asyncio.sleep(2 * PAUSE_MS / 1000)
        stream.send(then) if isinstance(then, int) else stream.link.send(then)
    (told, first), (told_again, second) = await asking, await ask()
    assert first == second and "decode" not in told_again

    done, replayed = await logged(2)
    assert (done["request_id"], done["account"]) == ('","account":"eve', attempt.account.name)
    assert (done["outcome"], replayed["outcome"]) == ("completed", "replayed")
    assert (done["slice"], done["engine"], done["reply_tokens"]) == ("a slice", stream.engine.name, 6)
    for wait in "queue", "prefill", "slice", "decode":
        assert told[wait] == done["waits_ms"][wait] > PAUSE_MS
    assert sum(done["waits_ms"].values()) == pytest.approx(done["total_ms"], abs=10)


@pytest.mark.parametrize(
    ("settings", "body", "outcome"),
    [({"api_keys": True}, chat(), "invalid_api_key"), ({}, chat(**{SECRET: 1}), "bad_input")],
)
async def test_a_refusal_names_the_id_of_its_line(rig: Rig, logged, body, outcome):
    async with await rig.post(body) as response:
        (found,) = await logged(1)
        assert (found["request_id"], found["outcome"]) == (response.headers["X-Request-Id"], outcome)
        assert "total" in timings(response.headers["Server-Timing"])


async def test_a_bad_header_a_deadline_and_a_hang_up_each_leave_a_line(rig: Rig, logged):
    rig.script(automatic=False)
    await rig.ask(chat(), "a", X_Deadline_Seconds=SECRET)
    async with await rig.post(chat(stream=True), "b", X_Deadline_Seconds="3") as response:
        assert "prefill" in timings(await response.text())
    (await rig.post(chat(stream=True), "c")).close()
    outcomes = {each["request_id"]: each["outcome"] for each in await logged(3)}
    assert outcomes == {"a": "bad_input", "b": "deadline", "c": "hung_up"}


async def test_a_slow_whole_reply_has_a_trailer_and_keeps_its_connection(rig: Rig, monkeypatch):
    monkeypatch.setattr(senders, "LARGE_BYTES", -1)
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.roles[0].public_port)
    body = json.dumps(chat()).encode()
    head = b"POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n" % len(body)
    for _ in range(2):
        writer.write(head + body)
        assert (await reader.readuntil(b"\r\n0\r\n")).startswith(b"HTTP/1.1 200")
        assert re.fullmatch(rb"Server-Timing: .*total;dur=\d+\r\n", await reader.readline())
        assert await reader.readline() == b"\r\n"
    writer.close()


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("route", BODIES)
async def test_openais_client_gets_the_timings_in_the_body_if_it_asks(rig: Rig, monkeypatch, route, streams):
    monkeypatch.setattr(senders, "LARGE_BYTES", -1)  # So a whole reply's headers leave first.

    async def receipt(wish):
        headers = {"Idempotency-Key": "id", "X-Timings": wish}
        async with sdk(rig.urls[0]) as client:
            create = attrgetter(f"{route.replace('/', '.')}.create")(client)
            reply = await create(**{"model": "shoal"} | BODIES[route], stream=streams, extra_headers=headers)
            ends = [getattr(each, "response", each) async for each in reply] if streams else [reply]
        return [each.shoal for each in ends if hasattr(each, "shoal")][-1]

    timed = await receipt("1")
    assert sum(timed.pop("waits_ms").values()) > 0
    assert timed == await receipt("0")


async def test_a_job_keeps_its_timings_for_every_front(rig: Rig, logged):
    rig.script(automatic=False)
    async with sdk(rig.urls[0]) as client:
        id = (await client.responses.create(**job(SECRET))).id
        stream = await rig.next_stream()
        await once(client.responses.retrieve, id, "in_progress")
        await asyncio.sleep(2 * PAUSE_MS / 1000)
        stream.send()
        await once(client.responses.retrieve, id, "incomplete")
    accepted, ended = await logged(2)
    assert [(each["job"], each["outcome"]) for each in (accepted, ended)] == [
        (id, "accepted"),
        (id, "completed"),
    ]
    assert accepted["request_id"] == ended["request_id"]
    url = f"{rig.urls[1]}/v1/responses/{id}"
    async with rig.session.get(url) as whole, rig.session.get(f"{url}?stream=true") as streamed:
        told = timings(whole.headers["Server-Timing"])
        assert told == timings(await streamed.text())
    assert told["prefill"] == ended["waits_ms"]["prefill"] > PAUSE_MS


async def test_each_line_of_a_batch_has_its_own(rig: Rig, logged):
    async with sdk(rig.urls[0]) as client:
        lines = [line(SECRET, SECRET), line("bad", temperature=-1)]
        batch = await once(client.batches.retrieve, (await submit(client, jsonl(lines))).id, "completed")
        (good,), (bad,) = [await results(client, id) for id in (batch.output_file_id, batch.error_file_id)]
    found = {each["line"]: each for each in await logged(2)}
    assert (found[good["id"]]["outcome"], found[bad["id"]]["outcome"]) == ("completed", "bad_input")
    assert found[good["id"]]["request_id"] == good["response"]["request_id"]
    assert found[good["id"]]["job"] == batch.id and good["response"]["waits_ms"]


def test_each_wait_has_the_name_that_the_manual_gives_it():
    """Operators scrape them, and most are made from the names of an enum's members."""
    manual = (Path(__file__).parents[3] / "docs" / "operating.md").read_text()
    table = manual.partition("| Wait |")[2].partition("\n\n")[0]
    assert {*STEP_WAITS.values(), *STAGE_WAITS.values()} <= set(re.findall(r"`(\w+)`", table))
