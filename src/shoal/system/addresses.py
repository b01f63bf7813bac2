"""What a `listen` address means, how a caller's is read, and which callers are limited as one."""

import contextlib
import re
from collections.abc import Iterable
from ipaddress import IPv4Address, IPv6Address, ip_address

from shoal.errors import BadInput

Address = IPv4Address | IPv6Address

EVERY_ADDRESS = "::"  # Of IPv4 too.
UNKNOWN = IPv6Address("100::")  # A caller whose proxy names no address. No host has this one (RFC 6666).
MAX_HOPS = 16  # Of proxies. A caller can write any number before them.
_MAY_HAVE_PORT = re.compile(r"[\w:]*::[\w:]*:[1-9]\d{0,3}")
_LABEL = r"[A-Za-z0-9][A-Za-z0-9_-]{0,62}"
_HOST_NAME = re.compile(rf"(?!.{{255}})({_LABEL}\.)*(?![0-9]+\.?\Z){_LABEL}\.?")

# A hop of `Forwarded` is read whole, since its quoted `host` is the caller's own text.
_VALUE = r'(?>"[^"\\]*"|[^"\\;]*)'
_PAIR = rf"[\w\s!#$%&'*+.^`|~-]+={_VALUE}"
_FOR = re.compile(rf"(?>;*(?:{_PAIR};+)*?\s*for=({_VALUE}))(?:;+{_PAIR})*[;\s]*", re.IGNORECASE)


class Ambiguous(IPv6Address):
    """A hop such as `2001:db8::7:443`, whose last group may be a port. The relay needs its spelling."""

    def __init__(self, text: str) -> None:
        super().__init__(text)
        self._text, self.without_port = text, read_address(text.rpartition(":")[0])

    def __str__(self) -> str:
        return self._text


def bind_host(listen: str) -> str | None:
    """For asyncio and aiohttp, which would bind `::` to IPv6 alone."""
    return None if listen == EVERY_ADDRESS else listen


def local_host(listen: str) -> str:
    """Where this machine reaches a server of its own."""
    return {"0.0.0.0": "127.0.0.1", EVERY_ADDRESS: "::1"}.get(listen, listen)


def parse_host(host: str) -> Address | None:
    """Of a machine that others dial. None for a name."""
    if _HOST_NAME.fullmatch(host):
        return None
    try:
        address = ip_address(host)
    except ValueError:
        hint = "leave out any scheme, port, path or brackets"
        raise BadInput(f"{host!r} is neither a host name nor an IP address: {hint}") from None
    if address.is_unspecified or address.is_multicast:
        raise BadInput(f"{host} is no address that another machine can dial")
    return address


def is_loopback(host: str) -> bool:
    """Of an address or a name."""
    try:
        address = ip_address(host)
    except ValueError:
        return f".{host}".endswith(".localhost")
    return (getattr(address, "ipv4_mapped", None) or address).is_loopback


def forwarded_for(headers: Iterable[tuple[str, str]]) -> str:
    """The last hops that proxies name, with commas between. Only the first kind of header there counts."""
    found: dict[str, list[str]] = {"x-forwarded-for": [], "forwarded": [], "x-real-ip": []}
    for name, value in headers:
        if (kind := name.lower()) in found:
            found[kind] = (found[kind] + value.rsplit(",", MAX_HOPS))[-MAX_HOPS:]
    found["forwarded"] = [
        hop[1] if (hop := _FOR.fullmatch(each)) else "unknown" for each in found["forwarded"]
    ]
    return next((",".join(hops) for hops in found.values() if hops), "")


def read_address(text: str) -> Address:
    """Without any quotes, brackets, port or zone, and as IPv4 if it is mapped."""
    text = text.strip().strip('"')
    for host in (text, text.rpartition(":")[0]):
        try:
            address = ip_address(host.strip("[]").partition("%")[0])
        except ValueError:
            continue
        return (address.ipv4_mapped or address) if isinstance(address, IPv6Address) else address
    return UNKNOWN


def read_hop(text: str) -> Address:
    """Like `read_address`, for what a proxy wrote. Some add a port to IPv6 without brackets."""
    if _MAY_HAVE_PORT.fullmatch(bare := text.strip().strip('"')):
        with contextlib.suppress(ValueError):
            return Ambiguous(bare)
    return read_address(text)


def block_of(address: Address) -> Address:
    """The address, or the start of its /64: one subscriber has all of that. A loopback one stays as it is."""
    if isinstance(address, IPv4Address) or address.is_loopback:
        return address
    return address.ipv4_mapped or IPv6Address(int(address) >> 64 << 64)
