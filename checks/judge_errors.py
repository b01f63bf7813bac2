"""Holds each error against what was done to the cluster. Only a fault that can cause it excuses it."""

import sys
from collections.abc import Iterable

from checks.findings import Findings
from checks.greed import DEADLINE_S
from checks.judge_fleets import answerers
from checks.layouts import OTHER
from checks.records import Attempt, Costly, Record

WEARING_OFF_MS, BURST_MS, CLOCK_MS = 12_000, 1000, 200
STORE_TIMEOUT_MS = 4_900
HURRIED_S, SHORT_S = 1, 6  # Deadlines that a key's look-up may not fit into, and those that a line may not.
STORE_PARTS = ("store", "mongod", "links")
HOLDER_PARTS = ("dispatcher", "cells", "links")
FRONT_PARTS = ("front", "steward", "files", "links")
ENGINE_PARTS = ("engine", "steward", "links")
RUSHES = ("hog", "crowd", "herd", "long")

Span = tuple[int, int]


class Causes:
    def __init__(self, record: Record) -> None:
        self._record = record
        served = [each for each in record.attempts if each.outcome == "done"]
        self._first_served = {
            each.versions[0]: each.ended for each in sorted(served, key=lambda each: -each.ended)
        }
        self._thirsts = [(0, min(self._first_served.values(), default=0))]  # The devices are still joining.
        self._thirsts += [(each.began, each.ended) for droughts in record.droughts for each in droughts]
        self._thirsts += [(each.began, each.ended) for each in record.blackouts]
        if record.departures:  # The last retries can outlast the last devices.
            self._thirsts.append((max(each.at for each in record.departures), sys.maxsize))
        self._rushes = [(each.sent, each.ended) for each in record.attempts if each.purpose in RUSHES]
        self._loads = self._rushes + [(each.began, each.ended) for each in record.limps]

    def explain(self, asked: Attempt | Costly, deadline_s: float) -> bool:
        """Errors about the request itself have checks of their own."""
        message, at = asked.error.get("message", ""), asked.ended - asked.stalled_ms
        # A front that was away may have held the error up.
        was_away = any(
            asked.url in each.fronts and _meets([(each.began, each.ended)], asked.sent, asked.ended, 0)
            for each in self._record.faults
        )
        span = asked.sent if was_away else at, asked.ended
        if isinstance(asked, Costly) and asked.status in (429, 504):
            return True  # Its own account's load is cause enough.
        match asked.error.get("code"):
            case "store_away":
                return asked.ended - asked.sent >= STORE_TIMEOUT_MS and self._store_was_hit(span)
            case "slice_uncovered":
                return _meets(self._thirsts, *span) or self._was_hit(span, HOLDER_PARTS)
            case "unavailable":
                urls = answerers(asked, self._record.layout)
                return any(self._was_unavailable(message, url, deadline_s, span) for url in urls)
            case "overloaded" if "come at once" in message:
                return self._front_was_behind(asked, deadline_s, span)
            case "overloaded":
                in_line = "in line" in message and (deadline_s <= SHORT_S or self._was_hit(span))
                return in_line or _meets(self._loads + self._thirsts, *span)
            case "deadline":
                span = asked.sent, asked.ended
                is_slow = _meets(self._loads + self._thirsts, *span) or self._was_hit(span)
                return (
                    deadline_s <= SHORT_S or is_slow or (isinstance(asked, Attempt) and asked.first_token > 0)
                )
            case "too_many_chats" | "rate_limit_exceeded":
                return False  # No account of the run has limits.
        return True

    def _front_was_behind(self, asked: Attempt | Costly, deadline_s: float, span: Span) -> bool:
        """Its own line waits for its port and for the store, and never for a device."""
        urls = answerers(asked, self._record.layout)
        spells = [(each.began, each.ended) for each in self._record.spells if each.url in urls]
        is_short = deadline_s <= (SHORT_S if self._store_was_hit(span) else HURRIED_S)
        return _meets(self._rushes, *span) or (is_short and _meets(spells, asked.sent, asked.ended, BURST_MS))

    def _was_unavailable(self, message: str, url: str, deadline_s: float, span: Span) -> bool:
        if "it is stopping" in message:
            return self._was_hit(span, ["drain"], url, 0)
        if "API key" in message:
            return (
                deadline_s <= HURRIED_S or self._store_was_hit(span) or self._was_hit(span, ["herd"], url, 0)
            )
        if "cut off" in message or "no engine" in message:
            others = {each for fault in self._record.faults for each in fault.hit} - {url}
            if all(self._was_hit(span, ENGINE_PARTS, each) for each in others):
                return True
            fleets = self._record.layout.fleets
            own = {each for each, name in fleets.items() if name == fleets[url]}
            if own and all(self._was_hit(span, ENGINE_PARTS, each) for each in own - {url} or own):
                return True
        models = self._record.layout.models
        rollouts = sorted(at for each, at in self._first_served.items() if models.get(each) != OTHER)[1:]
        if " version " in message and any(at <= span[1] + WEARING_OFF_MS for at in rollouts):
            return "no longer" not in message or self._was_hit(span, FRONT_PARTS, url)
        return self._was_hit(span, FRONT_PARTS, url)

    def _store_was_hit(self, span: Span) -> bool:
        """The load begins while its members still gather, and the first fault waits for that."""
        is_young = span[0] < min(each.began for each in self._record.faults)
        return is_young or self._was_hit(span, STORE_PARTS)

    def _was_hit(
        self, span: Span, parts: Iterable[str] = (), url: str = "", after_ms: int = WEARING_OFF_MS
    ) -> bool:
        """In one of these parts, or in any; at this coordinator, or at any."""
        spans = [
            (fault.began, fault.ended)
            for fault in self._record.faults
            for victim, hit in fault.hit.items()
            if url in ("", victim) and (not parts or set(parts) & set(hit))
        ]
        return _meets(spans, *span, after_ms)


def _meets(spans: list[Span], began: int, ended: int, after_ms: int = WEARING_OFF_MS) -> bool:
    return any(first - CLOCK_MS <= ended and began <= last + after_ms for first, last in spans)


def judge_errors(record: Record, out: Findings) -> None:
    """It needs the faults on record."""
    causes = Causes(record)
    asked: list[tuple[Attempt | Costly, float]] = [(each, each.deadline_s) for each in record.attempts]
    asked += [(each, DEADLINE_S) for each in record.costly]
    for each, deadline_s in asked if record.faults else ():
        if each.error.get("status") in (429, 503, 504):
            out.expect("ends: true errors", causes.explain(each, deadline_s), each)
    _judge_gone_versions(record.attempts, out)


def _judge_gone_versions(attempts: list[Attempt], out: Findings) -> None:
    """Only an id that was taken before can have a version, and no new id gets that one afterwards."""
    for attempt in (each for each in attempts if each.error.get("code") == "version_gone"):
        earlier = [each for each in attempts if each.id == attempt.id and each is not attempt]
        was_taken = any(each.sent < attempt.ended and each.status != 429 for each in earlier)
        is_gone = not serves_on(attempt.error["message"], attempt.ended, attempts)
        out.expect("ends: true errors", was_taken and is_gone, attempt)


def serves_on(message: str, since: int, attempts: list[Attempt]) -> bool:
    """Whether a later id got a version that this error names."""
    firsts = {each.id: each for each in reversed(attempts)}.values()
    return any(version in message for each in firsts if each.sent > since for version in each.versions)
