"""What a dispatcher knows about one connected device. What calls need of that is in its seat."""

import random
from math import inf

from shoal.dispatch.devices.health import COUNTING, NEXT, TAKING_CALLS, Conduct, Event, State, Timeouts
from shoal.dispatch.devices.leases import LeaseSet
from shoal.dispatch.devices.need import Need
from shoal.dispatch.devices.pace import Pace
from shoal.dispatch.devices.slice_cache import ShortHashes, SliceCache, short_hashes_of
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Seats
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
        seats: Seats,
        timeouts: Timeouts,
        rules: Rules,
        now: float,
    ) -> None:
        self.id, self.key = device_id(hello.key, hello.attestation), hello.key
        self.budget_bytes, self.name, self.owner = hello.budget_bytes, hello.name or "", hello.owner or ""
        self.connection, self.domain, self.leases = connection, domain, leases
        self.release, self.arithmetic = hello.release, hello.arithmetic
        self.slice_cache = SliceCache(hello.holdings)
        self.address = ""  # As we observe it. It is only for the operator.
        self.connected = True
        self.leaving = self.rests = False
        self.is_moving = False  # It gets no more work, and will be made to dial again.
        self.need = Need(now)  # As its last renewal said.
        self.joined_at, self.right_pieces = now, 0
        self.has_missed_a_call = self.has_dropped_a_call = False

        self.grant: Grant | None = None
        self.grant_order: tuple[int, int] | None = None  # None until a market has confirmed the grant.
        self.assignment: messages.Assignment | None = None
        self.proven: set[int] = set()  # Leases under which it has answered a checked call.
        self.outdated = False  # The map has changed since its leases were last looked at.
        self.was_barred = False  # When they were.
        self.reported = True, False, 0.0  # As the market knows it: answering, slow, and its unit.

        self.seat = seat = seats.claim()
        seats.clear(seat)
        seats.device[seat], seats.heard_at[seat], seats.called_at[seat] = self, now, now
        # From a random start, so that a result sent to the wrong dispatcher matches no call there.
        seats.booked[seat] = seats.answered[seat] = random.getrandbits(32)
        seats.row_by_row[seat] = hello.row_by_row
        self.pace, self.conduct = Pace(seats, seat, rules), Conduct(rules)
        self.state, self.state_since = State.SERVING, now
        self.ping: tuple[int, float] | None = None  # The nonce that it owes, and since when.
        self.path_ping: tuple[int, float] | None = None  # A ping that judges the path, and not the device.
        self._seats, self._timeouts, self._rules = seats, timeouts, rules

        self.forgotten: set[int] = set()  # Calls that were given up on.
        self.fates: dict[str, list[int]] = {}  # Durable, and not yet told.

    @property
    def granted(self) -> ShortHashes:
        return short_hashes_of(slice_hash for _, slice_hash in self.grant.slots) if self.grant else {}

    def say(self, message: messages.Control) -> None:
        if self.connected:
            self.connection.send(messages.encode(message))

    def send_ping(self, now: float) -> None:
        if self.ping is None:
            self.ping = random.getrandbits(48), now
            self.say(messages.Ping(self.ping[0]))

    def sound(self, now: float) -> None:
        self.path_ping = random.getrandbits(48), now
        self.say(messages.Ping(self.path_ping[0]))

    def on_heard(self, now: float) -> None:
        self._seats.heard_at[self.seat] = now

    def needs_a_visit(self) -> None:
        self._seats.restless[self.seat] = True

    def on(self, event: Event, now: float) -> None:
        """The only place where its state changes."""
        if state := NEXT[self.state].get(event):
            self.state, self.state_since = state, now
            handicap_s = 0.0 if state is State.SERVING else self._rules.most_timeout_s
            self._seats.handicap_s[self.seat] = handicap_s if state in TAKING_CALLS else inf
            self._seats.counts[self.seat] = state in COUNTING
            if state is State.ABSENT:
                self._seats.worked_at[self.seat] = -inf
            self.needs_a_visit()
        if event is Event.SILENT:  # A pong will show if it was only one call.
            self.send_ping(now)
        elif event is Event.BACK:
            self.grade(now)

    def grade(self, now: float) -> None:
        is_slow = self.pace.measured and self.pace.row_s > self._timeouts.seconds
        self.on(
            Event.FIT if self.conduct.is_fit(self.state in COUNTING) and not is_slow else Event.UNFIT, now
        )

    def take_fates(self) -> messages.Fates | None:
        fates, self.fates = self.fates, {}
        return messages.Fates(**fates) if fates else None
