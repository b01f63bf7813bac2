"""Between a cell's primary and its standby. The primary dials, and attaches as an engine does.

It sends these only to a standby whose `Health` offers to prove. Rows are numbered as they are sent.
"""

from shoal.wire.peers import Message
from shoal.wire.row_messages import Health


class Prove(Message, gc=False):
    """Replies' rows, whose every expert needs a proof."""

    first: int
    version: str
    cell: int
    rows: bytes
    sums_per_s: float  # What the primary's sums have lately taken of the holders' time, in pieces.


class Proved(Message, gc=False):
    rows: list[int]
    terms: bytes  # 64 bits for each pick of each row: what its proof adds to a right sum's fingerprint.


class Unproved(Message):
    """The standby lacks a holder or the version, and has forgotten some rows. The primary takes all back."""


class Booked(Message, gc=False):
    """How long these devices' uplinks are taken. The primary names those that serve replies."""

    busy_s: dict[str, float]


ToProver = Prove | Booked
FromProver = Proved | Unproved | Booked | Health
