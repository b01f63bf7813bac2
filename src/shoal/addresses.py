"""What a `listen` address means. `::` is every address, of IPv4 too."""

EVERY_ADDRESS = "::"


def bind_host(listen: str) -> str | None:
    """For asyncio and aiohttp, which would bind `::` to IPv6 alone."""
    return None if listen == EVERY_ADDRESS else listen


def local_host(listen: str) -> str:
    """Where this machine reaches a server of its own."""
    return {"0.0.0.0": "127.0.0.1", EVERY_ADDRESS: "::1"}.get(listen, listen)
