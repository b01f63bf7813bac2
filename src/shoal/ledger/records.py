"""The ledger's records and their keys, under `credit/`.

batches/<round>/<id>   one writer's intervals in this round                            2 minutes
runs/<run>             the intervals that the totals already count                     a day
deeds/<device>         the key that holds an id from protocol 1                        for good
dates/<run>            the date of a run begun before its writer reached the store     for good
shards/<n>, days/<n>/  totals and names for a 128th of the devices; their past days    for good
twins/<n>              a copy of that shard, which only a repair uses                  for good
twins/<others>         the same for each batch and run, and for the head               as those
head, clock            the fold under way and the floor of runs; the round and time
"""

import hashlib
import secrets
import time
from collections.abc import Iterator
from typing import TypeVar

import msgspec

from shoal.ledger import intervals
from shoal.ledger.intervals import Edges
from shoal.store.base import Record

PREFIX = "credit/"
CLOCK = "credit/clock"
HEAD = "credit/head"
BATCHES = "credit/batches/"
RUNS = "credit/runs/"
DATES = "credit/dates/"
SHARDS = "credit/shards/"
TWINS = "credit/twins/"
DAYS = "credit/days/"

SHARD_COUNT = 128
CLAIM_WINDOW_S = 86_400
RUN_S = 600
UNDATED = 0xFFFFFFFF  # The stamp of a run begun before its writer first reached the store.
REFUSALS = b"!"  # A run's id with this appended numbers the pieces that its dispatcher refused.
# With this, and the name of their tickets' secret, it has pieces that were asked for and not yet paid.
# Those count for nothing.
UNPAID = b"?"

Pieces = dict[str, Edges]  # By device.
T = TypeVar("T")


class Stored(msgspec.Struct, array_like=True, gc=False):
    """New fields go last and have defaults."""


class LedgerClock(Stored):
    """The ledger's own time, which counts the seconds that a folder has run."""

    round: int = 0
    now_s: int = 0

    @property
    def horizon_s(self) -> int:
        return self.now_s - CLAIM_WINDOW_S - RUN_S


class Label(Stored):
    """A part that is None was not stated, and stays as it was."""

    name: str | None = None
    owner: str | None = None
    said_ns: int = 0  # Orders only late labels and those of one fold, so a wrong clock does no lasting harm.
    is_late: bool = False  # It waited to be stored, so a later one may have been folded already.
    name_ns: int = 0  # When this part was said, if it comes from another label.
    owner_ns: int = 0

    def over(self, stored: "Label") -> "Label":
        def choose(own: str | None, own_ns: int, other: str | None, other_ns: int) -> tuple[str | None, int]:
            is_outdated = (self.is_late or own_ns) and (own_ns or self.said_ns) < other_ns
            return (other, other_ns) if other is not None and (own is None or is_outdated) else (own, own_ns)

        name, name_ns = choose(self.name, self.name_ns, stored.name, stored.name_ns or stored.said_ns)
        owner, owner_ns = choose(self.owner, self.owner_ns, stored.owner, stored.owner_ns or stored.said_ns)
        return Label(name, owner, self.said_ns, self.is_late, name_ns, owner_ns)


class Count(Stored):
    credited: int = 0
    refused: int = 0

    def add(self, other: "Count") -> None:
        self.credited += other.credited
        self.refused += other.refused


class CreditBatch(Stored):
    """What one writer has recorded in one round and day. It rewrites the record until a folder seals it."""

    runs: dict[bytes, Pieces] = {}
    labels: dict[str, Label] = {}
    day: str = ""  # On which it was written. Without one, it is dated when it is folded or read.

    def copy(self) -> "CreditBatch":
        return msgspec.msgpack.decode(encode(self), type=CreditBatch)

    def absorb(self, other: "CreditBatch") -> None:
        for run, pieces in other.runs.items():
            if self.runs.setdefault(run, pieces) is not pieces:
                unite(self.runs[run], pieces)
        for device, label in other.labels.items():
            earlier, later = sorted((self.labels.get(device, Label()), label), key=lambda each: each.said_ns)
            self.labels[device] = later.over(earlier)
            if earlier.said_ns and not earlier.is_late:
                self.labels[device].is_late = False

    def forget(self, durable: "CreditBatch") -> None:
        for run, pieces in durable.runs.items():
            mine = self.runs[run]
            for device, edges in pieces.items():
                intervals.remove_all(mine[device], edges)
                if not mine[device]:
                    del mine[device]
            if not mine:
                del self.runs[run]
        self.labels = {
            device: label for device, label in self.labels.items() if durable.labels.get(device) != label
        }

    def first_part(self, limit_bytes: int) -> "CreditBatch":
        """As much as surely fits, but for one last entry."""
        part, room = CreditBatch(day=self.day), limit_bytes
        for run, device, edges in self._entries():
            taken = part.runs.setdefault(run, {})[device] = edges[: 2 + room // 18 * 2]
            room -= len(run) + len(device) + 9 * len(taken) + 16
            if device in self.labels:
                part.labels[device] = self.labels[device]
                room -= len(device) + len(encode(self.labels[device]))
            if room <= 0:
                break
        for device in self.labels.keys() - part.labels.keys():
            if room <= 0:
                break
            part.labels[device] = self.labels[device]
            room -= len(device) + len(encode(self.labels[device]))
        return part

    def _entries(self) -> Iterator[tuple[bytes, str, Edges]]:
        return ((run, device, edges) for run, pieces in self.runs.items() for device, edges in pieces.items())


class Fold(Stored):
    """A decided step: these batches add these counts. Anyone may carry it out, any number of times."""

    batches: list[str]
    day: str
    counts: dict[str, Count]
    labels: dict[str, Label]


class Head(Stored):
    salt: bytes  # Keeps strangers from choosing ids that crowd one shard.
    serial: int = 0  # Of the last fold that was decided.
    floor_s: int = 0  # Runs below it are forgotten, and count for nothing.
    fold: Fold | None = None

    def shard_of(self, device: str) -> int:
        return hashlib.blake2s(device.encode(), key=self.salt, digest_size=1).digest()[0] % SHARD_COUNT


class TotalsShard(Stored):
    """Some devices' totals, and their counts on the day that was folded last."""

    serial: int = 0
    totals: dict[str, int] = {}
    labels: dict[str, Label] = {}
    day: str = ""
    counts: dict[str, Count] = {}


encode = msgspec.msgpack.Encoder().encode


def decode(record: Record | None, kind: type[T]) -> T:
    """A missing record is an empty one."""
    return msgspec.msgpack.decode(record.value, type=kind) if record else kind()


def unite(pieces: Pieces, others: Pieces) -> None:
    for device, edges in others.items():
        intervals.add_all(pieces.setdefault(device, []), edges)


def relabel(labels: dict[str, Label], device: str, label: Label) -> None:
    labels[device] = label.over(labels.get(device, Label()))


def new_run(stamp_s: int) -> bytes:
    return stamp_s.to_bytes(4) + secrets.token_bytes(12)


def is_unpaid(run: bytes) -> bool:
    return run[16:17] == UNPAID


def stamp_of(run: bytes) -> int:
    return int.from_bytes(run[:4])


def batch_prefix(round: int) -> str:
    return f"{BATCHES}{round:010}/"


def run_key(run: bytes) -> str:
    return RUNS + run.hex()


def date_key(run: bytes) -> str:
    return DATES + run.hex()


def twin_of(key: str) -> str:
    """Of a shard, a batch, a run or the head."""
    return TWINS + key.removeprefix(SHARDS).removeprefix(PREFIX)


def original_of(twin: str) -> str:
    name = twin.removeprefix(TWINS)
    return (SHARDS if name.isdecimal() else PREFIX) + name


def shard_key(shard: int) -> str:
    return f"{SHARDS}{shard:03}"


def days_prefix(shard: int) -> str:
    return f"{DAYS}{shard:03}/"


def day_of(unix_s: float) -> str:
    return time.strftime("%Y-%m-%d", time.gmtime(unix_s))
