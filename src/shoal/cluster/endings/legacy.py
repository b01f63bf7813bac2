"""Reads the five kinds of file in which releases before 0.4 noted what was ended. It skips damaged ones."""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec

from shoal.cluster.bans import Bans, read_bans
from shoal.cluster.endings.entries import Deleted, Entry, Latest, Marked, Taken, TermsEnded
from shoal.store import summed

Found = Iterator[tuple[Path, list[Entry]]]


class _Order(msgspec.Struct, frozen=True):
    bans: Bans = Bans()
    keys_ended_s: int = 0


def orders(folder: Path) -> Found:
    """A time served as the stamp of the volunteers' keys' last end."""

    def keys_ended_s() -> int:
        with contextlib.suppress(OSError, ValueError):
            return int((folder / "keys-ended").read_bytes())
        return 0

    def of_order(path: Path, data: bytes) -> list[Entry]:
        order = msgspec.json.decode(summed.checked(data), type=_Order)
        return _bans(order.bans) + _terms(order.keys_ended_s)

    # This one said that there are no terms now, whatever a backup knows of earlier ends.
    yield from _each([folder / "terms-ended"], lambda path, data: _terms(keys_ended_s() + 1))
    yield from _each([folder / "keys-ended"], lambda path, data: _terms(int(data)))
    yield from _each([folder / "bans"], lambda path, data: _bans(read_bans(data)))
    yield from _each(folder.glob("order-" + "?" * 16), of_order)


def endings(folder: Path) -> Found:
    def of_ending(path: Path, data: bytes) -> list[Entry]:
        until_s = int(path.name.partition("-")[0])
        act = msgspec.msgpack.decode(summed.checked(data), type=Deleted | Taken | Marked)
        return [Entry(act, 0 if isinstance(act, Taken) else until_s, stamp=1)]

    return _each((folder / "endings").glob("*"), of_ending)


def _each(paths: Iterable[Path], read: Callable[[Path, bytes], list[Entry]]) -> Found:
    for path in paths:
        try:
            entries = read(path, path.read_bytes())
        except (OSError, ValueError, msgspec.DecodeError):
            continue
        yield path, entries


def _bans(listed: Bans) -> list[Entry]:
    return Latest().unlogged(listed, ())


def _terms(ended_s: int) -> list[Entry]:
    return [Entry(TermsEnded(), stamp=ended_s)] if ended_s else []
