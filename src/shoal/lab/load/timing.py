"""The report's client-side figures, as scenarios/README.md defines them."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.lab.load.records import Timing, Try

WINDOW_S = 30.0
STALL_S = 10.0
SHORT_PROMPT_TOKENS = 64
AFTERMATH_S = 15.0  # How long after it has healed a coordinator's fault still counts.
CLOCK_SKEW_S = 0.05  # A fault is timed on its coordinator's machine, and the cut on a client's.

Times = NDArray[np.float64]


class Absence(NamedTuple):
    """A stretch in which a coordinator was at fault."""

    coordinator: int
    from_s: float
    until_s: float

    def overlaps(self, attempt: Try) -> bool:
        touches = attempt.sent_s <= self.until_s and attempt.ended_s >= self.from_s - CLOCK_SKEW_S
        return touches and attempt.front == self.coordinator


class Gaps:
    """Every wait between two tokens of a reply, and after the last token of an unfinished one."""

    def __init__(self, timings: Sequence[Timing]) -> None:
        moments = [np.array(_moments(timing), np.float64) for timing in timings]
        self.start_s: Times = np.concatenate([[], *(times[:-1] for times in moments)])
        self.end_s: Times = np.concatenate([[], *(times[1:] for times in moments)])
        self.length_s: Times = self.end_s - self.start_s
        self.reply = np.repeat(np.arange(len(moments)), [len(times[1:]) for times in moments])

    def of(self, reply: int) -> slice:
        return slice(*np.searchsorted(self.reply, [reply, reply + 1]))

    def touching(self, from_s: float, until_s: float) -> NDArray[np.bool_]:
        return (self.start_s < until_s) & (self.end_s >= from_s)

    def p99_by_window(self, window_s: float, duration_s: float) -> list[float | None]:
        starts_s = [number * window_s for number in range(math.ceil(duration_s / window_s))]
        windows = (self.touching(start_s, min(start_s + window_s, duration_s)) for start_s in starts_s)
        return [quantile(self.length_s[window], 0.99) for window in windows]


def _moments(timing: Timing) -> list[float]:
    times_s = list(timing.token_times_s)
    if times_s and not timing.finished:
        times_s.append(max(timing.ended_s, times_s[-1]))
    return times_s


def quantile(values: Times | Sequence[float], share: float) -> float | None:
    """By nearest rank, so the figure is one that occurred."""
    return float(np.quantile(values, share, method="inverted_cdf")) if len(values) else None


def worst(values: Iterable[float | None]) -> float | None:
    return max((value for value in values if value is not None), default=None)


def token_times_s(timings: Sequence[Timing]) -> Times:
    return np.frombuffer(b"".join(timing.token_times for timing in timings), np.float32).astype(np.float64)


def gap_fields(gaps: Gaps, duration_s: float) -> dict[str, Any]:
    timed = gaps.touching(0, duration_s)
    windows = gaps.p99_by_window(WINDOW_S, duration_s)
    stalled = np.unique(gaps.reply[timed & (gaps.length_s > STALL_S)])
    return {
        "gap_p99_s": worst(windows),
        "gap_p99_windows_s": windows,
        "gap_worst_over_calmest": _worst_over_calmest(windows),
        "gap_p999_s": quantile(gaps.length_s[timed], 0.999),
        "gap_p50_s": quantile(gaps.length_s[timed], 0.5),
        "stalled_share": len(stalled) / max(1, len(np.unique(gaps.reply[timed]))),
    }


def _worst_over_calmest(windows: list[float | None]) -> float | None:
    """A window in which no reply ran is not calm, so it leaves the figure unknown."""
    known = [gap_s for gap_s in windows if gap_s]
    return max(known) / min(known) if len(known) == len(windows) > 1 else None


def reread_fields(timings: Sequence[Timing], duration_s: float) -> dict[str, Any]:
    """Of the requests whose first token came in the timed part."""
    timed = [each for each in timings if each.token_times and 0 <= each.token_times_s[0] < duration_s]
    known = [timing.reading for timing in timed if timing.reading]
    reread = sum(max(0, each.keepable_tokens - each.cached_tokens) for each in known)
    read = sum(each.prompt_tokens - each.cached_tokens for each in known)
    return {
        "reread_tokens": reread if known else None,
        "reread_share": reread / read if read else None,
        "reread_unknown_requests": len(timed) - len(known),
    }


def request_fields(timings: Sequence[Timing], duration_s: float) -> dict[str, Any]:
    short: list[float] = []
    long: list[float] = []
    read_tokens = 0
    for timing in timings:
        sent_s, first_s = timing.tries[0].sent_s, next(iter(timing.token_times_s), timing.ended_s)
        if sent_s < duration_s and first_s >= 0:
            (short if timing.new_prompt_tokens <= SHORT_PROMPT_TOKENS else long).append(first_s - sent_s)
        if timing.token_times and 0 <= first_s < duration_s:
            read_tokens += timing.new_prompt_tokens
    firsts = [timing.tries[0] for timing in timings]
    well = sum(first.outcome in ("finished", "hung_up") for first in firsts)
    ends_s = [timing.ended_s for timing in timings if timing.finished and timing.ended_s >= 0]
    arrivals_s = token_times_s(timings)
    reply_tokens = int(np.sum((arrivals_s >= 0) & (arrivals_s < duration_s)))
    tries = [attempt for timing in timings for attempt in (*timing.tries, *timing.duplicates)]
    return {
        "replies_completed": len(ends_s),
        "replies_completed_last_30s": sum(end_s >= duration_s - WINDOW_S for end_s in ends_s),
        "first_token_p50_s": quantile(short, 0.5),
        "first_token_p99_s": quantile(short, 0.99),
        "first_token_long_p99_s": quantile(long, 0.99),
        "first_try_share": well / len(firsts) if firsts else None,
        "tokens_per_s": reply_tokens / duration_s,
        "work_tokens_per_s": (reply_tokens + read_tokens) / duration_s,
        "attempts": dict(Counter(str(attempt.status or attempt.outcome) for attempt in tries)),
        "refusal_429_p99_s": quantile([a.ended_s - a.sent_s for a in tries if a.status == 429], 0.99),
    }


def deadline_fields(timings: Sequence[Timing], excuses: Sequence[Absence]) -> dict[str, int]:
    """`excuses` are the times at which a front was frozen or killed."""
    unanswered = [
        attempt
        for timing in timings
        for attempt in (*timing.tries, *timing.duplicates)
        if attempt.outcome in ("overdue", "cut")
    ]
    excused = sum(any(absence.overlaps(attempt) for absence in excuses) for attempt in unanswered)
    return {"missed_deadlines": len(unanswered) - excused, "deadlines_excused": excused}


def failover_fields(timings: Sequence[Timing], gaps: Gaps, faults: Sequence[Absence]) -> dict[str, Any]:
    """Each figure's worst value, and its value for each fault."""
    struck = [_struck(timings, gaps, fault) for fault in faults]
    # A gap that another fault's victim caused is no bystander's either.
    pauses_s = np.where(np.any(struck, axis=0), np.nan, _pauses_s(timings, gaps)) if faults else gaps.length_s
    by_fault = [_failover(timings, gaps, *each, pauses_s) for each in zip(faults, struck, strict=True)]
    fields: dict[str, Any] = {}
    for name in ("bystander_gap_p99", "bystander_gap_max", "victim_gap_max", "unaccepted"):
        values = [figures[name] for figures in by_fault]
        fields |= {f"{name}_s": worst(values), f"{name}_by_fault_s": values}
    return fields


def _failover(
    timings: Sequence[Timing], gaps: Gaps, fault: Absence, struck: NDArray[np.bool_], pauses_s: Times
) -> dict[str, float | None]:
    until_s = fault.until_s + AFTERMATH_S
    during = gaps.touching(fault.from_s, until_s)
    bystanders_s = pauses_s[during & ~np.isnan(pauses_s)]
    return {
        "bystander_gap_p99": quantile(bystanders_s, 0.99),
        "bystander_gap_max": quantile(bystanders_s, 1),
        "victim_gap_max": quantile(gaps.length_s[during & struck], 1),
        "unaccepted": _longest_unaccepted_s(timings, fault.from_s, until_s),
    }


def _struck(timings: Sequence[Timing], gaps: Gaps, fault: Absence) -> NDArray[np.bool_]:
    """The gaps in which the client waited for the victim's front while that was at fault."""
    struck = np.zeros(len(gaps.reply), bool)
    for reply, timing in enumerate(timings):
        for attempt in filter(fault.overlaps, timing.tries):
            own, from_s = gaps.of(reply), max(attempt.sent_s, fault.from_s)
            until_s = min(attempt.ended_s, fault.until_s)
            struck[own] |= (gaps.start_s[own] <= until_s) & (gaps.end_s[own] >= from_s)
    return struck


def _pauses_s(timings: Sequence[Timing], gaps: Gaps) -> Times:
    """Each gap, up to its attempt's own deadline if that came first: the rest is the client's backoff."""
    pauses_s = gaps.length_s.copy()
    for reply, timing in enumerate(timings):
        for attempt in (each for each in timing.tries if each.status == 504):
            own = gaps.of(reply)
            left_s = attempt.ended_s - gaps.start_s[own]
            pauses_s[own] = np.where(left_s >= 0, np.minimum(pauses_s[own], left_s), pauses_s[own])
    return pauses_s


def _longest_unaccepted_s(timings: Sequence[Timing], from_s: float, until_s: float) -> float | None:
    """The longest wait from a new request until any front accepted that or another new one."""
    sent_s = np.array([timing.tries[0].sent_s for timing in timings])
    sent_s = sent_s[(sent_s >= from_s) & (sent_s < until_s)]
    accepts = (next((a.accepted_s for a in t.tries if a.accepted_s is not None), None) for t in timings)
    last_s = max((timing.ended_s for timing in timings), default=0.0)
    accepted_s = np.sort([*(at_s for at_s in accepts if at_s is not None), last_s])
    return quantile(accepted_s[np.searchsorted(accepted_s, sent_s)] - sent_s, 1)
