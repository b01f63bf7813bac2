"""A device's key, kept in its folder so that its credit adds up."""

import contextlib
import json
import secrets
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
from filelock import FileLock

from shoal.errors import BadInput
from shoal.system.durable import make_folder, write_private
from shoal.wire.credentials import Credentials, id_of_secret
from shoal.wire.messages import Hash

FILE_NAME = "identity.json"
CLUSTER_KEY_NAME = "cluster.key"
MAX_FILE_BYTES = 4096
LOOK_EVERY_S = 1.0


class Identity(msgspec.Struct, frozen=True, omit_defaults=True):
    key: Hash | None = None  # Ed25519, private. A file from protocol 1 has none.
    secret: Hash | None = None  # Only such a file has one. The device keeps the id that is its hash.

    def __post_init__(self) -> None:
        if not (self.key or self.secret):
            raise ValueError("it has no `key`")

    @property
    def id(self) -> str:
        return id_of_secret(self.secret.encode()) if self.secret else self.credentials().id

    def displaces(self, other: "Identity") -> bool:
        """Whether it differs by more than a missing key. One id from protocol 1 may have several keys."""
        return self.id != other.id or bool(self.key and other.key and self.key != other.key)

    def credentials(self) -> Credentials:
        assert self.key
        return Credentials(self.key)


def read_identity(path: Path) -> Identity:
    try:
        with path.open("rb") as file:
            # The standard parser also reads UTF-16, which PowerShell's `>` writes.
            return msgspec.convert(json.loads(file.read(MAX_FILE_BYTES)), Identity)
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise BadInput(f"{path} is not a device's identity: {error}") from None
    except OSError as error:
        raise BadInput(f"cannot read {path}: {error.strerror}") from None


def save_identity(identity: Identity, path: Path) -> None:
    write_private(path, msgspec.json.encode(identity))


@contextlib.contextmanager
def changing_identity(folder: Path) -> Iterator[None]:
    """Held from the look at a folder's identity to its writing."""
    make_folder(folder)
    with FileLock(folder / "identity.lock"):
        yield


def await_identity(folder: Path, device: str | None, say: Callable[[str], None]) -> Identity:
    """For a folder that has had one, but may be on a drive that is not mounted yet. It writes nothing there.

    Without `device`, any will do.
    """
    said = ""
    while True:
        try:
            identity = read_identity(folder / FILE_NAME)
        except BadInput as error:
            obstacle = str(error)
        else:
            if device in (None, identity.id):
                return identity if identity.key else load_identity(folder)
            obstacle = f"{folder} has the identity {identity.id}, not {device}"
        if obstacle != said:
            say(said := obstacle)
        time.sleep(LOOK_EVERY_S)


def kept_cluster_keys(folder: Path, given: str | None) -> list[str]:
    """The newest first. They are kept so that a service needs none in its command, which others can see.

    No link takes another's key away, since it may be old, damaged or another cluster's.
    """
    path = folder / CLUSTER_KEY_NAME
    kept = path.read_text(errors="replace").splitlines() if path.exists() else []
    keys = list(dict.fromkeys(filter(None, [given, *map(str.strip, kept)])))
    if given:
        write_private(path, "\n".join(keys))
    return keys


def load_identity(folder: Path) -> Identity:
    """Makes a key if the folder has none. It is random, since clusters have seen an old secret."""
    path = folder / FILE_NAME
    try:
        if path.exists() and (kept := read_identity(path)).key:
            return kept
        with changing_identity(folder):
            identity = read_identity(path) if path.exists() else None
            if identity is None or identity.key is None:
                identity = Identity(secrets.token_hex(32), identity.secret if identity else None)
                save_identity(identity, path)
    except OSError as error:
        raise BadInput(f"cannot keep an identity in {folder}: {error.strerror}; use another --dir") from None
    return identity
