"""Holds what others saw, while one account and address asked for all that it could, against the promises."""

from checks.findings import Findings
from checks.greed import DEADLINE_S
from checks.judge_replies import DEADLINE_SLACK_MS, ended_in_time, front_was_away, is_documented, soonest_ms
from checks.records import Attempt, Costly, Record, Spell

KINDS = ("references", "patterns", "choices", "unread retries", "uploads", "chatter")
SERVED_MS = 8_000
EARLY_MS = 1_000  # A front gives up so much sooner, for its error to arrive in time.
LATE_MS = DEADLINE_SLACK_MS


def judge_greed(record: Record, out: Findings) -> None:
    for kind in KINDS if record.spells else ():
        out.expect("greed: all kinds", any(each.reached.get(kind) for each in record.spells), kind)
    for asked in record.costly:
        if not front_was_away(asked, record):
            out.expect("greed: answered", _is_answered(asked), asked)
            out.expect("greed: ends", _ended_well(asked), asked)
    for spell in record.spells:
        others = [each for each in record.attempts if each.purpose != "choice"]
        for attempt in (each for each in others if each.sent < spell.ended and spell.began < each.ended):
            if attempt.url == spell.url and not front_was_away(attempt, record):
                out.expect("bystanders: in time", ended_in_time(attempt), attempt, spell)
        for probe in calm_probes(spell, record):
            out.expect("bystanders: served", _was_served(probe), probe, spell)


def _is_answered(asked: Costly) -> bool:
    if asked.broke_off:
        is_due = asked.ended - asked.sent >= DEADLINE_S * 1000 - EARLY_MS
        return is_due and (asked.status, asked.error.get("code")) == (504, "deadline")
    refused = (asked.status, asked.error.get("code")) == (400, "bad_input")
    return asked.status == 200 or refused or is_documented(asked.status, asked.error)


def _ended_well(asked: Costly) -> bool:
    """A large reply takes its reader's time, so only a bare error is held to the deadline."""
    if asked.status == 200:
        return asked.is_named
    took_ms = asked.ended - asked.sent
    in_time = asked.broke_off or took_ms - asked.stalled_ms <= DEADLINE_S * 1000 + LATE_MS
    waited = asked.status != 504 or took_ms >= soonest_ms(DEADLINE_S)
    advised = asked.retry_after or asked.status not in (429, 503)
    return in_time and waited and advised and not (asked.is_fair and asked.status == 400)


def _was_served(probe: Attempt) -> bool:
    return probe.outcome == "done" and probe.ended - probe.stalled_ms - probe.sent <= SERVED_MS


def calm_probes(spell: Spell, record: Record) -> list[Attempt]:
    """Those that only the spell can have held up: since the last trouble, their front has served another."""
    if not record.faults:
        return []
    troubles = [(each.began, each.ended) for each in record.faults]
    troubles += [(each.began, each.ended) for each in record.blackouts]
    troubles += [(each.began, each.ended) for droughts in record.droughts for each in droughts]
    # An account's chats keep their order, so only a neighbour's probe may not stand behind a crowd.
    crowds = [(each.sent, each.ended) for each in record.attempts if each.purpose == "crowd"]
    own, others = (
        [each for each in record.attempts if each.purpose == purpose] for purpose in ("probe", "neighbour")
    )
    return _untroubled(own, troubles + crowds, spell) + _untroubled(others, troubles, spell)


def _untroubled(probes: list[Attempt], troubles: list[tuple[int, int]], spell: Spell) -> list[Attempt]:
    calm = []
    for probe in probes:
        if spell.began <= probe.sent < spell.ended and probe.deadline_s * 1000 > SERVED_MS:
            since = max((ended for began, ended in troubles if began < probe.sent + SERVED_MS), default=0)
            earlier = (each for each in probes if each.url == probe.url and since < each.sent)
            if any(each.ended <= probe.sent and _was_served(each) for each in earlier):
                calm.append(probe)
    return calm
