"""Which new jobs their fronts may yet withdraw. Showing any other takes no write, so a full disk allows it.

Only a lone coordinator's fronts can tell, by the memory that they share. In MongoDB a dead front's write may
still land, and a read takes a write anyway.
"""

from shoal.front.jobs.records import Job, Name
from shoal.process.shared_counts import Counts


def _count_of(name: Name) -> str:
    return f"unsettled {name.nonce}"


class Unsettled:
    def __init__(self, coordinator: str = "", held: Counts | None = None) -> None:
        """`held` only with an embedded store. A front's part of it ends with that front."""
        self._coordinator, self._held = coordinator, held

    def add(self, name: Name) -> bool:
        """Before the job's first write. False if there is no room, and it must then never be withdrawn."""
        if self._held:
            self._held.set(_count_of(name), 1)
        return not self._held or name in self

    def discard(self, name: Name) -> None:
        if self._held:
            self._held.set(_count_of(name), 0)

    def __contains__(self, name: Name) -> bool:
        """Surely."""
        return bool(self._held and self._held.values(_count_of(name)))

    def is_shared_with(self, front: str) -> bool:
        return bool(self._held) and front.rpartition("/")[0] == self._coordinator

    def may_have(self, job: Job) -> bool:
        is_own = self._held and (not job.due or job.due.coordinator == self._coordinator)
        return not is_own or job.name in self
