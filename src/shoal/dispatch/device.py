"""What a dispatcher knows about one connected device."""

import random
from typing import TYPE_CHECKING

from shoal.dispatch.leases import Leases
from shoal.dispatch.pace import Pace
from shoal.wire import messages
from shoal.wire.connection import Connection
from shoal.wire.credentials import device_id
from shoal.wire.market_messages import Grant

if TYPE_CHECKING:
    from shoal.dispatch.jobs import Call
    from shoal.dispatch.pool import Holding, Pool

# After this many overdue calls in a row, only a right answer brings a device back, not a pong.
MAX_STRIKES = 3


class Device:
    def __init__(
        self, hello: messages.Hello, connection: Connection, domain: str, leases: Leases, now: float
    ):
        self.id = device_id(hello.key, hello.deed)
        self.budget_bytes, self.name, self.owner = hello.budget_bytes, hello.name or "", hello.owner or ""
        self.connection, self.domain, self.leases = connection, domain, leases
        self.shelf = hello.holdings
        self.connected = True
        self.leaving = False
        self.heard_at = now

        self.grant: Grant | None = None
        self.grant_order: tuple[int, int] | None = None  # None until a market has confirmed the grant.
        self.assignment: messages.Assignment | None = None
        self.proven: set[int] = set()  # Leases under which it has answered a checked call.
        self.holdings: dict[Pool, Holding] = {}
        self.outdated = False  # The map has changed since its leases were last looked at.
        self.answering, self.reported_call_s = True, 0.0  # As the market knows it.

        self.pace = Pace(0.0, now)
        self.timed = False  # Its round trip is known.
        self.round_trips_s: list[float] = []
        self.ping: tuple[int, float] | None = None  # The nonce that it owes, and since when.
        self.probes = 0
        self.probe_pause_s = 0.0
        self.called_at = self.answered_at = 0.0
        self.benched_at: float | None = None  # Set while it gets no calls, for being silent.
        self.strikes = 0

        self.calls: dict[int, Call] = {}
        self.forgotten: set[int] = set()  # Calls that were given up on.
        # From a random start, so that a result sent to the wrong dispatcher matches no call there.
        self.last_call = random.getrandbits(32)
        self.fates: dict[str, list[int]] = {}  # Durable, and not yet told.

    def say(self, message: messages.Control) -> None:
        if self.connected:
            self.connection.send(messages.encode(message))

    def start_pace(self, now: float) -> None:
        self.pace, self.timed = Pace(min(self.round_trips_s), now), True

    def send_ping(self, now: float) -> None:
        if self.ping is None:
            self.ping = random.getrandbits(48), now
            self.say(messages.Ping(self.ping[0]))

    def strike(self, now: float) -> None:
        """A call is overdue and nothing has come since. A pong will show if it was only that call."""
        self.strikes += 1
        if self.benched_at is None:
            self.benched_at = now
        self.send_ping(now)

    def take_fates(self) -> messages.Fates | None:
        fates, self.fates = self.fates, {}
        return messages.Fates(**fates) if fates else None
