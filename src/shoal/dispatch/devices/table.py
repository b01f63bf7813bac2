"""The devices' paces, as one array that the planning kernels scan."""

import struct
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray


class Column(IntEnum):
    """`native/plan.c` has the same fields, in this order."""

    TRIP_S = 0
    SUM_S = 1
    PROOF_S = 2
    EXPERT_S = 3
    CPU_AT = 4
    UPLINK_AT = 5
    SHORT_UNTIL = 6
    HANDICAP_S = 7  # 0 if it counts, finite if it is a last resort, and infinite if it takes no calls.
    ROOM_S = 8  # In the call being planned: 0 until it has a row, and below 0 if it takes no more.


ENTRY = struct.Struct(f"{len(Column)}d")


class PaceTable:
    def __init__(self) -> None:
        self.data = bytearray()
        self._vacant: list[int] = []

    def take_seat(self) -> int:
        if self._vacant:
            return self._vacant.pop()
        self.data += bytes(ENTRY.size)
        return len(self.data) // ENTRY.size - 1

    def vacate(self, seat: int) -> None:
        self._vacant.append(seat)

    def read(self, seats: NDArray[np.int32]) -> NDArray[np.float64]:
        """A copy, with a row for each column."""
        return np.frombuffer(self.data).reshape(-1, len(Column))[seats].T
