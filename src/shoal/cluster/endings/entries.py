"""What the log holds, in which order, and which of it is still needed. No I/O and no clock.

An entry's effect depends on its stamp, and not on when or how often it is applied. So folders of any age
may meet a restored store in any order.
"""

from collections.abc import Hashable, Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from shoal.cluster.bans import Bans, ListName, is_id

SPARE_S = 30 * 86_400  # An entry outlives its use by this, so that a clock that is ahead drops none.
PAGE_ENTRIES = 16  # Each append rewrites the head, so that is kept small.
FIRST_STAMP = 1 << 32  # Lower ones are for what needs no order, or was ended before there was a log.
MAX_STAMPS = 40_000  # In the list of bans. That is more than it has entries.


class Deleted(msgspec.Struct, frozen=True, tag=True):
    key: str
    holding: bytes  # Tells the record from a later one under that key.
    dependants: str  # The prefix of the records that go with it.
    readers: tuple[str, ...] = ()  # While the store has any of these keys, the dependants are left to expire.


class Marked(msgspec.Struct, frozen=True, tag=True):
    """A word for the `marks` of a record that is otherwise sealed. Its readers know what to make of it."""

    key: str
    holding: bytes  # As in `Deleted`.
    mark: str


class Taken(msgspec.Struct, frozen=True, tag=True):
    """A record that its first writer keeps."""

    key: str
    value: bytes


class KeyEnded(msgspec.Struct, frozen=True, tag=True):
    """Ends every earlier key of the account: it was revoked or rotated, or its volunteer asked anew."""

    account: str
    by_operator: bool = True
    has_successor: bool = False  # The account got another key, so its jobs go on.
    closed_only: bool = False  # The account was so from then on. No restore may lead it to an open fleet.
    revoked_below: int = 0  # As its record had it from then on. No restore may start those keys' jobs.


class TermsEnded(msgspec.Struct, frozen=True, tag=True):
    """Ends the volunteers' terms, and the keys that were given under them."""


class Listed(msgspec.Struct, frozen=True, tag=True):
    """A ban or a blank, or its lift."""

    on: ListName
    entry: str
    holds: bool


class Rebound(msgspec.Struct, frozen=True, tag=True):
    """An id goes from one attestation to another."""

    old: str
    new: str


Act = Deleted | Marked | Taken | KeyEnded | TermsEnded | Listed | Rebound


class Entry(msgspec.Struct, frozen=True, array_like=True):
    act: Act
    until_s: int = 0  # When what it ends would have expired. 0 is never.
    stamp: int = 0  # Orders it among all entries, also those of other stores. 0 until it is appended.
    is_rehearsed: bool = False  # It was made in the trial of a restore.

    def is_spent(self, now_s: float) -> bool:
        return 0 < self.until_s < now_s - SPARE_S

    def counts_in(self, is_trial: bool) -> bool:
        return is_trial or not self.is_rehearsed


class Page(msgspec.Struct, frozen=True, array_like=True):
    """Entries at the positions from `start` on. The last page is the head, and the others never grow."""

    start: int = 0
    entries: tuple[Entry, ...] = ()

    @property
    def end(self) -> int:
        return self.start + len(self.entries)

    def next_stamp(self, begun: int) -> int:
        """`begun` rises with each restore and forced start, so this is above the stamps that those lost."""
        return max(self.end, (begun + 1) * FIRST_STAMP)

    def followed_by(self, entries: Sequence[Entry], begun: int, is_trial: bool) -> "Page":
        """The next head. If that has another `start`, this one must be kept as a page.

        A new entry's stamp is its position. One that a folder brings back keeps the stamp that it has.
        """
        first = self.next_stamp(begun)
        stamped = tuple(
            entry if entry.stamp else replace(entry, stamp=position, is_rehearsed=is_trial)
            for position, entry in enumerate(entries, first)
        )
        if first == self.end and len(self.entries) < PAGE_ENTRIES:
            return Page(self.start, self.entries + stamped)
        return Page(first, stamped)


class Latest:
    """Of the entries that never expire, the last about each subject. That does all that the others would."""

    def __init__(self, entries: Iterable[Entry] = ()) -> None:
        self._by_subject: dict[Hashable, Entry] = {}
        for entry in entries:
            self.add(entry)

    def __iter__(self) -> Iterator[Entry]:
        return iter(sorted(self._by_subject.values(), key=_rank))

    def add(self, entry: Entry) -> None:
        if not entry.until_s and self.needs(entry):
            self._by_subject[_subject(entry)] = entry

    def needs(self, entry: Entry) -> bool:
        last = self._by_subject.get(_subject(entry))
        return last is None or _rank(entry) >= _rank(last)

    def unlogged(self, listed: Bans, revoked: Iterable[str]) -> list[Entry]:
        """Entries for what a store has from before there was a log. Those must have been applied to it."""
        bans = {(each.act.on, each.act.entry): each for each in self if isinstance(each.act, Listed)}
        held, logged = set(listed.entries()), set(ordered(Bans(), self).entries())
        found = [Entry(KeyEnded(name), stamp=1) for name in revoked]
        lifted = {(on, name) for on, name in logged - held if on != "devices" or is_id(name)}  # Not rebound.
        for subject in sorted((held - logged) | lifted):
            stamp = bans[subject].stamp + 1 if subject in bans else 1
            if stamp < FIRST_STAMP:
                found.append(Entry(Listed(*subject, subject in held), stamp=stamp))
        found += [
            Entry(Rebound("", new), stamp=stamp)
            for new, stamp in listed.rebound.items()
            if stamp < FIRST_STAMP
        ]
        return [each for each in found if self.needs(each) and each != self._by_subject.get(_subject(each))]


def _subject(entry: Entry) -> Hashable:
    act = entry.act
    return (act.on, act.entry) if isinstance(act, Listed) else act, entry.is_rehearsed


def _rank(entry: Entry) -> tuple[int, bool]:
    """Of a ban and a lift that nothing orders, the ban holds."""
    return entry.stamp, isinstance(entry.act, Listed) and entry.act.holds


def ordered(bans: Bans, entries: Iterable[Entry]) -> Bans:
    """The list after those entries. It remembers their stamps, so that no older one undoes them."""
    held, stamps, rebinds = set(bans.entries()), dict(bans.stamps), Bans()
    for entry in entries:
        match entry.act:
            case Listed(on, name, holds):
                if _rank(entry) > (stamps.get(f"{on} {name}", 0), (on, name) in held):
                    stamps[f"{on} {name}"] = entry.stamp
                    (held.add if holds else held.discard)((on, name))
            case Rebound(old, new):
                rebinds |= Bans(frozenset({old} - {""}), rebound={new: entry.stamp})
    kept = dict(sorted(stamps.items(), key=lambda item: item[::-1])[-MAX_STAMPS:])
    return replace(Bans.of(held, bans.rebound) | rebinds, stamps=kept)
