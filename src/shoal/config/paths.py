"""Paths as people write them, in a file or after `=`, where no shell expands them."""

from pathlib import Path

from shoal.errors import BadInput


def given_path(text: str, folder: Path = Path()) -> Path:
    """We do not expand `~` ourselves, since a service and its operator have different homes."""
    if not text.strip() or "\0" in text:
        raise BadInput(f"{text!r} is no path")
    if text[0] in "~$" and not (folder / (first := Path(text).parts[0])).exists():
        raise BadInput(f"{text} would be under a folder that is named {first}: write the full path")
    return folder / text
