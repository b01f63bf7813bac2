"""What an operator may ask of a running replica set."""

import contextlib
from dataclasses import dataclass, replace

from pymongo.errors import PyMongoError

from shoal.errors import BadInput
from shoal.store.mongo import brief
from shoal.store.replicas import gate
from shoal.store.replicas.gate import GateReport, Phase
from shoal.store.replicas.gate_http import Gates
from shoal.store.replicas.mongod import MIN_FREE_BYTES
from shoal.store.replicas.replica_set import ReplicaSet
from shoal.store.replicas.settings import MemberSettings

ENOUGH_MEMBERS = 3


@dataclass(frozen=True)
class Survey:
    members: dict[str, str]  # Each one's state, in words.
    serving: bool
    whole: bool  # All members vote, are up to date, and reach each other.
    obstacle: str | None
    frailty: str | None = None  # Why no member may stop, although it is whole.
    start: str | None = None  # The name of its last start from a standstill.
    is_shut: bool = False  # Its members commit, but it lets no client in yet.


async def survey(settings: MemberSettings) -> Survey:
    async with contextlib.aclosing(Gates(settings)) as gates:
        reports, everyone = await gates.with_strangers(await gates.reports(settings.members))
    settings = replace(settings, members=everyone)
    members = {name: f"no answer ({why})" for name, why in gates.failures.items()}
    members |= {name: _describe(name, report) for name, report in reports.items()}
    if not gate.may_commit(reports):
        return Survey(members, False, False, gate.obstacle(reports, settings.members) or _hindrance(reports))
    voting = {name for name, state in members.items() if state == "voting"}
    async with contextlib.aclosing(ReplicaSet(settings)) as replica_set:
        try:
            await replica_set.probe()
            is_open = await replica_set.is_open()
            whole = is_open and voting == settings.members.keys() and await replica_set.is_whole()
            states = {
                member["name"]: member["stateStr"] for member in (await replica_set.status())["members"]
            }
        except PyMongoError as error:
            return Survey(members, False, False, brief(error))
    members |= {name: states.get(settings.members[name].mongod, "removed").lower() for name in voting}
    hosts = {settings.members[name].mongod for name in voting}
    for name in voting:
        if unreached := sorted(hosts.intersection(reports[name].unreached)):
            members[name], whole = f"{members[name]}, but cut off from {' and '.join(unreached)}", False
    return Survey(members, True, whole, None, _frailty(reports), gate.start_name(reports), not is_open)


async def force_start(settings: MemberSettings) -> None:
    """Have the members that answer start without the others. It may lose acknowledged writes."""
    async with contextlib.aclosing(Gates(settings)) as gates:
        await gates.force_start(settings.name)


async def replace_members(settings: MemberSettings) -> tuple[list[str], list[str]]:
    """Make the replica set's hosts those of the settings. Returns the dropped and the added ones."""
    async with contextlib.aclosing(ReplicaSet(settings)) as replica_set:
        try:
            return await replica_set.follow_settings()
        except PyMongoError as error:
            raise BadInput(f"the members can change only while the store serves: {brief(error)}") from None


def _hindrance(reports: gate.Reports) -> str:
    """A gate with other settings, or behind a cut, may wait for what this survey does not miss."""
    causes = [f"{name} says: {each.obstacle}" for name, each in sorted(reports.items()) if each.obstacle]
    return ". ".join(causes) or "it is starting"


def _frailty(reports: gate.Reports) -> str | None:
    if len(reports) < ENOUGH_MEMBERS:
        return "With fewer than three members, none may stop. Add one to `store_members`, and start it."
    if short := sorted(name for name, report in reports.items() if report.short_of_disk):
        return f"Free disk space on {' and '.join(short)}: a start needs {MIN_FREE_BYTES >> 20} MiB."
    return None


def _describe(name: str, report: GateReport) -> str:
    if report.trouble:
        return f"waiting, since {report.trouble}"
    if report.phase is Phase.RUNNING:
        return "voting" if name in report.voters else "catching up"
    if report.disk is None or report.phase is Phase.PROPOSING:
        return "starting"
    if report.disk.position is None:
        return "waiting, with unreadable data" if report.disk.unreadable else "waiting, with no data"
    term, second, count = report.disk.position
    return f"waiting, with a log that ends at term {term}, second {second}, entry {count}"
