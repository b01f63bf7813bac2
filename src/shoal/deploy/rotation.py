"""New secrets and certificates, in a folder that `shoal init` or `shoal up` made."""

from collections.abc import Callable
from pathlib import Path

from shoal.config.secrets import Secrets, add_known
from shoal.config.settings import Settings
from shoal.deploy.copies import check_admin_key, check_finished, data_dirs, latest_secret, secret_copies
from shoal.deploy.deployment import check_one_authority, homes_in, write_authority, write_certificate
from shoal.errors import BadInput
from shoal.system.durable import write_private


def rotate(folder: Path, change: Callable[[Secrets], Secrets]) -> None:
    """An interrupted rotation may be run again, since what it wrote descends from what it left."""
    homes = _coordinators(folder)
    paths, data = secret_copies(folder, homes), data_dirs(homes)
    latest = latest_secret(paths, data)
    if data:  # Its one copy may be wrong, and after a new key `shoal up` could no longer tell.
        check_admin_key(folder / "admin.key", paths[0], latest)
    changed = change(latest)
    if changed.current == latest.current:
        check_finished(paths, latest, admin_key_too=False)
    for path in paths:
        write_private(path, changed.text())
    write_private(folder / "admin.key", changed.admin_key)
    for data_dir in data:
        add_known(data_dir, changed)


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
