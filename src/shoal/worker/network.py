"""The addresses by which a volunteer reaches a cluster: its own, or a front's relay."""

from urllib.parse import urlsplit

from shoal.system.proxies import is_on_loopback


def relay_url(front: str, dispatcher: str) -> str:
    return f"{front.replace('http', 'ws', 1)}/relay/{urlsplit(dispatcher).netloc}"


def is_stranger(url: str, its_cluster: str, our_cluster: str) -> bool:
    """Seen through a tunnel, a cluster's loopback is another machine's, and ours may have another cluster."""
    return is_on_loopback(url) and not (our_cluster and its_cluster.startswith(our_cluster))


def within_reach(url: str, listed: list[str]) -> list[str]:
    """Going by ports alone, a cluster's loopback is ours only if `url` is on its list."""
    ports = {urlsplit(each).port for each in listed if is_on_loopback(each)}
    is_here = is_on_loopback(url) and urlsplit(url).port in ports
    return [each for each in listed if is_here or not is_on_loopback(each)]
