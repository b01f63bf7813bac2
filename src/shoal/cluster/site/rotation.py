"""New secrets and certificates, in a folder that `shoal init` or `shoal up` made."""

from collections.abc import Callable
from pathlib import Path

from shoal.cluster.secrets import Secrets, read_secrets
from shoal.cluster.settings import Settings
from shoal.cluster.site.deployment import (
    check_one_authority,
    check_same,
    homes_in,
    secret_copies,
    write_authority,
    write_certificate,
)
from shoal.durable import write_private
from shoal.errors import BadInput


def rotate(folder: Path, change: Callable[[Secrets], Secrets]) -> None:
    """An interrupted rotation may be run again."""
    paths = secret_copies(folder, _coordinators(folder))
    copies = [read_secrets(path) for path in paths if path.exists()]
    latest = max(copies, key=lambda each: (len(each.retired), copies.count(each)))  # One may be damaged.
    if (changed := change(latest)).current == latest.current:
        check_same(paths, "current")  # Otherwise it would hand out a secret that needs all to stop.
    for path in paths:
        write_private(path, changed.text())
    write_private(folder / "admin.key", changed.derive("admin").hex())


def renew_certificates(folder: Path, new_authority: bool) -> None:
    coordinators = _coordinators(folder)
    if not (folder / "ca.key").exists():
        raise BadInput(f"{folder} has no ca.key: give the folder that `shoal init` made")
    if new_authority:
        write_authority(folder)
    else:
        check_one_authority(folder, coordinators)
    for home, settings in coordinators.items():
        write_certificate(folder, home, settings)


def _coordinators(folder: Path) -> dict[Path, Settings]:
    if coordinators := homes_in(folder):
        return coordinators
    raise BadInput(f"{folder} has no coordinators: give the folder that `shoal init` or `shoal up` made")
