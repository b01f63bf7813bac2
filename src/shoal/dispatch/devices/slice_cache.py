"""What a device says that it has, kept small: any stranger may list thousands of slices."""

from array import array
from collections.abc import Iterable, Mapping

from shoal.wire.messages import Holdings

ShortHashes = Mapping[int, str]


def short_hashes_of(hashes: Iterable[str]) -> ShortHashes:
    """Eight bytes stand for a hash. Should two be alike, the probe shows it like any other false word."""
    return {hash(slice_hash): slice_hash for slice_hash in hashes}


class SliceCache:
    def __init__(self, holdings: Holdings) -> None:
        self.short_hashes = array("q", short_hashes_of(holdings.cached))
        self.loading, self.loaded_bytes = holdings.loading, holdings.loaded_bytes

    def cached_among(self, *known: ShortHashes) -> list[str]:
        return list(
            dict.fromkeys(
                each[short_hash] for each in known for short_hash in self.short_hashes if short_hash in each
            )
        )
