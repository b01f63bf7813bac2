"""Records each judged call in the ledger, and tells devices their fates only once those are durable.

Only work that a chat asked for earns credit. A probe earns none, since a device can provoke probes at
will. A right claim is paid once whatever became of its call, since the ledger keeps sets of pieces.
It also gets the calls that end unpaid, so that their claims outlast the secret that signed their tickets.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np

from shoal.dispatch import limits
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.tickets import name_of, verify_ticket
from shoal.dispatch.judging.deferrals import Deferrals
from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.judging.old_tickets import OldTickets
from shoal.dispatch.planning.calls import CALL_IDS
from shoal.dispatch.tables import Fate, Flags, Ints, Tables
from shoal.ledger.records import UNPAID
from shoal.ledger.writer import CreditWriter
from shoal.wire.frames import HASH_BYTES, Claim
from shoal.wire.messages import Refusal

# Fewer fates than this wait for the device's next heartbeat, which saves a frame.
FATES_WORTH_A_FRAME = 64
FATE_NAMES = np.array([fate.name.lower() for fate in Fate], object)

# The ids of calls or claims, by device, fate and run.
Pending = defaultdict[tuple[ConnectedDevice, str, bytes], list[int]]


class Checked(NamedTuple):
    """Some calls, as columns. They have earned credit, unless their runs have `UNPAID`."""

    devices: list[str]
    runs: list[bytes]
    firsts: list[int]
    pieces: list[int]


class Credit:
    def __init__(
        self,
        tables: Tables,
        writer: CreditWriter,
        keyring: Keyring,
        ticket_secrets: Sequence[bytes],
        on_lie: Callable[[ConnectedDevice, float], None],
        past_secrets: Sequence[bytes],
    ) -> None:
        """Tickets under `past_secrets` are no forgeries, but earn only what the ledger shows was asked."""
        self.pieces: Counter[str] = Counter()  # By fate.
        self._tables, self._writer, self._keyring, self._secrets = tables, writer, keyring, ticket_secrets
        self._on_lie, self._past_secrets = on_lie, past_secrets
        self._deferrals = Deferrals(lambda device, fate, ids: self.tell(device, fate, *ids))
        self._signer, self._old_tickets = name_of(ticket_secrets[0]), OldTickets(writer.read_asked)
        self._recent: Pending = defaultdict(list)
        self._committing: deque[Pending] = deque()  # More than one only while the store is away.
        self._overfull = False
        self.describe = writer.describe
        self.checked: list[Checked] | None = None  # What the log has yet to take, if there is one.
        self.sweeps = 0  # How often the ledger's writer has been given all that was judged.

    def note_checked(self) -> None:
        if self.checked is None:
            return
        calls = self._tables.calls
        has_earned = calls.taken & (calls.fate < Fate.PROBES) & (calls.unjudged_sums == 0)
        if len(new := np.flatnonzero(has_earned & ~calls.is_noted)):
            calls.is_noted[new] = True
            self.checked.append(self._describe(new))

    def unlisted(self) -> Flags:
        """The calls for chats of which the log has nothing."""
        calls = self._tables.calls
        return calls.taken & ~(calls.is_probe | calls.is_listed | calls.is_noted)

    def list_unpaid(self, slots: Ints) -> None:
        if self.checked is not None and len(slots):
            self._tables.calls.is_listed[slots] = True
            self.checked.append(self._describe(slots, UNPAID + self._signer))

    def record_unpaid(self, which: Flags) -> None:
        """Gives the ledger these calls as asked for. Any of them may be paid as well."""
        slots = np.flatnonzero(which & ~self._tables.calls.is_probe)
        self.list_unpaid(slots)
        for call in zip(*self._describe(slots, UNPAID + self._signer), strict=True):
            self._writer.credit(*call)

    def _describe(self, slots: Ints, kind: bytes = b"") -> Checked:
        calls = self._tables.calls
        devices = [device.id for device in self._tables.seats.device[calls.seat[slots]].tolist()]
        runs = [run + kind for run in calls.run[slots].tolist()]
        return Checked(devices, runs, calls.first[slots].tolist(), calls.pieces[slots].tolist())

    def record_judged(self) -> None:
        """Gives the ledger the calls that have their fates, neighbours as one, and frees their slots."""
        self.note_checked()
        calls, self.sweeps = self._tables.calls, self.sweeps + 1
        is_done = calls.taken & (calls.fate != Fate.OWED) & (calls.unjudged_sums == 0)
        self.record_unpaid(is_done & (calls.fate == Fate.SETTLED))
        done = np.flatnonzero(is_done)
        calls.taken[done] = calls.is_probe[done] = calls.is_listed[done] = calls.is_noted[done] = False
        handed_back = done[calls.is_handed_back[done]]
        calls.is_handed_back[handed_back] = False
        done = done[calls.fate[done] != Fate.SETTLED]
        if not len(done):
            return
        done = done[np.lexsort((calls.number[done], calls.seat[done]))]
        seat, fate, run, first, pieces = (
            column[done] for column in (calls.seat, calls.fate, calls.run, calls.first, calls.pieces)
        )
        follows, is_told = (first + pieces)[:-1] == first[1:], np.isin(done, handed_back)
        for column in seat, fate, run, is_told:
            follows &= column[:-1] == column[1:]
        starts = np.flatnonzero(np.r_[True, ~follows])
        ids, ends = (calls.number[done] % CALL_IDS).tolist(), np.r_[starts[1:], len(done)]
        spans = self._tables.seats.device[seat[starts]], FATE_NAMES[fate[starts]], run[starts], first[starts]
        for device, name, its_run, its_first, count, start, end in zip(
            *(column.tolist() for column in (*spans, np.add.reduceat(pieces, starts), starts, ends)),
            strict=True,
        ):
            if name != "probes":
                self._writer.credit(device.id, its_run, its_first, count)
                device.need.new_pieces += count
                device.right_pieces += count
            self.pieces[name] += count
            if not is_told[start]:
                self._recent[device, name, its_run] += ids[start:end]

    def refuse(self, slot: int, now: float, *, is_probe: bool = False) -> None:
        """The call's result is wrong. A probe's is not recorded, since any new identity can get one."""
        calls = self._tables.calls
        if calls.fate[slot] != Fate.SETTLED:
            device, pieces = self._tell_of(slot, "wrong"), calls.pieces.item(slot)
            calls.fate[slot] = Fate.SETTLED
            self.pieces["wrong"] += pieces
            if not is_probe:
                self._writer.refuse(device.id, pieces)
            self._on_lie(device, now)

    def hand_back(self, slots: Ints) -> None:
        """Their devices may claim these calls. If one is paid here as well, the ledger counts it once."""
        calls = self._tables.calls
        for slot in slots[~calls.is_handed_back[slots] & (calls.fate[slots] != Fate.SETTLED)].tolist():
            self._tell_of(slot, "unchecked")
            calls.is_handed_back[slot] = True

    def _tell_of(self, slot: int, fate: str) -> ConnectedDevice:
        calls = self._tables.calls
        device: ConnectedDevice = self._tables.seats.device[calls.seat[slot]]
        if not calls.is_handed_back[slot]:
            self.tell(device, fate, calls.number.item(slot) % CALL_IDS)
        return device

    def give_up(self, device: ConnectedDevice, call_id: int) -> None:
        """Its result may still come, and must get a fate. Hanging up makes a device claim all it is owed."""
        device.forgotten.add(call_id)
        if len(device.forgotten) == limits.CALLS_GIVEN_UP:
            device.say(Refusal("too many calls were not answered", 0.0))
            device.connection.close()

    def on_stray(self, device: ConnectedDevice, call_id: int) -> None:
        """A result has come that is not awaited."""
        if call_id in device.forgotten:
            device.forgotten.remove(call_id)
            self.tell(device, "unchecked", call_id)

    def tell(self, device: ConnectedDevice, fate: str, *ids: int) -> None:
        """With the next fates that the device gets. Those that promise credit must be durable by now."""
        untold = device.fates.setdefault(fate, [])
        untold.extend(ids)
        if len(untold) >= FATES_WORTH_A_FRAME:
            self.flush(device)

    def judge(self, device: ConnectedDevice, claim: Claim) -> bool:
        """A claim earns credit, and never feeds a token. Returns False if it is a lie."""
        if not (ticket := verify_ticket(self._secrets, device.id, claim)):
            ticket = verify_ticket(self._past_secrets, device.id, claim)
            if ticket is None or self._old_tickets.have_ended:
                self.tell(device, "claims_refused", claim.id)
                return ticket is not None
            if ticket.is_probe:
                self.tell(device, "claims_probes", claim.id)
                return True
            if not self._old_tickets.is_true(device, ticket):
                self._deferrals.hold(device, ticket.run, claim.id)
                return True
        hashes = [claim.hashes[at : at + HASH_BYTES].hex() for at in range(0, len(claim.hashes), HASH_BYTES)]
        found = self._keyring.for_claim(hashes, is_old=ticket.signer != self._signer)
        if not found or self._overfull:
            self._writer.date(ticket.run)
            self._deferrals.hold(device, ticket.run, claim.id)
        elif found[0].check(found[1], claim.work, claim.sums, claim.proofs):
            if not ticket.is_probe:
                self._writer.credit(device.id, ticket.run, ticket.first, ticket.pieces)
            fate = "claims_probes" if ticket.is_probe else "claims_credited"
            self._recent[device, fate, ticket.run].append(claim.id)
        else:
            if not ticket.is_probe:
                self._writer.refuse(device.id, ticket.pieces)
            self.tell(device, "claims_refused", claim.id)
            return False
        return True

    async def commit(self) -> None:
        """Raises StoreAway, and then keeps all that is unacknowledged for the next try."""
        self._committing.append(self._recent)
        self._recent = defaultdict(list)
        self._deferrals.tick()
        self._overfull = len(self._committing) > limits.FAILED_COMMITS
        if self._overfull:
            self._hand_back_oldest()
        may_acknowledge = cache(await self._writer.commit())
        while self._committing:
            self._acknowledge(self._committing.popleft(), may_acknowledge)
        self._deferrals.review(may_acknowledge, store_is_back=self._overfull)
        self._overfull = False
        await self._old_tickets.on_commit()

    def flush(self, device: ConnectedDevice) -> None:
        if fates := device.take_fates():
            device.say(fates)

    def _hand_back_oldest(self) -> None:
        for (device, fate, _), ids in self._committing.popleft().items():
            self.tell(device, "claims_deferred" if _is_of_claims(fate) else "unchecked", *ids)

    def _acknowledge(self, committed: Pending, may_acknowledge: Callable[[bytes], bool]) -> None:
        for (device, fate, run), ids in committed.items():
            if not may_acknowledge(run):
                fate = "claims_refused" if _is_of_claims(fate) else "unchecked"
            self.tell(device, fate, *ids)
            if device.leaving or _is_of_claims(fate):
                self.flush(device)


def _is_of_claims(fate: str) -> bool:
    return fate.startswith("claims_")
