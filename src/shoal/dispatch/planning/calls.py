"""Sends calls, and knows which are owed and which are overdue."""

from collections import defaultdict
from collections.abc import Callable
from enum import Enum, auto
from math import inf

import msgspec

from shoal.dispatch import _kernels
from shoal.dispatch.lag import Lag
from shoal.dispatch.planning.pool import Holder
from shoal.dispatch.tables import Fate, Tables
from shoal.model.experts.work import PROOFS
from shoal.wire import frames

CALL_IDS = 1 << 32


class Purpose(Enum):
    """A device can tell only hedges from the rest."""

    REPLY = auto()
    BATCH = auto()
    CANARY = auto()  # A copy of real work, to see how its holder does. Its sums are never used.
    PROBE = auto()  # Made-up rows, which prove new leases.


# An enum's members are slow to look up.
REPLY, BATCH, CANARY, PROBE = Purpose


class Call(msgspec.Struct, gc=False):
    """What checks its result. Its numbers are in its slot of the table."""

    slot: int
    id: int
    holder: Holder
    wants: int
    items: bytes
    work: bytes
    purpose: Purpose
    is_hedge: bool = False
    binding: bytes = b""  # Its nonce and its ticket, if its proofs may be compact.
    overdue: bool = False
    passed_on: bool = False  # It is no longer responsible for its picks.


class Caller:
    def __init__(
        self, tables: Tables, number_pieces: Callable[[str, int], tuple[bytes, int]], lag: Lag
    ) -> None:
        self.lag = lag
        # By seat and id. A seat is not given to another device while a call names it.
        self.owed: defaultdict[int, dict[int, Call]] = defaultdict(dict)
        self.alarm_at = inf  # No call is overdue before then.
        self.on_asked: Callable[[str, bytes, int, int], None] = lambda *_: None
        self.link_of: Callable[[str, bytes, int, int], int] = lambda *_: 0
        self._tables, self._number_pieces = tables, number_pieces

    def send(
        self,
        holder: Holder,
        wants: int,
        items: bytes,
        purpose: Purpose,
        now: float,
        hedged: Call | None = None,
    ) -> None:
        """`hedged` is the call that this one stands in for."""
        tables, device, is_probe = self._tables, holder.device, purpose is PROBE
        slot, sent_at = tables.calls.claim(), self.lag.clock() or now
        work, pieces, call_id, overdue_at, row_by_row = _kernels.write_call(
            tables.bound, holder.pool.bound, slot, holder.seat, wants, items, purpose is REPLY, sent_at
        )
        # A probe uses up no numbers, since a link vouches for all those before it.
        run, first = self._number_pieces(device.id, asked := 0 if is_probe else pieces)
        link = self.link_of(device.id, run, first, asked)
        if not is_probe:
            self.on_asked(device.id, run, first, pieces)
        flags = frames.ROW_BY_ROW if row_by_row else 0
        call = self.owed[holder.seat][call_id] = Call(slot, call_id, holder, wants, items, work, purpose)
        _kernels.note_sent(tables.bound, slot, call, run, first, now)
        if wants == PROOFS and pieces >= holder.pool.compact_from and not device.pace.is_next_door:
            flags = frames.COMPACT
        if hedged is not None:
            call.is_hedge, flags = True, flags | frames.HEDGE
            if hedged.is_hedge:
                least_s = self.lag.next_wait_s(now - tables.calls.sent_at.item(hedged.slot))
                overdue_at = tables.calls.overdue_at[slot] = max(overdue_at, now + least_s)
        if is_probe:
            tables.calls.overdue_at[slot], tables.calls.is_probe[slot] = inf, True
        elif overdue_at < self.alarm_at:
            self.alarm_at = overdue_at
        if holder.carried:
            holder.carried.ask(
                holder, call_id, flags, wants, items, run, first, pieces, is_probe, link, sent_at
            )
        else:
            frame, call.binding = holder.codec.pack(call_id, flags, run, first, pieces, is_probe, link, work)
            device.connection.send(frame)

    def take_overdue(self, by: float) -> list[Call]:
        overdue, self.alarm_at = _kernels.take_overdue(self._tables.bound, by)
        return overdue

    def withdraw(self, call: Call) -> None:
        """No result is awaited any more."""
        calls = self._tables.calls
        del self.owed[call.holder.seat][call.id]
        if carried := call.holder.carried:
            carried.forget(call.id, call.items)
        calls.owed[call.slot], calls.fate[call.slot], calls.overdue_at[call.slot] = None, Fate.SETTLED, inf
