"""Hosts as network namespaces, joined by a router that can drop packets silently.

The router is the caller's own namespace, which must be a private one.
"""

import subprocess
import sys
from pathlib import Path

HOLD = "import sys; print(flush=True); sys.stdin.read()"


class Host:
    def __init__(self, number: int) -> None:
        self.address, gateway, link = f"10.213.{number}.2", f"10.213.{number}.1", f"host{number}"
        command = ["unshare", "--net", sys.executable, "-c", HOLD]
        self._holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout
        self._holder.stdout.readline()
        self.enter = ["nsenter", f"--net=/proc/{self._holder.pid}/ns/net"]
        _ip(
            f"link add name {link} type veth peer name uplink netns {self._holder.pid}",
            f"address add {gateway}/24 dev {link}",
            f"link set {link} up",
        )
        _ip(
            "link set lo up",
            f"address add {self.address}/24 dev uplink",
            "link set dev uplink up",
            f"route add default via {gateway}",
            prefix=self.enter,
        )


def start_router() -> None:
    links = subprocess.run(["ip", "-oneline", "address"], capture_output=True, text=True, check=True).stdout
    if links.strip():
        raise RuntimeError("the router needs an empty network namespace of its own")
    _ip("link set lo up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def drop(paths: list[tuple[Host, Host]]) -> None:
    _ip(*(f"rule add from {source.address} to {target.address} blackhole" for source, target in paths))


def restore(paths: list[tuple[Host, Host]]) -> None:
    _ip(*(f"rule del from {source.address} to {target.address} blackhole" for source, target in paths))


def _ip(*commands: str, prefix: list[str] | None = None) -> None:
    subprocess.run([*(prefix or []), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
