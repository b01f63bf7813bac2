"""Between a dispatcher and one of its porters. The porter numbers its links."""

from typing import Any

from shoal.dispatch.carriers.messages import Ping, Pong, Taken
from shoal.wire.listing_messages import ListDevices
from shoal.wire.market_messages import FromMarket
from shoal.wire.peers import Instead, Message
from shoal.wire.row_messages import ToDispatcher

FromPeer = ToDispatcher | FromMarket | ListDevices


class Heard(Message, gc=False):
    link: int
    message: FromPeer
    size_bytes: int = 0  # Of its rows, if they are in the ring.
    position: int = 0


class Closed(Message, gc=False):
    """Of a link. The dispatcher orders it, or the porter tells of it."""

    link: int


class Say(Message, gc=False):
    link: int
    message: Any

    def if_unsendable(self) -> Instead:
        return Instead(sent=[Closed(self.link)])


class Output(Message, gc=False):
    """An `Unadded` whose sums lie back to back in the ring."""

    link: int
    bundle: int
    checked: bool
    hidden: int
    counts: list[int]  # Each row's sums,
    sizes: list[int]  # and each sum's bytes.
    position: int = 0


class Loan(Message, gc=False):
    """An `Unadded` whose sums are still in carriers' rings."""

    link: int
    bundle: int
    checked: bool
    hidden: int
    counts: list[int]
    places: list[tuple[int, int, int]]  # Each sum's ring, position and bytes.


class Returned(Message, gc=False):
    loans: int  # So many have been read, since the start.


class MapRing(Message):
    """A carrier's. Its file has been sent through the hatch."""

    ring: int


class UnmapRing(Message):
    ring: int


Laden = Heard | Output
ToPorter = Say | Output | Loan | MapRing | UnmapRing | Closed | Ping | Taken
FromPorter = Heard | Closed | Returned | Pong | Taken
