"""Holds what clients and devices saw of several fleets against the promises."""

from collections import defaultdict
from urllib.parse import urlsplit

from checks import records
from checks.findings import Findings
from checks.layouts import DEFAULT_MODEL, model_of
from checks.records import Attempt, Costly, DeviceEvent, Layout, Record


def answerers(asked: Attempt | Costly, layout: Layout) -> set[str]:
    """The front that was called, and those to which it may have forwarded the request."""
    model = asked.content.get("model", DEFAULT_MODEL) if isinstance(asked, Attempt) else DEFAULT_MODEL
    own = layout.fleets.get(asked.url)
    return {asked.url} | {
        url for url, name in layout.fleets.items() if name != own and model_of(name) == model
    }


def is_forwarded(attempt: Attempt, layout: Layout) -> bool:
    """For sure. Between regions, a client can't tell."""
    fleet = layout.fleets.get(attempt.url)
    return fleet is not None and model_of(fleet) != attempt.content.get("model", DEFAULT_MODEL)


def judge_fleets(record: Record, out: Findings) -> None:
    if not (layout := record.layout).fleets:
        return
    for reply in [*record.attempts, *(each for job in record.jobs for each in job.replies)]:
        model = reply.content.get("model", DEFAULT_MODEL)
        is_own = all(layout.models.get(each) == model for each in reply.versions)
        if reply.versions:
            out.expect("fleets: own model", is_own, reply)
        if reply.outcome == "done" and is_forwarded(reply, layout):
            out.expect("fleets: forwarded", is_own, reply)
    _judge_other_models(record, out)
    for life in record.lives:
        _judge_claims(life, layout, out)


def _judge_other_models(record: Record, out: Findings) -> None:
    """Once an id has had text, the same request for another model gets nothing."""
    answered = defaultdict(list)
    for attempt in (each for each in record.attempts if each.first_token):
        answered[attempt.stranger, attempt.id].append(attempt)
    for attempt in (each for each in record.attempts if each.status in (200, 409)):
        for first in answered[attempt.stranger, attempt.id]:
            is_alike = first.content | {"model": ""} == attempt.content | {"model": ""}
            if is_alike and first.content != attempt.content and first.first_token < attempt.sent:
                out.expect("fleets: other model", not attempt.versions, first, attempt)


def claims_elsewhere(life: list[DeviceEvent], layout: Layout) -> list[records.Claimed]:
    """The right ones, at another fleet than the one that gave the work."""
    by_host = {urlsplit(url).hostname: name for url, name in layout.fleets.items()}
    fleets = {
        each.line: by_host[urlsplit(each.url).hostname] for each in life if type(each) is records.Dialled
    }
    givers = {each.interval: fleets[each.line] for each in life if isinstance(each, records.Called)}
    claims = (each for each in life if isinstance(each, records.Claimed) and not each.trick)
    return [each for each in claims if givers[each.interval] != fleets[each.line]]


def _judge_claims(life: list[DeviceEvent], layout: Layout, out: Findings) -> None:
    """One may be deferred, or lose its connection. `credit: claimed` requires its pay in the end."""
    claims = {(each.line, each.claim) for each in claims_elsewhere(life, layout)}
    for told in (each for each in life if isinstance(each, records.Told)):
        if told.fate in ("claims_credited", "claims_refused"):
            for _ in claims.intersection((told.line, number) for number in told.ids):
                out.expect("fleets: claimed elsewhere", told.fate == "claims_credited", life[0], told)
