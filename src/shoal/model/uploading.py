"""Puts slices in a slice store, by hash: in an S3 bucket, or on an HTTP server that takes PUT."""

import asyncio
import base64
import contextlib
import os
import re
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import unquote_to_bytes, urlsplit

import obstore
from obstore.exceptions import BaseError, PermissionDeniedError
from obstore.store import HTTPStore, S3Store

from shoal.errors import BadInput
from shoal.model.format import SliceInfo, read_verified
from shoal.model.slice_store import LEAST_BYTES_PER_S, TIMEOUT_S, SliceStore, SliceStoreAway, WrongFile

if TYPE_CHECKING:
    from obstore.store import ClientConfig

PARALLEL_SLICES = 4
SIGNED_FOR = timedelta(hours=1)  # Each request is signed anew, so this is slack for a wrong clock.
_TOKEN = r"[!-~]*", "plain ASCII"
_NAME = r"[A-Za-z0-9_.-]*", "a region's name"
_ADDRESS = r"https?://([A-Za-z0-9_.-]+|\[[0-9A-Fa-f:.]+\])(:[0-9]{1,5})?(/[!-~]*)?", "like https://HOST"
_S3_SETTINGS = {  # The library panics at others.
    **dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN"], _TOKEN),
    **dict.fromkeys(["AWS_REGION", "AWS_DEFAULT_REGION"], _NAME),
    **dict.fromkeys(["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"], _ADDRESS),
}


class Uploader:
    def __init__(self, target: str) -> None:
        """`target` is s3://BUCKET/PREFIX, or an HTTP address."""
        self._target, self._given = _without_login(target), target.rstrip("/")
        try:
            self._store = _open(self._given, TIMEOUT_S)
        except (BaseError, ValueError) as error:
            raise BadInput(f"cannot upload to {self._target}: {_first_line(error)}") from None

    def has(self, info: SliceInfo) -> bool:
        """It goes by size. Whoever reads the slice checks its hash."""
        with self._explaining():
            try:
                return self._store.head(info.hash)["size"] == info.size_bytes
            except (FileNotFoundError, PermissionDeniedError):  # So S3 tells a key that may not list.
                return False

    def upload(self, files: Path, infos: Iterable[SliceInfo]) -> Iterator[SliceInfo]:
        """Yields each slice once the store has given it back whole. One that it has need not be here."""

        def upload_one(info: SliceInfo) -> SliceInfo:
            self._ensure(files, info)
            return info

        with ThreadPoolExecutor(PARALLEL_SLICES) as threads:
            yield from threads.map(upload_one, infos)

    def move(self, files: Path, infos: Iterable[SliceInfo]) -> None:
        """Those that are still in `files`. Each is deleted only once the store has given it back whole."""

        def move_one(info: SliceInfo) -> None:
            self._ensure(files, info)
            (files / info.hash).unlink()

        present = {info.hash: info for info in infos if (files / info.hash).exists()}
        with ThreadPoolExecutor(PARALLEL_SLICES) as threads:
            list(threads.map(move_one, present.values()))

    def _ensure(self, files: Path, info: SliceInfo) -> None:
        is_there = self.has(info)
        if is_there and self._is_whole(info):
            return
        if is_there and not (files / info.hash).exists():
            raise BadInput(f"the file {info.hash} is damaged in {self._target}, and {files} has no copy")
        self._put(info, read_verified(files / info.hash))
        if not self._is_whole(info):
            raise SliceStoreAway(f"{self._target} took the file {info.hash}, but gives other bytes back")

    def _is_whole(self, info: SliceInfo) -> bool:
        """It reads as a cluster does, so whatever serves a cluster passes."""
        reader = SliceStore(self._target, _login(self._given), self._sign if self._is_s3 else None)
        try:
            asyncio.run(reader.read(info)).close()
        except WrongFile:
            return False
        return True

    def _sign(self, slice_hash: str) -> str:
        assert isinstance(self._store, S3Store)
        return obstore.sign(self._store, "GET", slice_hash, SIGNED_FOR)

    def _put(self, info: SliceInfo, data: bytes) -> None:
        with self._explaining():
            patient = _open(self._given, TIMEOUT_S + PARALLEL_SLICES * len(data) / LEAST_BYTES_PER_S)
            patient.put(info.hash, data, use_multipart=None if self._is_s3 else False)
        if not self.has(info):
            raise BadInput(
                f"{self._target} took the file {info.hash}, but does not have it, or this key may not read"
            )

    @property
    def _is_s3(self) -> bool:
        return isinstance(self._store, S3Store)

    @contextlib.contextmanager
    def _explaining(self) -> Iterator[None]:
        try:
            yield
        except (BaseError, FileNotFoundError) as error:
            raise SliceStoreAway(f"cannot upload to {self._target}: {_first_line(error)}") from None


def _open(target: str, request_s: float) -> S3Store | HTTPStore:
    options: ClientConfig = {"allow_http": True, "timeout": timedelta(seconds=request_s)}
    if target.startswith(("http://", "https://")):
        options["default_headers"] = _login(target)
        return HTTPStore(_without_login(target), client_options=options)
    if not target.startswith("s3://"):
        raise ValueError("a store's address begins with s3://, https:// or http://")
    # Without these, the library would ask the cloud's metadata address for some.
    key_id, key = os.environ.get("AWS_ACCESS_KEY_ID"), os.environ.get("AWS_SECRET_ACCESS_KEY")
    if not (key_id and key):
        raise ValueError("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
    for name, (pattern, form) in _S3_SETTINGS.items():
        if name in os.environ and not re.fullmatch(pattern, os.environ[name]):
            raise ValueError(f"{name} must be {form}, with no space or line end")
    return S3Store.from_url(target, access_key_id=key_id, secret_access_key=key, client_options=options)


def _login(target: str) -> dict[str, str]:
    if (parts := urlsplit(target)).username is None:
        return {}
    login = base64.b64encode(unquote_to_bytes(f"{parts.username}:{parts.password or ''}")).decode()
    return {"Authorization": f"Basic {login}"}


def _without_login(target: str) -> str:
    return re.sub(r"^(\w+://)[^/]*@", r"\1", target)


def _first_line(error: Exception) -> str:
    return " ".join(str(error).partition("\n\n")[0].split())[:500]
