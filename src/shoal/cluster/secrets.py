"""The cluster's secret file, and what derives from it.

The file is one random text until its first rotation, and a JSON `Secrets` afterwards.
"""

import hmac
import os
import time
from pathlib import Path
from typing import Self

import msgspec
from msgspec.structs import replace

from shoal.cluster.settings import Settings
from shoal.errors import BadInput

MIN_SECRET_CHARS = 32
# What lets its holder in, or lets a device cheat. All other purposes name things, and never change.
ROTATING_PURPOSES = {"peers", "files", "store", "relay", "check", "tickets"}
GRACE_S = 2 * 86_400  # Devices may claim work for a day.


class Secrets(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    founding: str
    current: str
    admin: str
    retired: list[tuple[str, float]] = []  # Each with the time of its retirement.

    def derive(self, purpose: str) -> bytes:
        if purpose == "admin":
            return _derive(self.admin, purpose)
        return _derive(self.current if purpose in ROTATING_PURPOSES else self.founding, purpose)

    def derive_recent(self, purpose: str) -> list[bytes]:
        """The current bytes, and then those that were current lately."""
        return [self.derive(purpose), *(_derive(secret, purpose) for secret, _ in self._lately_retired())]

    def unrotated(self) -> "Secrets":
        return Secrets(self.founding, self.founding, self.founding)

    def with_new_admin_key(self) -> Self:
        return replace(self, admin=new_secret())

    def rotated(self) -> Self:
        retired = [(self.current, time.time()), *self._lately_retired()]
        return replace(self.with_new_admin_key(), current=new_secret(), retired=retired)

    def text(self) -> str:
        return msgspec.json.encode(self).decode()

    def _lately_retired(self) -> list[tuple[str, float]]:
        return [(secret, at) for secret, at in self.retired if time.time() - at < GRACE_S]


def new_secret() -> str:
    return os.urandom(32).hex()


def read_secrets(secret_file: Path) -> Secrets:
    text = read_private(secret_file)
    if len(text) < MIN_SECRET_CHARS:
        raise BadInput(f"the secret {secret_file} needs at least {MIN_SECRET_CHARS} characters")
    if not text.startswith('{"founding"'):
        return Secrets(text, text, text)
    try:
        return msgspec.json.decode(text, type=Secrets)
    except msgspec.DecodeError:
        raise BadInput(f"the secret {secret_file} is damaged: copy it again") from None


def derive(secret_file: Path, purpose: str) -> bytes:
    """32 bytes that every coordinator agrees on, and that say nothing of other purposes' bytes."""
    return read_secrets(secret_file).derive(purpose)


def admin_key(settings: Settings) -> str:
    return derive(settings.secret_file, "admin").hex()


def write_private(path: Path, text: str) -> None:
    """At once, since a running coordinator may read it."""
    draft = path.with_name(f"{path.name}.draft")
    draft.unlink(missing_ok=True)
    with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(text.encode())
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)


def read_private(path: Path) -> str:
    try:
        if path.stat().st_mode & 0o077:
            raise BadInput(f"others can read the secret {path}: run `chmod 600` on it")
        return path.read_text("utf-8-sig").strip()
    except OSError as error:
        raise BadInput(f"cannot read the secret {path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise BadInput(f"the secret {path} must be text, in UTF-8") from None


def _derive(secret: str, purpose: str) -> bytes:
    return hmac.digest(secret.encode(), purpose.encode(), "sha256")
