"""Records each judged call in the ledger, and tells devices their fates only once those are durable."""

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
# Past this, while the store is away, a device is told to keep its calls and claim them later.
MAX_UNCOMMITTED = 2_000_000

Pending = tuple[Device, str, int, bytes]  # The fate's name, the call's or claim's id, and its run.


class Credit:
    def __init__(self, writer: CreditWriter, keyring: Keyring, secret: bytes) -> None:
        self._writer, self._keyring, self._secret = writer, keyring, secret
        self._uncommitted: list[Pending] = []
        self.issue = writer.issue
        self.describe = writer.describe

    def accept(self, call: Call, fate: str) -> None:
        device = call.holding.device
        self._writer.credit(device.id, call.run, call.first, call.pieces)
        self._uncommitted.append((device, fate, call.id, call.run))

    def refuse(self, call: Call) -> None:
        self._writer.refuse(call.holding.device.id, call.pieces)
        self.tell(call.holding.device, "wrong", call.id)

    def tell(self, device: Device, fate: str, call_id: int) -> None:
        """For fates that promise no credit."""
        device.fates.setdefault(fate, []).append(call_id)

    def judge(self, device: Device, claim: Claim) -> None:
        """A claim earns credit, and never feeds a token."""
        interval = Tickets(self._secret, device.id, claim.hashes).verify(claim.ticket, claim.work)
        if interval is None:
            self.tell(device, "claims_refused", claim.id)
            return
        starts = range(0, len(claim.hashes), HASH_BYTES)
        found = [self._keyring.get(claim.hashes[at : at + HASH_BYTES].hex()) for at in starts]
        known = [entry for entry in found if entry]
        if len(known) < len(found) or len(self._uncommitted) > MAX_UNCOMMITTED:
            self.tell(device, "claims_deferred", claim.id)
        elif known[0][0].check(tuple(keys for _, keys in known), claim.work, claim.sums, claim.proofs):
            self._writer.credit(device.id, *interval)
            self._uncommitted.append((device, "claims_credited", claim.id, interval[0]))
        else:
            self.tell(device, "claims_refused", claim.id)

    async def commit(self) -> None:
        """Raises StoreAway, and then keeps all that is unacknowledged for the next try."""
        count = len(self._uncommitted)
        try:
            may_acknowledge = await self._writer.commit()
        except BaseException:
            self._shed()
            raise
        committed, self._uncommitted = self._uncommitted[:count], self._uncommitted[count:]
        self._acknowledge(committed, cache(may_acknowledge))

    def _acknowledge(self, committed: list[Pending], may_acknowledge: Callable[[bytes], bool]) -> None:
        for device, fate, call_id, run in committed:
            if not may_acknowledge(run):
                fate = "claims_refused" if fate == "claims_credited" else "unchecked"
            device.fates.setdefault(fate, []).append(call_id)
        for device in {pending[0] for pending in committed}:
            awaited = device.leaving or "claims_credited" in device.fates
            if awaited or sum(map(len, device.fates.values())) >= FATES_WORTH_A_FRAME:
                self.flush(device)

    def flush(self, device: Device) -> None:
        if fates := device.take_fates():
            device.say(fates)

    def _shed(self) -> None:
        excess = max(0, len(self._uncommitted) - MAX_UNCOMMITTED)
        for device, fate, call_id, _ in self._uncommitted[:excess]:
            self.tell(device, "claims_deferred" if fate == "claims_credited" else "unchecked", call_id)
        del self._uncommitted[:excess]
