"""A folder of imports, which a command reuses for as long as their checkpoints stay the same."""

import datetime
import itertools
import os
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

from shoal.errors import BadInput
from shoal.importing import importer
from shoal.importing.rechecking import was_read_right
from shoal.importing.source import folder_stamp
from shoal.model.format import MANIFEST_NAME, Model, is_writers_file
from shoal.model.picks import PICKS_NAME

_STAMP_NAME = "source.stamp"
_IMPORTER_NAME = "importer.stamp"  # The generation of the last importer that made it, or found it right.
_WEIGHTS_NAME = "weights.stamp"  # Those were found right too. 0.4.0 checked only the settings.
_UNCHECKED = (
    "an earlier release made {place}, and may have misread its checkpoint. {cause}. "
    "To use that import as it is, give its folder, as in `--model {place}`"
)


def find_or_import(source: str, imports: Path, say: Callable[[str], None]) -> Path:
    """The model folder for `source`, which is one itself, a checkpoint's folder, or a Hugging Face name.

    A name stays at the Hugging Face revision of its first import, unless that import was wrong.
    """
    if (Path(source) / MANIFEST_NAME).exists():
        return Path(source).absolute()
    name = source.strip("/.").replace("/", "--") or Path(source).resolve().name
    stamp = folder_stamp(Path(source)) if Path(source).is_dir() else ""

    def places() -> Iterator[Path]:
        return (imports / (f"{name}.import-{number}" if number else name) for number in itertools.count())

    current = [place for place in itertools.takewhile(os.path.lexists, places()) if _is_current(place, stamp)]
    for place in sorted(current, key=_is_stamped, reverse=True):
        if _is_stamped(place) or _recheck(place, source):
            return place
    out = next(filter(_may_replace, places()))
    date = None
    if (out / MANIFEST_NAME).exists():
        # With the same date, a checkpoint that was only copied or touched gives the same version.
        date = datetime.date.fromisoformat(_model_in(out).manifest.chat.date)
    say(f"Importing {source}")
    fresh = out.with_name(f".{out.name}.new")
    (fresh / MANIFEST_NAME).unlink(missing_ok=True)
    importer.import_model(source, fresh, date=date)
    (fresh / _STAMP_NAME).write_text(stamp)
    _stamp(fresh)
    if out.exists() and _may_replace(out):
        (out / MANIFEST_NAME).unlink(missing_ok=True)
        shutil.rmtree(out)
    return fresh.rename(out)


def reuse(place: Path, say: Callable[[str], None]) -> Path:
    """For the import that a command used last time, when it is given no source."""
    if not (place / MANIFEST_NAME).exists() or _is_stamped(place):
        return place
    name = _model_in(place).manifest.name
    if not (_is_current(place, "") and "/" in name):
        cause = "Give that checkpoint again with `--model`, so that it can be checked"
        raise BadInput(_UNCHECKED.format(place=place, cause=cause))
    return find_or_import(name, place.parent, say)


def _is_current(place: Path, stamp: str) -> bool:
    found = (place / _STAMP_NAME).read_text() if (place / _STAMP_NAME).exists() else ""
    return (place / MANIFEST_NAME).exists() and stamp == found


def _model_in(place: Path) -> Model:
    return Model((place / MANIFEST_NAME).read_bytes(), place / "files")


def _is_stamped(place: Path) -> bool:
    """Only 0.1.0 is known to have misread weights, and it left no stamp of the source."""
    path, is_later = (
        place / _IMPORTER_NAME,
        any((place / name).exists() for name in (_STAMP_NAME, _WEIGHTS_NAME)),
    )
    return is_later and path.exists() and path.read_bytes() == b"%d" % importer.IMPORTER_GENERATION


def _stamp(place: Path) -> None:
    (place / _IMPORTER_NAME).write_bytes(b"%d" % importer.IMPORTER_GENERATION)


def _recheck(place: Path, source: str) -> bool:
    try:
        is_right = was_read_right(_model_in(place), source)
    except BadInput as error:
        raise BadInput(_UNCHECKED.format(place=place, cause=f"That can't be checked: {error}")) from None
    if is_right:
        (place / _WEIGHTS_NAME).touch()
        _stamp(place)
    return is_right


def _may_replace(place: Path) -> bool:
    """Whether it is free, or holds an import that was made here and nothing else."""
    if place.is_symlink() or not place.exists():
        return not place.is_symlink()
    own = {
        place / name
        for name in (MANIFEST_NAME, PICKS_NAME, _STAMP_NAME, _IMPORTER_NAME, _WEIGHTS_NAME, "files")
    }
    is_only_a_model = set(place.glob("*")) <= own and all(map(is_writers_file, place.glob("files/*")))
    return (place / _STAMP_NAME).exists() and is_only_a_model
