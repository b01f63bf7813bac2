"""Text files as people save them. Notepad adds a byte order mark, and PowerShell's `>` writes UTF-16."""

import io
import json
from pathlib import Path
from typing import TextIO

NOT_TEXT = "is not text in UTF-8 or UTF-16"


def decoded(file: io.BufferedReader, errors: str = "strict") -> TextIO:
    return io.TextIOWrapper(file, json.detect_encoding(file.peek(4)), errors)


def read_text(path: Path) -> str:
    """Raises `OSError` or `UnicodeError`, and the caller names the file."""
    try:
        with decoded(path.open("rb")) as text:
            return text.read()
    except UnicodeError:
        raise UnicodeError(f"it {NOT_TEXT}") from None
