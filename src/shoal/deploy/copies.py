"""The rule for the copies of a secret in one folder: a copy is replaced only by its own descendant.

`shoal up`, `init` and `rotate` ask here before they write. See journal/copies-of-a-secret.md.
"""

from collections.abc import Iterable, Sequence
from pathlib import Path

from shoal.config.secrets import Secrets, check_known, read_secrets
from shoal.config.settings import Settings
from shoal.errors import BadInput


def secret_copies(folder: Path, homes: dict[Path, Settings]) -> list[Path]:
    """The folder's copies, whatever path a coordinator reads its own from."""
    paths = [folder / "secret"] * (folder / "secret").exists()
    for home, settings in homes.items():
        copy = home / "secret"
        paths.append(copy if copy.exists() or not settings.secret_file.exists() else settings.secret_file)
    return paths


def data_dirs(homes: Iterable[Path]) -> list[Path]:
    """Of the coordinators that run from the folder itself, as those of `shoal up` do."""
    return [home / "data" for home in homes if (home / "data").is_dir()]


def latest_secret(paths: Sequence[Path], data: Iterable[Path]) -> Secrets:
    """The copy that descends from all others, and from all that the `data` folders have noted."""
    copies = _read(paths)
    path, latest = next(iter(copies.items()))
    for other, copy in copies.items():
        if copy != latest and copy.descends_from(latest):
            path, latest = other, copy
    if rivals := [other for other, copy in copies.items() if not latest.descends_from(copy)]:
        same = [other for other, copy in copies.items() if copy == latest]
        is_foreign = any(copies[rival].founding != latest.founding for rival in rivals)
        cause = "they are of different clusters" if is_foreign else "neither is known to be the later one"
        raise BadInput(
            f"the secret in {', '.join(map(str, same))} differs from that in {', '.join(map(str, rivals))}: "
            f"one is damaged, or {cause}. Copy the one that the cluster last used over the others"
        )
    for folder in data:
        check_known(folder, path, latest)
    return latest


def check_admin_key(key_file: Path, path: Path, latest: Secrets) -> None:
    """Before the key of `latest` is written there. The file may be the only sign of a later secret."""
    key = key_file.read_text("utf-8-sig", errors="replace").strip() if key_file.exists() else ""
    if key and not latest.has_had(key):
        raise BadInput(
            f"{key_file} is not a key of the secret {path}, which may be old, damaged or another cluster's. "
            f"Put the latest secret back, or remove {key_file} if this is the latest"
        )


def check_finished(paths: Sequence[Path], latest: Secrets, admin_key_too: bool) -> None:
    """For a command that does not tell the operator to hand out what an interrupted rotation made."""
    copies = _read(paths)
    behind = [(path, "secret") for path, copy in copies.items() if copy.current != latest.current]
    if admin_key_too:
        behind += [(path, "admin-key") for path, copy in copies.items() if copy != latest]
    if behind:
        path, rotation = behind[0]
        raise BadInput(f"{path} has missed a rotation: run `shoal rotate {rotation}` to its end")


def _read(paths: Sequence[Path]) -> dict[Path, Secrets]:
    """Lost copies are passed over, unless all are lost. One that can't be read may be the latest."""
    found = [path for path in paths if path.exists()]
    return {path: read_secrets(path) for path in found or paths}
