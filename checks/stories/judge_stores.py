"""Holds what outlived an upgrade, a repair or a restore against the manual."""

from collections import defaultdict

from msgspec.structs import replace

from checks.findings import Findings
from checks.records import Act, Attempt, Bill, Look, Record, Thing, Use

PAYER, JOBBER = "payer", "jobber"  # One has only whole replies, and the other only jobs that nobody ends.
STORE_CHECKS = {
    "kept: ids": "an id that the kept data knew gets its first answer, even from another version's fleet",
    "kept: bindings": "and 409 for other content",
    "kept: keys": "a key that the kept data knew works",
    "kept: files": "such a file is whole",
    "kept: jobs": "such a job gets all its replies, and always the same",
    "kept: use": "an account's use is no less than it was before the backup",
    "ended: keys": "a key that was revoked or rotated gets 401, whatever the backup says",
    "ended: files": "a deleted file gets 404",
    "ended: jobs": "so does a deleted job, and a cancelled one stays cancelled",
    "charged once": "an account pays at most once for each id, and only for the jobs that it can fetch",
    "every act": "ids, things, endings, use and credit were all looked at after each act",
}
AFTER_EACH = set(STORE_CHECKS) - {"charged once", "every act", "ended: jobs"} | {"credit"}
GONE = {"revoked": ("401",), "rotated": ("401",), "deleted": ("404",), "cancelled": ("cancelled", "404")}


def is_known(confirmed: int, at: int, acts: list[Act]) -> bool:
    """Whether the store must have at that time what it confirmed earlier."""
    return not any(
        each.goes_back and each.backup_began <= confirmed and confirmed <= each.at < at for each in acts
    )


def as_the_store_knows(record: Record) -> Record:
    """An id that the store may have lost is another id from then on."""
    attempts = record.attempts
    for act in (each for each in record.acts if each.goes_back):
        known = {each.id for each in attempts if 0 < each.first_token < act.backup_began}
        known |= {each.id for each in attempts if each.outcome == "done" and each.ended < act.backup_began}
        attempts = [
            each if each.id in known or each.ended <= act.at else replace(each, id=f"{each.id}'")
            for each in attempts
        ]
    return replace(record, attempts=attempts)


class _Tally:
    """Counts only cases that an act lies within, and notes which acts have had which."""

    def __init__(self, acts: list[Act], out: Findings) -> None:
        self._acts, self._out = acts, out
        self.looked: dict[int, set[str]] = defaultdict(set)

    def expect(self, check: str, since: int, at: int, holds: object, *evidence: object) -> None:
        if acts := [each for each in self._acts if since <= each.at < at]:
            self._out.expect(check, holds, f"after the {acts[-1].kind}:", *evidence)
            self.looked[acts[-1].at].add(check)


def judge_stores(record: Record, out: Findings) -> None:
    tally = _Tally(record.acts, out)
    _judge_ids(as_the_store_knows(record), tally)
    looks = defaultdict(list)
    for look in record.looks:
        looks[look.name].append(look)
    for thing in record.things:
        _judge_thing(thing, looks[thing.name], record.acts, tally)
    for number, use in enumerate(record.uses):
        for earlier in (
            each for each in record.uses[:number] if is_known(each.ended, use.began, record.acts)
        ):
            is_kept = all(use.tokens.get(name, 0) >= earlier.tokens[name] for name in (PAYER, JOBBER))
            tally.expect("kept: use", earlier.ended, use.began, is_kept, earlier, use)
        for bill in bills(record, use):
            out.expect("charged once", bill.charged <= bill.most, bill, "at", use.ended)
    for act in record.acts:
        if any(each.began > act.at and any(each.credits.values()) for each in record.readings):
            tally.looked[act.at].add("credit")
        out.expect("every act", tally.looked[act.at] >= AFTER_EACH, act, AFTER_EACH - tally.looked[act.at])


def _judge_ids(record: Record, tally: _Tally) -> None:
    """A repair may give up one id for each record that neither the store nor its backup had sound."""
    firsts: dict[str, Attempt] = {}
    lost: dict[int, set[str]] = defaultdict(set)
    for attempt in record.attempts:
        first = firsts.get(attempt.id)
        if attempt.outcome == "done":
            firsts.setdefault(attempt.id, attempt)
        is_lasting = attempt.outcome == "done" or attempt.error.get("status") in (400, 404, 409, 410)
        if first is None or not is_lasting:
            continue
        if attempt.content != first.content:
            check, holds = "kept: bindings", attempt.error.get("status") == 409
        else:
            check, holds = "kept: ids", _answer(attempt) == _answer(first)
        for act in record.acts if attempt.error.get("code") == "id_lost" else ():
            if act.damaged_ids and act.backup_began <= first.ended and first.sent <= act.at < attempt.ended:
                lost[act.at].add(attempt.id)
                holds = len(lost[act.at]) <= act.damaged_ids
        tally.expect(check, first.ended, attempt.sent, holds, first, attempt)


def _answer(attempt: Attempt) -> object:
    return attempt.versions, attempt.seed, attempt.text, attempt.digest


def _judge_thing(thing: Thing, looks: list[Look], acts: list[Act], tally: _Tally) -> None:
    for look in looks:
        if thing.ended:
            tally.expect(
                f"ended: {thing.kind}", thing.ended, look.began, look.found in GONE[thing.how], thing, look
            )
        elif is_known(thing.made, look.began, acts):
            holds = look.found == "whole" and look.digests == looks[0].digests
            tally.expect(f"kept: {thing.kind}", thing.made, look.began, holds, thing, looks[0], look)


def bills(record: Record, use: Use) -> list[Bill]:
    """Of the payer, and of the jobber. A job costs what the last look before then showed, or the first."""
    by_id = defaultdict(list)
    for attempt in (each for each in record.attempts if each.account == PAYER and each.purpose != "clash"):
        by_id[attempt.id].append(attempt)
    longest = max((each.prompt_tokens for each in record.attempts), default=0)
    ids = [_price(attempts, longest) for attempts in by_id.values() if attempts[0].sent <= use.ended]
    names = {each.name for each in record.things if each.account == JOBBER and each.made <= use.ended}
    jobs: dict[str, int] = {}
    for look in (each for each in record.looks if each.name in names):
        if look.began <= use.ended or look.name not in jobs:
            jobs[look.name] = look.tokens
    return [
        Bill(len(ids), 0, sum(ids), use.tokens[PAYER]),
        Bill(len(jobs), 0, sum(jobs.values()), use.tokens[JOBBER]),
    ]


def _price(attempts: list[Attempt], longest_prompt: int) -> int:
    """The most. An id whose first attempt broke off may have paid for all its prompt."""
    if attempts[0].prompt_tokens:
        prompt = max(each.prompt_tokens - each.cached_tokens for each in attempts)
    else:
        prompt = max(each.prompt_tokens for each in attempts) or longest_prompt
    return prompt + int(attempts[0].content["max_tokens"])
