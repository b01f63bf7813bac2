"""Records each judged call in the ledger, and tells devices their fates only once those are durable."""

from collections import defaultdict, deque
from collections.abc import Callable
from functools import cache

from shoal.dispatch.device import Device
from shoal.dispatch.jobs import Call
from shoal.dispatch.keyring import Keyring
from shoal.dispatch.tickets import Tickets
from shoal.ledger.writer import CreditWriter
from shoal.wire.frames import HASH_BYTES, Claim

# Fewer fates than this wait for the device's next heartbeat, which saves a frame.
FATES_WORTH_A_FRAME = 64
# After this many failed commits, a device is told to keep its oldest calls and claim them later.
MAX_FAILED_COMMITS = 60

# The ids of calls or claims, by device, fate and run.
Pending = defaultdict[tuple[Device, str, bytes], list[int]]


class Credit:
    def __init__(self, writer: CreditWriter, keyring: Keyring, secret: bytes) -> None:
        self._writer, self._keyring, self._secret = writer, keyring, secret
        self._recent: Pending = defaultdict(list)
        self._committing: deque[Pending] = deque()  # More than one only while the store is away.
        self._overfull = False
        self.issue = writer.issue
        self.describe = writer.describe

    def accept(self, call: Call, fate: str) -> None:
        device = call.holding.device
        self._writer.credit(device.id, call.run, call.first, call.pieces)
        self._recent[device, fate, call.run].append(call.id)

    def refuse(self, call: Call) -> None:
        self._writer.refuse(call.holding.device.id, call.pieces)
        self.tell(call.holding.device, "wrong", call.id)

    def tell(self, device: Device, fate: str, *ids: int) -> None:
        """With the next fates that the device gets. Those that promise credit must be durable by now."""
        untold = device.fates.setdefault(fate, [])
        untold.extend(ids)
        if len(untold) >= FATES_WORTH_A_FRAME:
            self.flush(device)

    def judge(self, device: Device, claim: Claim) -> None:
        """A claim earns credit, and never feeds a token."""
        interval = Tickets(self._secret, device.id, claim.hashes).verify(claim.ticket, claim.work)
        if interval is None:
            self.tell(device, "claims_refused", claim.id)
            return
        starts = range(0, len(claim.hashes), HASH_BYTES)
        found = [self._keyring.get(claim.hashes[at : at + HASH_BYTES].hex()) for at in starts]
        known = [entry for entry in found if entry]
        if len(known) < len(found) or self._overfull:
            self.tell(device, "claims_deferred", claim.id)
        elif known[0][0].check(tuple(keys for _, keys in known), claim.work, claim.sums, claim.proofs):
            self._writer.credit(device.id, *interval)
            self._recent[device, "claims_credited", interval[0]].append(claim.id)
        else:
            self.tell(device, "claims_refused", claim.id)

    async def commit(self) -> None:
        """Raises StoreAway, and then keeps all that is unacknowledged for the next try."""
        self._committing.append(self._recent)
        self._recent = defaultdict(list)
        self._overfull = len(self._committing) > MAX_FAILED_COMMITS
        if self._overfull:
            for (device, fate, _), ids in self._committing.popleft().items():
                self.tell(device, "claims_deferred" if fate == "claims_credited" else "unchecked", *ids)
        may_acknowledge = cache(await self._writer.commit())
        while self._committing:
            self._acknowledge(self._committing.popleft(), may_acknowledge)
        self._overfull = False

    def _acknowledge(self, committed: Pending, may_acknowledge: Callable[[bytes], bool]) -> None:
        for (device, fate, run), ids in committed.items():
            if not may_acknowledge(run):
                fate = "claims_refused" if fate == "claims_credited" else "unchecked"
            self.tell(device, fate, *ids)
            if device.leaving or fate == "claims_credited":
                self.flush(device)

    def flush(self, device: Device) -> None:
        if fates := device.take_fates():
            device.say(fates)
