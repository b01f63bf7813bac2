"""Uploads to a store that damages files, wants a login, or hides what it lacks."""

import asyncio
import base64
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import aiohttp
import pytest

from shoal.errors import BadInput
from shoal.model.slice_store import SliceStore
from shoal.model.toy import make_toy
from shoal.model.uploading import Uploader


class Bucket(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.command in self.server.ignored:
            self.server.ignored.remove(self.command)
            self.rfile.read()  # Until the client gives up.
            return
        data = self.server.files.get(self.path[-64:])
        self._answer(self.server.absent if data is None else 200, data or b"")

    def do_HEAD(self):
        self.do_GET()

    def do_PUT(self):
        data = self.rfile.read(int(self.headers["Content-Length"]))
        is_allowed = self.headers["Authorization"] == self.server.login
        if is_allowed:
            self.server.files[self.path[-64:]] = bytes(len(data)) if self.server.damages else data
        self._answer(201 if is_allowed else 401, b"")

    def _answer(self, status, data):
        self.send_response(status)
        if self.server.states_length or self.command != "GET":
            self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(data)


@pytest.fixture
def bucket():
    with ThreadingHTTPServer(("127.0.0.1", 0), Bucket) as server:
        server.files, server.absent, server.login, server.damages = {}, 404, None, False
        server.states_length, server.ignored = True, set()
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def model(tmp_path):
    return make_toy(tmp_path, layers=1, experts=16)


def test_a_slice_leaves_the_disk_only_once_the_store_has_given_it_back(bucket, model):
    [[info]] = model.manifest.slices
    good, bucket.damages = model.read(info.hash), True
    with pytest.raises(BadInput, match="gives other bytes back"):
        Uploader(bucket.url).move(model.files, [info])
    assert model.read(info.hash) == good != bucket.files[info.hash]
    bucket.damages = False
    Uploader(bucket.url).move(model.files, [info])
    assert bucket.files[info.hash] == good and not model.path(info.hash).exists()


def test_an_upload_replaces_a_damaged_slice(bucket, model):
    [[info]] = model.manifest.slices
    bucket.files[info.hash] = bytes(info.size_bytes)
    list(Uploader(bucket.url).upload(model.files, [info]))
    assert bucket.files[info.hash] == model.read(info.hash)


def test_an_upload_fails_while_the_store_has_a_damaged_slice(bucket, model, tmp_path):
    [[info]], bucket.damages = model.manifest.slices, True
    with pytest.raises(BadInput, match="gives other bytes back"):
        list(Uploader(bucket.url).upload(model.files, [info]))
    with pytest.raises(BadInput, match="has no copy"):
        list(Uploader(bucket.url).upload(tmp_path / "empty", [info]))


def test_a_store_may_answer_403_for_what_it_lacks(bucket, model):
    [[info]], bucket.absent = model.manifest.slices, 403
    list(Uploader(bucket.url).upload(model.files, [info]))
    assert bucket.files == {info.hash: model.read(info.hash)}


def test_a_store_need_not_state_a_length(bucket, model):
    [[info]], bucket.states_length = model.manifest.slices, False
    Uploader(bucket.url).move(model.files, [info])
    assert not model.path(info.hash).exists()


@pytest.mark.timeout(120)
@pytest.mark.parametrize("method", ["HEAD", "GET"])
def test_a_read_that_is_never_answered_is_asked_again(bucket, model, monkeypatch, method):
    monkeypatch.setattr("shoal.model.uploading.TIMEOUT_S", 2, raising=False)
    monkeypatch.setattr("shoal.model.slice_store.TIMEOUT", aiohttp.ClientTimeout(sock_read=2))
    [[info]], bucket.ignored = model.manifest.slices, {method}
    assert list(Uploader(bucket.url).upload(model.files, [info])) == [info]
    assert not bucket.ignored


def test_a_store_is_written_and_read_through_the_proxy(bucket, model, monkeypatch):
    """The bucket plays the proxy, and nothing listens at the store's own address."""
    [[info]], url = model.manifest.slices, "http://localhost:1/slices"
    for name in "http_proxy", "HTTP_PROXY":
        monkeypatch.setenv(name, bucket.url)
    for name in "no_proxy", "NO_PROXY":
        monkeypatch.delenv(name, raising=False)
    list(Uploader(url).upload(model.files, [info]))
    assert asyncio.run(SliceStore(url).read(info))[:] == model.read(info.hash)


def test_a_login_is_sent_and_never_shown(bucket, model):
    [[info]], bucket.login = model.manifest.slices, f"Basic {base64.b64encode(b'me:p@ss').decode()}"
    with pytest.raises(BadInput) as refusal:
        list(Uploader(bucket.url.replace("//", "//me:mistyped@")).upload(model.files, [info]))
    assert "mistyped" not in str(refusal.value)
    list(Uploader(bucket.url.replace("//", "//me:p%40ss@")).upload(model.files, [info]))
    assert bucket.files == {info.hash: model.read(info.hash)}


@pytest.mark.parametrize(
    ("name", "value"),
    [("AWS_ENDPOINT_URL", "127.0.0.1:1"), ("AWS_ACCESS_KEY_ID", "k\r"), ("AWS_REGION", "a b")],
)
def test_an_unusable_s3_setting_is_named(monkeypatch, name, value):
    for each in {"AWS_ACCESS_KEY_ID": "k", "AWS_SECRET_ACCESS_KEY": "s", name: value}.items():
        monkeypatch.setenv(*each)
    with pytest.raises(BadInput, match=name):
        Uploader("s3://models")
