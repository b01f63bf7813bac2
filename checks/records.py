"""What the recorders write and the judge reads: gzipped JSON lines. Times are Unix milliseconds."""

import gzip
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal

import msgspec

from checks.findings import CALM_CHECKS, FLEET_CHECKS, HARM_CHECKS, LIMP_CHECKS, SIBLING_CHECKS, SURGE_CHECKS
from checks.work import BOTH

SHOWN_CHARS = 120

Outcome = Literal["done", "error", "hung_up", "unreachable", "broken", "silent", "overdue"]
# A dispatcher's run, the first piece, the count of pieces, and the start of the ticket's authenticator.
Interval = tuple[str, int, int, int]


def now_ms() -> int:
    return time.time_ns() // 1_000_000


class Attempt(msgspec.Struct, tag=True, omit_defaults=True):
    """One HTTP request for a reply, and all that came back."""

    id: str
    url: str
    content: dict[str, Any]
    stream: bool
    deadline_s: float
    sent: int
    purpose: str = "chat"
    stranger: bool = False  # It has a second account's key.
    outcome: Outcome = "unreachable"
    ended: int = 0
    stalled_ms: int = 0  # For how long the recorder itself did not run meanwhile.
    status: int = 0  # Of the HTTP response.
    queued: bool = False  # It was told that it waits in line.
    first_token: int = 0
    prompt_tokens: int = 0  # Only a whole reply says,
    cached_tokens: int = 0  # and how many of them were not computed again.
    text: str = ""
    logprobs: list[float] = []
    versions: list[str] = []
    seed: int | None = None
    digest: str = ""
    finish_reason: str = ""
    endings: int = 0
    events_after_ending: int = 0
    error: dict[str, Any] = {}
    retry_after: bool = False
    detail: str = ""
    volunteer: bool = False  # Its key is a device's.
    named: list[tuple[str, int]] = []  # The id and the seed, each time that they were given.
    port: int = 0  # Of the recorder's end of its connection.
    account: str = ""  # Only a story says.

    def __str__(self) -> str:
        """With what is long at the end, where it may be cut."""
        fields = msgspec.to_builtins(self)
        long = {name: str(fields.pop(name, ""))[:SHOWN_CHARS] for name in ("text", "logprobs", "content")}
        return str(fields | long)


class Job(msgspec.Struct, tag=True, omit_defaults=True):
    """A background response or a batch, and all that the fronts said of it."""

    is_batch: bool
    plan: str
    deadline_s: float
    path: str = ""
    accepted: int = 0
    seen_open: int = 0  # When the last question was sent that found it not ended.
    seen_ended: int = 0
    status: str = ""  # That it ended with.
    error: dict[str, Any] = {}
    trouble: str = ""  # It was refused, was not found, or had not ended long after the run.
    endings: list[str] = []  # A digest of its last state, each time that this was given.
    clashes: int = 0  # Events out of order, or unlike an earlier one of their number.
    repeated_path: str = ""  # What the same POST got after the run.
    stranger_status: int = 0  # What another account got for it.
    lines: list[str] = []  # A batch's custom ids,
    results: list[str] = []  # and those in its files of results.
    replies: list[Attempt] = []  # Of a batch's lines. Or a response's: fetched, streamed, and as no job.
    account: str = ""  # Only a story says.


class Outage(msgspec.Struct, tag=True):
    """A front failed its health probe, or was slow to answer it."""

    url: str
    began: int
    ended: int
    failed: bool = False  # And was not merely slow.


class Fault(msgspec.Struct, tag=True):
    """What the local driver did. `fronts` are those that it took away from clients."""

    what: str
    fronts: list[str]
    began: int
    ended: int
    takes_engine: bool = False  # Some front lost an engine as it began.
    hit: dict[
        str, list[str]
    ] = {}  # By URL: the roles that it stopped, or "links", "files", "cells", "drain", "herd".


class FrontLoss(msgspec.Struct, tag=True):
    """One of a coordinator's several fronts was killed or hung. That excuses only what it had open."""

    url: str
    began: int
    ended: int  # When another must run in its place.
    spared: list[int] = []  # The ports of the clients that its siblings had.


class Limp(msgspec.Struct, tag=True):
    """Coordinators were slowed, which excuses nothing. So many streams moved that no engine had refused."""

    began: int
    ended: int
    moves: int


class Costly(msgspec.Struct, tag=True):
    """A request of the greedy account. Its status is 0 if no whole response came."""

    kind: str
    url: str
    sent: int
    ended: int = 0
    status: int = 0
    error: dict[str, Any] = {}
    broke_off: bool = False  # After status 200. The status and the error are those of its last line.
    stalled_ms: int = 0
    retry_after: bool = False
    is_fair: bool = False  # It is within every limit, so it may not get 400.
    is_named: bool = False  # Its headers and its reply give its id, and one seed.
    port: int = 0


class Spell(msgspec.Struct, tag=True):
    """The greedy account was at this front. So many requests or connections of each kind got through."""

    url: str
    began: int
    ended: int
    reached: dict[str, int]

    def count(self, kind: str) -> None:
        self.reached[kind] = self.reached.get(kind, 0) + 1


class Bill(msgspec.Struct, tag=True):
    """An account's tokens. The bounds differ by ids that never finished, or showed no `cached_tokens`."""

    replies: int = 0
    least: int = 0
    most: int = 0
    charged: int = 0


class Revocation(msgspec.Struct, tag=True):
    """By this time, the cluster had acknowledged the end of the key that `revoked` attempts carry."""

    at: int


class Mending(msgspec.Struct, tag=True):
    """Something was harmed, and watched until it was right again."""

    check: str
    what: str
    began: int
    ended: int | None


class Death(msgspec.Struct, tag=True):
    """A line of a coordinator's log that tells of a role's end, or of an exception."""

    line: str


class Drafts(msgspec.Struct, tag=True):
    """A coordinator's /metrics: how many guesses its engines have sent, and kept, since they started."""

    url: str
    sent: int
    kept: int


class Reading(msgspec.Struct, tag=True):
    """All pages of /v1/credits."""

    url: str
    began: int
    ended: int
    credits: dict[str, int]
    final: bool


class Drought(msgspec.Struct, tag=True):
    """No device of this recorder served a slice that every prompt needs."""

    began: int
    ended: int


class Blackout(msgspec.Struct, tag=True):
    """All devices of this recorder were frozen."""

    began: int
    ended: int


class Departure(msgspec.Struct, tag=True):
    """From then on, this recorder's devices take no more calls."""

    at: int


class Layout(msgspec.Struct, tag=True):
    """Empty unless the cluster has several fleets."""

    fleets: dict[str, str] = {}  # By URL.
    models: dict[str, str] = {}  # The name that each version is served under.


class Unsought(msgspec.Struct, tag=True):
    """The run was not set up to reach these checks, so they may be idle."""

    checks: list[str]


class Act(msgspec.Struct, tag=True):
    """The operator stopped all coordinators, worked on the store, and started them again `at` that time."""

    kind: str
    backup_began: int
    at: int
    goes_back: bool  # What came after the backup began may be lost.
    damaged_ids: int = 0  # Of those that the backup lacks.


class Thing(msgspec.Struct, tag=True):
    """A key, a file or a job. The times are those of the cluster's confirmations."""

    name: str
    kind: Literal["keys", "files", "jobs"]
    account: str
    made: int
    ended: int = 0
    how: Literal["", "revoked", "rotated", "deleted", "cancelled"] = ""


class Look(msgspec.Struct, tag=True):
    """What was `found` of a thing: "whole", a job's status if it lacks a reply, or an HTTP status."""

    name: str
    began: int
    found: str
    digests: list[str] = []  # Of a job's replies,
    tokens: int = 0  # and their usage.


class Use(msgspec.Struct, tag=True):
    """The tokens that /v1/accounts shows, by account."""

    began: int
    ended: int
    tokens: dict[str, int]


class Published(msgspec.Struct, tag=True):
    """From then on, this fleet may serve that version."""

    fleet: str
    version: str
    at: int


class Event(msgspec.Struct, tag=True, array_like=True):
    """Something on one of a device's connections, which are numbered."""

    at: int
    line: int


class Started(Event):
    device: str
    role: str
    home: str = ""  # Of a witness: the only fleet whose requests it may see.


class Ended(Event):
    how: Literal["settled", "unsettled", "killed", "crashed"]
    status: int = 0  # Negative for a signal.


class Dialled(Event):
    url: str


class Closed(Event):
    hung_up: bool = False  # By the device itself.


class Welcomed(Event):
    lease_s: float


class Refused(Event):
    reason: str


class Leased(Event):
    leases: list[int]


class Beat(Event):
    pass


class Renewed(Event):
    pass


class Called(Event):
    call: int
    interval: Interval
    leases: tuple[int, ...]
    wants: int = BOTH
    rows: int = 0
    pieces: tuple[int, ...] = ()  # Their names, unless both sums and proofs are wanted.
    hedge: bool = False


class Saw(Event):
    rows: list[int]  # The names of a call's rows.


class Answered(Event):
    call: int
    trick: str
    compact: bool = False


class Claimed(Event):
    claim: int
    interval: Interval
    trick: str


class Told(Event):
    fate: str
    ids: list[int]


DeviceEvent = (
    Started | Ended | Dialled | Closed | Welcomed | Refused | Leased | Beat | Renewed | Called | Answered
) | (Claimed | Told | Saw)
Entry = (Attempt | Outage | Fault | Mending | Death | Drafts | Reading | Drought | Unsought) | (
    Costly | Spell | Revocation | Blackout | Departure | Limp | FrontLoss | Job | Bill | Layout
)
StoryEntry = Act | Thing | Look | Use | Published


def encode_line(entry: msgspec.Struct) -> bytes:
    return msgspec.json.encode(entry) + b"\n"


class Journal:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self.file = gzip.GzipFile(path, "xb", compresslevel=6)

    def add(self, entry: msgspec.Struct) -> None:
        self.file.write(encode_line(entry))

    def __enter__(self) -> "Journal":
        return self

    def __exit__(self, *_: object) -> None:
        self.file.close()


def _read(path: Path, kind: Any) -> Iterator[Any]:
    with gzip.open(path) as file:
        yield from map(msgspec.json.Decoder(kind).decode, file)


class Record(msgspec.Struct):
    """Everything from one run. A life is one device process, from its start to its end."""

    attempts: list[Attempt] = []
    outages: list[Outage] = []
    faults: list[Fault] = []
    readings: list[Reading] = []
    droughts: list[list[Drought]] = []  # By recorder.
    lives: list[list[DeviceEvent]] = []
    unsought: list[str] = []
    mendings: list[Mending] = []
    drafts: list[Drafts] = []
    deaths: list[Death] = []
    costly: list[Costly] = []
    spells: list[Spell] = []
    revocations: list[Revocation] = []
    blackouts: list[Blackout] = []
    limps: list[Limp] = []
    front_losses: list[FrontLoss] = []
    jobs: list[Job] = []
    departures: list[Departure] = []
    bills: list[Bill] = []
    layout: Layout = msgspec.field(default_factory=Layout)
    acts: list[Act] = []
    things: list[Thing] = []
    looks: list[Look] = []
    uses: list[Use] = []
    published: list[Published] = []


def load(folder: Path) -> Record:
    record = Record()
    for path in sorted(folder.rglob("*.log.gz")):
        entries = list(_read(path, Entry | StoryEntry))
        record.attempts += [each for each in entries if isinstance(each, Attempt)]
        record.outages += [each for each in entries if isinstance(each, Outage)]
        record.faults += [each for each in entries if isinstance(each, Fault)]
        record.mendings += [each for each in entries if isinstance(each, Mending)]
        record.deaths += [each for each in entries if isinstance(each, Death)]
        record.drafts += [each for each in entries if isinstance(each, Drafts)]
        record.readings += [each for each in entries if isinstance(each, Reading)]
        record.costly += [each for each in entries if isinstance(each, Costly)]
        record.spells += [each for each in entries if isinstance(each, Spell)]
        record.revocations += [each for each in entries if isinstance(each, Revocation)]
        record.blackouts += [each for each in entries if isinstance(each, Blackout)]
        record.departures += [each for each in entries if isinstance(each, Departure)]
        record.limps += [each for each in entries if isinstance(each, Limp)]
        record.front_losses += [each for each in entries if isinstance(each, FrontLoss)]
        record.jobs += [each for each in entries if isinstance(each, Job)]
        record.bills += [each for each in entries if isinstance(each, Bill)]
        record.acts += [each for each in entries if isinstance(each, Act)]
        record.things += [each for each in entries if isinstance(each, Thing)]
        record.looks += [each for each in entries if isinstance(each, Look)]
        record.uses += [each for each in entries if isinstance(each, Use)]
        record.published += [each for each in entries if isinstance(each, Published)]
        record.unsought += [name for each in entries if isinstance(each, Unsought) for name in each.checks]
        record.layout = next((each for each in entries if isinstance(each, Layout)), record.layout)
        if path.name.startswith("fleet"):
            record.droughts.append([each for each in entries if isinstance(each, Drought)])
    if not record.layout.fleets:
        record.unsought += FLEET_CHECKS
    if not record.faults:  # They came from outside, so nobody watched what they harmed.
        record.unsought += [*HARM_CHECKS, *CALM_CHECKS, *LIMP_CHECKS, *SIBLING_CHECKS, *SURGE_CHECKS]
        record.unsought += ["roles survive", "keys: revoked", "ends: true errors"]
    lives = [list(_read(path, DeviceEvent)) for path in sorted(folder.rglob("*.life.gz"))]
    record.lives = [life for life in lives if isinstance(life[0], Started)]
    record.attempts.sort(key=lambda attempt: attempt.sent)
    return record
