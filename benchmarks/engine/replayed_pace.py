"""Puts a run's recorded samplings and checks through the real release buffer, under other rules.

    python -m benchmarks.engine.slow_gaps scenarios/real-chat-small.toml --keep run
    python -m benchmarks.engine.replayed_pace run --rules '{"late_share": 0.003}'

So paces compare without noise, though none can change the drafts. Each line has the median gap, each window's
p99, the p99.9 and the mean hold of a first token, in ms. Gaps are the engines', without the way to clients.
"""

import argparse
import json
import math
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from benchmarks.engine.slow_gaps import read_traces, timed_part
from shoal.engine.chat import Timing
from shoal.engine.plan.cadence import Cadence
from shoal.engine.plan.output import OutputStreamer
from shoal.engine.rules import TICK_S, Rules
from shoal.lab.load.timing import WINDOW_S


class Reply:
    """As much of a chat as the release buffer looks at."""

    repeats_until, sequence, request = 0, SimpleNamespace(given=()), SimpleNamespace(is_batch=False)

    def __init__(self, trace, clock):
        self.trace, self.clock, self.released_at = trace, clock, []
        self.timing, self.sampled_all = Timing(math.inf), True
        self.token_buffer = SimpleNamespace(
            prompt_tokens=0, sampled=len(trace.checked), checked=0, released=0, sampled_at=trace.sampled
        )

    def tell(self):
        self.released_at.append(self.clock.now)


def replay_engine(traces, rules):
    cadence, clock = Cadence(rules), SimpleNamespace(now=0.0)
    output = OutputStreamer(cadence, lambda *_: None)

    def decode(reply, decode_s, burst):
        reply.timing.usual_decode_s = cadence.decode_s
        cadence.add_decode(reply, decode_s, burst, clock.now)

    def check(reply, first, tokens):
        for position in range(max(first, 1), first + tokens):
            cadence.lags.add(clock.now - reply.trace.sampled[position], clock.now)
        reply.token_buffer.checked += tokens
        cadence.add_checks(reply, tokens, clock.now)
        output.release(reply, clock.now)

    replies, events = [Reply(trace, clock) for trace in traces], []
    for reply in replies:
        trace = reply.trace
        events += [(at, decode, reply, decode_s, burst) for at, decode_s, _, burst in trace.decodes]
        batches = np.unique(trace.checked, return_index=True, return_counts=True)
        events += [
            (at, check, reply, *rest) for at, *rest in zip(*map(np.ndarray.tolist, batches), strict=True)
        ]
    times = [event[0] for event in events]
    events += [(at, cadence.review, at) for at in np.arange(min(times), max(times) + 5, 2 * TICK_S).tolist()]
    for at, act, *arguments in sorted(events, key=lambda event: event[0]):
        while output.due_at <= at:
            clock.now = output.due_at
            output.release_due(clock.now)
        clock.now = at
        act(*arguments)
    return replies


def replay(traces, rules, zero_s, seconds):
    """Returns the median gap, each window's p99, the p99.9 and a first token's mean hold."""
    by_engine = defaultdict(list)
    for trace in traces:
        if len(trace.checked) > 1 and min(trace.sampled):  # Or it has moved.
            by_engine[trace.engine].append(trace)
    replies = [reply for own in by_engine.values() for reply in replay_engine(own, rules)]
    gaps_s = np.concatenate([np.diff(reply.released_at) for reply in replies])
    ends_s = np.concatenate([reply.released_at[1:] for reply in replies]) - zero_s
    is_timed = (ends_s >= 0) & (ends_s < seconds)
    gaps_s, windows = gaps_s[is_timed], ends_s[is_timed] // WINDOW_S
    p99s_s = [np.quantile(gaps_s[windows == window], 0.99) for window in np.unique(windows)]
    hold_s = np.mean([reply.released_at[0] - reply.trace.checked[0] for reply in replies])
    return np.median(gaps_s), p99s_s, np.quantile(gaps_s, 0.999), hold_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="of a run that `slow_gaps` has kept")
    parser.add_argument("--rules", action="append", default=[{}], type=json.loads, metavar="JSON")
    options = parser.parse_args()
    traces, (_, *timed) = read_traces(options.folder), timed_part(options.folder)
    for rules in options.rules:
        figures = replay(traces, Rules(**rules), *timed)
        print(*("/".join(f"{1000 * each:.0f}" for each in np.atleast_1d(figure)) for figure in figures))


if __name__ == "__main__":
    main()
