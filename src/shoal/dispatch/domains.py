"""A device's failure domain, from the address that we observe and never from its word."""

from ipaddress import IPv4Address, IPv6Address, ip_address, ip_network
from pathlib import Path

from shoal.errors import BadInput

Address = IPv4Address | IPv6Address
DEFAULT_PREFIX_BITS = {4: 16, 6: 32}


class Domains:
    def __init__(self, trusted_proxies: list[str], prefix_table: Path | None) -> None:
        self._proxies = [ip_network(proxy) for proxy in trusted_proxies]
        # For each IP version and prefix length, the networks by their leading bits.
        self._table: dict[int, dict[int, dict[int, str]]] = {4: {}, 6: {}}
        if prefix_table:
            text = prefix_table.read_text("utf-8-sig", errors="replace")
            for number, line in enumerate(text.splitlines(), 1):
                try:
                    self._add(line.partition("#")[0].split())
                except ValueError as error:
                    raise BadInput(f"{prefix_table}, line {number}: expected 'PREFIX ASN': {error}") from None

    def observe(self, peer: str, forwarded: str) -> Address:
        """The last address on the way here that is not one of our own proxies."""
        address = _parse(peer)
        for hop in reversed(forwarded.split(",")):
            if not any(address in proxy for proxy in self._proxies):
                break
            try:
                address = _parse(hop.strip())
            except ValueError:
                break
        return address

    def domain(self, address: Address) -> str:
        by_length = self._table[address.version]
        for length in sorted(by_length, reverse=True):
            if network := by_length[length].get(int(address) >> (address.max_prefixlen - length)):
                return network
        return str(ip_network((address, DEFAULT_PREFIX_BITS[address.version]), strict=False))

    def _add(self, fields: list[str]) -> None:
        if fields:
            prefix, name = fields
            network = ip_network(prefix)
            leading = int(network.network_address) >> (network.max_prefixlen - network.prefixlen)
            names = self._table[network.version].setdefault(network.prefixlen, {})
            names[leading] = f"AS{name}" if name.isdigit() else name


def _parse(text: str) -> Address:
    address = ip_address(text)
    return (address.ipv4_mapped or address) if isinstance(address, IPv6Address) else address
