"""The files that parts leave in their `--out` folders, besides journals, logs and the fleet's records."""

import gzip
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec

from shoal.errors import BadInput
from shoal.lab.load.records import BatchTally, Findings, Timing
from shoal.lab.scenario import Scenario


class LedgerRecord(msgspec.Struct):
    """What a fleet part read from the cluster once its devices had settled."""

    balances: dict[str, int] | None  # None if it could not read them all.
    dispatchers: dict[str, str]  # Their names, by `host:port`.


class ClientsRecord(msgspec.Struct):
    scenario: Scenario
    time_zero: float
    part: int
    parts: int
    timings: list[Timing]
    findings: Findings
    slices: dict[str, list[str]]  # Their hashes, by version, from the first version on.
    batch: BatchTally | None = None


Record = TypeVar("Record", LedgerRecord, ClientsRecord)
_NAMES = {LedgerRecord: "ledger.msgpack.gz", ClientsRecord: "clients.msgpack.gz"}


def save_record(record: Record, folder: Path) -> None:
    (folder / _NAMES[type(record)]).write_bytes(gzip.compress(msgspec.msgpack.encode(record), 3))


def load_records(kind: type[Record], folders: Iterable[Path]) -> list[Record]:
    """All of one kind, in or below `folders`."""
    records = []
    for path in sorted({path for folder in folders for path in folder.rglob(_NAMES[kind])}):
        try:
            records.append(msgspec.msgpack.decode(gzip.decompress(path.read_bytes()), type=kind))
        except (OSError, EOFError, msgspec.DecodeError) as error:
            raise BadInput(f"{path} is not a whole record: {error}") from None
    return records
