"""A member of the replica set: it takes the steps that the gate decides, and looks after its mongod."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import NoReturn, TypeVar

from bson import Timestamp
from pymongo.errors import NetworkTimeout, OperationFailure, PyMongoError

from shoal.errors import BadInput
from shoal.store import forcing, identity
from shoal.store.base import StoreAway
from shoal.store.formats import TABLE
from shoal.store.mongo import MongoStore, brief
from shoal.store.replicas import founding, gate, host_notes
from shoal.store.replicas.gate import Disk, GateReport, Phase, Reports, Step
from shoal.store.replicas.gate_http import Gates, serve_gate
from shoal.store.replicas.mongod import MIN_FREE_BYTES, Mongod, blames_data, explain_exit
from shoal.store.replicas.moving_in import move_in
from shoal.store.replicas.replica_set import (
    COMMAND_S,
    RECOVERING,
    REMOVED,
    SECONDARY,
    MemberStanding,
    OwnMember,
    ReplicaSet,
)
from shoal.store.replicas.settings import DATABASE, REPLICA_SET, USER, MemberAddress, MemberSettings, TlsFiles
from shoal.store.replicas.stall import StallWatch
from shoal.system import renewal

__all__ = ["MemberAddress", "MemberSettings", "TlsFiles", "connect", "run_member"]

log = logging.getLogger(__name__)

TICK_S = 0.2
CALM_TICK_S = 1.0
WHOLE_LOG_S = 120.0  # For a stopped member to search it.
START_TIMEOUT_S = 900.0  # Recovery after a crash replays the log.
CRASHES_UNTIL_UNREADABLE = 2
CRASH_MEMORY_S = 300.0
MAX_REMOVED_TICKS = 25
STRANDED_S = 3.0  # Longer than mongod takes to leave a silent member whose log it is reading.
FORCE_S = 120.0
REPEAT_NOTE_S = 30.0
DEAF_S = 60.0  # Of commands that time out, although mongod runs and has answered before.
USUAL_WAIT_S = 20.0  # Members never start at the same moment.

T = TypeVar("T")


def connect(settings: MemberSettings, table: str = TABLE) -> MongoStore:
    """A client of the replica set, for members and other coordinators alike."""
    return _log_in(settings, table, username=USER, password=settings.password("clients"))


def _log_in(settings: MemberSettings, table: str, **login: str) -> MongoStore:
    hosts = ",".join(address.mongod for address in settings.members.values())
    return MongoStore(
        f"mongodb://{hosts}/{DATABASE}?replicaSet={REPLICA_SET}&authMechanism=SCRAM-SHA-256",
        table,
        **login,
        **settings.tls_options(),
    )


async def run_member(settings: MemberSettings) -> None:
    """Run the gate and its mongod until cancelled."""
    await Member(settings).run()


async def _pause(seconds: float) -> None:
    """Also delivers a cancellation that the driver swallowed, as it can on Python 3.11."""
    task = asyncio.current_task()
    if task and task.cancelling():
        raise asyncio.CancelledError
    await asyncio.sleep(seconds)


class MongodFailed(Exception):
    """It exited, or never answered."""


class HeldBack(Exception):
    """It takes no part until an operator has done something."""


class Member:
    def __init__(self, settings: MemberSettings) -> None:
        settings.dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._settings, self._name = settings, settings.name
        self._mongod = Mongod(settings)
        if settings.bootstrap:
            founding.allow(settings)
        self._report = GateReport(secrets.token_hex(8), founding=founding.is_allowed(settings))
        self._last_host = host_notes.read(settings.dir)
        self._known = host_notes.read_hosts(settings.dir / host_notes.KNOWN)
        self._dropped = host_notes.read_hosts(settings.dir / host_notes.DROPPED) or []
        self._open = False
        self._outdated = False  # The others' log no longer reaches back to this member's.
        self._members = settings.members  # With those that only the stored configuration has.
        self._crashed_at: deque[float] = deque(maxlen=CRASHES_UNTIL_UNREADABLE)
        self._forced_at = 0.0
        self._removed_ticks = 0
        self._timeout_s = START_TIMEOUT_S  # What is left of it, while mongod does not answer.
        self._stranded_since: float | None = None
        self._stall = StallWatch()
        self._noted = ("", 0.0)
        self._warn_at = time.monotonic() + USUAL_WAIT_S
        self._probe: Timestamp | None = None
        self._looks = renewal.looks(settings.tls.certificate_and_key) if settings.tls else ()
        self._examiner = settings.tls and renewal.Examiner(
            (settings.tls.certificate_and_key,) * 2, settings.tls.authority, settings.address.host
        )
        self._gates = Gates(settings)
        self._connect()

    async def run(self) -> None:
        monitor = asyncio.create_task(self._mongod.kill_whenever_stopped())
        try:
            await self._mongod.end_orphan()
            async with serve_gate(self._settings, self._current_report, self._force):
                while True:
                    await _pause(await self._tick())
        finally:
            monitor.cancel()
            await self._mongod.stop()
            await asyncio.gather(self._gates.aclose(), self._own.aclose(), self._set.aclose())

    async def _tick(self) -> float:
        """Take one step, and return how long to pause."""
        self._report.forced &= time.monotonic() - self._forced_at < FORCE_S
        reports = await self._gates.reports(self._settings.members.keys() - {self._name})
        reports[self._name] = self._current_report()
        reports, self._members = await self._gates.with_strangers(reports)
        is_stopped = self._report.phase is Phase.STOPPED
        self._report.obstacle = (gate.obstacle(reports, self._members) or "") if is_stopped else ""
        forcing.note_stops(self._settings.dir, gate.possible_names(self._name, reports))
        try:
            if (start := forcing.owed(self._settings.dir)) and gate.may_commit(reports):
                with contextlib.suppress(PyMongoError, StoreAway):  # The next step may be what it waits for.
                    await self._tell_of_forced_start(start)
            step = gate.next_step(self._name, reports, self._members)
            await self._take(step, reports)
        except PyMongoError as error:
            self._note(f"the store member waits: {brief(error)}")
            return TICK_S
        except StoreAway as error:
            self._note(f"the store member waits: {error}")
            return TICK_S
        except HeldBack as error:
            self._note(f"the store member waits: {error}", logging.ERROR)
            return CALM_TICK_S
        except (MongodFailed, OSError) as error:
            await self._recover(error)
            return CALM_TICK_S
        self._report.trouble = ""
        if step is not Step.WAIT:
            return 0
        return CALM_TICK_S if self._open and self._name in self._report.voters else TICK_S

    async def _take(self, step: Step, reports: Reports) -> None:
        match step:
            case Step.JOIN if self._knows_its_data:
                await self._join()
            case Step.JOIN | Step.INSPECT:
                self._report.disk = await self._inspect(gate.is_forced(reports))
            case Step.PROPOSE:
                self._report.plan = gate.make_plan(reports, self._members)
                self._report.phase = Phase.PROPOSING
            case Step.LEAD:
                self._note_force(reports)
                await self._lead(reports)
            case Step.FOLLOW:
                self._note_force(reports)
                await self._start_behind_others()
            case Step.STOP:
                await self._stop()
            case Step.GIVE_WAY:
                log.warning("the others' store has replaced the one that this member holds")
                await self._stop()
                self._mongod.set_data_aside(has_served=True)
            case Step.WAIT if self._report.phase is Phase.RUNNING:
                await self._tend(reports)
            case Step.WAIT:
                await self._wait(reports)

    def _note_force(self, reports: Reports) -> None:
        if gate.is_forced(reports):
            forcing.note(self._settings.dir, gate.start_name(reports) or identity.new_id())

    def _hold_back(self, trouble: str) -> NoReturn:
        self._report.trouble = trouble
        raise HeldBack(trouble)

    async def _join(self) -> None:
        await self._set.probe()
        if (self._report.founding or self._embedded) and await self._set.is_open():
            self._end_founding()
            self._refuse_embedded()
        if not self._mongod.has_data:
            await self._set.enter()
        await self._set.set_own_vote(False)
        await self._start_behind_others()
        log.info("the others commit without this member, so it joins them without a vote")

    def _refuse_embedded(self) -> None:
        if embedded := self._embedded:
            self._hold_back(
                f"{embedded} is no part of the others' store; move away whichever is not the live one"
            )

    async def _inspect(self, forced: bool) -> Disk:
        if not self._mongod.has_data:
            return Disk()
        if not (self._mongod.has_room or forced):
            # Its log may be the only whole one, so it does not count as the one bad disk.
            self._hold_back(f"the disk of {self._settings.dir} needs {MIN_FREE_BYTES >> 20} MiB free")
        if self._unreadable or not self._mongod.has_room:
            return Disk(unreadable=True)
        async with self._on_spare_port() as own:
            disk = await self._once_started(own.read_disk)
            config, _ = await self._once_started(lambda: own.membership(self._members))
        if config:
            self._mongod.note_store(config.store)
        self._report.config, self._report.opened = config, founding.was_opened(self._settings)
        return disk

    @contextlib.asynccontextmanager
    async def _on_spare_port(self) -> AsyncIterator[OwnMember]:
        """On a port that the replica set does not know, mongod recovers its log but cannot vote."""
        with self._mongod.spare_port() as port:
            async with contextlib.aclosing(OwnMember(self._settings, port)) as own:
                await self._mongod.start(port)
                yield own
        await self._mongod.stop()

    async def _read_identity(self, own: OwnMember, limit_s: float = COMMAND_S) -> None:
        with contextlib.suppress(PyMongoError):  # The next tick tries again.
            value = await own.last_written(identity.KEY, limit_s)
            self._report.identity = identity.decode(value) if value else identity.StoreIdentity("")

    async def _lead(self, reports: Reports) -> None:
        plan, disk = self._report.plan, self._report.disk
        assert plan and disk
        log.info("this member has the highest log, and starts the store with the voters %s", plan.voters)
        if disk.position is None:
            self._mongod.set_data_aside(founding.was_opened(self._settings))
            founding.allow(self._settings)
            self._report.founding = True
        await self._start_mongod()
        names = (*self._settings.members, *reports)
        members = {name: self._members[name] for name in names if name in self._members}
        forced = forcing.owed(self._settings.dir)
        await self._once_started(lambda: self._own.impose(plan, members, forced))
        self._report.phase, self._report.voters, self._outdated = Phase.RUNNING, plan.voters, False

    async def _start_behind_others(self) -> None:
        """Others hold every acknowledged write, so data that is of no use may go."""
        if self._mongod.has_room and (self._unreadable or self._outdated or self._mongod.is_corrupt):
            self._mongod.set_data_aside(founding.was_opened(self._settings))
            self._crashed_at.clear()
            self._outdated = False
        await self._start_mongod()
        self._report.phase = Phase.RUNNING

    async def _start_mongod(self) -> None:
        if not self._mongod.has_room:
            raise MongodFailed(f"the disk of {self._settings.dir} is full")
        if not self._mongod.has_data:
            founding.note_opened(self._settings, False)
        host_notes.end_put_back(self._settings.dir)
        self._timeout_s = START_TIMEOUT_S
        await self._mongod.start(self._settings.address.mongod_port)

    async def _stop(self) -> None:
        await self._mongod.stop()
        old = self._report
        self._report = GateReport(secrets.token_hex(8), founding=old.founding, forced=old.forced)
        self._probe, self._removed_ticks, self._stranded_since, self._open = None, 0, None, False
        self._warn_at = time.monotonic() + USUAL_WAIT_S
        # After a forced start, a client that remembers a later term would shun the new primary.
        await asyncio.gather(self._own.aclose(), self._set.aclose())
        self._connect()

    async def _wait(self, reports: Reports) -> None:
        if gate.of_other_stores(self._name, reports) and not self._report.identity and self._report.config:
            async with self._on_spare_port() as own:
                await self._once_started(own.read_disk)
                await self._read_identity(own, WHOLE_LOG_S)
        if rivals := gate.rivals(self._name, reports):
            self._hold_back(
                f"{self._name} holds another store than {' and '.join(rivals)}; "
                "stop each member whose `store` folder is not the live one, and move that folder away"
            )
        if (obstacle := gate.obstacle(reports, self._members)) and time.monotonic() > self._warn_at:
            self._warn_at = time.monotonic() + REPEAT_NOTE_S
            silent = "".join(f" ({name}: {why})" for name, why in sorted(self._gates.failures.items()))
            log.warning("the store cannot start: %s%s", obstacle, silent)
        disk = self._report.disk
        if disk and disk.unreadable and not self._unreadable and self._mongod.has_room:
            await self._stop()  # There is room again, or the crashes were long ago, so look again.

    async def _tend(self, reports: Reports) -> None:
        self._check_alive()
        if self._mongod.clock_went_back():
            await self._restart("the clock was set back, which stalls mongod's timers")
        self._mongod.trim_log()
        self._report.forced &= not gate.may_commit(reports)
        state, durable, stranded, lead, self._report.unreached = await self._examine()
        if gate.of_other_stores(self._name, reports):
            await self._read_identity(self._own)
        else:
            self._report.identity = None
        if self._stall.is_stalled(lead, time.monotonic()):
            self._note(
                "the primary's disk takes no writes, so this member calls an election", logging.WARNING
            )
            with contextlib.suppress(OperationFailure):  # Another has a later log, or was quicker.
                await self._own.stand_for_election()
        await self._renew_certificate()
        self._stranded_since = (self._stranded_since or time.monotonic()) if stranded else None
        if self._stranded_since and time.monotonic() - self._stranded_since > STRANDED_S:
            # Its greeting to the member whose log it wants has no timeout, and no command interrupts it.
            await self._restart("this member waits for the log of one that is down or deposed")
            return
        self._removed_ticks = self._removed_ticks + 1 if state == REMOVED else 0
        if self._removed_ticks > MAX_REMOVED_TICKS:
            # It looks for itself only when it starts, and may have been cut off then.
            raise MongodFailed(f"mongod does not find itself at {self._settings.address.mongod}")
        if state == RECOVERING and durable.time and await self._set.log_begins_after(durable):
            log.warning("the others' log has moved on too far for this member to catch up")
            self._outdated = True
            await self._stop()
        elif self._name not in self._report.voters:
            if state == SECONDARY:
                await self._regain_vote(durable)
        elif not self._open and gate.may_commit(reports):
            await self._open_to_clients(reports)

    async def _examine(self) -> MemberStanding:
        """Timeouts are counted, not timed, so a pause of the whole coordinator blames nobody."""
        try:
            self._report.config, self._report.voters = await self._own.membership(self._members)
            standing = await self._own.standing()
            if await self._mongod.is_deaf():
                raise NetworkTimeout("mongod takes no new connection")
        except PyMongoError as error:
            self._timeout_s -= COMMAND_S if error.timeout else 0
            if self._timeout_s <= 0:
                await self._restart("mongod runs but does not answer")
            raise
        self._timeout_s = DEAF_S
        if self._report.config:
            self._mongod.note_store(self._report.config.store)
            self._note_hosts(self._report.config.hosts)
        return standing

    def _note_hosts(self, stored: list[str]) -> None:
        settings = self._settings
        if (host := settings.address.mongod) in stored and host != self._last_host:
            host_notes.note(settings.dir, host)
            self._last_host = host
        listed = {address.mongod for address in settings.members.values()}
        if (
            dropped := sorted(listed & {*self._dropped, *(self._known or ())} - set(stored))
        ) != self._dropped:
            host_notes.note_hosts(settings.dir / host_notes.DROPPED, dropped)
            self._dropped = dropped
        ever = listed.union(self._known or ())
        if (known := sorted(ever.intersection(stored))) != self._known:
            host_notes.note_hosts(settings.dir / host_notes.KNOWN, known)
            self._known = known

    async def _open_to_clients(self, reports: Reports) -> None:
        """A new store opens only once it is whole, and holds the embedded store that it succeeds."""
        if await self._set.is_open():
            self._end_founding()
            founding.note_opened(self._settings, True)
            self._open = True
        elif await self._set.is_whole():
            self._end_founding()
            if embedded := self._embedded:
                try:
                    async with self._own_client() as store:
                        await move_in(store, embedded)
                except BadInput as error:
                    self._hold_back(str(error))
            if gate.may_open(reports, self._members):
                await self._set.open_to_clients()

    def _end_founding(self) -> None:
        founding.end(self._settings)
        self._report.founding = False

    async def _tell_of_forced_start(self, start: str) -> None:
        async with self._own_client() as store:
            if await self._set.is_open():
                await identity.set_back(store, start, tries=forcing.tries(self._settings.dir))
        forcing.end(self._settings.dir)

    @contextlib.asynccontextmanager
    async def _own_client(self) -> AsyncIterator[MongoStore]:
        """It needs no user, so it works before the store is open."""
        password = self._settings.password("members")
        store = _log_in(self._settings, TABLE, username="__system", password=password, authSource="local")
        try:
            yield store
        finally:
            await store.close()

    @property
    def _embedded(self) -> Path | None:
        path = self._settings.embedded
        return path if path and path.exists() else None

    def _current_report(self) -> GateReport:
        self._report.name, self._report.short_of_disk = self._name, not self._mongod.has_room
        self._report.moving_in, self._report.last_host = self._embedded is not None, self._last_host
        self._report.known, self._report.store = self._known, self._mongod.store
        self._report.dropped = self._dropped
        self._report.put_back = host_notes.is_put_back(self._settings.dir)
        return self._report

    async def _renew_certificate(self) -> None:
        if self._examiner and (looks := renewal.looks(self._examiner.pair[0])) != self._looks:
            with contextlib.suppress(OSError, OperationFailure):  # It keeps the old one. The roles log why.
                self._examiner.examine()
                await self._own.reload_certificate()
            self._looks = looks

    async def _restart(self, cause: str) -> None:
        """Its disk cannot have been swapped meanwhile, so it keeps its vote and waits for nobody."""
        log.warning("%s, so mongod restarts", cause)
        self._stranded_since = None
        await self._mongod.stop()
        await self._start_mongod()

    async def _regain_vote(self, durable: Timestamp) -> None:
        probe = self._probe = self._probe or await self._set.probe()
        if durable < probe:
            return
        self._probe = None
        # A log that has branched off, or that began later, passes the probe without holding it.
        if await self._own.has_entry(probe):
            await self._set.set_own_vote(True)
            log.info("this member has caught up, and votes again")

    async def _recover(self, error: Exception) -> None:
        self._note(f"the store member starts over: {error}", logging.ERROR)
        if blames_data(self._mongod.exit_code) and self._mongod.has_room:
            self._crashed_at.append(time.monotonic())
            self._mongod.note_corruption()
        await self._stop()

    async def _once_started(self, command: Callable[[], Awaitable[T]]) -> T:
        deadline = time.monotonic() + START_TIMEOUT_S
        while time.monotonic() < deadline:
            self._check_alive()
            try:
                return await command()
            except PyMongoError as error:
                self._note(f"mongod is starting: {brief(error)}")
                await _pause(TICK_S)
        raise MongodFailed(f"mongod did not start; see {self._mongod.log_file}")

    @property
    def _knows_its_data(self) -> bool:
        return bool(self._report.store or self._report.disk) or not self._mongod.has_data

    @property
    def _unreadable(self) -> bool:
        crashes = sum(time.monotonic() - at < CRASH_MEMORY_S for at in self._crashed_at)
        return crashes >= CRASHES_UNTIL_UNREADABLE

    def _check_alive(self) -> None:
        if (code := self._mongod.exit_code) is not None:
            raise MongodFailed(f"{explain_exit(code)}; see {self._mongod.log_file}")

    def _connect(self) -> None:
        self._own = OwnMember(self._settings, self._settings.address.mongod_port)
        self._set = ReplicaSet(self._settings)

    def _force(self) -> None:
        log.warning("an operator forces the store to start with the members that answer")
        self._report.forced, self._forced_at = True, time.monotonic()

    def _note(self, message: str, level: int = logging.INFO) -> None:
        if message != self._noted[0] or time.monotonic() - self._noted[1] > REPEAT_NOTE_S:
            log.log(level, "%s", message)
            self._noted = (message, time.monotonic())
