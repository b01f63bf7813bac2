"""A process's TLS contexts follow their certificates' files, so that a renewal needs no restart."""

import asyncio
import logging
import ssl
import weakref
from pathlib import Path

log = logging.getLogger(__name__)

LOOK_S = 1.0

_Pair = tuple[Path, Path]  # A certificate and its key, which may be one file.
_Looks = tuple[tuple[int, int], ...]
_followers: weakref.WeakKeyDictionary[ssl.SSLContext, tuple[_Pair, _Looks]] = weakref.WeakKeyDictionary()
in_use: dict[Path, bytes] = {}  # What each certificate's file held when this process last took it.


def load_certificate(context: ssl.SSLContext, cert_file: Path, key_file: Path) -> None:
    """Now, and again whenever `renew_forever` sees the files change. Raises OSError."""
    before = looks(cert_file, key_file)
    _load(context, (cert_file, key_file))
    _followers[context] = (cert_file, key_file), before


def looks(*paths: Path) -> _Looks:
    """Changes when one of the files does. Empty while one is missing."""
    try:
        return tuple((stat.st_ino, stat.st_ctime_ns) for stat in map(Path.stat, paths))
    except OSError:
        return ()


async def renew_forever() -> None:
    while True:
        await asyncio.sleep(LOOK_S)
        for context, (pair, before) in list(_followers.items()):
            if (now := looks(*pair)) != before:
                _followers[context] = pair, now
                _renew(context, pair)


def _load(context: ssl.SSLContext, pair: _Pair) -> None:
    text = pair[0].read_bytes()
    context.load_cert_chain(*pair)
    in_use[pair[0]] = text


def _renew(context: ssl.SSLContext, pair: _Pair) -> None:
    try:
        # On a spare context first: a key that does not match would leave the real one with none.
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(*pair, password="")
        _load(context, pair)
    except OSError as error:
        log.error("%s has changed and is unusable, so the old certificate stays: %s", pair[0], error)
