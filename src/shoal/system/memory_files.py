"""Files that processes map together, and that end with the last of them."""

import os
import sys
import tempfile

from shoal.system import libc

MFD_CLOEXEC = 1


def memory_file(name: str) -> int:
    """On a disk that hangs or is full, a write to the mapping would block. macOS has no other way."""
    if sys.platform == "linux":
        return libc.call("memfd_create", name.encode(), MFD_CLOEXEC)
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())
