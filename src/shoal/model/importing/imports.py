"""A folder of imports, which a command reuses for as long as their checkpoints stay the same."""

import datetime
import shutil
from collections.abc import Callable
from pathlib import Path

from shoal.model.format import MANIFEST_NAME, Model
from shoal.model.importing.importer import import_model
from shoal.model.importing.source import folder_stamp

_STAMP_NAME = "source.stamp"


def find_or_import(source: str, imports: Path, say: Callable[[str], None]) -> Path:
    """The model folder for `source`, which is one itself, a checkpoint's folder, or a Hugging Face name.

    A name stays at the revision that it had when it was first imported.
    """
    if (Path(source) / MANIFEST_NAME).exists():
        return Path(source).absolute()
    out = imports / (source.strip("/.").replace("/", "--") or Path(source).resolve().name)
    stamp = folder_stamp(Path(source)) if Path(source).is_dir() else ""
    date = None
    if (out / MANIFEST_NAME).exists():
        if stamp == ((out / _STAMP_NAME).read_text() if (out / _STAMP_NAME).exists() else ""):
            return out
        # With the same date, a checkpoint that was only copied or touched gives the same version.
        earlier = Model((out / MANIFEST_NAME).read_bytes(), out)
        date = datetime.date.fromisoformat(earlier.manifest.chat.date)
    say(f"Importing {source}")
    fresh = out.with_name(f".{out.name}.new")
    (fresh / MANIFEST_NAME).unlink(missing_ok=True)
    import_model(source, fresh, date=date)
    (fresh / _STAMP_NAME).write_text(stamp)
    (out / MANIFEST_NAME).unlink(missing_ok=True)
    shutil.rmtree(out, ignore_errors=True)
    return fresh.rename(out)
