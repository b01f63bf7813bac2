"""Which network announces an address. A table of the whole internet has over a million prefixes."""

import codecs
import socket
from array import array
from collections import defaultdict
from ipaddress import IPv4Address, IPv6Address
from pathlib import Path

import numpy as np

from shoal.errors import BadInput


class _Prefixes:
    """Those of one IP version and one length, in arrays: objects would take twenty times the memory."""

    def __init__(self) -> None:
        self.packed, self.networks, self.lines = bytearray(), array("I"), array("I")

    def sort(self, width: int, length: int) -> int | None:
        """Returns the line of a prefix that has bits set beyond its length, if there is one."""
        octets = np.frombuffer(self.packed, np.uint8).reshape(-1, width)
        beyond = np.packbits(np.arange(8 * width) >= length)
        if (wrong := (octets & beyond).any(axis=1)).any():
            return self.lines[int(wrong.argmax())]
        starts = np.frombuffer(self.packed, f"S{width}")
        order = starts.argsort(kind="stable")
        self._starts, self._networks = starts[order], np.asarray(self.networks)[order]
        del self.packed, self.networks, self.lines
        return None

    def find(self, start: bytes) -> int | None:
        """Of equal prefixes, the last in the file counts."""
        first, end = (int(self._starts.searchsorted(start, side)) for side in ("left", "right"))
        return int(self._networks[end - 1]) if end > first else None


class PrefixTable:
    def __init__(self, path: Path) -> None:
        self._path = path
        # By the address's width in bytes, and the prefix's length.
        self._prefixes: dict[tuple[int, int], _Prefixes] = defaultdict(_Prefixes)
        self._names = self._read()
        self._prefixes = dict(sorted(self._prefixes.items(), reverse=True))
        for (width, length), prefixes in self._prefixes.items():
            if line := prefixes.sort(width, length):
                raise self._refusal(line, "it has host bits set")

    def network(self, address: IPv4Address | IPv6Address) -> str | None:
        """Of the longest prefix that holds the address."""
        for (width, length), prefixes in self._prefixes.items():
            if 8 * width == address.max_prefixlen:
                host_bits = address.max_prefixlen - length
                found = prefixes.find((int(address) >> host_bits << host_bits).to_bytes(width))
                if found is not None:
                    name = self._names[found]
                    return f"AS{name}" if name.isdigit() else name
        return None

    def _read(self) -> list[str]:
        with self._path.open("rb") as file:
            is_wide = file.read(2) in (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)
        indices: dict[str, int] = {}
        with self._path.open(encoding="utf-16" if is_wide else "utf-8-sig", errors="replace") as lines:
            for number, line in enumerate(lines, 1):
                if not (fields := line.partition("#")[0].split()):
                    continue
                try:
                    prefix, name = fields
                    start, _, digits = prefix.partition("/")
                    packed = socket.inet_pton(socket.AF_INET6 if ":" in start else socket.AF_INET, start)
                    length = int(digits) if digits else 8 * len(packed)
                except (ValueError, OSError) as error:
                    raise self._refusal(number, str(error)) from None
                if not 0 <= length <= 8 * len(packed):
                    raise self._refusal(number, f"no prefix has the length {length}")
                prefixes = self._prefixes[len(packed), length]
                prefixes.packed += packed
                prefixes.networks.append(indices.setdefault(name, len(indices)))
                prefixes.lines.append(number)
        return list(indices)

    def _refusal(self, line: int, cause: str) -> BadInput:
        return BadInput(f"{self._path}, line {line}: expected 'PREFIX ASN': {cause}")
