"""The leader's decisions: from the last state and the heartbeats, the next state. No I/O and no clock."""

from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from shoal.cluster.state import CoordinatorRecord, State
from shoal.cluster.stores import is_embedded
from shoal.config.settings import Settings
from shoal.steward import placement
from shoal.steward.membership import OUTDONE_S, Membership
from shoal.steward.rollout import Rollout
from shoal.wire.cluster_map import Cell, ClusterMap, Process

# How long devices get to dial a cell's new dispatcher, and prove their slices there, before the next step.
SETTLE_S = 10.0

FIRST_STATE = State(ClusterMap(0, 0, "", [], [], [], [], [], None), [], {}, None)


def as_dialled(cluster_map: ClusterMap, settings: Settings) -> ClusterMap:
    """For a market. A lone coordinator may be a copy, whose map and `peer_host` name the original's host."""
    if not is_embedded(settings):
        return cluster_map
    own = [each for each in cluster_map.dispatchers if each.coordinator == settings.name]
    return replace(cluster_map, dispatchers=[replace(each, host=settings.local_host) for each in own])


class Planner:
    def __init__(
        self,
        settings: Settings,
        epoch: int,
        inherited: State,
        layers_of: Callable[[str], int | None],
        carries: Callable[[str], bool],
        draft_layers_of: Callable[[str], int] = lambda version: 0,
    ) -> None:
        self._settings, self._epoch = settings, epoch
        self._layers_of, self._carries = layers_of, carries
        self._draft_layers_of = draft_layers_of
        # The founders start together, so the first layout waits for them all.
        self.roster = Membership(inherited.members or list(settings.store_members), settings.away_s)
        self._rollout = Rollout()
        self._settled_s = self._outdone_s = 0.0
        # Who should lead instead, since it has long reached more of the others.
        self.successor: str | None = None
        self.misfits: list[str] = []  # They differ from the leader in `closed`.

    @property
    def unused(self) -> frozenset[str]:
        return self._rollout.unused

    def step(
        self,
        state: State,
        beats: Mapping[str, tuple[int, CoordinatorRecord]],
        wanted: str | None,
        elapsed_s: float,
        is_staged: bool = False,
    ) -> State:
        """Returns `state` itself when nothing changes."""
        before, roster = state.map, self.roster
        if is_embedded(self._settings):  # Nobody else can beat in it, so other records came with a copy.
            beats = {name: beat for name, beat in beats.items() if name == self._settings.name}
        # No link joins a closed coordinator and an open one.
        self.misfits = [name for name, (_, each) in beats.items() if each.is_closed != self._settings.closed]
        beats = {name: beat for name, beat in beats.items() if name not in self.misfits}
        roster.observe(beats, before.serving, elapsed_s)
        rival = roster.better_linked_than(self._settings.name)
        self._outdone_s = self._outdone_s + elapsed_s if rival else 0.0
        self.successor = rival if self._outdone_s >= OUTDONE_S else None
        # When none is fit, as while all check their disks after a power cut, the layout waits for them.
        names = roster.mapped or [name for name in state.members if name in roster.members]
        members = [roster.members[name] for name in names]
        busy = {version for member in members for version in member.busy}
        if not any(member.coordinator.url for member in members):  # Only a front knows what jobs wait for.
            busy.update(before.versions)
        versions, serving = self._rollout.step(
            *self._without_lost(before, None if is_staged else wanted),
            wanted,
            copied=roster.all_live_have,
            carries=lambda version: roster.all_live_run(version) and self._carries(version),
            busy=busy,
            elapsed_s=elapsed_s,
            is_closed=roster.all_say_closed,
            is_staged=is_staged,
        )
        dispatchers = [process for member in members for process in member.dispatchers]
        dispatchers = [each for each in dispatchers if each.name not in roster.bypassed] or dispatchers
        after = ClusterMap(
            epoch=self._epoch,
            serial=before.serial,
            leader=self._settings.name,
            coordinators=[member.coordinator for member in members if member.coordinator.url],
            engines=[process for member in members for process in member.engines],
            dispatchers=dispatchers,
            cells=self._place(before, versions, dispatchers, elapsed_s),
            versions=versions,
            serving=serving,
            closing=self._rollout.closing,
        )
        addresses = {name: member.address for name, member in roster.members.items()}
        is_staged = is_staged and wanted != serving
        planned = State(after, names, addresses, wanted, tuple(roster.unfit(names)), is_staged=is_staged)
        planned = replace(planned, fleet=self._settings.fleet, fleets=state.fleets)
        if planned == state:
            return state
        if planned == replace(state, unfit=planned.unfit):  # A new serial is news for every device.
            return planned
        return replace(planned, map=replace(after, serial=before.serial + 1))

    def _without_lost(self, before: ClusterMap, wanted: str | None) -> tuple[list[str], str | None]:
        """The versions and the serving one. A version whose files are gone must not hold up its successor."""
        if wanted is None or not self.roster.all_live_have(wanted):
            return before.versions, before.serving
        kept = [version for version in before.versions if not self.roster.is_lost(version)]
        return kept, before.serving if before.serving in kept else None

    def _place(
        self, before: ClusterMap, versions: Sequence[str], dispatchers: Sequence[Process], elapsed_s: float
    ) -> list[Cell]:
        cells = before.cells
        depths = [layers for version in versions if (layers := self._layers_of(version))]
        if versions and len(depths) == len(versions):
            layers, draft_layers = max(zip(depths, map(self._draft_layers_of, versions), strict=True))
            cells = placement.resize(cells, layers, self._settings.cells_per_layer, draft_layers)
        cells = placement.repair(cells, dispatchers)
        # While a member is silent, a step could leave a cell with no dispatcher that has its devices.
        calm = cells == before.cells and set(self.roster.mapped) <= set(self.roster.live)
        self._settled_s = self._settled_s + elapsed_s if calm else 0.0
        if self._settled_s >= SETTLE_S:
            self._settled_s = 0.0
            cells = placement.rebalance(cells, dispatchers)
        return cells
