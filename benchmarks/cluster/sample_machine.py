"""Records what one machine of a run does: its cores, disks and network, each process, and a coordinator.

Start one beside the parts on every machine. It ends with `--for-s`, or SIGTERM. `time_table` reads the files.
"""

import contextlib
import gzip
import json
import signal
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

import click
import psutil

STEP_S = 2.0
METRICS_EVERY = 3  # Steps.
TIMEOUT_S = 1.5


def role_of(process: psutil.Process) -> str:
    """The module of one of Shoal's processes, and else the program's name."""
    match process.cmdline():
        case [_, "-m", "shoal", command, *_]:
            return {"coordinator": "supervisor"}.get(command, command)
        case [_, "-m", module, *_]:
            return module.removeprefix("shoal.").removeprefix("lab.").removeprefix("guests.")
        case [*_, "--multiprocessing-fork"]:
            return "clients"
        case []:
            return "kernel"
    return process.name()


def processes() -> dict[str, list[float]]:
    """By role and id: seconds in its own code and in the kernel, and its main thread's wait for a core."""
    found = {}
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error, OSError), process.oneshot():
            user_s, system_s, *_ = process.cpu_times()
            if user_s + system_s >= 0.5:
                queued_ns = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1])
                found[f"{role_of(process)} {process.pid}"] = [user_s, system_s, round(queued_ns / 1e9, 2)]
    return found


def machine() -> dict[str, Any]:
    disk, cards = psutil.disk_io_counters(), psutil.net_io_counters(pernic=True)
    return {
        "cpu_s": psutil.cpu_times()._asdict(),
        "disk": disk and [disk.write_count, disk.write_bytes, disk.read_bytes, disk.busy_time],
        "net": {name: card[:4] for name, card in cards.items() if card.packets_sent},
        "free_mb": psutil.virtual_memory().available >> 20,
    }


def fetch(url: str) -> str:
    with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=TIMEOUT_S) as reply:
        return str(reply.read().decode())
    return ""


def metrics(url: str) -> dict[str, dict[str, float]]:
    """By process. A name keeps its other labels, and zeros and buckets are left out."""
    found: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for line in fetch(f"{url}/metrics").splitlines():
        key, _, value = line.rpartition(" ")
        name, _, labels = key.removeprefix("shoal_").removesuffix("}").partition("{")
        if not line.startswith("#") and not name.endswith(("_bucket", "_created")) and float(value):
            pairs = dict(pair.replace('"', "").split("=", 1) for pair in labels.split('",') if pair)
            process = pairs.pop("process", "")
            found[process][" ".join([name, *pairs.values()])] = float(f"{float(value):.6g}")
    return found


def status(url: str) -> dict[str, Any]:
    """Without its long lists."""
    whole = json.loads(fetch(f"{url}/v1/status") or "{}")
    return {key: value for key, value in whole.items() if len(json.dumps(value)) < 600}


@click.command(help=__doc__)
@click.argument("out", type=click.Path(path_type=Path))
@click.option("--url", help="Of this machine's coordinator, if it has one.")
@click.option("--status", "with_status", is_flag=True, help="Record the cluster's status too.")
@click.option("--for-s", default=1200.0)
def main(out: Path, url: str | None, with_status: bool, for_s: float) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with gzip.open(out, "wt") as file:
        for step in range(int(for_s / STEP_S)):
            time.sleep(-time.time() % STEP_S)
            sample = {"at": round(time.time(), 3), **machine(), "processes": processes()}
            if url and step % METRICS_EVERY == 0:
                sample["metrics"] = metrics(url)
            if url and with_status:
                sample["status"] = status(url)
            print(json.dumps(sample, separators=(",", ":")), file=file, flush=True)


if __name__ == "__main__":
    main()
