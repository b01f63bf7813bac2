"""The cluster's secret file, and what derives from it.

The file is one random text until its first rotation, and a JSON `Secrets` afterwards.
"""

import contextlib
import hashlib
import hmac
import math
import os
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Self

import msgspec
from msgspec.structs import replace

from shoal.cluster.settings import Settings
from shoal.durable import write_whole
from shoal.errors import BadInput
from shoal.store.mark import Witness

MIN_SECRET_CHARS = 32
# The purposes that a rotation leaves alone, since their bytes let nobody do or read anything. One gives a
# request id its default seed. One spares the store from looking up API keys that are made up.
# The third tells a store from another cluster's.
LASTING_PURPOSES = {"seeds", "api keys", "store mark"}
GRACE_S = 2 * 86_400  # Devices may claim work for a day.
KNOWN_NAME = "known-secrets"


class Secrets(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    founding: str
    current: str
    admin: str
    retired: list[tuple[str, float]] = []  # The latest first, each with the time of its retirement.
    honoured: int = 0  # Of how many of those the operator chose to honour the tickets.
    name: str = ""  # Of the cluster to its devices, once that has changed.

    @classmethod
    def unchanged(cls, text: str) -> Self:
        """Before any rotation."""
        return cls(text, text, text)

    @property
    def admin_key(self) -> str:
        return self.derive("admin").hex()

    def derive(self, purpose: str) -> bytes:
        if purpose == "admin":
            return _derive(self.admin, purpose)
        return _derive(self.founding if purpose in LASTING_PURPOSES else self.current, purpose)

    def derive_all(self, purpose: str) -> list[bytes]:
        """The current bytes, and then all earlier ones: to read what was stored under those."""
        secrets = dict.fromkeys([self.current, *(secret for secret, _ in self.retired), self.founding])
        return [_derive(secret, purpose) for secret in secrets]

    def for_tickets(self) -> Sequence[bytes]:
        """The current bytes, and then those that are still honoured whenever it is read."""
        ends = [(self.current, math.inf), *((old, at + GRACE_S) for old, at in self.retired[: self.honoured])]
        return _Expiring([(_derive(secret, "tickets"), end_s) for secret, end_s in ends])

    @property
    def cluster_name(self) -> str:
        """A device forgets its tickets when this changes, so it is never barred for ones that have ended."""
        return self.name or hmac.digest(_derive(self.founding, "cluster id"), b"name", "sha256").hex()[:32]

    @property
    def traces(self) -> list[str]:
        """One for each secret that it has had, in order. Each names the cluster too, and gives none away."""
        return [f"{self._cluster_trace}-{trace.hex()}" for trace in reversed(self.derive_all("trace"))]

    def lacks_any(self, traces: Iterable[str]) -> bool:
        """Other clusters' traces don't count."""
        return any(trace.startswith(self._cluster_trace) for trace in set(traces).difference(self.traces))

    @property
    def _cluster_trace(self) -> str:
        return _derive(self.founding, "trace").hex()

    def unrotated(self) -> "Secrets":
        return Secrets.unchanged(self.founding)

    def with_new_admin_key(self) -> Self:
        return replace(self, admin=new_secret())

    def rotated(self, honour_tickets: bool = False) -> Self:
        return replace(
            self.with_new_admin_key(),
            current=new_secret(),
            retired=[(self.current, time.time()), *self.retired],
            honoured=self.honoured + 1 if honour_tickets else 0,
            name=self.name if honour_tickets else os.urandom(16).hex(),
        )

    def text(self) -> str:
        return msgspec.json.encode(self).decode()


class _Expiring(Sequence[bytes]):
    def __init__(self, ends: list[tuple[bytes, float]]) -> None:
        self._ends = ends

    def __len__(self) -> int:
        return len(self[:])

    def __getitem__(self, index: Any) -> Any:
        return [secret for secret, end_s in self._ends if time.time() < end_s][index]


_kept: dict[Path, Secrets] = {}


def new_secret() -> str:
    return os.urandom(32).hex()


def read_secrets(secret_file: Path) -> Secrets:
    text = read_private(secret_file)
    if len(text) < MIN_SECRET_CHARS:
        raise BadInput(f"the secret {secret_file} needs at least {MIN_SECRET_CHARS} characters")
    if not (text.startswith("{") and '"founding"' in text):
        return Secrets.unchanged(text)
    try:
        return msgspec.json.decode(text, type=Secrets)
    except msgspec.DecodeError:
        raise BadInput(f"the secret {secret_file} is damaged: copy it again") from None


def derive(secret_file: Path, purpose: str) -> bytes:
    """32 bytes that every coordinator agrees on, and that say nothing of other purposes' bytes."""
    return in_use(secret_file).derive(purpose)


def in_use(secret_file: Path) -> Secrets:
    return _kept.get(secret_file) or read_secrets(secret_file)


def keep(secret_file: Path, secrets: Secrets) -> None:
    """This process then derives from these, whatever the file holds. The admin key still follows it."""
    _kept[secret_file] = secrets


def admin_key(settings: Settings) -> str:
    secrets, kept = read_secrets(settings.secret_file), _kept.get(settings.secret_file)
    if kept and secrets.lacks_any(kept.traces):
        raise BadInput(_outdated(settings))
    return secrets.admin_key


def refuse_outdated(settings: Settings, secrets: Secrets) -> None:
    """At a start. A thief may have a secret that was replaced, and only the later ones open later ids.

    A new trace is noted with a digest of the folder's mark, and counts once that has moved on.
    """
    note, lines, mark = settings.dir / KNOWN_NAME, [], b""
    with contextlib.suppress(OSError):
        lines = note.read_text(errors="replace").split()
    with contextlib.suppress(OSError):
        mark = Witness(settings.dir).path.read_bytes()
    unserved = f"@{hashlib.sha256(mark).hexdigest()[:16]}"
    known = {line.partition("@")[0] for line in lines if not line.endswith(unserved)}
    if secrets.lacks_any(known):
        raise BadInput(
            f"{_outdated(settings)}. If every copy of that is lost, remove {note}: "
            "the request ids that were used under it then get 409"
        )
    if (noted := sorted(known | {each + unserved for each in secrets.traces if each not in known})) != lines:
        with contextlib.suppress(OSError):  # A coordinator starts on a full disk too.
            write_whole(note, "\n".join(noted).encode())


def read_private(path: Path) -> str:
    try:
        if path.stat().st_mode & 0o077:
            raise BadInput(f"others can read the secret {path}: run `chmod 600` on it")
        return path.read_text("utf-8-sig").strip()
    except OSError as error:
        raise BadInput(f"cannot read the secret {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise BadInput(f"the secret {path} must be text, in UTF-8") from None


def _outdated(settings: Settings) -> str:
    return (
        f"the secret {settings.secret_file} is from an old copy of the site, which has missed a rotation: "
        "copy the latest `secret`, from the site or from another coordinator, here and into that copy"
    )


def _derive(secret: str, purpose: str) -> bytes:
    return hmac.digest(secret.encode(), purpose.encode(), "sha256")
