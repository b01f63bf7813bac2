"""A device's address, when proxies or the cluster's own relay stand between."""

import hmac
from ipaddress import ip_network

from shoal.system.addresses import UNKNOWN, Address, read_address, read_hop


class Forwarding:
    def __init__(self, trusted_proxies: list[str], relay_secret: bytes | None) -> None:
        self._proxies = [ip_network(proxy) for proxy in trusted_proxies]
        self._relay_secret = relay_secret

    def observe(self, peer: str, forwarded: str) -> Address:
        """The last address on the way here that is not one of our own proxies."""
        relayed, _, _ = forwarded.partition(";")
        if self._relay_secret and forwarded.isascii() and hmac.compare_digest(forwarded, self.vouch(relayed)):
            return read_hop(relayed)
        address = read_address(peer)
        for hop in reversed(forwarded.split(",")) if forwarded else ():
            if address == UNKNOWN or not self.is_proxy(address):
                break
            address = read_hop(hop)
        return address

    def is_proxy(self, address: Address) -> bool:
        return any(address in proxy for proxy in self._proxies)

    def vouch(self, address: str) -> str:
        """An X-Forwarded-For that dispatchers believe, whoever brings it."""
        assert self._relay_secret
        return f"{address};{hmac.digest(self._relay_secret, address.encode(), 'sha256').hex()}"
