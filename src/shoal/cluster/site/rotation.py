"""New secrets and certificates, in a folder that `shoal init` or `shoal up` made."""

from collections.abc import Callable
from pathlib import Path

from shoal.cluster.secrets import Secrets, read_secrets
from shoal.cluster.settings import Settings
from shoal.cluster.site.deployment import coordinators_in, write_authority, write_certificate
from shoal.durable import write_private
from shoal.errors import BadInput


def rotate(folder: Path, change: Callable[[Secrets], Secrets]) -> None:
    """An interrupted rotation may be run again."""
    copies = [settings.secret_file for settings in _coordinators(folder)]
    paths = [path for path in (folder / "secret", *copies) if path.exists()] or copies
    changed = change(read_secrets(paths[0]))
    for path in paths:
        write_private(path, changed.text())
    write_private(folder / "admin.key", changed.derive("admin").hex())


def renew_certificates(folder: Path, new_authority: bool) -> None:
    coordinators = _coordinators(folder)
    if not (folder / "ca.key").exists():
        raise BadInput(f"{folder} has no ca.key: give the folder that `shoal init` made")
    if new_authority:
        write_authority(folder)
    for settings in coordinators:
        write_certificate(folder, settings)


def _coordinators(folder: Path) -> list[Settings]:
    if coordinators := coordinators_in(folder):
        return coordinators
    raise BadInput(f"{folder} has no coordinators: give the folder that `shoal init` or `shoal up` made")
