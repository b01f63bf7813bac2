"""What a dispatcher knows about one connected device."""

import random
from math import inf

from shoal.dispatch.devices.leases import LeaseSet
from shoal.dispatch.devices.pace import Pace
from shoal.dispatch.devices.standing import Standing
from shoal.dispatch.rules import Rules
from shoal.wire import messages
from shoal.wire.connection import Connection
from shoal.wire.credentials import device_id
from shoal.wire.market_messages import Grant


class ConnectedDevice:
    def __init__(
        self,
        hello: messages.Hello,
        connection: Connection,
        domain: str,
        leases: LeaseSet,
        pace: Pace,
        rules: Rules,
        now: float,
    ) -> None:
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
        self.outdated = False  # The map has changed since its leases were last looked at.
        self.reported = True, False, 0.0  # As the market knows it: answering, slow, and its unit.

        self.pace, self.standing, self._rules = pace, Standing(rules), rules
        self.pongs = 0
        self.ping: tuple[int, float] | None = None  # The nonce that it owes, and since when.
        self.probes_left = rules.first_probes  # Until real calls teach its pace.
        self.called_at = now
        self.stopped_at: float | None = None  # Set while it gets no calls, for being silent.
        self.absent = False  # It has been silent for long.
        self.lags = False  # Its last pong came too late for any call to be of use.

        self.forgotten: set[int] = set()  # Calls that were given up on.
        # From a random start, so that a result sent to the wrong dispatcher matches no call there.
        self.last_call = random.getrandbits(32)
        self.fates: dict[str, list[int]] = {}  # Durable, and not yet told.

    @property
    def timed(self) -> bool:
        """Whether its round trip is known."""
        return self.pongs >= self._rules.first_pings

    @property
    def is_next_door(self) -> bool:
        """On this machine or its network, sending proofs costs far less than computing them again."""
        return self.pace.quickest_s < self._rules.next_door_s

    @property
    def takes_calls(self) -> bool:
        return self.stopped_at is None

    @property
    def counts(self) -> bool:
        return self.standing.counts and not self.absent

    def say(self, message: messages.Control) -> None:
        if self.connected:
            self.connection.send(messages.encode(message))

    def send_ping(self, now: float) -> None:
        if self.ping is None:
            self.ping = random.getrandbits(48), now
            self.say(messages.Ping(self.ping[0]))

    def stop(self, now: float) -> None:
        """A call is overdue and no later one is answered. A pong will show if it was only that call."""
        if self.stopped_at is None:
            self.stopped_at = now
            self.publish()
        self.send_ping(now)

    def resume(self) -> None:
        self.stopped_at, self.absent = None, False
        self.publish()

    def publish(self) -> None:
        """Shows the planner where it stands. One that does not count is a last resort."""
        if self.connected:
            handicap_s = 0.0 if self.standing.counts else self._rules.most_patience_s
            self.pace.handicap_s = handicap_s if self.takes_calls else inf
            self.pace.publish()

    def take_fates(self) -> messages.Fates | None:
        fates, self.fates = self.fates, {}
        return messages.Fates(**fates) if fates else None
