"""After a publish, which conversations go on with the version that their KV cache is in. No I/O.

Moving one means reading all of it again. It moves once the fleet could do that quickly, and the closer the
operator's limit is, the longer that may take. So short conversations move first, and none outstays the limit.
"""

from collections.abc import Collection

from shoal.front.engines.choice import EngineLoad
from shoal.wire.cluster_map import ClusterMap

QUICK_READ_S = 0.15  # At all of the fleet's spare capacity, of which one prompt gets a small part.


class OldVersions:
    def __init__(self, limit_s: float) -> None:
        self._limit_s = limit_s
        self._serving: str | None = None
        self._ends_at: dict[str, float] = {}  # For those that this front saw serve, and that still run.

    def follow(self, cluster: ClusterMap, now_s: float) -> None:
        if self._serving:
            self._ends_at[self._serving] = now_s + self._limit_s
        self._serving = cluster.serving
        old = set(cluster.versions) - {cluster.serving, *cluster.closing}
        self._ends_at = {version: at for version, at in self._ends_at.items() if version in old}

    def usable(self, engines: Collection[EngineLoad], now_s: float) -> list[str]:
        """One that has chats can't retire before a new one starts. One that lacks a slice may not get it."""
        return [
            version
            for version, ends_at in self._ends_at.items()
            if now_s < ends_at
            and any(version in engine.load.versions for engine in engines)
            and not any(version in engine.load.stalled for engine in engines)
        ]

    def should_move(self, version: str, tokens: int, engines: Collection[EngineLoad], now_s: float) -> bool:
        """A conversation of so many tokens, from a usable version."""
        loads = [engine.load for engine in engines]
        spare_per_s = max(load.capacity_tokens_per_s * (1 - max(load.fullness, default=0)) for load in loads)
        unread_tokens = tokens + sum(engine.backlog_tokens for engine in engines)
        share_left = (self._ends_at[version] - now_s) / self._limit_s
        return unread_tokens * share_left**2 <= QUICK_READ_S * spare_per_s
