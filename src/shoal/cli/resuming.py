"""What `shoal up` finds of its last run, parts of which may be lost or damaged."""

from collections import defaultdict
from pathlib import Path

import msgspec

from shoal.config import secrets
from shoal.config.settings import Settings, load_settings
from shoal.deploy.copies import check_admin_key, latest_secret
from shoal.errors import BadInput
from shoal.model.format import MANIFEST_NAME, Model

KEY_NAME = "cluster.key"
OWN_FILE = ".made-by-shoal-up"  # Tells the files of a run that was cut short from the user's own.


class Choices(msgspec.Struct):
    coordinators: int
    workers: int
    model_dir: str
    other_model_dirs: list[str] = []

    @property
    def model_dirs(self) -> list[str]:
        return [self.model_dir, *self.other_model_dirs]

    def with_models(self, model_dirs: list[str]) -> "Choices":
        return Choices(self.coordinators, self.workers, model_dirs[0], model_dirs[1:])


def read_choices(path: Path) -> Choices:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Choices)
    except msgspec.DecodeError as error:
        raise BadInput(
            f"{path} is damaged ({error}). Remove it, and give --coordinators and --model as at first"
        ) from None


def last_ports(folder: Path, names: list[str]) -> list[dict[str, int]]:
    """Each coordinator's. The store's members know each other by port, also one whose folder is lost."""
    configs = {name: folder / name / "shoal.toml" for name in names}
    kept = {name: load_settings(config) for name, config in configs.items() if config.exists()}
    ports: dict[str, dict[str, int]] = defaultdict(dict)
    for name, settings in kept.items():
        ports[name]["port"] = settings.port
        if len(names) > 1:
            ports[name]["first_port"] = settings.first_port
        for member, address in settings.store_members.items():
            ports[member]["first_port"] = address.first_port
    return [ports[name] for name in names]


def last_secret(plan: list[Settings], admin_key_file: Path) -> secrets.Secrets:
    """The latest copy. A new or an older one would end the API keys and the request ids in their data."""
    if paths := [each.secret_file for each in plan if each.secret_file.exists()]:
        latest = latest_secret(paths, [each.dir for each in plan])
        check_admin_key(admin_key_file, paths[0], latest)
        return latest
    if used := next((each for each in plan if each.library_dir.exists()), None):
        raise BadInput(f"{used.secret_file} is lost. Put it back, or remove {used.dir} to start anew")
    return secrets.Secrets.unchanged(secrets.new_secret())


def followed(model_dir: str, folder: Path) -> str:
    """The toy or an import lies in the folder, and has moved if that has."""
    last = Path(model_dir)
    moved = folder / "models" / last.name if last.parent.name == "models" else folder / last.name
    return str(moved) if model_dir and not last.exists() and (moved / MANIFEST_NAME).exists() else model_dir


def check_unused(folder: Path) -> None:
    """Before a first run, which would write over what has the names that it uses."""
    if (folder / "ca.key").exists() or (folder / "secret").exists() or any(folder.glob("c*/coordinator.pem")):
        raise BadInput(f"{folder} holds a deployment's secrets: use another --dir")
    if not (folder / OWN_FILE).exists():
        coordinators = [path for name in ("shoal.toml", "secret") for path in folder.glob(f"c[0-9]*/{name}")]
        for path in (folder / "admin.key", folder / KEY_NAME, folder / "cluster.json", *coordinators):
            if path.exists():
                raise BadInput(f"{path} would be overwritten: use another --dir")


def check_room_for_toy(toy_dir: Path) -> None:
    """With a manifest added, a checkpoint's folder would be taken for the toy."""
    if any(not path.name.startswith((MANIFEST_NAME, "files", ".")) for path in toy_dir.glob("*")):
        raise BadInput(f"{toy_dir} is in the way of the toy model: give --model, or use another --dir")


def is_whole(model_dir: Path) -> bool:
    try:
        model = Model.open(model_dir)
        for file_hash in model.manifest.files():
            model.read(file_hash)
    except BadInput:
        return False
    return True
