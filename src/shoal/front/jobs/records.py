"""What the store keeps of jobs and files. No I/O."""

import hashlib
import math
import secrets
from typing import Literal, NamedTuple, Self

import msgspec
from msgspec.structs import replace

from shoal.client import MAX_DEADLINE_S
from shoal.front.fleets.choice import Home
from shoal.text.transcript import ChoiceAnswer

JOB_BYTES = 64 << 10
FIRST_HOME = Home()  # Of a job from before there were fleets.
CANCELLED = "cancelled"

Kind = Literal["response", "batch", "file"]


class Name(NamedTuple):
    """Where a job or a file is stored. An id that is used again, after a delete, has another `nonce`."""

    key: str
    nonce: str
    expires_s: int  # From then on, sweeps ask its head whether it is still kept.

    @classmethod
    def new(cls, key: str, expires_s: float) -> "Name":
        return cls(key, secrets.token_hex(8), int(expires_s))


def new_id(prefix: str, now_s: float, ending: bytes = b"") -> str:
    return f"{prefix}{int(now_s * 1000):012x}{ending[:12].hex() or secrets.token_hex(12)}"


def keys_of(kind: Kind, account: str) -> str:
    return f"{kind}/{account}/"


def key_of(kind: Kind, account: str, id: str) -> str:
    """It names the account, so no other can ask for it."""
    return keys_of(kind, account) + hashlib.sha256(id.encode(errors="replace")).hexdigest()[:32]


class Uptime(NamedTuple):
    """A time by a machine's monotonic clock, which nobody can set."""

    boot: str  # It means nothing after another.
    at_s: float
    was_clock_believed: bool = True  # When this time was set. Releases before 0.4 did not ask.
    running_s: float = 0.0  # No earlier, by the cluster's running time. Releases before 0.4.1 have none.

    @property
    def coordinator(self) -> str:
        return self.boot.partition(" ")[2]

    def after(self, wait_s: float) -> "Uptime":
        return self._replace(at_s=self.at_s + wait_s, running_s=self.running_s + wait_s)


class QueueEntry(msgspec.Struct, frozen=True, gc=False):
    """All that every front knows of a job that has not ended. It is stored in the clear."""

    name: Name
    kind: Kind
    account: str
    front: str  # The process that accepted it, or that it was handed to.
    created_s: float
    ends_s: float
    weight: int  # As how many jobs it counts.
    has_started: bool = False  # An engine has let it in. This never goes back.
    version: str = ""  # That its id is bound to, which must not retire.
    due: Uptime | None = None
    chat: str = ""  # What all attempts at its id count under, among their account's chats.
    minute: int = 0  # A response's.
    home: Home = FIRST_HOME
    key_stamp: int = 0

    def after(self, earlier: "QueueEntry") -> "QueueEntry":
        """News may come in any order."""
        has_started = self.has_started or earlier.has_started
        return replace(self, has_started=has_started, version=self.version or earlier.version)


class Envelope(msgspec.Struct, frozen=True, rename={"tenant": "party", "endings": "marks"}):
    nonce: str
    tenant: str  # Whose share of the room for files it takes,
    size_bytes: int  # and how much.
    sealed: bytes  # A `Head`.
    endings: tuple[str, ...] = ()  # What its owner ended after a restored backup: `CANCELLED`, or a result.


class Claim(msgspec.Struct, frozen=True, rename={"tenant": "party"}):
    """The room that an upload takes before it has a head."""

    tenant: str
    size_bytes: int
    until_s: float  # In case its front is lost.


class Head(msgspec.Struct, frozen=True, kw_only=True):
    """The one record that says what has become of a job or a file."""

    id: str
    name: Name
    account: str
    created_s: float

    @property
    def size_bytes(self) -> int:
        return 0

    @property
    def is_open(self) -> bool:
        """A job that has not ended."""
        return False

    @property
    def is_gravestone(self) -> bool:
        return not self.name.expires_s

    @property
    def kept_until_s(self) -> float:
        return self.name.expires_s


MOST_CLAIMS = 3  # Of one job. Each costs a write.


class Withdrawal(msgspec.Struct, frozen=True):
    """Of what a request that failed may have made or claimed."""

    name: Name  # Of the job that it would have made.
    gravestone: bytes  # A sealed head.
    over: Name | None  # The deleted job that it would have replaced.


class Job(Head, frozen=True, kw_only=True):
    ends_s: float  # Nothing more is computed from then on, so that it has ended by its deadline.
    due: Uptime | None = None  # The same time, at the machine that accepted it.
    ended_s: float | None = None  # A response of a release before 0.4 has none.
    home: Home = FIRST_HOME
    key_stamp: int = 0  # Of the key that it came with.
    store_id: str = ""  # The identity of the store that took it.
    claims: tuple[str, ...] = ()  # The nonces of the retries that may have been shown it.
    is_claimed: bool = False  # By a list, or by more retries than it names, so it stays.
    is_disowned: bool = False  # The request that made it has failed, so only claims keep it.
    is_withdrawn: bool = False  # This is the gravestone of one that nobody was shown. A retry replaces it.

    def claimed(self, by: str = "") -> Self:
        if self.is_claimed or not self.is_open or by in self.claims:
            return self
        if by and len(self.claims) < MOST_CLAIMS:
            return replace(self, claims=(*self.claims, by))
        return replace(self, is_claimed=True)

    def given_up_by(self, attempt: Name) -> Self | None:
        """Once that request has failed. None if nobody can have been shown it."""
        claims = tuple(each for each in self.claims if each != attempt.nonce)
        is_disowned = self.is_disowned or attempt == self.name
        return None if is_disowned and not claims else replace(self, claims=claims, is_disowned=is_disowned)

    def gravestone(self) -> Self:
        """Takes its place, so that no late write brings it back. It has expired already."""
        return replace(self, name=Name.new(self.name.key, 0), ended_s=self.created_s)

    def withdrawn(self) -> Self:
        return replace(self.gravestone(), is_withdrawn=True)

    @property
    def weight(self) -> int:
        return 1

    @property
    def kept_until_s(self) -> float:
        """Its name allows for the longest deadline. A job that ended later than that is kept for longer."""
        late_s = int(self.ended_s or 0) - int(self.created_s) - int(MAX_DEADLINE_S)
        return math.inf if self.is_open else self.name.expires_s + max(late_s, 0)


class ResponseJob(Job, frozen=True, kw_only=True):
    request_id: str
    content: bytes  # A hash of the request.
    queued: bytes  # The response object as it was accepted, in JSON.
    body: bytes  # Empty once it has ended.
    final: bytes = b""  # The response object that it ended with. This is set once.
    answer: ChoiceAnswer | None = None  # With `final`, unless it failed or was cancelled.
    unseen_answer: ChoiceAnswer | None = None  # 0.3.1 wrote this in its place for some answers,
    unseen_queued: bytes = b""  # and then this in place of `queued`.
    timing: str = ""  # With `final`: the `Server-Timing` of the front that ran it to its end.
    minute: int = 0  # Of the cluster's running time, when it was accepted. All its attempts pay as of then.

    @property
    def weight(self) -> int:
        return 1 + len(self.body) // JOB_BYTES

    @property
    def is_open(self) -> bool:
        return not self.final

    @property
    def as_queued(self) -> bytes:
        return self.unseen_queued or self.queued

    def gravestone(self) -> Self:
        return type(self)(
            id=self.id,
            name=Name.new(self.name.key, 0),
            account=self.account,
            created_s=self.created_s,
            ends_s=self.ends_s,
            request_id="",
            content=b"",
            queued=b"",
            body=b"",
            final=b"{}",
        )


class Content(msgspec.Struct, frozen=True):
    """A file's bytes, in records of their own. Each is written before the head that lists it."""

    parts: tuple[str, ...] = ()
    size_bytes: int = 0

    def __add__(self, more: "Content") -> "Content":
        return Content(self.parts + more.parts, self.size_bytes + more.size_bytes)


class File(Head, frozen=True, kw_only=True):
    filename: str
    purpose: str
    content: Content
    expires_s: int  # Its name may last longer, for a batch that still reads it.
    lines: int = 0
    last_batch: str = ""  # Each new batch writes its id here, so that no delete overlooks it.
    due: Uptime | None = None  # When it expires, at the machine that took it.
    versions: tuple[str, ...] | None = None  # The beginnings of those that its lines name. Since 0.4.1.

    @property
    def ends_s(self) -> float:
        return self.expires_s

    def read_by(self, batch: str) -> "File":
        return self if self.is_deleted else replace(self, last_batch=batch)

    def deleted(self, last_batch: str) -> "File":
        """Unchanged if another batch has come since."""
        return replace(self, expires_s=0) if last_batch == self.last_batch else self

    @property
    def is_deleted(self) -> bool:
        return not self.expires_s

    @property
    def size_bytes(self) -> int:
        return self.content.size_bytes


class BatchJob(Job, frozen=True, kw_only=True):
    endpoint: str
    input: File
    metadata: dict[str, str] | None
    deadline_at_s: float
    status: Literal["in_progress", "cancelling", "completed", "cancelled", "expired"] = "in_progress"
    done: bytes = b""  # A bit for each line whose result is in `results`.
    # What those lines cost, by the day of the running time. Not those that a release before 0.4 has charged.
    tokens: dict[int, int] = {}
    completed: int = 0
    failed: int = 0  # With `completed`, as many as `done` has bits. At the end, as many as there are lines.
    results: dict[str, Content] = {}  # "output" and "error", unless empty or deleted.
    cancelling_s: float | None = None
    has_expired: bool = False  # Its time ran out while some line had no result.
    version: str = ""  # That its first line names, or any of an older file. It must not retire.

    @property
    def size_bytes(self) -> int:
        return sum(content.size_bytes for content in self.results.values())

    @property
    def is_open(self) -> bool:
        return not self.ended_s

    def without(self, *results: str) -> "BatchJob":
        return replace(self, results={k: v for k, v in self.results.items() if k not in results})

    @property
    def has_run(self) -> bool:
        return bool(self.completed) or self.status in ("cancelled", "expired")

    def is_done(self, index: int) -> bool:
        return index >> 3 < len(self.done) and bool(self.done[index >> 3] >> (index & 7) & 1)

    def with_results(
        self, which: str, indexes: list[int], content: Content, tokens: int = 0, day: int = 0
    ) -> "BatchJob":
        """Unchanged if any of these lines has a result already. So none ever gets a second."""
        if any(map(self.is_done, indexes)):
            return self
        done = bytearray(self.done.ljust(self.input.lines // 8 + 1, b"\0"))
        for index in indexes:
            done[index >> 3] |= 1 << (index & 7)
        return replace(
            self,
            done=bytes(done),
            tokens=self.tokens | {day: self.tokens.get(day, 0) + tokens},
            completed=self.completed + (len(indexes) if which == "output" else 0),
            failed=self.failed + (len(indexes) if which == "error" else 0),
            results=self.results | {which: self.results.get(which, Content()) + content},
        )

    def cancelling(self, now_s: float) -> "BatchJob":
        return (
            replace(self, status="cancelling", cancelling_s=now_s) if self.status == "in_progress" else self
        )

    def overdue(self) -> "BatchJob":
        return replace(self, has_expired=self.has_expired or self.completed + self.failed < self.input.lines)

    def ended(self, now_s: float) -> "BatchJob":
        if self.ended_s:
            return self
        status = "cancelled" if self.cancelling_s else "expired" if self.has_expired else "completed"
        return replace(self, status=status, ended_s=now_s)
