"""What a `listen` address means, and which callers are limited as one."""

from ipaddress import IPv4Address, IPv6Address, ip_address

Address = IPv4Address | IPv6Address

EVERY_ADDRESS = "::"  # Of IPv4 too.


def bind_host(listen: str) -> str | None:
    """For asyncio and aiohttp, which would bind `::` to IPv6 alone."""
    return None if listen == EVERY_ADDRESS else listen


def local_host(listen: str) -> str:
    """Where this machine reaches a server of its own."""
    return {"0.0.0.0": "127.0.0.1", EVERY_ADDRESS: "::1"}.get(listen, listen)


def is_loopback(host: str) -> bool:
    """Of an address or a name."""
    try:
        address = ip_address(host)
    except ValueError:
        return f".{host}".endswith(".localhost")
    return (getattr(address, "ipv4_mapped", None) or address).is_loopback


def block_of(address: Address) -> Address:
    """The address, or the start of its /64: one subscriber has all of that. A loopback one stays as it is."""
    if isinstance(address, IPv4Address) or address.is_loopback:
        return address
    return address.ipv4_mapped or IPv6Address(int(address) >> 64 << 64)
