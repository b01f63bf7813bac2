"""A version's life: copied, filling, serving, draining, retired. No I/O and no clock."""

from collections.abc import Callable, Collection, Sequence

# Covers a request that was bound to a version but has not reached an engine, or is between two.
RETIRE_AFTER_S = 8.0


class Rollout:
    """All that must outlive a leader is in the arguments, so a new one carries on where it stands."""

    def __init__(self) -> None:
        self._idle_s: dict[str, float] = {}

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
    ) -> tuple[list[str], str | None]:
        """The versions in the next map, and the one that serves."""
        if wanted is not None and wanted != serving and copied(wanted):
            if serving is None or (wanted in versions and carries(wanted)):
                serving = wanted
            # The market reads the order: versions after the serving one fill, those before it drain.
            versions = [*(version for version in versions if version != wanted), wanted]
        self._idle_s = {
            version: self._idle_s.get(version, 0.0) + elapsed_s
            for version in versions
            if version not in (wanted, serving) and version not in busy
        }
        return [version for version in versions if self._idle_s.get(version, 0.0) < RETIRE_AFTER_S], serving
