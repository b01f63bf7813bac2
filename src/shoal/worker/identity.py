"""A device's secret, kept in its folder so that its credit adds up."""

import os
import secrets
from pathlib import Path

import msgspec

from shoal.errors import BadInput
from shoal.wire.messages import Hash, device_id

FILE_NAME = "identity.json"


class Identity(msgspec.Struct, frozen=True):
    secret: Hash

    @property
    def id(self) -> str:
        return device_id(self.secret)


def read_identity(path: Path) -> Identity:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=Identity)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"{path} is not a device's identity: {error}") from None
    except OSError as error:
        raise BadInput(f"cannot read {path}: {error.strerror}") from None


def save_identity(identity: Identity, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    draft = folder / f"{FILE_NAME}.new"
    with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(msgspec.json.encode(identity))
        file.flush()
        os.fsync(file.fileno())
    draft.replace(folder / FILE_NAME)


def load_identity(folder: Path) -> Identity:
    """Makes one if the folder has none."""
    try:
        if not (folder / FILE_NAME).exists():
            save_identity(Identity(secrets.token_hex(32)), folder)
        return read_identity(folder / FILE_NAME)
    except OSError as error:
        raise BadInput(f"cannot keep an identity in {folder}: {error.strerror}; use another --dir") from None
