"""Delays between hosts that are network namespaces. Their packets go through this process, by a TUN device.

python -m benchmarks.cluster.far_links '{"FROM TO": SECONDS, ...}'   (in the router's namespace)
"""

import fcntl
import heapq
import itertools
import json
import os
import select
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
TABLE, PRIORITY = 7, 1000


def open_device(pairs):
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"far", TUN_WITHOUT_HEADERS))
    for name in "all", "far":
        Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
    commands = [
        "link set far txqueuelen 10000 up",
        f"route add default dev far table {TABLE}",
        f"rule add iif far table main priority {PRIORITY}",
        *(
            f"rule add from {source} to {target} table {TABLE} priority {PRIORITY + 1}"
            for source, target in pairs
        ),
    ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    return device


def main(delays_s):
    device, held, order = open_device(map(str.split, delays_s)), [], itertools.count()
    by_header = {b"".join(map(socket.inet_aton, pair.split())): delay_s for pair, delay_s in delays_s.items()}
    print(flush=True)
    while True:
        if select.select([device], [], [], max(held[0][0] - time.monotonic(), 0) if held else None)[0]:
            packet = os.read(device, 1 << 16)
            if (delay_s := by_header.get(packet[12:20])) is not None:
                heapq.heappush(held, (time.monotonic() + delay_s, next(order), packet))
        while held and held[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(held)[2])


if __name__ == "__main__":
    main(json.loads(sys.argv[1]))
