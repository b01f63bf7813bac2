"""What a search of a store has found."""

from dataclasses import dataclass, field

from shoal.store import checksums
from shoal.store.base import Record

MOST_REWRITES = 1 << 32  # Of one record. Each that is made anew begins at a random edition, far from those.


def is_later(edition: int, than: int) -> bool:
    """Of two writes of one key. Neither is, if the record was deleted between them."""
    return 0 < edition - than < MOST_REWRITES


@dataclass(frozen=True)
class Remains:
    """Of a record that fails its checksum, or has vanished."""

    checksum: int | None = None
    record: Record | None = None

    def prove(self, key: str, copy: Record) -> bool:
        """Whether a copy is the very write that was damaged. The checksum itself may be what is."""
        return copy == self.record or checksums.of(key, *copy) == self.checksum


@dataclass
class Damage:
    records: dict[str, Remains] = field(default_factory=dict)
    mislaid: dict[str, Record] = field(default_factory=dict)  # Sound, but under a damaged key.
    outdated: list[str] = field(default_factory=list)  # Sound, but a later write of each is lost.
    has_unnamed: bool = False  # Records may be gone together with every trace of their keys.
    has_bad_index: bool = False  # The store may have failed to find sound records.
    is_fenced: bool = True  # It tells the format, if the identity is lost.
    lost_writes: int = 0  # The last that were confirmed.
    is_behind_backup: bool = False
    is_behind_folder: bool = False  # Its coordinator has seen it further on.

    @property
    def voids_promises(self) -> bool:
        return self.has_unnamed or self.is_behind_backup or self.is_behind_folder or bool(self.lost_writes)

    def may_have_hidden(self, key: str) -> bool:
        """A writer may have passed over such a record, so even a sound copy may lack a change."""
        return self.has_bad_index or key in self.records or key in self.mislaid
