"""What a device says that it has, kept small: any stranger may list thousands of slices."""

from array import array
from collections.abc import Iterable, Mapping

from shoal.wire.messages import Holdings

Marks = Mapping[int, str]


def marks_of(hashes: Iterable[str]) -> Marks:
    """Eight bytes stand for a hash. Should two be alike, the probe shows it like any other false word."""
    return {hash(slice_hash): slice_hash for slice_hash in hashes}


class Shelf:
    def __init__(self, holdings: Holdings) -> None:
        self.marks = array("q", marks_of(holdings.cached))
        self.loading, self.loaded_bytes = holdings.loading, holdings.loaded_bytes

    def cached_among(self, *known: Marks) -> list[str]:
        return list(dict.fromkeys(each[mark] for each in known for mark in self.marks if mark in each))
