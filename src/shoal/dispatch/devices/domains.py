"""A device's failure domain, from the address that we observe and never from its word."""

from ipaddress import ip_network
from pathlib import Path

from shoal.dispatch.devices.prefix_table import PrefixTable
from shoal.ingress.forwarding import Forwarding
from shoal.system.addresses import Address

__all__ = ["Address", "Domains"]

DEFAULT_PREFIX_BITS = {4: 16, 6: 32}


class Domains:
    def __init__(
        self,
        trusted_proxies: list[str],
        prefix_table: Path | None,
        relay_secret: bytes | None = None,
        data_dir: Path | None = None,
    ) -> None:
        self.observe = Forwarding(trusted_proxies, relay_secret).observe
        cache = data_dir / "prefixes.npz" if data_dir else None
        self._table = PrefixTable(prefix_table, cache) if prefix_table else None

    def domain(self, address: Address) -> str:
        if self._table and (network := self._table.network(address)):
            return network
        return str(ip_network((address, DEFAULT_PREFIX_BITS[address.version]), strict=False))
