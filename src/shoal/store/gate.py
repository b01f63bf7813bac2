"""The start gate's decisions. A member cannot tell that its own disk is old, so it never trusts it.

Rule 1. If the others commit a write without it, it gives up its vote, starts, and catches up.
Rule 2. Otherwise all stop and report their logs. The highest log holds every acknowledged write,
if at most one disk is bad. It starts with the second highest, and those two elect no lower log.

Each reads the end of its log on a port where it cannot vote. The third starts as a voter too if its log
equals the highest. The rules hold because every acknowledged write is on two disks.
"""

from collections.abc import Collection
from enum import Enum, auto

import msgspec


class Phase(Enum):
    STOPPED = "stopped"
    PROPOSING = "proposing"
    RUNNING = "running"


class Disk(msgspec.Struct, frozen=True):
    """What a stopped member found. With no position it is empty or unreadable."""

    position: tuple[int, int, int] | None = None  # The last log entry's term, second and count.
    config_version: int = 0
    unreadable: bool = False


class Plan(msgspec.Struct, frozen=True):
    """A start under rule 2. It stands for as long as nobody that it counted has stopped again."""

    stop_ids: dict[str, str]
    voters: list[str]  # The first has the highest log, and leads.
    config_version: int


class GateReport(msgspec.Struct):
    stop_id: str
    phase: Phase = Phase.STOPPED
    disk: Disk | None = None
    plan: Plan | None = None
    voters: list[str] = []  # As its running mongod sees them.
    founding: bool = False  # A new store was asked for, and is not whole yet.
    forced: bool = False  # An operator said to go on with the members that answer.
    moving_in: bool = False  # It has an embedded store to copy, before the new one may open.


class Step(Enum):
    WAIT = auto()
    JOIN = auto()  # Try rule 1.
    INSPECT = auto()
    PROPOSE = auto()
    LEAD = auto()
    FOLLOW = auto()
    STOP = auto()


Reports = dict[str, GateReport]  # Of the members that answered just now, this one included.


def next_step(me: str, reports: Reports, members: Collection[str]) -> Step:
    mine = reports[me]
    if mine.phase is Phase.RUNNING:
        return Step.STOP if _must_stop(mine, reports, members) else Step.WAIT
    if mine.phase is Phase.PROPOSING:
        # Announcing first and looking again keeps two members from leading at once.
        alone = all(report.phase is Phase.STOPPED for name, report in reports.items() if name != me)
        return Step.LEAD if alone and _stands(mine.plan, reports) else Step.STOP
    for report in _running(reports).values():
        if report.plan and me in report.plan.voters and _stands(report.plan, reports):
            return Step.FOLLOW
    if may_commit(reports):
        return Step.JOIN
    if mine.disk is None:
        return Step.INSPECT
    plan = make_plan(reports, members)
    return Step.PROPOSE if plan and plan.voters[0] == me else Step.WAIT


def make_plan(reports: Reports, members: Collection[str]) -> Plan | None:
    if obstacle(reports, members):
        return None
    disks = {name: report.disk for name, report in sorted(reports.items()) if report.disk}
    ranked = sorted(disks, key=lambda name: disks[name].position or (), reverse=True)
    level = [name for name in ranked[2:] if disks[name].position == disks[ranked[0]].position]
    return Plan(
        stop_ids={name: report.stop_id for name, report in reports.items()},
        voters=ranked[:2] + level,
        config_version=max(disk.config_version for disk in disks.values()) + 1,
    )


def obstacle(reports: Reports, members: Collection[str]) -> str | None:
    """Why rule 2 cannot start the store now, in words for the operator."""
    if missing := _awaited(reports, members):
        return f"waiting for {_names(missing)}; if gone for good, see `shoal store force-start`"
    disks = {name: r.disk for name, r in reports.items() if r.disk and r.phase is Phase.STOPPED}
    if busy := reports.keys() - disks.keys():
        return f"waiting for {_names(busy)} to start, or to stop and report"
    bad = [name for name, disk in disks.items() if disk.position is None]
    founding = any(report.founding for report in reports.values())
    if len(bad) == len(disks):
        if any(disk.unreadable for disk in disks.values()) or len(disks) < len(members):
            return "no member has readable data; free disk space, or restore a backup"
        advice = "restore a backup, or make a new store with `shoal coordinator --bootstrap`"
        return None if founding else f"every member is empty; {advice}"
    if len(bad) > 1 and not founding and not _forced(reports):
        return f"{_names(bad)} have no readable data, so writes may be lost; see `shoal store force-start`"
    return None


def may_commit(reports: Reports) -> bool:
    """Whether a majority of the voters runs."""
    running = _running(reports)
    return any(2 * len(running.keys() & report.voters) > len(report.voters) for report in running.values())


def may_open(reports: Reports, members: Collection[str]) -> bool:
    """Whether a new store may let clients in. A founder excuses empty disks, so none may be left by then."""
    ready = {name for name, report in reports.items() if not report.moving_in and not report.founding}
    return ready.issuperset(members)


def _must_stop(mine: GateReport, reports: Reports, members: Collection[str]) -> bool:
    """A position is only true of a stopped member. But stopping is useless until all can report."""
    someone_waits = len(_running(reports)) < len(reports) or _forced(reports)
    hopeless = not may_commit(reports) and not _stands(mine.plan, reports)
    return someone_waits and hopeless and not _awaited(reports, members)


def _stands(plan: Plan | None, reports: Reports) -> bool:
    stop_ids = {name: report.stop_id for name, report in reports.items()}
    return plan is not None and plan.stop_ids.items() <= stop_ids.items()


def _awaited(reports: Reports, members: Collection[str]) -> set[str]:
    return set() if _forced(reports) else set(members) - reports.keys()


def _forced(reports: Reports) -> bool:
    return any(report.forced for report in reports.values())


def _running(reports: Reports) -> Reports:
    return {name: report for name, report in reports.items() if report.phase is Phase.RUNNING}


def _names(names: Collection[str]) -> str:
    return " and ".join(sorted(names))
