"""A leader's side of the fleets' cards: it keeps its own, and notices which others stand still."""

import math
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from shoal.cluster.fleets import CARDS_PREFIX, Card, Figures, Fleet, decode_card, in_order
from shoal.store.base import Record, Store

READ_EVERY_S = 1.0
RENEW_EVERY_S = 2.0  # Only beside other fleets.
AWAY_S = 15.0  # Longer than a fleet takes to replace its leader while the store replaces its primary.
STALLED_S = 15.0  # A device that restarts is back sooner, and a job that moves needs its prefill again.


class Cards:
    """Time passes only in the leader's rounds, so an outage of the store counts against no fleet."""

    def __init__(self, store: Store, name: str, inherited: tuple[Fleet, ...]) -> None:
        self._store, self._name = store, name
        self._records: dict[str, Record] = {}
        self._silent_s = {fleet.name: AWAY_S for fleet in inherited if fleet.is_away}
        self._unread_s, self._unwritten_s = math.inf, 0.0
        was_stalled = any(fleet.name == name and fleet.is_stalled for fleet in inherited)
        self._uncovered_s = STALLED_S * was_stalled

    @property
    def all(self) -> list[Card]:
        cards = {name: decode_card(record.value) for name, record in self._records.items()}
        return [
            Card(replace(fleet, is_away=self._is_away(fleet.name)), cards[fleet.name].figures)
            for fleet in in_order(card.fleet for card in cards.values())
        ]

    async def read(self, elapsed_s: float) -> None:
        self._unread_s += elapsed_s
        self._unwritten_s += elapsed_s
        self._silent_s = {name: silent_s + elapsed_s for name, silent_s in self._silent_s.items()}
        if self._unread_s >= READ_EVERY_S:
            found = await self._store.scan(CARDS_PREFIX)
            records = {key.removeprefix(CARDS_PREFIX): record for key, record in found}
            self._silent_s = {
                name: self._silent_s.get(name, 0.0) if self._records.get(name, record) == record else 0.0
                for name, record in records.items()
            }
            self._records, self._unread_s = records, 0.0

    def is_stalled(self, uncovered: Callable[[], list[str] | None], elapsed_s: float) -> bool:
        """Of this fleet, if it has others to tell. A leader that can't say what is `uncovered` gives None."""
        if (slices := uncovered() if len(self._records) > 1 else []) is not None:
            self._uncovered_s = self._uncovered_s + elapsed_s if slices else 0.0
        return self._uncovered_s >= STALLED_S

    async def write(self, fleet: Fleet, figures: Callable[[], Figures]) -> bool:
        """False if the store may say otherwise. Nothing that rests on this card may be written then."""
        key, last = CARDS_PREFIX + self._name, self._records.get(self._name)
        stored = decode_card(last.value).fleet if last else None
        if stored and stored.epoch > fleet.epoch:
            return False
        if stored == fleet and (len(self._records) == 1 or self._unwritten_s < RENEW_EVERY_S):
            return True
        value = msgspec.msgpack.encode(Card(fleet, figures()))
        unread_s, self._unread_s = self._unread_s, math.inf  # Unless the write is known to have happened.
        if last is None:
            record = await self._store.put_if_absent(key, value)
        elif await self._store.cas(key, last.edition, value):
            record = Record(value, last.edition + 1)
        else:
            return False
        self._records[self._name], self._unread_s, self._unwritten_s = record, unread_s, 0.0
        return record.value == value

    def _is_away(self, name: str) -> bool:
        return name != self._name and self._silent_s.get(name, 0.0) >= AWAY_S
