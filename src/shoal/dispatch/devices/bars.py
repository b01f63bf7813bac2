"""Devices that failed a check. Each offence bars a device for longer."""

from collections import OrderedDict
from collections.abc import KeysView

from shoal.dispatch import limits

FIRST_BAR_S = 60.0
GROWTH = 4.0
LONGEST_BAR_S = 86_400.0


class Bars:
    def __init__(self) -> None:
        self._bars: OrderedDict[str, tuple[float, float]] = OrderedDict()  # The longest yet, and the end.

    @property
    def devices(self) -> KeysView[str]:
        """Also those whose bars have ended."""
        return self._bars.keys()

    def left_s(self, device: str, now: float) -> float:
        return max(0.0, self._bars[device][1] - now) if device in self._bars else 0.0

    def offend(self, device: str, now: float) -> None:
        """Wrong results that were already on their way count as one offence."""
        if not self.left_s(device, now):
            self.bar(device, min(max(FIRST_BAR_S, self.longest_s(device) * GROWTH), LONGEST_BAR_S), now)

    def bar(self, device: str, for_s: float, now: float, longest_s: float = 0.0) -> None:
        left_s = self.left_s(device, now)
        if for_s > left_s + 1 or longest_s > self.longest_s(device):
            self._bars[device] = max(for_s, longest_s, self.longest_s(device)), now + max(for_s, left_s)
            self._bars.move_to_end(device)
            if len(self._bars) > limits.REMEMBERED_DEVICES:
                self._bars.popitem(last=False)

    def longest_s(self, device: str) -> float:
        return self._bars[device][0] if device in self._bars else 0.0
