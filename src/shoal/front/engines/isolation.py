"""Whether a front that reaches no other coordinator's engine is cut off, or has outlived the others.

Their heartbeats tell, if the store still answers.
"""

import asyncio
import math
import time

import msgspec

from shoal.cluster.state import MEMBERS_PREFIX, CoordinatorRecord
from shoal.front import errors
from shoal.front.engines.links import Engines
from shoal.process.role import Role
from shoal.store.base import Store, StoreAway, scan_all

LOOK_S = 0.5
SILENT_S = 4.0  # A coordinator without a heartbeat for so long is gone.
SURE_S = 5.0  # Longer than a heartbeat takes to tell of an engine that hangs.


class Isolation:
    def __init__(self, role: Role, engines: Engines, store: Store) -> None:
        self.since_s = math.inf  # When it last reached such an engine.
        self.is_alone = False  # Nor has the store answered since.
        self.is_stranded = False  # No chat can run here, though it may elsewhere.
        self._role, self._engines, self._store = role, engines, store
        self._editions: dict[str, int] = {}  # Of the heartbeats that tell of a working engine elsewhere.
        self._looked_s = -math.inf
        self._first_beat_s = self._last_beat_s = -math.inf  # Of an unbroken run of such heartbeats.

    @property
    def is_cut_off(self) -> bool:
        """Until the others are known to be gone, any slice may have a holder there."""
        are_gone = self._looked_s > max(self._last_beat_s + SILENT_S, time.monotonic() - SILENT_S)
        return self._engines.cut_off and (self.is_alone or not are_gone)

    @property
    def obstacle(self) -> str | None:
        return errors.CUT_OFF if self.is_stranded else None

    def tick(self, now_s: float) -> None:
        self.since_s = min(self.since_s, now_s) if self._engines.cut_off else math.inf
        self.is_alone = self._engines.cut_off and self._role.confirmed_at < self.since_s
        is_shut_out = now_s - max(self.since_s, self._role.confirmed_at) >= SURE_S
        is_sure = is_shut_out or self._last_beat_s - self._first_beat_s >= SURE_S
        lacking = [engine.has_long_lacked for engine in self._engines.reached]
        self.is_stranded = self.is_cut_off and is_sure and bool(lacking) and all(lacking)

    async def watch_forever(self) -> None:
        while True:
            await asyncio.sleep(LOOK_S)
            try:
                self._note(await self._read_beats() if self._engines.cut_off else None, time.monotonic())
            except StoreAway:
                self._note(None, time.monotonic())

    async def _read_beats(self) -> dict[str, int]:
        beats = {}
        async for key, record in scan_all(self._store, MEMBERS_PREFIX):
            member = msgspec.msgpack.decode(record.value, type=CoordinatorRecord)
            works = any(engine.name not in member.unfit for engine in member.engines)
            if works and member.coordinator.name != self._role.settings.name:
                beats[key] = record.edition
        return beats

    def _note(self, beats: dict[str, int] | None, now_s: float) -> None:
        if not beats or now_s - self._looked_s > SILENT_S:
            self._editions, self._first_beat_s, self._last_beat_s = {}, -math.inf, -math.inf
        self._looked_s = -math.inf if beats is None else now_s
        if beats and beats != self._editions:
            if now_s - self._last_beat_s > SILENT_S:
                self._first_beat_s = now_s
            self._editions, self._last_beat_s = beats, now_s
