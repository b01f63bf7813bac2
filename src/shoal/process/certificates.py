"""Roles and mongod read the supervisor's copies of the certificates, which follow only sound renewals.

A running process keeps its certificate over a wrong file, but one that starts again has nothing to keep.
"""

import asyncio
import codecs
import contextlib
import logging
import re
import shutil
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from shoal.config.settings import Settings
from shoal.system import renewal
from shoal.system.durable import write_private

log = logging.getLogger(__name__)

FOLDER = "certificates-in-use"
LOOK_S = 0.25
PEM_SECTION = re.compile(rb"^-----BEGIN ([^-]+)-----.*?^-----END \1-----", re.MULTILINE | re.DOTALL)


class Copy:
    """Of a certificate and its key, in one file so that they change together."""

    def __init__(self, path: Path, pair: tuple[Path, Path], authority: Path | None, hosts: set[str]) -> None:
        self.path, self._pair = path, pair
        self._looks, self._failure = renewal.looks(*pair), ""
        write_private(path, self._read())
        self._examiners = [renewal.Examiner(pair, authority, host) for host in hosts]

    def follow(self) -> None:
        if (looks := renewal.looks(*self._pair)) == self._looks:
            return
        try:
            text = self._read()
            for examiner in self._examiners:
                examiner.examine()
            if renewal.looks(*self._pair) == looks:
                write_private(self.path, text)
                self._looks, self._failure = looks, ""
        except OSError as error:
            if self._failure != (failure := f"{looks} {error}"):
                self._failure = failure
                log.error(renewal.UNUSABLE, self._pair[0], error)

    def _read(self) -> bytes:
        certificate, key = self._pair
        if certificate == key:
            return certificate.read_bytes()
        return _sections(certificate, b"CERTIFICATE") + _sections(key, b"PRIVATE KEY")


@contextlib.contextmanager
def copied(settings: Settings) -> Iterator[tuple[Settings, list[Copy]]]:
    """Gives the settings for the roles. On a full disk those name the files themselves."""
    folder = settings.dir / FOLDER
    try:
        made = _copy_all(settings, folder)
    except OSError as error:
        log.error("cannot copy the certificates to %s: %s", folder, error)
        made = settings, []
    try:
        yield made
    finally:
        shutil.rmtree(folder, ignore_errors=True)


async def follow_forever(copies: list[Copy]) -> None:
    while copies:
        await asyncio.sleep(LOOK_S)
        for copy in copies:
            await asyncio.to_thread(copy.follow)


def _sections(path: Path, kind: bytes) -> bytes:
    """OpenSSL ignores the rest of the file, such as an earlier key, but would not once the two are joined."""
    text = path.read_bytes().replace(codecs.BOM_UTF8, b"")
    return b"".join(found[0] + b"\n" for found in PEM_SECTION.finditer(text) if found[1].endswith(kind))


def _copy_all(settings: Settings, folder: Path) -> tuple[Settings, list[Copy]]:
    if not (settings.uses_tls and settings.ca_file and (own := settings.cert_file)):
        return settings, []
    write_private(authority := folder / "authority" / settings.ca_file.name, settings.ca_file.read_bytes())
    hosts = {settings.peer_host}
    if member := settings.store_members.get(settings.name):
        hosts.add(member.host)
    copies = []
    if (public := settings.public_cert_file) and (key := settings.public_key_file):
        copies.append(
            Copy(path := folder / "public" / public.name, (public, key), None, {settings.public_host})
        )
        settings = replace(settings, public_cert_file=path, public_key_file=path)
    else:
        hosts.add(settings.public_host)
    copies.append(Copy(path := folder / "own" / own.name, (own, own), authority, hosts))
    return replace(settings, ca_file=authority, cert_file=path), copies
