"""Which coordinators are there, as one leader sees them. No I/O and no clock.

Time passes only while the leader reads the store, so an outage of the store counts against nobody.
"""

from collections.abc import Iterable, Mapping

from shoal.cluster.state import CoordinatorRecord

LIVE_S = 4.0
PROMPT_S = 1.0  # A heartbeat that is this old is late.
BYPASS_S = 10.0  # Longer than it takes to notice a hung process and start it again.
OUTDONE_S = 10.0  # Longer than it takes coordinators that start, or wake, to dial each other.


class Membership:
    def __init__(self, expected: Iterable[str], away_s: float) -> None:
        """The `expected` count as just heard. Any other record may be old, until it changes."""
        self.members: dict[str, CoordinatorRecord] = {}
        self._away_s = away_s
        self._editions: dict[str, int] = {}
        self._reached: dict[str, set[str]] = {}  # By each member.
        self._silent_s = dict.fromkeys(expected, 0.0)
        self._unfit_s = dict.fromkeys(expected, 0.0)
        self._ailing_s: dict[str, float] = {}  # Processes that are unfit on a coordinator that is well.

    def observe(
        self, beats: Mapping[str, tuple[int, CoordinatorRecord]], serving: str | None, elapsed_s: float
    ) -> None:
        """Take in one reading of all heartbeats, each with its record's edition."""
        for waited in (self._silent_s, self._unfit_s):
            for name in waited:
                waited[name] += elapsed_s
        for name, (edition, member) in beats.items():
            if name not in self._editions:  # It may be back, so it gets time to change before it is `gone`.
                self._silent_s[name] = min(self._silent_s.get(name, LIVE_S), LIVE_S)
            if self._editions.get(name, edition) != edition:
                self._silent_s[name] = 0.0
                if serving is None or serving in member.ready:
                    self._unfit_s[name] = 0.0
        self._editions = {name: edition for name, (edition, _) in beats.items()}
        self.members = {name: member for name, (_, member) in sorted(beats.items())}
        self._reached = {name: set(member.reaches) for name, member in self.members.items()}
        self._ailing_s = {
            process: self._ailing_s.get(process, 0.0) + elapsed_s
            for member in self._live_members()
            if serving in member.ready
            for process in member.unfit
        }

    @property
    def live(self) -> list[str]:
        return sorted(name for name, silent_s in self._silent_s.items() if silent_s < LIVE_S)

    @property
    def mapped(self) -> list[str]:
        """Those that belong in the map: within `away_s`, they were heard and had the serving version."""
        return [name for name in self.members if self._unfit_s.get(name, self._away_s) < self._away_s]

    @property
    def gone(self) -> list[str]:
        return [name for name in self.members if self._silent_s[name] >= self._away_s + LIVE_S]

    @property
    def bypassed(self) -> set[str]:
        """Processes that a restart has not mended, whose work should go to others."""
        return {process for process, ailing_s in self._ailing_s.items() if ailing_s >= BYPASS_S}

    @property
    def slice_store_groups(self) -> list[list[str]]:
        """The live, grouped by their `slice_store`. Among several groups a new version would not spread."""
        groups: dict[str, list[str]] = {}
        for member in self._live_members():
            if member.slice_store is not None:
                groups.setdefault(member.slice_store, []).append(member.coordinator.name)
        return list(groups.values())

    def unfit(self, names: Iterable[str]) -> list[str]:
        """The engines and dispatchers of these coordinators that cannot work now."""
        live = self.live
        return [
            process.name
            for name in names
            for process in (*self.members[name].engines, *self.members[name].dispatchers)
            if name not in live or process.name in self.members[name].unfit
        ]

    def unreached_by(self, name: str) -> list[str]:
        """Those in the map that are alive by the store, and that this one does not hear."""
        return [other for other in self._working() if not self._reaches(name, other)]

    def better_linked_than(self, name: str) -> str | None:
        """The one in the map that is cut from the fewest, if those are fewer. So no lead goes in a circle."""
        working = self._working()

        def cuts(one: str) -> int:
            return sum(not (self._reaches(one, other) and self._reaches(other, one)) for other in working)

        def rank(one: str) -> tuple[int, int]:
            return cuts(one), len(self.unreached_by(one))  # It is the market that dials.

        if not cuts(name):
            return None
        best = min(working, key=rank, default=name)
        return best if rank(best) < rank(name) else None

    def _working(self) -> list[str]:
        return sorted(set(self.mapped).intersection(self.live))

    def _reaches(self, name: str, other: str) -> bool:
        said = self._reached.get(name)
        return name == other or said is None or other in said

    def all_live_run(self, version: str) -> bool:
        return not any(version in member.loading for member in self._live_members())

    def all_say_closed(self, version: str) -> bool:
        """Whether all in the map know that it takes no retries, and would have told of a chat on it."""
        said = [(self._silent_s[name], self.members[name].closing) for name in self.mapped]
        return all(age_s < PROMPT_S and (closing is None or version in closing) for age_s, closing in said)

    def is_lost(self, version: str) -> bool:
        """Whether no coordinator has it or can get it. One that is silent may have it."""
        return bool(self.members) and all(
            version in member.lost and version not in member.ready for member in self.members.values()
        )

    def _live_members(self) -> list[CoordinatorRecord]:
        return [self.members[name] for name in self.live if name in self.members]

    def all_live_have(self, version: str) -> bool:
        live = self.live
        return bool(live) and all(
            name in self.members and version in self.members[name].ready for name in live
        )
