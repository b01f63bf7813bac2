"""The start gate's decisions. A member cannot tell that its own disk is old, so it never trusts it.

Rule 1. If the others commit a write without it, it gives up its vote, starts, and catches up.
Rule 2. Otherwise all stop and report their logs. The highest log holds every acknowledged write,
if at most one disk is bad. It starts with the second highest, and those two elect no lower log.

Each reads the end of its log on a port where it cannot vote. The third starts as a voter too if its log
equals the highest. The rules hold because every acknowledged write is on two disks.

"All" are the members of the settings and of the newest stored configuration, but for silent ones that have
successors or were dropped. Logs of different stores are never compared, and no member joins
another store than its own. One gives its data up only if the others' store names that as replaced.
"""

from collections.abc import Collection
from enum import Enum, auto

import msgspec

from shoal.store.identity import StoreIdentity


class Phase(Enum):
    STOPPED = "stopped"
    PROPOSING = "proposing"
    RUNNING = "running"


class Disk(msgspec.Struct, frozen=True):
    """What a stopped member found. With no position it is empty or unreadable."""

    position: tuple[int, int, int] | None = None  # The last log entry's term, second and count.
    config_version: int = 0
    unreadable: bool = False


class Config(msgspec.Struct, frozen=True):
    """What a member has stored of the replica set's configuration."""

    store: str  # MongoDB's id of the replica set, which begins with the time of its founding.
    version: int
    hosts: list[str]
    replaced: bool = False  # Its members' ids show that one has taken another's place.


class Plan(msgspec.Struct, frozen=True):
    """A start under rule 2. It stands for as long as nobody that it counted has stopped again."""

    stop_ids: dict[str, str]
    voters: list[str]  # The first has the highest log, and leads.
    config_version: int


class GateReport(msgspec.Struct, rename={"last_host": "seat", "identity": "mark"}):
    stop_id: str
    phase: Phase = Phase.STOPPED
    disk: Disk | None = None
    plan: Plan | None = None
    voters: list[str] = []  # As its running mongod sees them.
    founding: bool = False  # A new store was asked for, and is not whole yet.
    forced: bool = False  # An operator said to go on with the members that answer.
    moving_in: bool = False  # It has an embedded store to copy, before the new one may open.
    name: str = ""
    config: Config | None = None
    last_host: str = ""  # The address at which it last found itself in its configuration.
    known: list[str] | None = None  # The hosts of its configuration that its settings have had too.
    opened: bool = False  # Its data is of a store that has let clients in.
    short_of_disk: bool = False  # Its mongod could not start again.
    trouble: str = ""  # Why it does not go on, in words for the operator.
    store: str = ""  # As `config` has it, but known before its mongod has run.
    obstacle: str = ""  # To a start, by its own settings.
    unreached: tuple[str, ...] = ()  # The hosts that its running mongod does not hear.
    dropped: list[str] = []  # The hosts of its settings that its configuration once had, and has no longer.
    # The last in its log, read only once stores differ. With no id, it has none.
    identity: StoreIdentity | None = None
    put_back: bool = False  # An operator has moved its folder back, to undo a restore.


class Step(Enum):
    WAIT = auto()
    JOIN = auto()  # Try rule 1.
    INSPECT = auto()
    PROPOSE = auto()
    LEAD = auto()
    FOLLOW = auto()
    STOP = auto()
    GIVE_WAY = auto()  # Set its data aside, and go on as an empty member.


Reports = dict[str, GateReport]  # Of the members that answered just now, this one included.


def next_step(me: str, reports: Reports, members: Collection[str]) -> Step:
    mine = reports[me]
    others = {name: report for name, report in reports.items() if name != me}
    if _is_replaced(me, reports) and (may_commit(others) or not _awaited(reports, members)):
        return Step.GIVE_WAY
    if mine.phase is Phase.RUNNING:
        return Step.STOP if _must_stop(mine, reports, members) else Step.WAIT
    if mine.phase is Phase.PROPOSING:
        # Announcing first and looking again keeps two members from leading at once.
        alone = all(report.phase is Phase.STOPPED for report in others.values())
        return Step.LEAD if alone and _stands(mine.plan, reports) else Step.STOP
    for report in _running(reports).values():
        if report.plan and me in report.plan.voters and _stands(report.plan, reports):
            return Step.FOLLOW
    if may_commit(reports) and not rivals(me, reports):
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
        back = _way_back(reports, missing)
        return f"waiting for {_names(missing)}; {back}if gone for good, see `shoal store force-start`"
    disks = {name: r.disk for name, r in reports.items() if r.disk and r.phase is Phase.STOPPED}
    if busy := reports.keys() - disks.keys():
        troubles = "".join(f" ({name}: {why})" for name in sorted(busy) if (why := reports[name].trouble))
        return f"waiting for {_names(busy)} to start, or to stop and report{troubles}"
    if rivalry := _rivalry(reports):
        return rivalry
    bad = [name for name, disk in disks.items() if disk.position is None]
    if len(bad) == len(disks):
        if any(disk.unreadable for disk in disks.values()) or len(disks) < len(members):
            return "no member has readable data; free disk space, or restore a backup"
        advice = "restore a backup, or make a new store with `shoal coordinator --bootstrap`"
        return None if any(each.founding for each in reports.values()) else f"every member is empty; {advice}"
    # A founding that was interrupted goes on. It excuses nothing once a member holds another store.
    founding = all(reports[name].founding for name in disks.keys() - bad)
    if len(bad) > 1 and not founding and not is_forced(reports):
        return f"{_names(bad)} have no readable data, so writes may be lost; see `shoal store force-start`"
    return None


def _way_back(reports: Reports, missing: set[str]) -> str:
    """For an operator who gives up a move. Only members that know the awaited one let another succeed it."""
    stored = stored_hosts(reports)
    dropped = [name for name, each in reports.items() if each.config and each.last_host not in ("", *stored)]
    if not dropped:
        return ""
    strangers = missing.intersection(stored)
    if all(were_taken_out(strangers, name, reports) for name in reports.keys() - dropped) or not strangers:
        return f"to take {_names(dropped)} back instead, empty its `store` folder; "
    return f"start an empty member at {_names(strangers)}, and then run `shoal store replace`; "


def _rivalry(reports: Reports) -> str | None:
    """Only an operator knows which of two stores is the live one."""
    embedded = [name for name, report in reports.items() if report.moving_in]
    holders = {name: r for name, r in reports.items() if r.disk and r.disk.position}
    if len(embedded) > 1:
        return f"{_names(embedded)} each have a `store.sqlite`; move away all but the live one"
    if embedded and (opened := [name for name, report in holders.items() if report.opened]):
        return (
            f"{embedded[0]} has a `store.sqlite`, and the `store` folder of {_names(opened)} holds a store "
            "too; stop them, and move away whichever is not the live one"
        )
    if len({report.config.store for report in holders.values() if report.config}) > 1:
        return (
            f"{_names(holders)} hold different stores; move away each `store` folder that is not the live one"
        )
    return None


def rivals(me: str, reports: Reports) -> list[str]:
    """The members that run another store than this one holds. Only an operator knows which is live."""
    return sorted(of_other_stores(me, reports) & _running(reports).keys())


def of_other_stores(me: str, reports: Reports) -> set[str]:
    """The members that hold another store than this one does."""
    stores = _stores(reports)
    return {name for name, store in stores.items() if store != stores.get(me, store)}


def _stores(reports: Reports) -> dict[str, str]:
    stores = {name: each.config.store if each.config else each.store for name, each in reports.items()}
    return {name: store for name, store in stores.items() if store}


def _is_replaced(me: str, reports: Reports) -> bool:
    """Whether all others that hold a store have one that has replaced this member's."""
    own, others = reports[me].identity, of_other_stores(me, reports)
    if not own or reports[me].put_back or not others or others != _stores(reports).keys() - {me}:
        return False
    return all((theirs := reports[name].identity) and theirs.has_replaced(own) for name in others)


def start_name(reports: Reports) -> str | None:
    """The same on every member that one plan has started."""
    return max((report.stop_id for report in reports.values() if report.plan), default=None)


def possible_names(me: str, reports: Reports) -> list[str]:
    """Of a start that another member may lead, while the store stands still."""
    others = (report for name, report in reports.items() if name != me and report.disk)
    return [] if may_commit(reports) else [report.stop_id for report in others]


def _newest_config(reports: Reports) -> Config:
    configs = [report.config for report in reports.values() if report.config]
    return max(configs, key=lambda config: (config.store, config.version), default=Config("", 0, []))


def stored_hosts(reports: Reports) -> list[str]:
    return _newest_config(reports).hosts


def were_taken_out(hosts: Collection[str], me: str, reports: Reports) -> bool:
    """Whether this member's settings once had these hosts.

    If not, they may be from before a `replace`, and then what looks like a successor is the predecessor.
    """
    known = reports[me].known if me in reports else None
    return not _newest_config(reports).replaced if known is None else set(hosts) <= set(known)


def successors(reports: Reports, hosts: dict[str, str]) -> list[str]:
    """Those that are empty or have moved, at an address that the newest configuration lacks.

    One whose own configuration has or had that address is no successor: it has been dropped since.
    """
    stored = stored_hosts(reports)
    former = {name: [*each.config.hosts, each.last_host] for name, each in reports.items() if each.config}
    return [name for name, host in hosts.items() if host not in (*stored, *former.get(name, []))]


def left_behind(me: str, reports: Reports, hosts: dict[str, str]) -> list[str]:
    """Silent members of outdated settings. To vote again, one must be added on the disks that report.

    An old disk and a retired machine can agree too. So two of the settings' members must be among them.
    """
    stored, dropped = set(stored_hosts(reports)), reports[me].dropped if me in reports else []
    agreeing = {
        each.last_host for each in reports.values() if each.config and set(each.config.hosts) == stored
    }
    if agreeing != stored or len(stored.intersection(hosts.values())) < 2:
        return []
    return [name for name, host in hosts.items() if name not in reports and host in set(dropped) - stored]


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
    someone_waits = len(_running(reports)) < len(reports) or is_forced(reports)
    # A forced plan may count one member alone. It has been carried out once more than those vote.
    is_outgrown = mine.plan is not None and len(mine.voters) > len(mine.plan.stop_ids)
    hopeless = not may_commit(reports) and (is_outgrown or not _stands(mine.plan, reports))
    return someone_waits and hopeless and not _awaited(reports, members)


def _stands(plan: Plan | None, reports: Reports) -> bool:
    stop_ids = {name: report.stop_id for name, report in reports.items()}
    return plan is not None and plan.stop_ids.items() <= stop_ids.items()


def _awaited(reports: Reports, members: Collection[str]) -> set[str]:
    return set() if is_forced(reports) else set(members) - reports.keys()


def is_forced(reports: Reports) -> bool:
    return any(report.forced for report in reports.values())


def _running(reports: Reports) -> Reports:
    return {name: report for name, report in reports.items() if report.phase is Phase.RUNNING}


def _names(names: Collection[str]) -> str:
    return " and ".join(sorted(names))
