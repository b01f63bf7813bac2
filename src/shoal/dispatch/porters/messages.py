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


Laden = Heard | Output
ToPorter = Say | Output | Closed | Ping | Taken
FromPorter = Heard | Closed | Pong | Taken
