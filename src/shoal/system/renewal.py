"""A process's TLS contexts follow their certificates' files, so that a renewal needs no restart."""

import asyncio
import contextlib
import logging
import ssl
import weakref
from pathlib import Path

log = logging.getLogger(__name__)

LOOK_S = 1.0
NO_CHECK_TIME = 0x200000  # OpenSSL's flag. Expiry has its own alarm, and a clock may be wrong.
UNUSABLE = "%s has changed and is unusable, so the old certificate stays: %s"

_Pair = tuple[Path, Path]  # A certificate and its key, which may be one file.
_Looks = tuple[tuple[int, int], ...]
_followers: weakref.WeakKeyDictionary[ssl.SSLContext, tuple["Examiner", _Looks]] = weakref.WeakKeyDictionary()
in_use: dict[Path, bytes] = {}  # What each certificate's file held when this process last took it.


class Examiner:
    """Whoever trusts a certificate now must trust its renewal. A new authority is read only at a start."""

    def __init__(self, pair: _Pair, authority: Path | None, host: str | None = None) -> None:
        """Without an `authority`, the system's are trusted. `host` is the name by which it is dialled."""
        self.pair, self._host = pair, host
        self._client = ssl.create_default_context(cafile=authority)
        self._client.verify_flags |= NO_CHECK_TIME
        self._client.check_hostname, self._was_trusted = host is not None, False
        with contextlib.suppress(OSError):
            self.examine()

    def examine(self) -> None:
        """Raises OSError. It uses a spare context, since a key that does not match leaves one with none."""
        spare = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        spare.load_cert_chain(*self.pair, password="")
        up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = self._client.wrap_bio(down, up, server_hostname=self._host)
        try:
            for end in client, spare.wrap_bio(up, down, server_side=True), client:
                with contextlib.suppress(ssl.SSLWantReadError):
                    end.do_handshake()
            self._was_trusted = True
        except ssl.SSLCertVerificationError:
            if self._was_trusted:
                raise


def load_certificate(
    context: ssl.SSLContext, cert_file: Path, key_file: Path, authority: Path | None, host: str | None = None
) -> None:
    """Now, and again whenever `renew_forever` sees the files change. Raises OSError."""
    before = looks(cert_file, key_file)
    _load(context, (cert_file, key_file))
    _followers[context] = Examiner((cert_file, key_file), authority, host), before


def looks(*paths: Path) -> _Looks:
    """Changes when one of the files does. Empty while one is missing."""
    try:
        return tuple((stat.st_ino, stat.st_ctime_ns) for stat in map(Path.stat, paths))
    except OSError:
        return ()


async def renew_forever() -> None:
    while True:
        await asyncio.sleep(LOOK_S)
        for context, (examiner, before) in list(_followers.items()):
            if (now := looks(*examiner.pair)) != before:
                _followers[context] = examiner, now
                _renew(context, examiner)


def _load(context: ssl.SSLContext, pair: _Pair) -> None:
    text = pair[0].read_bytes()
    context.load_cert_chain(*pair)
    in_use[pair[0]] = text


def _renew(context: ssl.SSLContext, examiner: Examiner) -> None:
    pair = examiner.pair
    try:
        examiner.examine()
        _load(context, pair)
    except OSError as error:
        log.error(UNUSABLE, pair[0], error)
