"""The cap on a month's traffic that a volunteer chooses at a worker's first start."""

from pathlib import Path

import click

from shoal.cli.sizes import ByteSize
from shoal.errors import BadInput
from shoal.system.durable import write_whole
from shoal.system.texts import read_text

FILE_NAME = "monthly-traffic.txt"
SUGGESTED, NO_CAP = "50GB", "none"  # A browser's tab begins with the same.
CAP = ByteSize(least_bytes=10_000)


def ask_for_cap(folder: Path) -> None:
    def checked(text: str) -> str:
        cap_bytes(text)
        return text

    if not (path := folder / FILE_NAME).exists():
        click.echo("A fast device can send hundreds of GB a day. It rests once it reaches its cap.", err=True)
        question = f"Most traffic a month, or `{NO_CAP}`"
        keep_cap(folder, click.prompt(question, SUGGESTED, value_proc=checked, err=True))
        click.echo(f"To change that, edit {path}, or give --monthly-traffic.", err=True)


def keep_cap(folder: Path, text: str) -> None:
    write_whole(folder / FILE_NAME, f"{text}\n".encode())


def kept_cap_bytes(folder: Path) -> int | None:
    path = folder / FILE_NAME
    try:
        return cap_bytes(read_text(path)) if path.exists() else None
    except (click.BadParameter, UnicodeError) as error:
        raise BadInput(f"{path} must hold a size or `{NO_CAP}`: {error}") from None


def cap_bytes(text: str) -> int | None:
    return None if text.strip().lower() == NO_CAP else CAP.convert(text.strip(), None, None)
