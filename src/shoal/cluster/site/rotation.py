"""New secrets and certificates, in a folder that `shoal init` or `shoal up` made."""

from collections.abc import Callable
from pathlib import Path

from shoal.cluster.secrets import Secrets, read_secrets
from shoal.cluster.settings import Settings
from shoal.cluster.site.deployment import (
    UNFINISHED,
    coordinators_in,
    has_other_authority,
    secret_copies,
    write_authority,
    write_certificate,
)
from shoal.durable import write_private
from shoal.errors import BadInput


def rotate(folder: Path, change: Callable[[Secrets], Secrets]) -> None:
    """An interrupted rotation may be run again."""
    paths = secret_copies(folder, _coordinators(folder))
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
    elif any(has_other_authority(folder, settings) for settings in coordinators):
        raise BadInput(f"the coordinators in {folder} have another ca.pem than its own: {UNFINISHED}")
    for settings in coordinators:
        write_certificate(folder, settings)


def _coordinators(folder: Path) -> list[Settings]:
    if coordinators := coordinators_in(folder):
        return coordinators
    raise BadInput(f"{folder} has no coordinators: give the folder that `shoal init` or `shoal up` made")
