"""Holds a report against the promises and the scenario's limits, and words the result."""

from typing import Any

from shoal.lab.fields import PROMISE_FIELDS
from shoal.lab.scenario import Expect

ALL_MET, LIMIT_MISSED, UNCHECKED, PROMISE_BROKEN = range(4)


def judge(report: dict[str, Any], expect: Expect) -> tuple[int, list[str]]:
    """The exit status, and a line for each thing that is wrong."""
    broken = [f"promise broken: {field} is {report[field]}" for field in PROMISE_FIELDS if report[field]]
    missed = missed_limits(report, expect)
    unchecked = [
        f"promise unchecked: {field} is unknown, since the ledger could not be read"
        for field in PROMISE_FIELDS
        if report[field] is None
    ]
    by_status = {PROMISE_BROKEN: broken, UNCHECKED: unchecked, LIMIT_MISSED: missed}
    worst = max((status for status, lines in by_status.items() if lines), default=ALL_MET)
    return worst, broken + unchecked + missed


def missed_limits(report: dict[str, Any], expect: Expect) -> list[str]:
    """A limit on another command's field is passed over. One on a figure that has no value is missed."""
    limits = [(field, "at most", limit, 1) for field, limit in expect.max.items()]
    limits += [(field, "at least", limit, -1) for field, limit in expect.min.items()]
    return [
        f"limit missed: {field} is {_show(report[field])}, and should be {bound} {_show(limit)}"
        for field, bound, limit, sign in limits
        if field in report and (report[field] is None or sign * report[field] > sign * limit)
    ]


def summary(report: dict[str, Any]) -> str:
    shown = {field: value for field, value in report.items() if value not in (None, [], {})}
    shown.pop("role_mb_over_time", None)  # Too long to read here.
    width = max(map(len, shown))
    return "\n".join(f"{field:<{width}}  {_show(value)}" for field, value in shown.items())


def _show(value: Any) -> str:
    match value:
        case dict():
            return ", ".join(f"{key} {_show(each)}" for key, each in value.items())
        case list():
            return "; ".join(map(_show, value))
        case bool() | str():
            return str(value)
        case int() | float():
            return f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.4g}"
    return "unknown"
