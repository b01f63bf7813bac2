"""The gate's commands to MongoDB. Each is one attempt, and raises PyMongoError if it fails."""

from collections.abc import Iterable
from typing import Any, NamedTuple

import pymongo
from bson import Timestamp
from pymongo.errors import OperationFailure

from shoal.errors import BadInput
from shoal.store.formats import FIRST_TABLE, TABLE
from shoal.store.mongo import FORCED_TAG, follow_certificate
from shoal.store.mongo_documents import Document
from shoal.store.replicas.gate import Config, Disk, Plan
from shoal.store.replicas.settings import DATABASE, REPLICA_SET, USER, MemberAddress, MemberSettings
from shoal.store.replicas.stall import Lead

COMMAND_S = 3.0
PRIMARY, SECONDARY, RECOVERING, REMOVED = 1, 2, 3, 10
NOT_IN_CONFIG = 93
TIMING = {
    "electionTimeoutMillis": 2000,
    "heartbeatIntervalMillis": 250,
    "heartbeatTimeoutSecs": 2,
    "catchUpTimeoutMillis": 500,
    "chainingAllowed": False,
}

Client = pymongo.AsyncMongoClient[Document]


class MemberStanding(NamedTuple):
    state: int
    durable: Timestamp  # Where its log ends on disk.
    stranded: bool = False  # It follows one that is down or deposed, although another is primary.
    lead: Lead | None = None
    unreached: tuple[str, ...] = ()


class MongoAdmin:
    """Logs in as a member does, which works before there are users and while no data is readable."""

    def __init__(self, settings: MemberSettings, hosts: Iterable[str], **options: Any) -> None:
        self._settings = settings
        self._client: Client = pymongo.AsyncMongoClient(
            list(hosts),
            username="__system",
            password=settings.password("members"),
            authSource="local",
            timeoutMS=COMMAND_S * 1000,
            connectTimeoutMS=2000,
            retryWrites=False,
            retryReads=False,
            **settings.tls_options(),
            **options,
        )
        follow_certificate(self._client, settings.tls_options())
        self._oplog = self._client.local["oplog.rs"]

    async def aclose(self) -> None:
        with pymongo.timeout(0.2):
            await self._client.close()

    async def status(self) -> Document:
        return await self._client.admin.command("replSetGetStatus")

    async def config(self) -> Document | None:
        return await self._client.local["system.replset"].find_one()

    async def membership(self, members: dict[str, MemberAddress]) -> tuple[Config | None, list[str]]:
        """The stored configuration, and the names of its voters."""
        if (config := await self.config()) is None:
            return None, []
        names = {address.mongod: name for name, address in members.items()}
        hosts = list(_votes(config))
        replaced = any(member["_id"] >= len(hosts) for member in config["members"])
        stored = Config(str(config["settings"]["replicaSetId"]), config["version"], hosts, replaced)
        return stored, [names.get(host, host) for host in _voting_hosts(config)]


class OwnMember(MongoAdmin):
    """This machine's mongod, whatever its state."""

    def __init__(self, settings: MemberSettings, port: int) -> None:
        # The certificate names the host that others dial, which need not be the one that is bound.
        names: Document = {"tlsAllowInvalidHostnames": True} if settings.tls else {}
        super().__init__(settings, [settings.local(port).mongod], directConnection=True, **names)

    async def read_disk(self) -> Disk:
        config = await self.config()
        if config is None:
            return Disk()
        if await self._client.local["replset.minvalid"].find_one({"doingInitialSync": True}):
            return Disk(config_version=config["version"])
        last = await self._oplog.find_one(projection=["t", "ts"], sort=[("$natural", -1)])
        position = (int(last.get("t", -1)), last["ts"].time, last["ts"].inc) if last else None
        return Disk(position, config["version"])

    async def last_written(self, key: str, limit_s: float = COMMAND_S) -> bytes | None:
        """A record's value, if the log has it. Only the log is readable on a spare port."""
        tables = [f"{DATABASE}.{table}" for table in (FIRST_TABLE, TABLE)]
        is_wanted = {"ns": {"$in": tables}, "$or": [{"o._id": key}, {"o2._id": key}]}
        keeps_value = {"o.diff": {"$exists": True}, "o.diff.u.value": {"$exists": False}}
        with pymongo.timeout(limit_s):
            entry = await self._oplog.find_one({**is_wanted, "$nor": [keeps_value]}, sort=[("$natural", -1)])
        if entry is None:
            return None
        written = entry["o"].get("diff", {}).get("u", entry["o"])  # Changed fields, or the whole record.
        return bytes(written["value"]) if "value" in written else None

    async def impose(self, plan: Plan, members: dict[str, MemberAddress], forced: str | None) -> None:
        """Make the plan's voters the only ones. Forcing is safe here, as every other member is stopped.

        `forced` names a forced start that the store has yet to be told of. Every client sees it as a tag.
        """
        config = await self.config()
        if config is None:
            alone = _with_members({"_id": REPLICA_SET, "members": []}, {self._settings.address.mongod: True})
            await self._client.admin.command("replSetInitiate", alone)
            config = await self.config()
            assert config is not None
        votes = {address.mongod: name in plan.voters for name, address in members.items()}
        config = _with_members(config, votes) | {"version": max(plan.config_version, config["version"] + 1)}
        if forced:
            config["members"] = [member | {"tags": {FORCED_TAG: forced}} for member in config["members"]]
        await self._client.admin.command("replSetReconfig", config, force=True)

    async def standing(self) -> MemberStanding:
        try:
            status = await self.status()
        except OperationFailure as error:
            if error.code != NOT_IN_CONFIG:
                raise
            return MemberStanding(REMOVED, Timestamp(0, 0))
        return MemberStanding(
            status["myState"],
            status["optimes"]["durableOpTime"]["ts"],
            _is_stranded(status),
            _lead(status),
            _unreached(status),
        )

    async def stand_for_election(self) -> None:
        """An ordinary one, after a dry run: no member votes for a log that is behind its own."""
        await self._client.admin.command("replSetStepUp")

    async def reload_certificate(self) -> None:
        await self._client.admin.command("rotateCertificates")

    async def has_entry(self, time: Timestamp) -> bool:
        return await self._oplog.find_one({"ts": time}, ["ts"]) is not None


class ReplicaSet(MongoAdmin):
    """Whichever member is primary."""

    def __init__(self, settings: MemberSettings) -> None:
        hosts = [address.mongod for address in settings.members.values()]
        super().__init__(settings, hosts, replicaSet=REPLICA_SET, w="majority", journal=True)

    async def probe(self) -> Timestamp:
        """Have a majority commit a write, and return its place in the log."""
        probes = self._client[DATABASE]["probes"]
        async with self._client.start_session() as session:
            await probes.update_one({"_id": 0}, {"$inc": {"n": 1}}, upsert=True, session=session)
            assert session.operation_time is not None
            return session.operation_time

    async def set_own_vote(self, vote: bool) -> None:
        config, host = await self._committed_config(), self._settings.address.mongod
        votes = _votes(config)
        if host not in votes:
            raise OperationFailure(f"{host} is not in the replica set; run `shoal store replace`")
        if votes[host] != vote:
            await self._reconfigure(config, votes | {host: vote})

    async def enter(self) -> None:
        """Adds this member without a vote, if that drops nobody: the settings have every other one."""
        config, host = await self._committed_config(), self._settings.address.mongod
        votes = _votes(config)
        if host not in votes and votes.keys() < {each.mongod for each in self._settings.members.values()}:
            await self._reconfigure(config, votes | {host: False})

    async def follow_settings(self) -> tuple[list[str], list[str]]:
        """Drop the hosts that the settings lack, and add theirs without a vote. Returns both lists."""
        config = await self._committed_config()
        old = _votes(config)
        new = {address.mongod: old.get(address.mongod, False) for address in self._settings.members.values()}
        if new != old:
            if _leaves_too_few(old, new):
                raise BadInput("two voting members must stay: replace one member at a time")
            await self._reconfigure(config, new)
        return sorted(old.keys() - new.keys()), sorted(new.keys() - old.keys())

    async def log_begins_after(self, time: Timestamp) -> bool:
        first = await self._oplog.find_one(projection=["ts"], sort=[("$natural", 1)])
        return first is not None and bool(first["ts"] > time)

    async def is_whole(self) -> bool:
        """Whether every member is up to date and votes, so that any one of them may stop."""
        states = [member["state"] for member in (await self.status())["members"]]
        votes = _votes(await self._committed_config())
        return all(state in (PRIMARY, SECONDARY) for state in states) and all(votes.values())

    async def is_open(self) -> bool:
        """Whether the clients' one user exists. Its password follows a rotation of the secret."""
        users = (await self._client[DATABASE].command("usersInfo", USER))["users"]
        if users and users[0].get("customData") != self._login()["customData"]:
            await self._client[DATABASE].command("updateUser", USER, **self._login())
        return bool(users)

    async def open_to_clients(self) -> None:
        await self._client[DATABASE].command("createUser", USER, roles=["readWrite"], **self._login())

    def _login(self) -> Document:
        password = self._settings.password
        return {"pwd": password("clients"), "customData": {"mark": password("mark")}}

    async def _committed_config(self) -> Document:
        answer = await self._client.admin.command("replSetGetConfig", commitmentStatus=True)
        if not answer["commitmentStatus"]:
            raise OperationFailure("the last change of members has not reached a majority yet")
        return dict(answer["config"])

    async def _reconfigure(self, config: Document, votes: dict[str, bool]) -> None:
        if _leaves_too_few(_votes(config), votes):
            raise OperationFailure("a write must reach two disks, so two members must keep their votes")
        changed = _with_members(config, votes) | {"version": config["version"] + 1}
        await self._client.admin.command("replSetReconfig", changed)


def _leaves_too_few(old: dict[str, bool], new: dict[str, bool]) -> bool:
    """After a forced start, one voter may be all that there is."""
    return sum(new.values()) < min(2, sum(old.values()))


def _unreached(status: Document) -> tuple[str, ...]:
    return tuple(member["name"] for member in status["members"] if not member["health"])


def _is_stranded(status: Document) -> bool:
    """A deposed primary whose disk hangs cannot step down, so it still calls itself primary."""
    members = status["members"]
    terms = {member["name"]: member["optime"]["t"] for member in members if member["state"] == PRIMARY}
    down = set(_unreached(status))
    deposed = {name for name, term in terms.items() if term < max(terms.values())}
    return bool(terms) and status["myState"] == SECONDARY and status.get("syncSourceHost") in down | deposed


def _lead(status: Document) -> Lead | None:
    """None unless this member is a secondary, and the secondaries can elect one of them."""
    members, own = status["members"], status["optimes"]
    primaries = [member for member in members if member["state"] == PRIMARY]
    if status["myState"] != SECONDARY or len(primaries) != 1:
        return None
    voteless = len(members) - status["votingMembersCount"]
    electors = sum(member["state"] == SECONDARY for member in members) - voteless
    if electors < status["majorityVoteCount"]:
        return None
    durable = primaries[0]["optimeDurable"]["ts"]
    return Lead(status["term"], durable, own["durableOpTime"]["ts"], own["writtenOpTime"]["ts"])


def _votes(config: Document) -> dict[str, bool]:
    return {member["host"]: bool(member["votes"]) for member in config["members"]}


def _voting_hosts(config: Document) -> list[str]:
    return [host for host, vote in _votes(config).items() if vote]


def _with_members(config: Document, votes: dict[str, bool]) -> Document:
    """A host keeps its id, as MongoDB demands."""
    ids = {member["host"]: member["_id"] for member in config["members"]}
    for host in votes:
        ids.setdefault(host, max(ids.values(), default=-1) + 1)
    members = [
        {"_id": ids[host], "host": host, "votes": int(vote), "priority": int(vote)}
        for host, vote in votes.items()
    ]
    kept = {key: value for key, value in config.items() if key != "term"}
    return kept | {"members": members, "settings": config.get("settings", {}) | TIMING}
