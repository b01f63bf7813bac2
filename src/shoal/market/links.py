"""What downloads have shown of the devices' links, so that an untried device's can be guessed."""

from collections import defaultdict
from typing import NamedTuple

from shoal.market.devices import Device

QUICK_S = 2.0  # No download is taken to be quicker than this.
REMEMBERED = 64  # Devices of each size.


class Link(NamedTuple):
    bytes_per_s: float
    exact: bool  # If not, the origin set the pace, and the link is at least this fast.


class Links:
    def __init__(self) -> None:
        self._seen: dict[int, dict[str, Link]] = defaultdict(dict)
        self._good: dict[int, Link] = {}

    def note(self, device: Device, link: Link) -> None:
        if link.exact:
            device.link_bytes_per_s = link.bytes_per_s
        elif device.link_bytes_per_s:
            return
        seen = self._seen[device.size_class]
        seen[device.id] = link
        if len(seen) > REMEMBERED:
            del seen[next(iter(seen))]

    def review(self) -> None:
        """Slow links stay in view for longer than fast ones, so the upper quartile is the better guess."""
        self._good = {size: sorted(seen.values())[len(seen) * 3 // 4] for size, seen in self._seen.items()}

    def guess(self, device: Device) -> Link:
        return Link(device.link_bytes_per_s, True) if device.link_bytes_per_s else self.good(device)

    def good(self, device: Device) -> Link:
        """For a device of its size."""
        if link := self._good.get(device.size_class):
            return link
        return Link(min((link.bytes_per_s for link in self._good.values()), default=0.0), False)

    @property
    def best_bytes_per_s(self) -> float:
        return max((link.bytes_per_s for link in self._good.values()), default=0.0)
