"""Which web pages may use a cluster. No I/O.

Where keys are needed, any may: a key travels in a header and never in a cookie, so a stranger's page
gains nothing by calling. Without keys, reaching the port is enough, and every page in a visitor's
browser reaches it. Withholding CORS headers would not do then, since a plain POST needs no preflight.
A private cluster is guarded in the same way, since its status and slices need no key.
"""

import ipaddress
from collections.abc import Callable, Iterable
from urllib.parse import urlsplit

from shoal.config.settings import Settings
from shoal.system.addresses import forwarded_for, is_loopback, read_address
from shoal.wire.cluster_map import ClusterMap

# No stranger can register a name that ends so, nor one without a dot.
_PRIVATE_ENDINGS = (".localhost", ".local", ".internal", ".home.arpa")
_DEFAULT_PORTS = {"http": 80, "https": 443}

_Site = tuple[str, str, int | None]  # Scheme, host and port.


def _site(url: str) -> _Site:
    try:
        parts = urlsplit(url)
        return (
            parts.scheme,
            (parts.hostname or "").rstrip("."),
            parts.port or _DEFAULT_PORTS.get(parts.scheme),
        )
    except ValueError:
        return "", "", None


def _address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


class Sites:
    def __init__(
        self,
        settings: Settings,
        cluster_map: Callable[[], ClusterMap | None],
        knows_key: Callable[[str], bool] = lambda key: False,
    ) -> None:
        self._settings, self._cluster_map, self._knows_key = settings, cluster_map, knows_key
        self.allows_all = (settings.api_keys and not settings.private) or "*" in settings.allowed_origins

    @property
    def _own(self) -> set[_Site]:
        fronts = cluster.coordinators if (cluster := self._cluster_map()) else []
        urls = [self._settings.url, *self._settings.allowed_origins, *(each.url for each in fronts)]
        return {site for site in map(_site, urls) if site[0]}

    def is_exempt(self, key: str, is_preflight: bool) -> bool:
        """Whoever has a key may call from any site. A browser first asks without it whether it may."""
        return self.allows_all or (self._settings.private and (is_preflight or self._knows_key(key)))

    def refusal(self, host: str, origin: str | None) -> str | None:
        """`host` and `origin` are the request's headers."""
        if self.allows_all:
            return None
        if not self._is_our_name(_site(f"//{host}")[1]):
            return self._refusal("does not answer under that host name")
        return self.page_refusal(origin, host)

    def page_refusal(self, origin: str | None, host: str = "") -> str | None:
        """A `host` must be one of our names."""
        if not self.allows_all and origin is not None and not self._is_our_page(_site(origin), host):
            return self._refusal("does not serve other sites' pages")
        return None

    def proxy_refusal(self, headers: Iterable[tuple[str, str]]) -> str | None:
        """Each header counts by itself, since a caller can add those that its proxy does not write."""
        hops = (hop for header in headers for hop in forwarded_for([header]).split(",") if hop)
        if self._settings.local_only and not all(read_address(hop).is_loopback for hop in hops):
            return "This cluster needs no keys, so it serves only its own machine. Set `api_keys`."
        return None

    def _is_our_name(self, name: str) -> bool:
        """A stranger can point a name of theirs at this address, but can't show a certificate for it."""
        if self._settings.uses_tls or _address(name) or "." not in name or name.endswith(_PRIVATE_ENDINGS):
            return True
        return any(name == own for _, own, _ in (*self._own, _site(self._settings.origin_url or "")))

    def _is_our_page(self, page: _Site, host: str) -> bool:
        scheme, name, _ = page
        return bool(name) and (page in self._own or is_loopback(name) or page == _site(f"{scheme}://{host}"))

    def _refusal(self, cause: str) -> str:
        reason = "is private, so without a key" if self._settings.private else "needs no keys, so"
        return f"This cluster {reason} it {cause}. Its setting `allowed_origins` can name more."
