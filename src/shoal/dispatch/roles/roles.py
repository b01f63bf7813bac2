"""A dispatcher's part in splits: as the primary of some cells, and as the standby of another."""

from collections.abc import Mapping
from math import inf
from typing import NamedTuple

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.outbox import Link
from shoal.dispatch.planning.planner import Planner
from shoal.dispatch.roles.bookings import Bookings
from shoal.dispatch.roles.prover import Prover
from shoal.dispatch.roles.split import Split
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Tables
from shoal.process.starvation import GRADES
from shoal.wire.proof_messages import Booked, FromProver, Prove, ToProver
from shoal.wire.row_messages import Health


class Reached(NamedTuple):
    """A link to this cell's standby has opened."""

    cell: int


RoleNews = Reached | ToProver | FromProver


class Roles:
    def __init__(
        self,
        tables: Tables,
        planner: Planner,
        devices: Mapping[str, ConnectedDevice],
        keys_name: bytes,
        rules: Rules,
    ) -> None:
        self.spare_for: int | None = None  # The cell that it may prove for, by the map.
        self.splits: dict[Link, Split] = {}
        self._tables, self._planner, self._keys_name, self._rules = tables, planner, keys_name, rules
        self._bookings = Bookings(tables.seats, devices)
        self.prover = Prover(tables, planner, self._bookings, rules)
        self._replies, self._replied_at = 0, -inf

    def take(self, link: Link, news: RoleNews, now: float) -> None:
        if isinstance(news, Reached):
            offer = news.cell, self._keys_name
            self.splits[link] = Split(link, offer, self._tables, self._bookings, self._rules)
        elif isinstance(news, Prove):
            self.prover.take(link, news, now)
        elif split := self.splits.get(link):
            split.take(news, now)
        elif isinstance(news, Booked):
            self.prover.spare(news, now)

    def on_link_closed(self, link: Link) -> None:
        if split := self.splits.pop(link, None):
            split.end("the link to its standby has ended")
        elif link is self.prover.primary:
            self.prover.resign()

    def hand_over(self, now: float) -> None:
        """Just before proofs are dealt."""
        for split in self.splits.values():
            for (cell, _), policy in self._planner.policies.items():
                if split.is_on and cell == split.cell:
                    split.hand_over(policy.pool, now)

    def review(self, health: Health, replies: int, busy: float, now: float) -> None:
        """Adds its word to `health`. A standby that gets replies has a lost primary's work, and no room."""
        if replies != self._replies:
            self._replies, self._replied_at = replies, now
        has_room = health.starvation < len(GRADES) and now > self._replied_at + self._rules.round_s
        if self.spare_for is not None and has_room:
            health.offer = self.spare_for, self._keys_name
        self.prover.review(now)
        for split in self.splits.values():
            split.review([policy.pool for policy in self._planner.policies.values()], busy, now)
            for cell in health.cells:
                split.add_standby(cell)
