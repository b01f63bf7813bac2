"""Whether a command may ask a question."""

import contextlib
import os
import sys


def is_typed() -> bool:
    """A script or a background job may have a terminal too, but then does not lead its foreground."""
    if sys.stdin and sys.stdin.isatty() and sys.stderr.isatty():
        with contextlib.suppress(OSError):
            return sys.platform == "win32" or os.tcgetpgrp(sys.stdin.fileno()) == os.getpid()
    return False
