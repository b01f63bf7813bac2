"""What a shard of the fleet saw on its sockets. Times are seconds from the end of the ramp."""

import gzip
from collections.abc import Iterable
from pathlib import Path

import msgspec

RECORD_SUFFIX = ".fleet"
LATENESS_BIN_S = 1e-4
LONGEST_CALL_S = 1.0  # In `Answered`, as in the dispatchers' counter that it is held against.

Span = tuple[float, float]


class Second(msgspec.Struct):
    """One second of the timed part. A call counts in the second in which it came."""

    calls: int = 0
    pieces_asked: int = 0
    pieces_hedged: int = 0
    pieces_used: int = 0  # In used calls that wanted sums, so a split proof counts once.
    pieces_done: dict[str, int] = {}  # By device group.
    intake_bytes: dict[str, float] = {}  # At full size, by the dispatcher's URL.
    devices_online: int = 0
    # Calls that wanted sums, in the second in which they were answered.
    sum_calls: int = 0
    sum_lag_s: float = 0.0  # From when each result was due until it was written.


class Answered(msgspec.Struct):
    """One dispatcher's calls that wanted sums, over the whole run."""

    calls: int = 0
    call_s: float = 0.0  # From reading each to writing its result.


class Earnings(msgspec.Struct, array_like=True):
    """A device's pieces of correct work, each counted once however often it was sent."""

    sent: int = 0
    acknowledged: int = 0
    barred: bool = False  # It cheated, and at the end was still not let in to claim the rest.


class Verdicts(msgspec.Struct):
    """Counts of calls, over the whole run."""

    stale_used: int = 0
    stale_refused: int = 0
    corrupt_used: int = 0
    corrupt_refused: int = 0


class DownloadRecord(msgspec.Struct, array_like=True):
    start_s: float
    end_s: float
    resumed: bool
    cached: bool  # The device had this slice already.
    slice_hash: str = ""
    whole: bool = False
    replaced: str | None = None  # The slice that the device deleted to make room.


class ShardRecord(msgspec.Struct):
    seconds: list[Second]
    accounts: dict[str, Earnings]  # By device id.
    verdicts: Verdicts
    downloads: list[DownloadRecord]
    held: dict[str, list[Span]]  # By slice hash: when this shard had a live holder.
    lateness: dict[int, int]  # How many timers of the timed part fired how many bins late.
    unsettled_devices: int
    answered: dict[str, Answered] = {}  # By the dispatcher's URL.
    traffic: dict[str, int] = {}  # On the real sockets in the timed part, as `tcp.read_traffic` counts it.
    host: str | None = None  # Of its machine, if it was told.


def write_record(record: ShardRecord, folder: Path, shard: int) -> None:
    (folder / f"shard-{shard}{RECORD_SUFFIX}").write_bytes(gzip.compress(msgspec.msgpack.encode(record)))


def read_records(folders: Iterable[Path]) -> list[ShardRecord]:
    """All the shards' records in or below `folders`."""
    paths = (path for folder in folders for path in sorted(folder.rglob(f"*{RECORD_SUFFIX}")))
    return [msgspec.msgpack.decode(gzip.decompress(path.read_bytes()), type=ShardRecord) for path in paths]
