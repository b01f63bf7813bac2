"""The ways from a volunteer's network to a cluster: directly, by a proxy, or by a front's relay."""

import ipaddress
from urllib.parse import urlsplit
from urllib.request import getproxies, proxy_bypass


def proxy_for(url: str) -> str | None:
    """By `http_proxy`, `https_proxy` and `no_proxy`, or the system's settings.

    aiohttp's `trust_env` would also send the passwords in ~/.netrc, and wants other names for WebSockets.
    Raises OSError for a kind of proxy that aiohttp can't use.
    """
    target = urlsplit(url)
    proxy = getproxies().get(target.scheme.replace("ws", "http"))
    if not proxy or proxy_bypass(target.netloc):
        return None
    proxy = proxy if "://" in proxy else f"http://{proxy}"
    # Another machine's loopback is not this one's.
    if _is_loopback(url) and not _is_loopback(proxy):
        return None
    if (kind := urlsplit(proxy).scheme) not in ("http", "https"):
        raise ConnectionError(f"a {kind} proxy is set, and Shoal can use only an HTTP proxy")
    return proxy


def relay_url(front: str, dispatcher: str) -> str:
    return f"{front.replace('http', 'ws', 1)}/relay/{urlsplit(dispatcher).netloc}"


def _is_loopback(url: str) -> bool:
    host = urlsplit(url).hostname or ""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
