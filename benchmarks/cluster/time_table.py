"""Prints where the time of a run on several machines went, from its parts' and `sample_machine`'s records.

Each machine's records lie in a folder of its own. journal/where-the-time-goes.md has the method.
"""

import contextlib
import gzip
import json
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any

import click
import numpy as np

from shoal.lab.bench.records import ClientsRecord, load_records
from shoal.lab.load.records import Timing
from shoal.lab.load.timing import SHORT_PROMPT_TOKENS, Gaps

Json = dict[str, Any]
SHARES = 0.5, 0.9, 0.99, 1.0
CORE_STATES = {
    "computing": ("user",),
    "oracle": ("nice",),
    "kernel": ("system", "irq", "softirq"),
    "disk": ("iowait",),
    "withheld": ("steal",),
    "idle": ("idle",),
}
LEAST_CORES = 0.3  # A role that uses less in all is left out.


def json_lines(lines: Iterable[str]) -> Iterator[Json]:
    """A power cut or a trimmed log leaves broken lines, and a file without its end."""
    with contextlib.suppress(EOFError, zlib.error):
        for line in lines:
            with contextlib.suppress(ValueError):
                yield json.loads(line)


class Machine:
    def __init__(self, folder: Path, time_zero: float, duration_s: float) -> None:
        self.name = folder.name
        self.samples: list[Json] = []
        for path in sorted(folder.rglob("*.jsonl.gz")):
            with gzip.open(path, "rt") as file:
                self.samples += json_lines(file)
        self.timed = [each for each in self.samples if 0 <= each["at"] - time_zero <= duration_s]
        self.span_s: float = self.timed[-1]["at"] - self.timed[0]["at"]
        lines = {line for path in folder.rglob("c[0-9]*.log") for line in path.read_text().splitlines()}
        self.log = [
            each | {"at": datetime.fromisoformat(each["time"]).timestamp()}
            for each in json_lines(sorted(lines))
            if isinstance(each, dict)
        ]

    def core_shares(self) -> dict[str, float]:
        first, last = self.timed[0]["cpu_s"], self.timed[-1]["cpu_s"]
        spent = {name: sum(last[key] - first[key] for key in keys) for name, keys in CORE_STATES.items()}
        return {name: each / sum(spent.values()) for name, each in spent.items()}

    def process_cores(self) -> Iterator[tuple[str, np.ndarray]]:
        """Each one's role, and its cores: in its own code, in the kernel, and waiting for a core."""
        seen: defaultdict[str, list[list[float]]] = defaultdict(list)
        for sample in self.timed:
            for name, seconds in sample["processes"].items():
                seen[name].append(seconds)
        for name, readings in seen.items():
            yield name.rpartition(" ")[0], np.subtract(readings[-1], readings[0]) / self.span_s

    def traffic(self) -> str:
        first, last = self.timed[0], self.timed[-1]
        writes, written, _, busy_ms = np.subtract(last["disk"], first["disk"]) / self.span_s
        cards = {
            name: np.subtract(last["net"][name], was) / self.span_s for name, was in first["net"].items()
        }
        sent = ", ".join(
            f"{name} {8e-6 * each[0]:.0f} Mbit/s in {each[2]:.0f}" for name, each in cards.items()
        )
        return f"{writes:.0f} writes/s of {written / 1e6:.1f} MB, busy {busy_ms / 1000:.0%} | {sent}"


def table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n| {title} | " + " | ".join(header) + " |\n|" + " --- |" * (1 + len(header)))
    for row in rows:
        print(
            "| " + " | ".join(f"{each:.3g}" if isinstance(each, float) else str(each) for each in row) + " |"
        )


def spread(name: str, values: Iterable[float]) -> list[object]:
    known = list(values)
    return [
        name,
        len(known),
        *(map(float, np.quantile(known, SHARES, method="inverted_cdf")) if known else ()),
    ]


def warm_up(machines: list[Machine], time_zero: float) -> Iterator[list[object]]:
    """In seconds since the first coordinator started."""
    began = min(each.log[0]["at"] for each in machines if each.log)
    for name, words in ("Reaches the store", "the store answers"), ("Has the model", "is ready here"):
        found = ([line["at"] for line in each.log if words in line["message"]] for each in machines)
        yield spread(f"A coordinator: {name.lower()}", (times[0] - began for times in found if times))
    statuses = [
        each for machine in machines for each in machine.samples if each.get("status", {}).get("serving")
    ]
    fleet = max(each["status"]["devices"] for each in statuses)
    full = [each for each in statuses if each["status"]["devices"] > 0.9 * fleet]

    def placed_s(share: float) -> float:
        done = (each for each in full if each["status"]["waiting_devices"] <= (1 - share) * fleet)
        return min((float(each["at"] - began) for each in done), default=math.nan)

    yield ["A device has all its slices", fleet, *map(placed_s, SHARES)]
    yield ["The timed part begins", 1, time_zero - began]


def requests(timings: list[Timing], duration_s: float) -> Iterator[list[object]]:
    """A request that never got so far counts until the run's end."""

    def first_token_s(timing: Timing) -> float:
        return next(iter(timing.token_times_s), timing.ended_s)

    timed = [each for each in timings if first_token_s(each) >= 0]
    for name, least, most in (
        ("short", 0, SHORT_PROMPT_TOKENS),
        ("middling", 65, 999),
        ("long", 1000, 1 << 30),
    ):
        kind = [each for each in timed if least <= each.new_prompt_tokens <= most]
        yield spread(f"First token, {name}", (first_token_s(each) - each.tries[0].sent_s for each in kind))
        yield ["... of which none came", sum(not each.token_times for each in kind)]
    gaps = Gaps(timings)
    yield spread("A gap", gaps.length_s[gaps.touching(0, duration_s)])


def waits(machines: list[Machine], time_zero: float) -> Iterator[list[object]]:
    """From the fronts' logs, of the requests that ended after the ramp."""
    lines = [line for each in machines for line in each.log if "waits_ms" in line and line["at"] >= time_zero]
    for name in dict.fromkeys(name for line in lines for name in line["waits_ms"]):
        yield spread(f"Waits for `{name}`", (line["waits_ms"].get(name, 0) / 1000 for line in lines))


def roles(machines: list[Machine]) -> Iterator[list[object]]:
    by_role = defaultdict(list)
    for machine in machines:
        for role, cores in machine.process_cores():
            by_role[role].append(cores)
    for role, each in sorted(by_role.items(), key=lambda item: -np.sum(np.array(item[1])[:, :2])):
        own, kernel, queued = np.transpose(each)
        if (busy := own + kernel).sum() >= LEAST_CORES:
            figures = own.sum(), kernel.sum(), queued.sum(), np.median(busy), busy.max()
            yield [role, len(each), *map(float, figures)]


def gauges(machines: list[Machine]) -> Iterator[list[object]]:
    """Over all processes of a kind: a gauge's mean in the timed part, or a counter's growth a second."""
    by_name = defaultdict(list)
    for machine in machines:
        readings = [each for each in machine.timed if each.get("metrics")]
        for process in readings[-1]["metrics"] if len(readings) > 1 else ():
            kind = process.rpartition("/")[2].partition("-")[0]
            own = [Counter(each["metrics"].get(process, {})) for each in readings]
            for name in set().union(*own):
                grown = (own[-1][name] - own[0][name]) / (readings[-1]["at"] - readings[0]["at"])
                is_counter = name.split()[0].endswith(("_total", "_sum", "_count"))
                by_name[f"{kind} {name}"].append(
                    grown if is_counter else np.mean([each[name] for each in own])
                )
    return (spread(name, values) for name, values in sorted(by_name.items()))


@click.command(help=__doc__)
@click.argument("folders", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--all", "everything", is_flag=True, help="Print each machine and each metric too.")
def main(folders: tuple[Path, ...], everything: bool) -> None:
    records = load_records(ClientsRecord, folders)
    time_zero, duration_s = records[0].time_zero, records[0].scenario.duration_s
    timings = [each for record in records for each in record.timings]
    machines = [Machine(folder, time_zero, duration_s) for folder in folders]
    header = "Count", "Half", "90%", "99%", "The last"
    table("Done by, s", header, warm_up(machines, time_zero))
    table("A request, s", header, [*requests(timings, duration_s), *waits(machines, time_zero)])
    for name, has_log in ("Coordinators' cores", True), ("Other machines' cores", False):
        shares = [each.core_shares() for each in machines if bool(each.log) == has_log]
        if shares:
            table(name, header, (spread(state, (each[state] for each in shares)) for state in CORE_STATES))
    columns = "Processes", "Own code", "Kernel", "Waiting for a core", "The median one", "The busiest"
    table("Cores", columns, roles(machines))
    if everything:
        rows = ([each.name, *each.core_shares().values(), each.traffic()] for each in machines)
        table("Machine", [*CORE_STATES, "Disk", "Packets sent"], rows)
        table("Metric", header, gauges(machines))


if __name__ == "__main__":
    main()
