"""Calls of the system's C library that `os` has in only some builds of Python, and not in conda-forge's."""

import ctypes
import os


def call(function: str, *arguments: int | bytes) -> int:
    result: int = getattr(ctypes.CDLL(None, use_errno=True), function)(*arguments)
    if result < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return result
