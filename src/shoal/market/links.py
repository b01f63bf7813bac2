"""What downloads have shown of the devices' links, so that an untried device's can be guessed."""

from typing import NamedTuple

from shoal.market.devices import Device

QUICK_S = 2.0  # No download is taken to be quicker than this.
# What a link is likely to have, and may have, over the pace to which the origin held it.
LIKELY_HEADROOM, POSSIBLE_HEADROOM = 2.0, 4.0
CRAWL_FACTOR = 3.0
SAME_PACE = 0.9
REMEMBERED, TELLING = 32, 3  # Devices of one kind.
MAX_KINDS = 4096

_Kind = tuple[int, str | None]  # A size class, and a network or any.


class _Link(NamedTuple):
    bytes_per_s: float
    exact: bool  # If not, the origin set the pace, and the link is at least this fast.

    def stretched(self, headroom: float) -> float:
        return self.bytes_per_s if self.exact else headroom * self.bytes_per_s


class Links:
    def __init__(self) -> None:
        self.best_bytes_per_s = 0.0
        self._modest = _Link(0.0, False)  # The guess for the smallest devices.
        self._seen: dict[_Kind, dict[str, _Link]] = {}
        self._guesses: dict[_Kind, _Link] = {}
        self._changed: set[_Kind] = set()

    def note(self, device: Device, bytes_per_s: float, exact: bool) -> None:
        known = self._of_kind(device)
        if exact:
            device.link_bytes_per_s = bytes_per_s
        elif device.link_bytes_per_s or (known.exact and known.bytes_per_s >= SAME_PACE * bytes_per_s):
            return
        for kind in ((device.size_class, None), (device.size_class, device.network.name)):
            if kind in self._seen or len(self._seen) < MAX_KINDS:
                seen = self._seen.setdefault(kind, {})
                if device.id not in seen and len(seen) == REMEMBERED:
                    del seen[next(iter(seen))]
                seen[device.id] = _Link(bytes_per_s, exact)
                self._changed.add(kind)

    def review(self) -> None:
        for kind in self._changed:
            if kind[1] is None or len(self._seen[kind]) >= TELLING:
                self._guesses[kind] = _guess(sorted(self._seen[kind].values()))
        self._changed.clear()
        likely = [link.stretched(LIKELY_HEADROOM) for link in self._guesses.values()]
        self.best_bytes_per_s = max(likely, default=0.0)
        if sizes := [size for size, network in self._guesses if network is None]:
            self._modest = self._guesses[min(sizes), None]

    def likely(self, device: Device) -> float:
        """Its own link, or that of its kind. 0 if no download has been measured."""
        return device.link_bytes_per_s or self._of_kind(device).stretched(LIKELY_HEADROOM)

    def possible(self, device: Device) -> float:
        return device.link_bytes_per_s or self._of_kind(device).stretched(POSSIBLE_HEADROOM)

    def crawls(self, device: Device) -> bool:
        """Whether it is several times slower than most of the smallest devices."""
        return 0 < device.link_bytes_per_s * CRAWL_FACTOR < self._modest.bytes_per_s

    def _of_kind(self, device: Device) -> _Link:
        guesses, size = self._guesses, device.size_class
        return (
            guesses.get((size, device.network.name))
            or guesses.get((size, None))
            or _Link(self._modest.bytes_per_s, False)
        )


def _guess(links: list[_Link]) -> _Link:
    """The upper quartile, since a guess that is too low crowds the origin. Links that were seen to be at
    least that fast say more than those that were held back."""
    least = links[len(links) * 3 // 4].bytes_per_s
    seen = [link for link in links if link.exact and link.bytes_per_s >= SAME_PACE * least]
    return seen[len(seen) // 2] if seen else _Link(least, False)
