"""What one address, or IPv6 /64, may cost a dispatcher. It may be a NAT with thousands of phones."""

from shoal.dispatch import limits
from shoal.runtime.allowance import Allowance
from shoal.system.addresses import Address, block_of


class Block:
    def __init__(self, now: float) -> None:
        self.connections, self.dialled_at = 0, now
        self.dials = Allowance(*limits.BLOCK_DIALS, now)
        self.chatter = Allowance(*limits.BLOCK_CHATTER, now)


class Blocks:
    def __init__(self) -> None:
        self.dispatchers = 1  # In the cluster. Each device dials two.
        self._blocks: dict[Address, Block] = {}

    def enter(self, address: Address, now: float) -> tuple[Block, str | None]:
        """Counts a connection, which the caller takes off again. Also gives a reason to refuse it, if any."""
        key = block_of(address)
        block = self._blocks[key] = self._blocks.get(key) or Block(now)
        block.connections += 1
        block.dialled_at = now
        if address.is_loopback:
            return block, None
        if block.connections > max(
            2 * limits.BLOCK_DEVICES // self.dispatchers, limits.LEAST_BLOCK_CONNECTIONS
        ):
            return block, "too many connections from this address"
        return block, None if block.dials.spend(1, now) else "this address dials too often"

    def forget_idle(self, now: float) -> None:
        """Not before its allowances are whole again, or hanging up would renew them."""
        since = now - max(most / per_s for most, per_s in (limits.BLOCK_DIALS, limits.BLOCK_CHATTER))
        blocks = self._blocks.items()
        for key in [key for key, block in blocks if not block.connections and block.dialled_at <= since]:
            del self._blocks[key]
