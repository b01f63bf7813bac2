"""A version's life: copied, filling, serving, draining, closing, retired. No I/O and no clock."""

from collections.abc import Callable, Collection, Sequence

# Covers a request that was bound to a version but has not reached an engine, or is between two.
CLOSE_AFTER_S = 8.0
# By then the leader has heard of any retry that was let in before it closed, since only time in which
# every coordinator is heard counts.
RETIRE_AFTER_S = CLOSE_AFTER_S + 2.0


def _idled_s(idle_s: float, elapsed_s: float, is_closed: bool) -> float:
    """However long a round took, none of it counts as time in which fronts knew of the closing."""
    return (
        min(idle_s + elapsed_s, CLOSE_AFTER_S) if idle_s < CLOSE_AFTER_S else idle_s + elapsed_s * is_closed
    )


class Rollout:
    """All that must outlive a leader is in the arguments, so a new one carries on where it stands."""

    def __init__(self) -> None:
        self._idle_s: dict[str, float] = {}

    @property
    def closing(self) -> tuple[str, ...]:
        """About to retire, so fronts start no retry on them. A chat that turns up opens one again."""
        return tuple(
            each for each, idle_s in self._idle_s.items() if CLOSE_AFTER_S <= idle_s < RETIRE_AFTER_S
        )

    @property
    def unused(self) -> frozenset[str]:
        """Neither wanted nor serving, and without a chat."""
        return frozenset(self._idle_s)

    def step(
        self,
        versions: Sequence[str],
        serving: str | None,
        wanted: str | None,
        *,
        copied: Callable[[str], bool],
        carries: Callable[[str], bool],
        busy: Collection[str],
        elapsed_s: float,
        is_closed: Callable[[str], bool] = bool,
        is_staged: bool = False,
    ) -> tuple[list[str], str | None]:
        """The versions in the next map, and the one that serves. One closes only while `is_closed` holds."""
        if wanted is not None and wanted != serving and copied(wanted):
            if not is_staged and (serving is None or (wanted in versions and carries(wanted))):
                serving = wanted
            versions = [*(version for version in versions if version != wanted), wanted]
        self._idle_s = {
            version: _idled_s(self._idle_s.get(version, 0.0), elapsed_s, is_closed(version))
            for version in versions
            if version not in (wanted, serving) and version not in busy
        }
        return [version for version in versions if self._idle_s.get(version, 0.0) < RETIRE_AFTER_S], serving
