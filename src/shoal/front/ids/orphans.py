"""Whole replies whose clients hung up, and gave no request id to find them by.

Clients that time out send the same body again, again without an id. Nobody has seen the first reply,
so the new request may as well adopt its id, and go on from where it had got to.
"""

import asyncio
import hashlib
import secrets

import msgspec

from shoal.store.base import Store, StoreAway
from shoal.store.sound import scan_sound
from shoal.text.body import REPLY_REVISION

KEPT_S = 60.0
MAX_ORPHANS = 10_000
CLAIMS = "adopted/"
CLAIM_S, CLAIM_KEPT_S = 1.0, 3600


class Orphan(msgspec.Struct, frozen=True, array_like=True):
    likeness: bytes
    request_id: str
    name: str = ""  # Of this hang-up, among the claims. It begins with its time.

    @classmethod
    def new(cls, likeness: bytes, request_id: str, now_s: float) -> "Orphan":
        return cls(likeness, request_id, f"{int(now_s):012d}/{secrets.token_hex(8)}")


class Claims:
    """Fronts hear of each other's adoptions too late, so the store gives each orphan to one request."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def win(self, orphan: Orphan) -> bool:
        own = secrets.token_bytes(8)
        try:
            async with asyncio.timeout(CLAIM_S):
                return (await self._store.put_if_absent(CLAIMS + orphan.name, own)).value == own
        except (StoreAway, TimeoutError):
            return False

    async def sweep(self, now_s: float) -> None:
        async for key, _ in scan_sound(self._store, CLAIMS):
            if key >= f"{CLAIMS}{int(now_s) - CLAIM_KEPT_S:012d}":
                return
            await self._store.delete(key)


def likeness(account: str, version: str, route: str, body: bytes) -> bytes:
    """A front of another revision may be unable to go on with the reply, so it sees no likeness."""
    packed = msgspec.msgpack.encode([account, version, route, body, REPLY_REVISION])
    return hashlib.blake2b(packed, digest_size=16).digest()


class Orphans:
    def __init__(self) -> None:
        self._expiries_s: dict[Orphan, float] = {}
        self._alike: dict[bytes, set[Orphan]] = {}

    def add(self, orphan: Orphan, now_s: float) -> None:
        if len(self._expiries_s) < MAX_ORPHANS:
            self._expiries_s.setdefault(orphan, now_s + KEPT_S)
            self._alike.setdefault(orphan.likeness, set()).add(orphan)

    def find(self, likeness: bytes) -> Orphan | None:
        return next(iter(self._alike.get(likeness, ())), None)

    def remove(self, orphan: Orphan) -> None:
        if self._expiries_s.pop(orphan, None) is not None:
            self._alike[orphan.likeness].remove(orphan)
            if not self._alike[orphan.likeness]:
                del self._alike[orphan.likeness]

    def expire(self, now_s: float) -> None:
        for orphan in [orphan for orphan, expiry_s in self._expiries_s.items() if expiry_s <= now_s]:
            self.remove(orphan)
