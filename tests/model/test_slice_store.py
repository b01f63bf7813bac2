import asyncio
import os
from collections import Counter

import pytest
from aiohttp import web
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.errors import BadInput
from shoal.model.slice_store import SliceStore
from shoal.model.toy import make_toy
from shoal.model.uploading import Uploader
from tests.slice_stores import FaultyStore, away, flipping_a_bit, in_parts, seaweedfs, trickling


@pytest.fixture
def model(tmp_path):
    return make_toy(tmp_path, layers=1)


@pytest.fixture(autouse=True)
def no_pauses(monkeypatch):
    monkeypatch.setattr("shoal.model.slice_store.PAUSES_S", [0.0] * 3, raising=False)


async def too_long(request, data):
    return web.Response(body=data + b"\0")


async def a_login_page(request, data):
    return web.Response(text="<html>Please log in</html>")


async def private(request, data):
    raise web.HTTPForbidden


def breaking_off(heeds_ranges):
    async def answer(request, data):
        start = request.http_range.start if heeds_ranges else 0
        response = web.StreamResponse(status=206 if heeds_ranges else 200)
        response.content_length = len(data) - start
        await response.prepare(request)
        await response.write(data[start : start + len(data) // 3])
        await asyncio.sleep(0.05)
        response.force_close()
        return response

    return answer


@pytest.mark.parametrize(
    ("fault", "cause"),
    [
        (flipping_a_bit, "does not have that hash"),
        (too_long, "does not have that hash"),
        (a_login_page, "does not have that hash"),
        (away, "answered 503"),
        (private, "let anyone read"),
        (breaking_off(heeds_ranges=False), "is away"),
    ],
)
async def test_only_the_right_bytes_are_taken(model, fault, cause):
    async with FaultyStore(model) as store:
        store.fault = fault
        with pytest.raises(BadInput, match=cause):
            await SliceStore(store.url).read(model.manifest.slices[0][0])


async def test_a_slice_of_several_parts_is_uploaded_by_s3_and_by_http(tmp_path, monkeypatch):
    model = make_toy(tmp_path / "toy", layers=1, experts=16, hidden=512, intermediate=512)
    [[info]] = model.manifest.slices
    with seaweedfs(tmp_path / "store", monkeypatch) as (url, plain_url):
        for bucket, prefix in ("s3://models", "a"), (plain_url, "b/"):
            assert list(Uploader(f"{bucket}/{prefix}").upload(model.files, [info])) == [info]
            assert (await SliceStore(f"{url}/{prefix}").read(info))[:] == model.read(info.hash)


async def test_a_download_that_breaks_resumes(model):
    info = model.manifest.slices[0][0]
    async with FaultyStore(model) as store:
        store.fault = breaking_off(heeds_ranges=True)
        assert (await SliceStore(f"{store.url}/").read(info))[:] == model.read(info.hash)
    assert store.downloads[info.hash] >= 3


@pytest.mark.parametrize(
    ("target", "cause"), [("s3://models", "AWS_ACCESS_KEY_ID"), ("models", "begins with")]
)
def test_an_upload_without_a_key_or_an_address_is_refused(model, tmp_path, monkeypatch, target, cause):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID", raising=False)
    monkeypatch.setattr("shoal.model.uploading.S3Store", None)  # Were it made, it would look for a key.
    result = CliRunner().invoke(main, ["model", "upload", str(tmp_path), target])
    assert result.exit_code == 2
    assert cause in result.output


async def test_a_store_that_trickles_is_given_up(model, monkeypatch):
    monkeypatch.setattr("shoal.model.slice_store.TIMEOUT_S", 0.3)
    async with FaultyStore(model) as store, asyncio.timeout(30):
        store.fault = trickling
        with pytest.raises(BadInput, match="too slowly"):
            await SliceStore(store.url).read(model.manifest.slices[0][0])


async def test_a_slice_may_come_in_parts(model):
    info = model.manifest.slices[0][0]
    async with FaultyStore(model) as store:
        store.fault = in_parts
        assert (await SliceStore(store.url).read(info))[:] == model.read(info.hash)


async def test_every_request_is_repeated_when_the_store_asks_to_slow_down(model):
    turns, infos = Counter(), model.manifest.slices[0]

    async def throttling(request, data):
        turns[request.path] += 1
        return web.Response(status=(200, 503, 429)[turns[request.path] % 3], body=data)

    async with FaultyStore(model) as store:
        store.fault = throttling
        await SliceStore(store.url).check_present(infos)
        assert (await SliceStore(store.url).read(infos[0]))[:] == model.read(infos[0].hash)


async def test_a_signed_redirect_is_followed_to_the_letter(model):
    async def signing(request, data):
        if not request.query:
            return web.Response(status=302, headers={"Location": f"{request.path}?signed=%27a%27"})
        return web.Response(status=200 if request.raw_path.endswith("%27a%27") else 403, body=data)

    async with FaultyStore(model) as store:
        store.fault, info = signing, model.manifest.slices[0][0]
        assert (await SliceStore(store.url).read(info))[:] == model.read(info.hash)


async def test_a_file_that_is_cut_short_is_named_without_a_download(model):
    info = model.manifest.slices[0][0]
    os.truncate(model.path(info.hash), 1000)
    async with FaultyStore(model) as store:
        with pytest.raises(BadInput, match=f"{info.hash}.*1,000 bytes"):
            await SliceStore(store.url).check_present([info])


async def test_an_error_shows_no_signature(model, monkeypatch):
    async def time_out(*_, **__):
        raise TimeoutError

    monkeypatch.setattr("aiohttp.TCPConnector.connect", time_out)
    store = SliceStore("s3://models", sign=lambda name: f"http://127.0.0.1:1/{name}?X-Amz-Signature=sesame")
    with pytest.raises(BadInput, match="is away") as failure:
        await store.read(model.manifest.slices[0][0])
    assert "sesame" not in str(failure.value)
