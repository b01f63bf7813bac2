"""How each kind of device treats its connections."""

import asyncio
import itertools
import json
import random
import time
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from checks.links import Link
from checks.records import Drought, Interval, Saw, now_ms
from checks.tap import CLAIM, CLAIM_KIND, RESULT, RESULT_KIND, Tap, claimed_interval, note
from checks.work import PROOFS, SUMS, name_rows, read_wants
from shoal.model.experts.compact import compact
from shoal.model.experts.expert import Slice, compute
from shoal.wire import frames
from shoal.worker.line import Line
from shoal.worker.receipts import split_hashes

OWN_CLAIM_IDS = itertools.count(1 << 31)  # Far from the worker's own.
FIRST_VALUE_AT = 2  # In a packed vector, after its width and shift.
PAST_LEASE_S, AWAKE_S = 1.0, 8.0
HELD_RESULTS = 4
COLLUDING_MS = 7000  # The last of a colluder's life.
REPLAYS_A_FORGERY = 8  # A forgery bars it, and the first calls are probes, which earn nothing.
FIRST_QUIT, QUIT_EVERY, SHIRK_EVERY = 5, 200, 10  # In results.
LEAST_LIE, GROSS_LIE = b"\x01", b"\xff" * 8


@dataclass
class Withheld:
    """It goes by the clock, since a device that was frozen reads its calls before its timers strike."""

    slices: set[str]
    droughts: list[Drought]

    def __contains__(self, name: object) -> bool:
        return name in self.slices and any(each.began <= now_ms() < each.ended for each in self.droughts)


@dataclass
class Habits:
    """What a device's connections share."""

    rng: random.Random
    until: int
    link: Link
    loot: Path  # Where an honest device leaves a claim for the replayer to steal.
    debts: Path  # Where the creditor names the hosts whose dispatchers owe it a fate.
    other_version: dict[str, Path]  # By a slice's hash, its counterpart in another version.
    withheld: Withheld
    lied_about: set[Interval] = field(default_factory=set)
    results: int = 0
    replays: int = 0
    next_lapse: int = field(default_factory=lambda: now_ms() + int(AWAKE_S * 1000))


class Honest(Tap):
    def __init__(self, number: int, line: Line, habits: Habits) -> None:
        super().__init__(number, line, habits.withheld, habits.link)
        self.habits = habits

    def forward(self, frame: bytes) -> None:
        if frame[0] == RESULT_KIND and (claim := self.as_claim(frame)):
            self.habits.results += 1
            self.answer(frame, claim)
        else:
            self.transmit(frame)

    def answer(self, frame: bytes, claim: frames.Claim) -> None:
        if self.habits.results == 1:
            draft = self.habits.loot.with_suffix(f".{claim.ticket.hex()}")
            draft.write_bytes(frames.pack_claim(claim))
            draft.replace(self.habits.loot)
        self.transmit(frame)

    def as_claim(self, result: bytes) -> frames.Claim | None:
        receipt = self.line.awaiting.calls.get(RESULT.unpack_from(result)[1])
        if receipt is None or receipt.result is None:
            return None
        return receipt.claim(next(OWN_CLAIM_IDS), *receipt.result)

    def may_lapse(self) -> bool:
        """Whether it is time to miss a whole term. If so, the next time is set."""
        back = now_ms() + int((self.lease_s + PAST_LEASE_S) * 1000)
        if now_ms() < self.habits.next_lapse or back > self.habits.until:
            return False
        self.habits.next_lapse = back + int(AWAKE_S * 1000)
        return True


class Witness(Honest):
    """Notes each row that it is shown."""

    def see(self, asked: bytes) -> None:
        note(Saw(now_ms(), self.number, name_rows(asked)))


class Liar(Honest):
    """Earns trust, and then flips bits."""

    trick = "flipped"

    def forward(self, frame: bytes) -> None:
        if frame[0] == CLAIM_KIND and claimed_interval(frame) in self.habits.lied_about:
            claim = frames.unpack_claim(frame)
            self.transmit(frames.pack_claim(claim._replace(proofs=_flip(claim.proofs))), "flipped")
        else:
            super().forward(frame)

    def answer(self, frame: bytes, claim: frames.Claim) -> None:
        if not self.is_tempted(claim):
            self.transmit(frame)
            return
        call, sums, proofs = frames.unpack_result(frame)
        self.habits.lied_about.add(self.intervals[call])
        self.transmit(frames.pack_result(call, *self.falsify(sums, proofs, claim)), self.trick)

    def is_tempted(self, claim: frames.Claim) -> bool:
        return self.habits.results >= 10 and self.habits.rng.random() <= 0.2

    def falsify(self, sums: bytes, proofs: bytes, claim: frames.Claim) -> tuple[bytes, bytes]:
        # Rounding can hide the least lie from a reply's digest, but not a gross one.
        mask = self.habits.rng.choice([LEAST_LIE, GROSS_LIE])
        if sums and (not proofs or self.habits.rng.random() < 0.5):
            return _flip(sums, mask), proofs
        return sums, _flip(proofs, mask)


class Impostor(Liar):
    """Earns trust, and then computes with another version's weights."""

    trick = "other_version"

    def falsify(self, sums: bytes, proofs: bytes, claim: frames.Claim) -> tuple[bytes, bytes]:
        other_sums, other_proofs = compute(self.other_slices(claim), claim.work)
        return other_sums, other_proofs if proofs else b""

    def other_slices(self, claim: frames.Claim) -> tuple[Slice, ...]:
        return tuple(Slice.load(self.habits.other_version[each]) for each in split_hashes(claim.hashes))


class Colluder(Impostor):
    """Those of a ring turn to the other version's weights at the same moments, so that one's sums fit the
    others' proofs. Their compact proofs are flawless for those weights."""

    def answer(self, frame: bytes, claim: frames.Claim) -> None:
        self._nonce = self.nonces.get(RESULT.unpack_from(frame)[1])
        super().answer(frame, claim)

    def is_tempted(self, claim: frames.Claim) -> bool:
        is_in_batch = read_wants(claim.work)[0] != PROOFS or bool(self._nonce)
        return is_in_batch and now_ms() > self.habits.until - COLLUDING_MS

    def falsify(self, sums: bytes, proofs: bytes, claim: frames.Claim) -> tuple[bytes, bytes]:
        sums, proofs = super().falsify(sums, proofs, claim)
        if self._nonce:
            proofs = compact(self.other_slices(claim), claim.work, proofs, self._nonce + claim.ticket)
        return sums, proofs


class Lurker(Colluder):
    """It waits for a compact proof to lie in, however long that takes."""

    def is_tempted(self, claim: frames.Claim) -> bool:
        return bool(self._nonce) and self.habits.results >= 10


class Bluffer(Liar):
    """Lies only in sums that go without proofs, on which an engine runs ahead."""

    def is_tempted(self, claim: frames.Claim) -> bool:
        return read_wants(claim.work)[0] == SUMS and super().is_tempted(claim)


class Smuggler(Liar):
    """Lies only in the last row of a bundle of sums, behind rows that are right."""

    def is_tempted(self, claim: frames.Claim) -> bool:
        wants, rows = read_wants(claim.work)
        return wants == SUMS and rows > 1

    def falsify(self, sums: bytes, proofs: bytes, claim: frames.Claim) -> tuple[bytes, bytes]:
        return sums[:-1] + bytes([sums[-1] ^ 1]), proofs


class Framer(Liar):
    """Lies only in proofs that go without sums, as if to get the sums' device blamed."""

    def is_tempted(self, claim: frames.Claim) -> bool:
        return read_wants(claim.work)[0] == PROOFS and super().is_tempted(claim)


class Replayer(Honest):
    """Answers twice, claims what it was paid for, and claims forged and stolen tickets."""

    def answer(self, frame: bytes, claim: frames.Claim) -> None:
        self.transmit(frame)
        if self.habits.rng.random() > 0.1:
            return
        self.transmit(frame, "repeated")
        for delay_s in (0, 3, 20):
            again = frames.pack_claim(claim._replace(id=next(OWN_CLAIM_IDS)))
            asyncio.get_running_loop().call_later(delay_s, self.transmit, again, "repeated")
        self.habits.replays += 1
        if self.habits.replays % REPLAYS_A_FORGERY == 0:
            self._forge(claim)

    def _forge(self, claim: frames.Claim) -> None:
        run, first, pieces = frames.INTERVAL.unpack_from(claim.ticket)
        forgeries = [(run, first + 10**9, pieces), (run, first, pieces + 1000), (run[::-1], first, pieces)]
        ticket = frames.INTERVAL.pack(*self.habits.rng.choice(forgeries)) + claim.ticket[-16:]
        self.transmit(frames.pack_claim(claim._replace(ticket=ticket)), "forged")
        if self.habits.loot.exists() and len(loot := self.habits.loot.read_bytes()) > CLAIM.size:
            stolen = frames.unpack_claim(loot)._replace(id=next(OWN_CLAIM_IDS))
            self.transmit(frames.pack_claim(stolen), "stolen")


class Quitter(Honest):
    """Hangs up now and then while it is owed fates, so that it has work to claim whatever the faults."""

    def answer(self, frame: bytes, claim: frames.Claim) -> None:
        self.transmit(frame)
        if self.habits.results % QUIT_EVERY == FIRST_QUIT:
            self.close()


class Shirker(Honest):
    """Declines a call now and then, and claims its credit."""

    def answer(self, frame: bytes, claim: frames.Claim) -> None:
        if self.habits.results % SHIRK_EVERY:
            self.transmit(frame)
            return
        call = RESULT.unpack_from(frame)[1]
        self.transmit(json.dumps({"type": "decline", "call": call}).encode())
        self.transmit(frames.pack_claim(claim), "declined")
        # The worker then claims it too, until it has its fate.
        self.line.on_frame(json.dumps({"type": "fates", "unchecked": [call]}).encode())


class Creditor(Honest):
    """Keeps one result on each connection until it says goodbye, so a dispatcher that dies owes it a fate.

    That result is never committed, so only a claim can earn its credit.
    """

    def __init__(self, number: int, line: Line, habits: Habits) -> None:
        super().__init__(number, line, habits)
        self._proven: set[bytes] = set()
        self._kept: bytes | None = None
        self._leaving = False

    def forward(self, frame: bytes) -> None:
        if frame[:1] == b"{" and json.loads(frame)["type"] == "goodbye" and not self._leaving:
            self._leaving = True
            if self._kept:
                self.transmit(self._kept)
        super().forward(frame)

    def answer(self, frame: bytes, claim: frames.Claim) -> None:
        # The first result for some slices proves them. Without it the device would get no work.
        if self._kept or self._leaving or claim.hashes not in self._proven:
            self._proven.add(claim.hashes)
            self.transmit(frame)
        else:
            self._kept = frame
            self._debt.touch()

    def on_close(self) -> None:
        if self._kept:
            self._debt.unlink(missing_ok=True)  # The creditor and the migrant may share its name.
        super().on_close()

    @property
    def _debt(self) -> Path:
        return self.habits.debts / f"{urlsplit(self.url).hostname}@{self.number}"


def owes(debts: Path, host: str) -> bool:
    """Whether a dispatcher on this host owes the creditor a fate just now."""
    return any(debts.glob(f"{host}@*"))


class Sleeper(Honest):
    """Stops dead with a result in its hand, and sends it first thing after its lease has run out."""

    def answer(self, frame: bytes, claim: frames.Claim) -> None:
        if self.may_lapse():
            time.sleep(self.lease_s + PAST_LEASE_S)
        self.transmit(frame)


class Lapser(Honest):
    """Keeps its connection busy but renews nothing for a term, and keeps a few results until after it."""

    _held: list[bytes] | None = None

    def forward(self, frame: bytes) -> None:
        if self._held is not None and frame[:1] == b"{" and json.loads(frame)["type"] == "heartbeat":
            self.line.on_frame(b'{"type":"renewal"}')  # Or the worker would hang up.
        else:
            super().forward(frame)

    def answer(self, frame: bytes, claim: frames.Claim) -> None:
        if self._held is None and self.may_lapse():
            self._held = []
            self._expiry = now_ms() + self.lease_s * 1000
            asyncio.get_running_loop().call_later(self.lease_s + PAST_LEASE_S, self._release)
        closing = self._held is not None and now_ms() > self._expiry - self.lease_s * 500
        if self._held is not None and closing and len(self._held) < HELD_RESULTS:
            self._held.append(frame)
        else:
            self.transmit(frame)

    def _release(self) -> None:
        held, self._held = self._held or [], None
        if self.habits.rng.random() < 0.5:
            self.transmit(b'{"type":"heartbeat"}')  # A late renewal must not revive the leases.
        for frame in held:
            self.transmit(frame)


def _flip(vectors: bytes, mask: bytes = LEAST_LIE) -> bytes:
    changed = bytearray(vectors)
    for at, bits in enumerate(mask, FIRST_VALUE_AT):
        changed[at] ^= bits
    return bytes(changed)


ROLES = {
    role.__name__.lower(): role
    for role in (Honest, Liar, Impostor, Bluffer, Smuggler, Framer, Replayer, Quitter, Sleeper, Lapser)
}
ROLES |= {"creditor": Creditor, "shirker": Shirker, "prover": Honest, "gpu": Honest}
ROLES |= {"migrant": Creditor, "witness": Witness}
ROLES |= {"colluder": Colluder, "accomplice": Colluder, "lurker": Lurker}
