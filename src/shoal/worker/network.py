"""The ways from a volunteer's network to a cluster: directly, by a proxy, or by a front's relay."""

import ipaddress
import os
import re
from urllib.parse import quote, unquote_to_bytes, urlsplit
from urllib.request import getproxies, proxy_bypass


def proxy_for(url: str) -> str | None:
    """By `http_proxy`, `https_proxy` and `no_proxy`, or the system's settings.

    aiohttp's `trust_env` would also send the passwords in ~/.netrc, and wants other names for WebSockets.
    Raises OSError for a proxy that aiohttp can't use.
    """
    target = urlsplit(url)
    proxy = getproxies().get(target.scheme.replace("ws", "http"))
    if not proxy or proxy_bypass(target.netloc.rpartition("@")[2]):
        return None
    proxy = _as_url(proxy)
    # Another machine's loopback is not this one's.
    if is_on_loopback(url) and not is_on_loopback(proxy):
        return None
    if (kind := urlsplit(proxy).scheme) not in ("http", "https"):
        raise ConnectionError(f"a {kind} proxy is set, and Shoal can use only an HTTP proxy")
    return proxy


def relay_url(front: str, dispatcher: str) -> str:
    return f"{front.replace('http', 'ws', 1)}/relay/{urlsplit(dispatcher).netloc}"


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


def is_stranger(url: str, its_cluster: str, our_cluster: str) -> bool:
    """Seen through a tunnel, a cluster's loopback is another machine's, and ours may have another cluster."""
    return is_on_loopback(url) and not (our_cluster and its_cluster.startswith(our_cluster))


def within_reach(url: str, listed: list[str]) -> list[str]:
    """Going by ports alone, a cluster's loopback is ours only if `url` is on its list."""
    ports = {urlsplit(each).port for each in listed if is_on_loopback(each)}
    is_here = is_on_loopback(url) and urlsplit(url).port in ports
    return [each for each in listed if is_here or not is_on_loopback(each)]


def is_on_loopback(url: str) -> bool:
    host = urlsplit(url).hostname or ""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
