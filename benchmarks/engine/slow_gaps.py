"""Where a scenario's slowest gaps come from, on real sockets, and how sets of the engine's rules compare.

    python -m benchmarks.engine.slow_gaps scenarios/drafted-tenth.toml --line duration_s=30
    python -m benchmarks.engine.slow_gaps scenarios/drafted-tenth.toml --line events=[] --rules {} \\
        --rules '{"most_drafts": 2}'

Sets of rules take turns within one run, so they meet the same fleet. The start of each turn is left out.
A set's key "dispatcher" has rules for those.
A token is late if it left as soon as it was checked. Otherwise the release buffer chose its gap.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.engine.traced_engine import Trace, turn_at
from shoal.lab.bench.records import ClientsRecord, load_records
from shoal.lab.load.timing import SHORT_PROMPT_TOKENS, WINDOW_S

SETTLING_SHARE = 1 / 3  # Of a turn.
COURSE_S = 5.0
NEAR_S = 0.5  # A client's first and last token come so soon after an engine's, if it is the same reply.


def play(options, folder):
    lines = [f'extends = "{options.scenario.resolve()}"', *options.line]
    (folder / "scenario.toml").write_text("\n".join(lines))
    sets = options.rules or [{}]
    plan = {
        "turn_s": options.turn_s,
        "dispatch_rules": [rules.pop("dispatcher", {}) for rules in sets],
        "rules": sets,
        "wall_s": time.time() - time.monotonic(),
    }
    (folder / "plan.json").write_text(json.dumps(plan))
    command = [sys.executable, "-m", "shoal", "bench", folder / "scenario.toml", "--out", folder / "out"]
    command += ["--set", "modules.engine=benchmarks.engine.traced_engine", *options.more]
    if any(plan["dispatch_rules"]):
        command += ["--set", "modules.dispatcher=benchmarks.engine.varied_dispatcher"]
    variables = os.environ | {"TRACES": str(folder), "PYTHONPATH": str(Path(__file__).parents[2])}
    return subprocess.run(command, env=variables, stdout=subprocess.DEVNULL).returncode


def read_traces(folder):
    decode = msgspec.json.Decoder(Trace).decode
    return [decode(line) for path in folder.glob("*.jsonl") for line in path.read_bytes().splitlines()]


def read_columns(folder, pattern):
    return np.loadtxt([line for path in folder.glob(pattern) for line in path.read_text().splitlines()]).T


def match(timings, traces, zero_s):
    """Each client's token times, with its engine's trace unless it moved or was cut off."""
    by_length = defaultdict(list)
    for trace in traces:
        by_length[len(trace.released)].append(trace)
    for timing in timings:
        if len(heard := np.array(timing.token_times_s, float) + zero_s) > 1:
            off = [(np.abs(heard - trace.released).mean(), trace) for trace in by_length[len(heard)]]
            off_s, trace = min(off, key=lambda each: each[0], default=(NEAR_S, None))
            yield heard, trace if off_s < NEAR_S and min(trace.sampled) else None


def gap_table(pairs):
    """For each gap: its end, its length at the client and at the engine, its place, and its token's times."""
    rows = []
    for heard, trace in pairs:
        count = len(heard)
        sampled, checked, released = (
            np.array([trace.sampled[:count], trace.checked[:count], trace.released])
            if trace
            else np.full((3, count), np.nan)
        )
        lengths = np.diff(heard), np.diff(released)
        rows.append(
            [heard[1:], *lengths, np.arange(1, count), (checked - sampled)[1:], (released - checked)[1:]]
        )
    return np.concatenate(rows, axis=1)


def ms(values, *shares):
    return "/".join(f"{1000 * each:.0f}" for each in np.nanquantile(values, shares)) if len(values) else "-"


def accounts(gaps):
    _, client_s, engine_s, place, check_s, held_s = gaps
    is_late, is_slow = held_s < 1e-4, client_s >= np.quantile(client_s, 0.99)
    is_late &= engine_s > np.nanmedian(engine_s)
    causes = {
        "untraced": np.isnan(engine_s),
        "check": is_late & (check_s > np.nanquantile(check_s, 0.9)),
        "pass": is_late,
        "way": client_s > 1.1 * engine_s,
        "pace": is_slow,
    }
    left, shares = is_slow.copy(), []
    for name, is_cause in causes.items():
        shares.append(f"{name} {100 * np.sum(left & is_cause) / np.sum(is_slow):.0f}")
        left &= ~is_cause
    return (
        f"gap {ms(client_s, 0.5, 0.99, 0.999)} engine {ms(engine_s, 0.99)}"
        f" paced {ms(engine_s[~is_late], 0.99)}"
        f" late {100 * is_late.mean():.2f}% at {ms(place[is_late] / 1000, 0.25, 0.5, 0.75)}"
        f" check {ms(check_s, 0.5, 0.99)} held {ms(held_s, 0.5)} [{' '.join(shares)}]"
    )


def best_p99_s(pairs, part, part_of, made_s):
    """With the best fixed pace, in hindsight. First tokens and the way to clients stay as they were."""
    pairs = [(heard, trace) for heard, trace in pairs if trace and part in part_of(heard)]
    p99s_s = []
    for pace_s in made_s * np.arange(1, 1.5, 0.03):
        gaps_s = []
        for heard, trace in pairs:
            paced = pace_s * np.arange(len(heard))
            ready = np.array([trace.released[0], *trace.checked[1 : len(heard)]])
            released = np.maximum.accumulate(ready - paced) + paced
            is_counted = (part_of(heard[1:]) == part) & (released[1:] < ready[-1])
            counted_s = np.diff(released + heard - trace.released) * is_counted
            gaps_s.append(counted_s[part_of(heard[1:]) == part])
        p99s_s.append(np.quantile(np.concatenate(gaps_s), 0.99))
    return min(p99s_s)


def course(gaps, decodes, starts_s):
    """For every few seconds: the gap at which tokens were made, the median one, the late share, the check."""
    for start_s in starts_s:
        own, made = (
            each[:, (each[0] >= start_s) & (each[0] < start_s + COURSE_S)] for each in (gaps, decodes)
        )
        late = np.mean((own[5] < 1e-4) & (own[2] > np.nanmedian(own[2])))
        made_s = made[1].sum() / made[3].sum()
        yield f"{1000 * made_s:.0f}/{ms(own[1], 0.5)}/{100 * late:.1f}/{ms(own[4], 0.99)}"


def timed_part(folder):
    """The clients' records, when that part began by the engines' clock, and its length."""
    plan, records = json.loads((folder / "plan.json").read_text()), load_records(ClientsRecord, [folder])
    return records, records[0].time_zero - plan["wall_s"], records[0].scenario.duration_s


def report(folder):
    plan, (records, zero_s, seconds) = json.loads((folder / "plan.json").read_text()), timed_part(folder)
    timings, traces = [each for record in records for each in record.timings], read_traces(folder)
    gaps = gap_table(pairs := list(match(timings, traces, zero_s)))
    decodes = np.array([decode for trace in traces for decode in trace.decodes]).T
    reviews = read_columns(folder, "*.reviews")
    firsts = np.array(
        [
            (
                each.token_times_s[0] + zero_s,
                each.token_times_s[0] - each.tries[0].sent_s,
                each.new_prompt_tokens,
            )
            for each in timings
            if each.token_times
        ]
    ).T

    def part_of(times_s):
        """The set of rules, or the window if there is only one. -1 for what is left out."""
        is_timed = (times_s >= zero_s) & (times_s < zero_s + seconds)
        if len(plan["rules"]) == 1:
            return np.where(is_timed, (times_s - zero_s) // WINDOW_S, -1)
        is_settled = times_s % plan["turn_s"] >= SETTLING_SHARE * plan["turn_s"]
        return np.where(is_timed & is_settled, turn_at(times_s, plan), -1)

    clock = part_of(np.arange(zero_s, zero_s + seconds, 0.01))
    for part in np.unique(clock[clock >= 0]):
        part_s, own = 0.01 * np.sum(clock == part), gaps[:, part_of(gaps[0]) == part]
        _, decode_s, drafts, tokens = decodes[:, part_of(decodes[0]) == part]
        _, first_s, read = firsts[:, part_of(firsts[0]) == part]
        _, slowdown, devices, dispatchers, held_s = reviews[:, part_of(reviews[0]) == part].mean(1)
        is_short = read <= SHORT_PROMPT_TOKENS
        print(
            f"{part:.0f}: {own.shape[1] / part_s:.0f}+{read.sum() / part_s:.0f}/s",
            f"first {ms(first_s[is_short], 0.5, 0.99)} long {ms(first_s[~is_short], 0.99)}",
            f"pass {1000 * decode_s.mean():.0f} drafts {drafts.mean():.2f} none {np.mean(drafts == 0):.2f}",
            f"made {1000 * decode_s.sum() / tokens.sum():.1f}",
            f"slowdown {slowdown:.2f} loads {devices:.2f}/{dispatchers:.2f} wait {held_s:.1f}",
            accounts(own),
            f"best {1000 * best_p99_s(pairs, part, part_of, decode_s.sum() / tokens.sum()):.0f}",
        )
    if any(plan["dispatch_rules"]):
        times_s, *levels = read_columns(folder, "*.strains")
        means = (np.mean(levels, 1, where=part_of(times_s) == part) for part in range(len(plan["rules"])))
        print("sharing/strain", *(f"{sharing:.2f}/{strain:.2f}" for sharing, strain in means))
    if len(plan["rules"]) == 1:
        print(*course(gaps, decodes, np.arange(zero_s, zero_s + seconds, COURSE_S)))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path, help="a file, or the folder of a run that was kept")
    parser.add_argument("--line", action="append", default=[], help="of TOML, in place of the scenario's")
    parser.add_argument("--rules", action="append", type=json.loads, metavar="JSON")
    parser.add_argument("--turn-s", type=float, default=20)
    parser.add_argument("--keep", type=Path, help="a folder for the traces")
    options, more = parser.parse_known_args()  # The rest are for `shoal bench`.
    options.more = more
    if options.scenario.is_dir():
        return report(options.scenario)
    with tempfile.TemporaryDirectory() as scratch:
        (folder := options.keep or Path(scratch)).mkdir(exist_ok=True)
        print("shoal bench ended with", status := play(options, folder.resolve()))
        return report(folder) if status in (0, 1) else sys.exit(status)


if __name__ == "__main__":
    main()
