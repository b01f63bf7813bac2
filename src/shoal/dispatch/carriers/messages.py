"""Between a dispatcher and one of its carriers. The carrier numbers its sockets."""

from shoal.dispatch.devices.codec import Answer as Answer
from shoal.wire.cluster_map import ClusterMap
from shoal.wire.peers import Message


class Secrets(Message):
    """The first message."""

    check: bytes
    tickets: bytes


class Map(Message):
    cluster: ClusterMap


class Ping(Message):
    number: int


class Keys(Message):
    """A slice's, as stored. They come from the dispatcher, so that both always judge by the same."""

    pool: int
    slice: int
    stored: bytes


class Retire(Message):
    pool: int


class Hold(Message, gc=False):
    """What the socket's next calls for this pool are made under."""

    socket: int
    pool: int
    device: str
    lease_ids: bytes
    slices: list[int]
    hashes: bytes
    region: int  # Of the shared rows.
    row_bytes: int
    input_bytes: int
    floor: int


class Ask(Message, gc=False):
    socket: int
    pool: int
    call: int
    flags: int
    wants: int
    items: bytes
    run: bytes
    first: int
    pieces: int
    is_probe: bool
    link: int
    sent_at: float


class Forget(Message, gc=False):
    socket: int
    call: int


class Send(Message, gc=False):
    socket: int
    frame: bytes


class Close(Message, gc=False):
    socket: int
    at_once: bool


class Taken(Message, gc=False):
    """A ring is free up to here."""

    position: int


class Pong(Message):
    """All before its ping has been obeyed."""

    number: int
    cpu_s: float


class Opened(Message, gc=False):
    socket: int
    peer: str
    forwarded: str


class Frame(Message, gc=False):
    """Any but the result of a call that is owed."""

    socket: int
    frame: bytes


class Chatter(Message, gc=False):
    """A WebSocket ping, pong or small fragment, to be paid for."""

    socket: int


class Held(Message, gc=False):
    socket: int
    size_bytes: int


class Closed(Message, gc=False):
    socket: int


ToCarrier = Secrets | Map | Ping | Keys | Retire | Hold | Ask | Forget | Send | Close | Taken
SocketNews = Opened | Frame | Answer | Chatter | Held | Closed
FromCarrier = Pong | SocketNews
