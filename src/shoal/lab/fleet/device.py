"""An emulated device: the `Host` of a real worker, and all that can go wrong with it."""

import asyncio
import logging
import random
from collections.abc import Callable

import msgspec

from shoal.errors import BadInput
from shoal.lab.fleet.charges import RESULT_HEADER_BYTES
from shoal.lab.fleet.origin import http_get
from shoal.lab.fleet.roster import Profile
from shoal.lab.fleet.session import EmulatedConnection
from shoal.lab.fleet.slice_cache import EmulatedCache, Place, place_of
from shoal.lab.fleet.tap import Dues, TappedCall
from shoal.lab.fleet.timeline import Timeline
from shoal.lab.fleet.world import World
from shoal.lab.folded import CompactProof, compact, compute, compute_sums
from shoal.model.experts.compact_numpy import MAGIC
from shoal.model.experts.expert import Slice
from shoal.model.experts.work import HEADER, PROOFS, SUMS
from shoal.wire.connection import Connection, Listener
from shoal.wire.credentials import Credentials
from shoal.wire.messages import MAX_NAME_CHARS, Assignment, Directory
from shoal.worker.core import Worker
from shoal.worker.receipts import MAX_RESULT_BYTES, Receipts

log = logging.getLogger(__name__)

HANDSHAKE_ROUND_TRIPS = 3  # TCP, TLS and the request.
SINGLE_BIT_SHARE = 0.75  # Of lies.
MAX_FLIPPED_BITS = 64


def corrupt(data: bytes, rng: random.Random) -> bytes:
    flips = 1 if rng.random() < SINGLE_BIT_SHARE else rng.randint(2, MAX_FLIPPED_BITS)
    corrupted = bytearray(data)
    for bit in rng.sample(range(8 * len(data)), min(flips, len(data))):
        corrupted[bit // 8] ^= 1 << bit % 8
    return bytes(corrupted)


class EmulatedDevice:
    __slots__ = (
        "_charges",
        "_faked",
        "_first_url",
        "_lies",
        "_lost_connections",
        "_started",
        "_world",
        "absences",
        "book",
        "call",
        "on_first_grant",
        "present",
        "profile",
        "replays",
        "sessions",
        "slice_cache",
        "timeline",
        "worker",
    )

    def __init__(self, profile: Profile, world: World, first_url: str = "") -> None:
        """With a `first_url`, it asks for no directory before it dials."""
        self.profile, self._world, self._first_url = profile, world, first_url
        self.on_first_grant: Callable[[EmulatedDevice, Assignment], None] | None = None
        self.call: TappedCall | None = None  # The one that the worker is reading. It answers at once.
        self.book = Dues(profile.group.name)
        self.timeline = Timeline(profile, world.rng)
        self.slice_cache = EmulatedCache(world, self.timeline, lambda: self.absences > 0, self._note_holdings)
        self.sessions: list[EmulatedConnection] = []
        self.absences = self.replays = 0  # Counts, since faults may overlap.
        self.present = asyncio.Event()
        self.present.set()
        self._lies, self._faked, self._charges = profile.group.lies, self.slice_cache.faked, world.charges
        self._started = self._lost_connections = False
        budget_bytes = world.scale.budget_bytes(profile.group.budget_gb)
        name = f"{profile.group.name}-{profile.number}"[-MAX_NAME_CHARS:]
        # A fleet's real results would take gigabytes, so a claim computes its own again.
        kept_bytes = 0 if world.is_folded else MAX_RESULT_BYTES
        receipts = Receipts(work_bytes=world.charges.work_bytes, max_result_bytes=kept_bytes)
        credentials = Credentials(profile.secret)
        # Its sessions read each claim whole, and charge it at full width.
        self.worker = Worker(
            self,
            credentials,
            budget_bytes,
            name,
            rng=world.rng,
            receipts=receipts,
            claims_in_parts=False,
            compacts=not world.is_folded,
        )

    async def run(self, delay_s: float) -> None:
        await self.sleep(delay_s)
        self._started = True
        try:
            await self.worker.run()
        except BadInput as refusal:
            log.warning("device %d was refused for good: %s", self.profile.number, refusal)
        finally:
            self._started = False

    def check_in(self, now: float) -> bool:
        """Notes leases that have run out unrenewed, and tells whether the device is online."""
        for session in self.sessions:
            if session.tap.leases.expire(now):
                session.note_holding()
        return bool(self.sessions) and not self.absences

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)
        if self.absences:
            await self.present.wait()

    async def find_dispatchers(self) -> list[str]:
        if url := self._first_url:
            self._first_url = ""
            return [url]
        await self.sleep(HANDSHAKE_ROUND_TRIPS * self.timeline.rtt_s)
        url = self._world.rng.choice(self._world.urls).rstrip("/")
        body = await http_get(self._world.http, f"{url}/v1/directory")
        directory = msgspec.json.decode(body, type=Directory)
        return directory.dispatchers or directory.trial_dispatchers or []

    async def dial(self, url: str, listener: Listener) -> Connection:
        await self.sleep(HANDSHAKE_ROUND_TRIPS * self.timeline.rtt_s)
        session = EmulatedConnection(self, self._world, url, listener)
        await session.open()
        return session

    def compute(self, slices: tuple[Slice, ...], work: bytes, done: Callable[[bytes, bytes], None]) -> None:
        """Computes at once. The result's frame is then held back until the device would have sent it.

        The work is the call's, or one row's of it.
        """
        call, charges = self.call, self._charges
        if call is None:  # For a claim.
            done(*compute(slices, work))
            return
        rows, pieces, _, _ = HEADER.unpack_from(work)
        if self._lies or self._faked:
            sums, proofs = self._cheat(call, slices, work, rows / call.rows, *compute(slices, work))
        elif not (call.nonce and self._world.is_folded):
            sums, proofs = compute(slices, work, with_proofs=bool(call.wants & PROOFS))
        else:  # The session finishes the proof, of which the worker gets only the first byte.
            call.proof = CompactProof(slices, work, call.nonce + call.ticket)
            sums, proofs = compute_sums(slices, work)[0] if call.wants & SUMS else b"", MAGIC
        if call.proof:
            size_bytes: float = RESULT_HEADER_BYTES + len(sums) + call.proof.size_bytes
        elif call.nonce:
            size_bytes = charges.compact_bytes(work, proofs)
            if self._world.is_folded:
                proofs = compact(slices, work, proofs, call.nonce + call.ticket)
        else:
            size_bytes = charges.result_bytes(rows, pieces, call.wants, sums, proofs)
        expert_times = charges.expert_times(work, rows, pieces)
        call.result_bytes += size_bytes
        call.rows_computed += rows
        if call.rows_computed < call.rows:
            self.timeline.compute_and_send(expert_times, size_bytes)
        else:
            proving_s = charges.proving_s(pieces) if call.nonce else 0.0
            call.due = self.timeline.answer(expert_times, size_bytes, proving_s)
        done(sums, proofs)

    def note_assignment(self, assignment: Assignment) -> None:
        """Before the worker reads it."""
        if assignment.slices and (tell := self.on_first_grant):
            self.on_first_grant = None
            tell(self, assignment)

    def go_away(self, *, losing_connections: bool) -> None:
        """Falls silent, with its sockets open."""
        self.absences += 1
        self._lost_connections |= losing_connections
        self.present.clear()
        self._note_holdings()

    def come_back(self) -> None:
        self.absences -= 1
        if self.absences:
            return
        self.present.set()
        if self._lost_connections and self._started:
            self.timeline.clear()
            self.worker.redial()
        self._lost_connections = False
        for session in list(self.sessions):
            session.wake()
        self._note_holdings()

    def wipe(self) -> None:
        """Its slices go. A real worker would still have its results, so any that were not kept are made."""
        receipts = self.worker.receipts
        for receipt in receipts.all:
            if not receipt.result and (slices := receipt.slices_in(self.slice_cache.slices)):
                receipts.keep_result(receipt, compute(slices, receipt.work), always=True)
        self.slice_cache.wipe()

    def replay(self, frame: bytes, size_bytes: float) -> None:
        if self.replays:
            for session in self.sessions:
                session.say(frame, size_bytes)

    def holds(self, place: Place) -> bool:
        leased = (
            slice_hash for session in self.sessions for slice_hash in session.tap.leases.hashes.values()
        )
        return place in (
            place_of(held) for slice_hash in leased if (held := self.slice_cache.slices.get(slice_hash))
        )

    def _cheat(
        self,
        call: TappedCall,
        slices: tuple[Slice, ...],
        work: bytes,
        share: float,
        sums: bytes,
        proofs: bytes,
    ) -> tuple[bytes, bytes]:
        """Only what is sent is corrupted. The work has this share of the call's rows."""
        rng, slice_cache, sends_proofs = self._world.rng, self.slice_cache, call.wants & PROOFS
        told_sums, told_proofs = sums, proofs
        if slice_cache.faked:
            old = {
                id(slice_cache.slices[slice_hash]): weights
                for slice_hash, weights in slice_cache.faked.items()
            }
            told_sums, told_proofs = compute(tuple(old.get(id(held), held) for held in slices), work)
        if rng.random() < 1 - (1 - self._lies) ** share:
            if sums and (not sends_proofs or rng.random() < 0.5):
                told_sums = corrupt(told_sums, rng)
            else:
                told_proofs = corrupt(told_proofs, rng)
        if told_sums != sums or (sends_proofs and told_proofs != proofs):
            call.corrupt, sums, proofs = True, told_sums, told_proofs
        call.lie = call.lie[0] + sums, call.lie[1] + proofs
        return sums, proofs

    def _note_holdings(self) -> None:
        for session in self.sessions:
            session.note_holding()
