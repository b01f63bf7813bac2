"""The recorder tells a whole answer from one that broke off, with an error or silently."""

import asyncio
import ssl

import pytest

from checks.findings import Findings
from checks.judge_greed import judge_greed
from checks.records import Costly, Record
from checks.web import post_whole

FAILURE = b'error: {"error": {"status": 504, "code": "deadline"}}\n'


async def post_to_server_of(*chunks):
    async def answer(reader, writer):
        await reader.readuntil(b"{}")
        writer.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
        writer.writelines(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in chunks)
        writer.close()

    async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        return (await post_whole(url, {}, {}, ssl.create_default_context()))[:3]


def test_a_whole_answer_is_read():
    assert asyncio.run(post_to_server_of(b' {"a"', b": 1}", b"")) == (200, {"a": 1}, False)


def test_an_answer_that_breaks_off_gives_its_last_line():
    status, failure, broke_off = asyncio.run(post_to_server_of(b'{"a": [' + b"1," * 500_000, FAILURE))
    assert (status, failure["error"]["code"], broke_off) == (504, "deadline", True)


@pytest.mark.parametrize("chunks", [[b'{"a": [1,'], [b'{"a": 1}'], [b'{"a": [1,', FAILURE, b""]])
def test_any_other_end_is_no_answer(chunks):
    with pytest.raises((ValueError, KeyError)):
        asyncio.run(post_to_server_of(*chunks))


@pytest.mark.parametrize(
    "value", [b"1", b"null", b'"sorry"', b"[]", b'{"error": "sorry"}', b'{"error": null}']
)
def test_an_error_that_is_no_object_is_no_answer(value):
    for chunks in [b'{"a": [1,', b"error: %b\n" % value], [value, b""]:
        with pytest.raises(ValueError, match="error"):
            asyncio.run(post_to_server_of(*chunks))


@pytest.mark.parametrize(
    ("after_ms", "status", "code", "holds"),
    [(11_000, 504, "deadline", True), (10_000, 504, "deadline", False), (11_000, 503, "unavailable", False)],
)
def test_only_its_deadline_may_break_off_an_answer(after_ms, status, code, holds):
    record, findings = Record(), Findings()
    record.costly.append(Costly("choices", "front", 0, after_ms, status, {"code": code}, broke_off=True))
    judge_greed(record, findings)
    assert findings.broken == (set() if holds else {"greed: answered", "greed: ends"})
