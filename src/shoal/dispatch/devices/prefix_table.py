"""Which network announces an address. A table of the whole internet has over a million prefixes."""

import contextlib
import hashlib
import os
import socket
import zipfile
from array import array
from collections import defaultdict
from collections.abc import Iterator
from ipaddress import IPv4Address, IPv6Address
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.system.texts import decoded

# `names`, and for each group of prefixes its sorted `starts GROUP` and their `networks GROUP`, which
# are indices of names. A group is an address's bits and a prefix's length, as in "32/24".
Compiled = dict[str, NDArray[Any]]


class PrefixTable:
    def __init__(self, path: Path, cache: Path | None = None) -> None:
        """Parsing takes seconds, so its result is kept in the file `cache` while the table is the same."""
        self._arrays = _compile_once(path, cache) if cache else _compile(path)
        groups = (key.removeprefix("starts ") for key in self._arrays if key.startswith("starts "))
        self._groups = sorted((tuple(map(int, group.split("/"))) for group in groups), reverse=True)

    def network(self, address: IPv4Address | IPv6Address) -> str | None:
        """Of the longest prefix that holds the address. Of equal ones, the last in the file counts."""
        for bits, length in self._groups:
            if bits != address.max_prefixlen:
                continue
            start = (int(address) >> (bits - length) << (bits - length)).to_bytes(bits // 8)
            starts = self._arrays[f"starts {bits}/{length}"]
            end = starts.searchsorted(start, "right")
            if end > starts.searchsorted(start, "left"):
                name = str(self._arrays["names"][self._arrays[f"networks {bits}/{length}"][end - 1]])
                return f"AS{name}" if name.isdigit() else name
        return None


def _compile_once(path: Path, cache: Path) -> Compiled:
    with path.open("rb") as file:
        source = hashlib.file_digest(file, "sha256").hexdigest()
    # The archive's checksums show any damage.
    with (
        contextlib.suppress(OSError, EOFError, ValueError, KeyError, zipfile.BadZipFile),
        np.load(cache) as kept,
    ):
        if kept["source"] == source:
            return dict(kept)
    compiled = _compile(path) | {"source": np.array(source)}
    with contextlib.suppress(OSError):
        cache.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        draft = cache.with_suffix(f".{os.getpid()}.npz")
        np.savez(draft, allow_pickle=False, **compiled)
        draft.replace(cache)
    return compiled


def _compile(path: Path) -> Compiled:
    names: dict[str, int] = {}
    groups: dict[tuple[int, int], tuple[bytearray, array[int], array[int]]] = defaultdict(
        lambda: (bytearray(), array("I"), array("I"))
    )
    for line, start, length, name in _read(path):
        packed, networks, lines = groups[len(start), length]
        packed += start
        networks.append(names.setdefault(name, len(names)))
        lines.append(line)
    compiled: Compiled = {"names": np.array(list(names), str)}
    for (width, length), (packed, networks, lines) in groups.items():
        host_bits = np.packbits(np.arange(8 * width) >= length)
        if (wrong := (np.frombuffer(packed, np.uint8).reshape(-1, width) & host_bits).any(axis=1)).any():
            raise _refusal(path, lines[int(wrong.argmax())], "it has host bits set")
        starts = np.frombuffer(packed, f"S{width}")
        order = starts.argsort(kind="stable")
        compiled[f"starts {8 * width}/{length}"] = starts[order]
        compiled[f"networks {8 * width}/{length}"] = np.asarray(networks)[order]
    return compiled


def _read(path: Path) -> Iterator[tuple[int, bytes, int, str]]:
    """Each prefix's line, first address, length and network."""
    with decoded(path.open("rb"), "replace") as lines:
        for number, line in enumerate(lines, 1):
            if not (fields := line.partition("#")[0].split()):
                continue
            try:
                prefix, name = fields
                text, _, digits = prefix.partition("/")
                start = socket.inet_pton(socket.AF_INET6 if ":" in text else socket.AF_INET, text)
                length = int(digits) if digits else 8 * len(start)
            except (ValueError, OSError) as error:
                raise _refusal(path, number, str(error)) from None
            if not 0 <= length <= 8 * len(start):
                raise _refusal(path, number, f"no prefix has the length {length}")
            yield number, start, length, name


def _refusal(path: Path, line: int, cause: str) -> BadInput:
    return BadInput(f"{path}, line {line}: expected 'PREFIX ASN': {cause}")
