"""Two dispatchers that call the same devices tell each other of their queues."""

from collections.abc import Mapping

import numpy as np

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.tables import Flags, Seats
from shoal.wire.proof_messages import Booked


class Bookings:
    def __init__(self, seats: Seats, devices: Mapping[str, ConnectedDevice]) -> None:
        self._seats, self._devices = seats, devices

    def describe(self, chosen: Flags, now: float) -> Booked:
        seats = self._seats
        at = np.flatnonzero(chosen & seats.taken)
        pairs = zip(seats.device[at].tolist(), (seats.uplink_at[at] - now).tolist(), strict=True)
        return Booked({device.id: busy_s for device, busy_s in pairs})

    def take(self, booked: Booked, now: float) -> list[int]:
        """Returns their seats."""
        seats, named = self._seats, []
        for name, busy_s in booked.busy_s.items():
            if device := self._devices.get(name):
                seats.others_until[device.seat] = until = now + busy_s
                if until > seats.uplink_at.item(device.seat):
                    seats.uplink_at[device.seat] = until
                named.append(device.seat)
        return named
