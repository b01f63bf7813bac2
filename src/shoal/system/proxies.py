"""Which proxy a request to another machine goes through."""

import contextlib
import ipaddress
import os
import re
from urllib.parse import quote, unquote_to_bytes, urlsplit
from urllib.request import getproxies, proxy_bypass

_own: set[str] = set()


def proxy_for(url: str) -> str | None:
    """By `http_proxy`, `https_proxy` and `no_proxy`, or the system's settings.

    aiohttp's `trust_env` would also send the passwords in ~/.netrc, and wants other names for WebSockets.
    Raises OSError for a proxy that aiohttp can't use.
    """
    target = urlsplit(url)
    proxy = getproxies().get(target.scheme.replace("ws", "http"))
    if (
        not proxy
        or _is_own(url)
        or proxy_bypass(target.netloc.rpartition("@")[2])
        or _is_in_exempt_network(target.hostname or "")
    ):
        return None
    proxy = _as_url(proxy)
    # Another machine's loopback is not this one's.
    if is_on_loopback(url) and not is_on_loopback(proxy):
        return None
    if (kind := urlsplit(proxy).scheme) not in ("http", "https"):
        raise ConnectionError(f"a {kind} proxy is set, and Shoal can use only an HTTP proxy")
    return proxy


def note_own(url: str, is_own: bool) -> None:
    """Whether this user's cluster runs at `url` here. A proxy on loopback may lead to another machine."""
    (_own.add if is_own and getproxies().get(urlsplit(url).scheme) else _own.discard)(url)


def _is_own(url: str) -> bool:
    return any(is_on_loopback(url) or urlsplit(each).hostname == urlsplit(url).hostname for each in _own)


def _is_in_exempt_network(host: str) -> bool:
    """curl reads networks in `no_proxy`, such as 10.0.0.0/8, and Python does not."""
    for entry in re.split(r"[,\s]+", getproxies().get("no", "")):
        with contextlib.suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry, strict=False):
                return True
    return False


def _as_url(proxy: str) -> str:
    """People don't escape their passwords, and a parser would take part of one for the host, and quote it."""
    scheme, _, rest = (proxy if re.match(r"\w+://", proxy) else f"http://{proxy}").partition("://")
    login, at, address = rest.rpartition("@")
    try:
        urlsplit(f"//{address}")
    except ValueError:
        raise ConnectionError(f"the proxy {address} is no URL") from None
    login = unquote_to_bytes(os.fsencode(login)).decode("latin-1")  # So aiohttp sends these very bytes.
    return f"{scheme}://{quote(login, safe=':')}{at}{address}"


def is_on_loopback(url: str) -> bool:
    host = urlsplit(url).hostname or ""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
