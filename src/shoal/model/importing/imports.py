"""A folder of imports, which a command reuses for as long as their checkpoints stay the same."""

import datetime
import itertools
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

from shoal.errors import BadInput
from shoal.model.format import MANIFEST_NAME, Model, is_writers_file
from shoal.model.importing.config import read_config
from shoal.model.importing.importer import import_model, rope_error
from shoal.model.importing.source import cached_revisions, folder_stamp, read_json
from shoal.model.picks import PICKS_NAME

_STAMP_NAME = "source.stamp"
_ROUNDING = 1e-5


def find_or_import(source: str, imports: Path, say: Callable[[str], None]) -> Path:
    """The model folder for `source`, which is one itself, a checkpoint's folder, or a Hugging Face name.

    A name stays at the revision that it had when it was first imported, unless that import was wrong.
    """
    if (Path(source) / MANIFEST_NAME).exists():
        return Path(source).absolute()
    name = source.strip("/.").replace("/", "--") or Path(source).resolve().name
    stamp = folder_stamp(Path(source)) if Path(source).is_dir() else ""
    places = (imports / (f"{name}.import-{number}" if number else name) for number in itertools.count())
    for out in places:
        if _is_current(out, stamp) and not (
            _has_wrong_theta(out, Path(source)) if stamp else _contradicts_cache(out, source)
        ):
            return out
        if _may_replace(out):
            break
    date = None
    if (out / MANIFEST_NAME).exists():
        # With the same date, a checkpoint that was only copied or touched gives the same version.
        earlier = Model((out / MANIFEST_NAME).read_bytes(), out)
        date = datetime.date.fromisoformat(earlier.manifest.chat.date)
    say(f"Importing {source}")
    fresh = out.with_name(f".{out.name}.new")
    (fresh / MANIFEST_NAME).unlink(missing_ok=True)
    import_model(source, fresh, date=date)
    (fresh / _STAMP_NAME).write_text(stamp)
    if out.exists() and _may_replace(out):
        (out / MANIFEST_NAME).unlink(missing_ok=True)
        shutil.rmtree(out)
    return fresh.rename(out)


def _is_current(place: Path, stamp: str) -> bool:
    found = (place / _STAMP_NAME).read_text() if (place / _STAMP_NAME).exists() else ""
    return (place / MANIFEST_NAME).exists() and stamp == found


def _has_wrong_theta(place: Path, source: Path) -> bool:
    """Releases up to 0.3.0 passed over `rope_parameters` if there was a `rope_scaling`."""
    settings = read_json(source / "config.json", dict[str, Any])
    if not (settings.get("rope_parameters") and settings.get("rope_scaling")):
        return False
    ends = Model((place / MANIFEST_NAME).read_bytes(), place).manifest.ends
    return rope_error(place / "files" / ends.hash, read_config(settings)) > _ROUNDING


def _contradicts_cache(place: Path, name: str) -> bool:
    """An import doesn't say which revision it is of, so each one in the hub's cache must show it wrong."""
    try:
        return all(_has_wrong_theta(place, each) for each in cached_revisions(name))
    except (BadInput, ValueError):  # Unreadable, of another shape, or out of reach.
        return False


def _may_replace(place: Path) -> bool:
    """Whether it is free, or holds an import that was made here and nothing else."""
    if place.is_symlink() or not place.exists():
        return not place.is_symlink()
    own = {place / name for name in (MANIFEST_NAME, PICKS_NAME, _STAMP_NAME, "files")}
    is_only_a_model = set(place.glob("*")) <= own and all(map(is_writers_file, place.glob("files/*")))
    return (place / _STAMP_NAME).exists() and is_only_a_model
