"""What the slowest gaps have in common, and which processes were slowest."""

import math
from collections import defaultdict
from collections.abc import Sequence
from statistics import median
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.lab.bench.faults import Fault
from shoal.lab.bench.journal import Counters
from shoal.lab.bench.layer_time import MEANS, growth
from shoal.lab.load.records import Timing
from shoal.lab.load.timing import AFTERMATH_S, SHORT_PROMPT_TOKENS, Gaps
from shoal.lab.scenario import CoordinatorEvent, Scenario

SLOWEST_SHARE = 0.01
SPELL_S = 5
WAITS = {"engine": "layer_away_seconds_total", "dispatcher": "reply_seconds_total"}

Marked = NDArray[np.bool_]


def slowest_gap_fields(
    scenario: Scenario, timings: Sequence[Timing], gaps: Gaps, faults: Sequence[Fault]
) -> dict[str, Any]:
    """For each mark, its share of the slowest gaps, and then of all."""
    (timed,) = gaps.touching(0, scenario.duration_s).nonzero()
    if not len(timed):
        return {"slowest_gaps": None}
    slowest = timed[np.argsort(-gaps.length_s[timed])[: math.ceil(SLOWEST_SHARE * len(timed))]]
    fronts, is_retried = _follow_tries(timings, gaps)
    front = np.bincount(fronts[slowest]).argmax()
    spells = (gaps.end_s.clip(0) // SPELL_S).astype(int)
    spell = np.bincount(spells[slowest]).argmax()
    by_reply = np.bincount(gaps.reply[slowest])
    worst_replies = np.argsort(-by_reply)[: math.ceil(SLOWEST_SHARE * len(np.unique(gaps.reply[timed])))]
    spans = [(f"{do} c{each.coordinator}", each.from_s, each.until_s) for do, each in faults]
    spans += [
        (event.do, event.at_s, event.at_s + getattr(event, "for_s", 0))
        for event in scenario.events
        if not isinstance(event, CoordinatorEvent)
    ]
    prompts = np.array([timing.new_prompt_tokens for timing in timings])
    marks: dict[str, Marked] = {
        **{
            f"{do} at {at_s:.0f} s": gaps.touching(at_s, until_s + AFTERMATH_S) for do, at_s, until_s in spans
        },
        "retried": is_retried,
        "first of a reply": np.diff(gaps.reply, prepend=-1) > 0,
        "long prompt": prompts[gaps.reply] > SHORT_PROMPT_TOKENS,
        f"front c{front}": fronts == front,
        f"ending {spell * SPELL_S} to {(spell + 1) * SPELL_S} s": spells == spell,
        "worst 1% of replies": np.isin(gaps.reply, worst_replies[by_reply[worst_replies] > 0]),
    }
    shares = {name: [float(has[slowest].mean()), float(has[timed].mean())] for name, has in marks.items()}
    return {"slowest_gaps": shares}


def _follow_tries(timings: Sequence[Timing], gaps: Gaps) -> tuple[NDArray[np.int64], Marked]:
    """The front at which each gap began, and whether a retry was sent within it."""
    fronts = np.array([timing.tries[0].front for timing in timings])[gaps.reply]
    is_retried = np.zeros(len(fronts), bool)
    for reply, timing in enumerate(timings):
        for attempt in timing.tries[1:]:
            own = gaps.of(reply)
            is_later = gaps.start_s[own] > attempt.sent_s
            fronts[own] = np.where(is_later, attempt.front, fronts[own])
            is_retried[own] |= ~is_later & (gaps.end_s[own] >= attempt.sent_s)
    return fronts, is_retried


def slowest_process_fields(readings: Sequence[Counters], duration_s: float) -> dict[str, Any]:
    """The mean time for which a reply's bundle was away from an engine, or at a dispatcher."""
    by_process = defaultdict(list)
    for reading in readings:
        by_process[reading.process].append(reading)
    grown = {process: growth(own, duration_s)[0] for process, own in by_process.items()}
    shown: dict[str, float] = {}
    for role, seconds in WAITS.items():
        count = MEANS[seconds]
        means_ms = {name: 1000 * own[seconds] / own[count] for name, own in grown.items() if own[count]}
        if means_ms:
            worst = max(means_ms, key=means_ms.__getitem__)
            shown |= {f"median {role}": median(means_ms.values()), worst: means_ms[worst]}
    return {"slowest_processes_ms": shown}
