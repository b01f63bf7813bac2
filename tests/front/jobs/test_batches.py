"""Batches and their files at two fronts, through OpenAI's client."""

import asyncio
import gzip
import itertools
import json
import random
import re
from pathlib import Path

import aiohttp
import openai
import pytest
from openai.types import Batch, FileObject

from shoal.front.accounts.keys import Account
from shoal.front.jobs import batch_runs, files, lines, storage
from shoal.front.jobs.lines import MAX_FILE_BYTES
from shoal.front.jobs.roster import Roster
from tests.front.engines.test_long_prompts import report
from tests.front.jobs.clients import jsonl, line, once, results, submit, sweep_after
from tests.front.scripted import chat, until

THREE = [line(name, f"the sea é {name}", seed=seed) for seed, name in enumerate("abc")]
TEXT = "".join(json.dumps(each, ensure_ascii=False) + "\n" for each in THREE)


@pytest.fixture(autouse=True)
def quick_saves(monkeypatch):
    monkeypatch.setattr(batch_runs, "SAVE_S", 0.05)


async def outcome(client, batch, status="completed"):
    ended = await once(client.batches.retrieve, batch.id, status)
    Batch.model_validate(ended.to_dict())
    good, bad = await results(client, ended.output_file_id), await results(client, ended.error_file_id)
    counts = ended.request_counts
    assert (counts.completed, counts.failed, counts.total) == (len(good), len(bad), len(good) + len(bad))
    return good, bad


async def stored_bytes(rig):
    return sum(len(record.value) for _, record in await rig.store.real.scan(storage.PARTS))


@pytest.mark.parametrize(
    "text",
    [
        TEXT,
        "\ufeff" + TEXT.replace("\n", "\r\n"),
        TEXT.replace("\n", "\r"),
        TEXT.strip(),
        TEXT.replace("\n", " \n\n"),
    ],
    ids=["clean", "Windows", "returns", "no last newline", "blank lines"],
)
async def test_each_line_gets_the_reply_of_an_ordinary_request(here, there, text):
    batch = await submit(here, text.encode(), metadata={"for": "a test"})
    good, bad = await outcome(there, batch)
    assert not bad and batch.metadata == {"for": "a test"}
    for sent, got in zip(THREE, sorted(good, key=lambda each: each["custom_id"]), strict=True):
        plain = await here.chat.completions.create(**sent["body"])
        assert got["response"]["body"]["choices"] == plain.to_dict()["choices"]
    assert (await there.files.content(batch.input_file_id)).content == text.encode()


@pytest.mark.parametrize(
    ("url", "body", "kind"),
    [
        ("/v1/completions", {"prompt": ["a", "b"], "n": 2, "max_tokens": 2}, "text_completion"),
        ("/v1/responses", {"input": "a", "max_output_tokens": 2, "stream": True}, "response"),
    ],
)
async def test_the_other_endpoints(here, url, body, kind):
    (good,), _ = await outcome(here, await submit(here, jsonl([{"custom_id": "a", "body": body}]), url))
    assert good["response"]["body"]["object"] == kind


async def test_a_bad_line_gets_its_own_error(here):
    causes = {
        b'{"custom_id": "cut", "body": {': "not a JSON object",
        json.dumps(line("é"), ensure_ascii=False).encode("cp1252"): "not UTF-8",
        json.dumps(line("first")).encode(): "line 1 has the same 'custom_id'",
        json.dumps(line(7)).encode(): "'custom_id' must be a string",
        json.dumps(line("url") | {"url": "/v1/embeddings"}).encode(): "'url' must be",
        json.dumps(line("body") | {"body": "text"}).encode(): "'body' must be an object",
        json.dumps(line("long", "x" * (3 << 20))).encode(): "larger than",
        b'{"a":' * 5000: "nested too deeply",
    }
    content = jsonl([line("first"), *causes, line("hot", temperature=9), line("last")])
    good, bad = await outcome(here, await submit(here, content))
    assert {each["custom_id"] for each in good} == {"first", "last"}
    messages = {each["error"]["line"]: each["error"]["message"] for each in bad if each["error"]}
    for number, cause in enumerate(causes.values(), 2):
        assert cause in messages[number]
    (refused,) = [each["response"] for each in bad if each["custom_id"] == "hot"]
    assert (refused["status_code"], refused["body"]["error"]["param"]) == (400, "temperature")


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (TEXT.encode("utf-16"), "UTF-16"),
        (gzip.compress(TEXT.encode(), mtime=0), "compressed"),
        (json.dumps(THREE).encode(), "JSON array"),
        (json.dumps(THREE[0], indent=2).encode(), "several lines"),
        (b"\n \n", "empty"),
        (b"{}\n" * (lines.MAX_LINES + 1), "50,000 lines"),
        ((b"x" * 50 + b"\n") * (lines.MAX_LINES + 1), "50,000 lines"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_a_file_of_another_kind_is_refused_with_the_cause_and_not_kept(rig, here, content, cause):
    with pytest.raises(openai.APIStatusError, match=cause):
        await here.files.create(file=("requests.jsonl", content), purpose="batch")
    assert not await stored_bytes(rig)


async def upload_head(rig, size_bytes):
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.roles[0].public_port)
    writer.write(
        b"POST /v1/files HTTP/1.1\r\nHost: localhost\r\nContent-Type: multipart/form-data; boundary=b\r\n"
        b"Content-Length: %d\r\n\r\n--b\r\n" % size_bytes
    )
    writer.write(b'Content-Disposition: form-data; name="file"; filename="a"\r\n\r\n')
    return reader, writer


async def test_a_file_that_is_too_large_is_refused_before_it_is_sent(rig):
    reader, writer = await upload_head(rig, 2 * lines.MAX_FILE_BYTES)
    assert b" 413 " in await reader.readline()
    writer.close()


async def test_an_upload_that_breaks_off_leaves_nothing(rig):
    _, writer = await upload_head(rig, 9 << 20)
    writer.write(jsonl([line("a", "x" * 1000)] * 3000))
    while not await stored_bytes(rig):
        await asyncio.sleep(0.02)
    writer.close()
    while await stored_bytes(rig):
        await asyncio.sleep(0.02)


@pytest.mark.parametrize(
    "body", [b"", b"--b\r\n", b"--b\r\nx\r\n\r\n", b"--b--\r\n", b"--b\r\n\r\n\xff\r\n--b--"]
)
@pytest.mark.parametrize("kind", ["multipart/form-data; boundary=b", "multipart/form-data", "text/plain"])
async def test_a_broken_form_gets_400(rig, body, kind):
    async with rig.session.post(
        f"{rig.urls[0]}/v1/files", data=body, headers={"Content-Type": kind}
    ) as response:
        assert response.status == 400


def test_lines_do_not_depend_on_how_a_file_is_cut():
    rng = random.Random(1)
    for _ in range(500):
        content = b"".join(rng.choices([b"a", b"\r", b"\n", b"\r\n", b" ", b"\xef\xbb\xbf"], k=20))
        cuts = [0, *sorted(rng.sample(range(1, len(content)), 8)), len(content), len(content)]
        whole, cut = lines.Splitter(), lines.Splitter()
        pieces = [content[start:end] for start, end in itertools.pairwise(cuts)]
        assert [each for piece in pieces for each in cut.feed(piece)] == whole.feed(content) + whole.feed(b"")


@pytest.mark.parametrize("status", ["cancelled", "expired"])
async def test_a_batch_that_is_stopped_keeps_its_results_and_names_the_rest(rig, here, there, status):
    rig.script(automatic=False)
    headers = {"X-Deadline-Seconds": "3"} if status == "expired" else {}
    batch = await submit(here, TEXT.encode(), extra_headers=headers)
    streams = [await rig.next_stream() for _ in THREE]
    streams[0].send()
    await once(there.batches.retrieve, batch.id, lambda found: found.request_counts.completed)
    if status == "cancelled":
        with pytest.raises(openai.ConflictError, match="still reads it"):
            await there.files.delete(batch.input_file_id)
        assert (await there.batches.cancel(batch.id)).status == "cancelling"
    good, bad = await outcome(there, batch, status)
    assert [each["error"]["code"] for each in bad] == [f"batch_{status}"] * 2
    assert sorted(each["custom_id"] for each in good + bad) == ["a", "b", "c"]
    await until(lambda: all(stream.stopped for stream in streams))


async def test_each_line_has_one_result_although_two_fronts_run_the_batch(rig, here, monkeypatch):
    monkeypatch.setattr(Roster, "is_mine", lambda self, queue_entry: True)
    names = [f"{number:03}" for number in range(300)]
    batch = await submit(here, jsonl(map(line, names)))
    rig.store.loses_replies = 5
    good, _ = await outcome(here, batch)
    assert sorted(each["custom_id"] for each in good) == names
    assert len({rig.started.get_nowait().link for _ in range(rig.started.qsize())}) > 1


async def test_files_are_listed_in_pages_while_they_are_deleted(rig, here, there):
    here.api_key = there.api_key = await rig.fronts[0]._accounts.create(Account("ada"))
    batches = [await submit(here, TEXT.encode()) for _ in range(3)]
    for batch in batches:
        await outcome(here, batch)
    assert [each.id async for each in there.batches.list(limit=2)] == [each.id for each in reversed(batches)]
    assert len((await there.files.list(purpose="batch_output")).data) == 3
    deleted = 0
    async for file in there.files.list(limit=2):
        assert FileObject.model_validate(file.to_dict()).bytes == len(
            (await here.files.content(file.id)).content
        )
        deleted += (await here.files.delete(file.id)).deleted
    assert deleted == 6 and not (await there.files.list()).data and not await stored_bytes(rig)


async def test_files_are_sealed_and_go_when_they_expire(rig, here):
    here.api_key = await rig.fronts[0]._accounts.create(Account("ada"))
    form = aiohttp.FormData()
    form.add_field("file", TEXT.encode(), filename="private.jsonl")
    form.add_field("expires_after[seconds]", "3600")
    async with rig.session.post(f"{rig.urls[0]}/v1/files", data=form, headers=here.auth_headers) as response:
        early = await response.json()
    assert early["expires_at"] == early["created_at"] + 3600
    assert (await here.files.content(early["id"])).text == TEXT
    await outcome(here, await submit(here, TEXT.encode()))
    everything = repr(await rig.store.real.scan(""))
    assert not any(word in everything for word in ("private", "the sea", "custom_id"))
    await sweep_after(rig, 2 * 86_400)
    assert len((await here.files.list()).data) == 2
    await sweep_after(rig, 9 * 86_400)
    assert not await rig.store.real.scan("jobs/")


async def test_files_have_only_so_much_room(here, monkeypatch):
    monkeypatch.setattr(files, "MAX_STORED_BYTES", 5 * files.LEAST_BYTES)
    upload = {"file": ("a", TEXT.encode()), "purpose": "batch"}
    kept = [await here.files.create(**upload) for _ in range(2)]
    with pytest.raises(openai.APIStatusError, match="all their room"):
        await here.files.create(**upload)
    await here.files.delete(kept[0].id)
    await here.files.create(**upload)


async def test_uploads_of_unknown_length_take_only_the_room_that_they_need(rig):
    async def content():
        await asyncio.sleep(0.2)
        yield TEXT.encode()

    async def upload():
        form = aiohttp.FormData()
        form.add_field("file", content(), filename="a")
        async with rig.session.post(f"{rig.urls[0]}/v1/files", data=form) as response:
            return response.status

    assert await asyncio.gather(*(upload() for _ in range(12))) == [200] * 12


@pytest.mark.parametrize("settings", [{"old_version_s": 0}])
async def test_a_line_is_the_lowest_class_of_work_and_keeps_no_old_version(rig, here):
    rig.script(automatic=False)
    batch, starved = await submit(here, jsonl([line("a")])), await rig.next_stream()
    assert starved.start.is_batch
    rig.script(automatic=True)
    rig.serve(rig.models[1], rig.models[0])
    (good,), _ = await outcome(here, batch)
    assert starved.stopped and good["response"]["body"]["system_fingerprint"] == rig.models[1].version


async def test_lines_avoid_an_engine_that_is_crowded_with_batch_work_and_chats_do_not(rig, here):
    crowded = rig.engines[0]
    await report(rig, [crowded], batch_chats=500)
    many = [line(str(number), f"the sea {number}") for number in range(24)]
    await outcome(here, await submit(here, jsonl(many)))
    assert crowded not in [(await rig.next_stream()).engine for _ in many]
    for number in range(len(many)):
        await rig.ask(chat(f"the sky {number}"))
    assert crowded in [(await rig.next_stream()).engine for _ in many]


@pytest.mark.filterwarnings("ignore::aiohttp.BadContentDispositionHeader")
@pytest.mark.parametrize("name", ["lr=1;seed=2;n=3.jsonl", ";;", "a; name=b; é.jsonl", "a\\b;c;d"])
async def test_a_files_name_may_have_semicolons(here, name):
    assert (await here.files.create(file=(name, jsonl([line("a")])), purpose="batch")).filename == name


def test_the_manuals_proxy_takes_the_largest_file():
    manual = (Path(__file__).parents[3] / "docs/deployment.md").read_text()
    assert int(re.search(r"client_max_body_size (\d+)m;", manual)[1]) << 20 > MAX_FILE_BYTES


async def test_openais_client_reads_each_result_as_one_line(here):
    id = "a\x85b\u2028c\u2029d"
    batch = await once(here.batches.retrieve, (await submit(here, jsonl([line(id)] * 2))).id, "completed")
    for file in batch.output_file_id, batch.error_file_id:
        lines = (await here.files.content(file)).iter_lines()
        assert [json.loads(each)["custom_id"] for each in lines] == [id]
