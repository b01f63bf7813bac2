"""Holds what clients saw against the promises."""

import itertools
import json
import re
from collections import defaultdict
from typing import Any, NamedTuple

from checks.findings import Findings
from checks.judge_fleets import answerers
from checks.records import Attempt, Costly, Drought, Fault, Limp, Outage, Record

DEADLINE_SLACK_MS = 250  # The client's clock starts before it connects.
EARLY_SLACK_MS = 20  # For timers, and the rounding of the kernel's times.
PROBE_SLACK_MS = 2000
SIGNAL_MS = 100  # A signal and its record are not quite simultaneous.
KEPT_ALIVE_MS = 3000  # A connection's second request comes at most so long after it was opened.
REVOKING_MS = 5000
UNANSWERED_MS = 1_900  # A stream opens after 2 s, even if no engine has taken it.
SAVING_MS = 30_000  # An answer that is unsaved for longer is not excused, although its front tries on.
PAGE_TOKENS, PASS_TOKENS = 64, 32
CHANCE_TOKENS = 12  # Prompts that are not alike share fewer: the chat template's, and a digit or two.
BRIEF_PURPOSES = ("crowd", "herd", "bait", "prying", "choice")  # Their prompts may not need every slice.
ERRORS = {
    400: {"context_length_exceeded"},
    401: {"invalid_api_key"},
    409: {"id_reused"},
    410: {"version_gone"},
    429: {"overloaded", "too_many_chats", "rate_limit_exceeded"},
    503: {"slice_uncovered", "store_away", "unavailable"},
    504: {"deadline"},
}


class Answer(NamedTuple):
    text: str
    digest: str
    finish_reason: str
    logprobs: list[float]


Question = tuple[str, str]  # A version, and a body with its seed.
Reference = dict[Question, Answer]


def question(attempt: Attempt) -> Question:
    return attempt.versions[0], json.dumps({"seed": attempt.seed} | attempt.content)


def judge_replies(
    record: Record, reference: Reference, versions: set[str], skew_ms: int, out: Findings
) -> None:
    by_id = defaultdict(list)
    queued = {each.id for each in record.attempts if each.queued}
    drafted = any(0 < each.kept < each.sent for each in record.drafts)
    moving = [each for each in record.limps if each.moves > 0]
    for attempt in record.attempts:
        by_id[attempt.stranger, attempt.id].append(attempt)
        _judge_text(attempt, reference, versions, _paths(attempt, queued, drafted, moving), out)
        _judge_account(attempt, record, out)
        if attempt.purpose != "choice":  # Its whole request is judged as a costly one.
            _judge_ending(attempt, record, out)
    for attempts in by_id.values():
        _judge_retries(attempts, out)
        _judge_refusals(attempts, record, out)
        if attempts[0].purpose == "long":  # Its user tries no more once a front has taken it.
            out.expect("ends: restarts", attempts[-1].outcome == "done", attempts[-1])
    served = {each.versions[0] for each in record.attempts if each.outcome == "done"}
    for version in versions:
        out.expect("exact: after publishing", version in served, version)
    for url in {each.url for each in record.attempts}:
        tries = [each for each in record.attempts if each.url == url and each.purpose == "recovery"]
        out.expect("recovers", tries and tries[-1].outcome == "done", url, *tries[-1:])
    for drought in _common_droughts(record):
        for attempts in by_id.values():
            _judge_drought(attempts, drought, skew_ms, out)


def _paths(attempt: Attempt, queued: set[str], drafted: bool, moving: list[Limp]) -> list[str]:
    """The checks that a completed reply counts for. Each is idle unless some reply took its path."""
    taken = {
        "exact": True,
        "exact: queued": attempt.id in queued,
        "exact: shared prefix": attempt.cached_tokens >= PAGE_TOKENS,
        "exact: drafted": drafted and "logit_bias" in attempt.content,
        "exact: tools": "tools" in attempt.content,
        "exact: choices": attempt.purpose == "choice",
        "exact: moved": any(each.began < attempt.first_token < each.ended for each in moving),
    }
    return [check for check, is_taken in taken.items() if is_taken]


def _judge_account(attempt: Attempt, record: Record, out: Findings) -> None:
    """A chat that moves to its mirror finds its own passes there. Another's prefix lacks the last token."""
    if not attempt.stranger or not (attempt.outcome == "done" or attempt.status == 409):
        return
    moved = _may_have_moved(attempt, record)
    if attempt.status == 409 or attempt.prompt_tokens <= PASS_TOKENS or not moved:
        own = attempt.cached_tokens < CHANCE_TOKENS or (
            moved and attempt.cached_tokens == attempt.prompt_tokens
        )
        check = "accounts: volunteers" if attempt.volunteer else "accounts"
        out.expect(check, attempt.status == 200 and own, attempt)


def _may_have_moved(attempt: Attempt, record: Record) -> bool:
    """An engine also loses its chats when its steward has been silent, and so it leaves the map."""
    causes: list[Fault | Outage] = [
        each for each in record.faults if each.takes_engine or "steward" in each.what
    ]
    causes += [] if record.faults else record.outages
    return any(each.began < attempt.ended and attempt.sent < each.ended for each in causes)


def is_documented(status: int, error: dict[str, Any]) -> bool:
    return error.get("code") in ERRORS.get(status, ())


def ended_in_time(attempt: Attempt) -> bool:
    allowed_ms = attempt.deadline_s * 1000 + DEADLINE_SLACK_MS + attempt.stalled_ms
    return attempt.ended - attempt.sent <= allowed_ms and attempt.outcome in ("done", "error", "hung_up")


def _judge_text(
    attempt: Attempt, reference: Reference, versions: set[str], checks: list[str], out: Findings
) -> None:
    if not attempt.versions:
        return
    known = len(attempt.versions) == 1 and attempt.versions[0] in versions
    out.expect("exact: one version", known, attempt)
    right = reference.get(question(attempt))
    if attempt.outcome == "done":
        got = Answer(attempt.text, attempt.digest, attempt.finish_reason, attempt.logprobs)
        seeded = attempt.content.get("seed", attempt.seed) == attempt.seed
        for check in checks:
            out.expect(check, got == right and seeded, attempt, right)
    elif attempt.text:
        scored = right and right.logprobs[: len(attempt.logprobs)] == attempt.logprobs
        out.expect("exact: partial", scored and right and right.text.startswith(attempt.text), attempt, right)


def _judge_ending(attempt: Attempt, record: Record, out: Findings) -> None:
    if attempt.endings:
        out.expect("ends: once", attempt.endings == 1 and not attempt.events_after_ending, attempt)
    if attempt.outcome == "done":
        out.expect("retry: named", attempt.named == [(attempt.id, attempt.seed)] * 2, attempt)
    if attempt.outcome == "error":
        status = attempt.error.get("status", 0)
        known = is_documented(status, attempt.error) and attempt.status in (200, status)
        advised = attempt.retry_after or attempt.status not in (429, 503)
        keyed = (status == 401) <= (attempt.purpose in ("keyless", "revoked"))
        deserved = (status == 400) <= (attempt.purpose == "endless")
        out.expect("ends: explicit errors", known and advised and keyed and deserved, attempt)
    if attempt.error.get("code") == "slice_uncovered":
        out.expect("waits: named", re.search(r"layer \d+, experts \d+", attempt.error["message"]), attempt)
    if attempt.purpose == "keyless":
        out.expect("keys", attempt.status == 401, attempt)
    revoked = any(each.at + REVOKING_MS < attempt.sent for each in record.revocations)
    if attempt.purpose == "revoked" and revoked and attempt.status not in (0, 503):
        out.expect("keys: revoked", attempt.status == 401, attempt)
    if attempt.purpose == "endless":
        out.expect("ends: too long", attempt.status == 400, attempt.url, attempt.status, attempt.error)
    if attempt.purpose == "herd":
        out.expect("ends: herd", ended_in_time(attempt), attempt)
    elif not front_was_away(attempt, record):
        out.expect("ends: in time", ended_in_time(attempt), attempt)
        if any(
            each.url == attempt.url and each.began < attempt.sent < each.ended for each in record.front_losses
        ):
            out.expect("ends: siblings", ended_in_time(attempt), attempt)
    if attempt.error.get("code") == "deadline":
        waited = attempt.ended - attempt.sent >= soonest_ms(attempt.deadline_s)
        out.expect("ends: not early", waited, attempt)
        if attempt.purpose == "second" and not front_was_away(attempt, record):
            out.expect("ends: kept alive", waited and ended_in_time(attempt), attempt)


def soonest_ms(deadline_s: float) -> int:
    early_s = min(max(deadline_s / 10, 0.25), 1, deadline_s / 2)
    return round((deadline_s - early_s) * 1000) - EARLY_SLACK_MS


def front_was_away(attempt: Attempt | Costly, record: Record) -> bool:
    if _was_open_at_a_loss(attempt, record):
        return True
    began, ended = attempt.sent - PROBE_SLACK_MS, attempt.ended + PROBE_SLACK_MS
    return _is_explained(attempt.url, attempt.sent, attempt.ended, record) and any(
        each.url == attempt.url and each.began < ended and began < each.ended
        for each in record.outages
        if each.failed or record.faults  # Or a slow front would excuse itself.
    )


def _was_open_at_a_loss(attempt: Attempt | Costly, record: Record) -> bool:
    """Its siblings may pass every health probe meanwhile. What they had open is not excused."""
    is_second = isinstance(attempt, Attempt) and attempt.purpose == "second"
    opened = attempt.sent - (KEPT_ALIVE_MS if is_second else SIGNAL_MS)
    return any(
        each.url == attempt.url
        and opened <= each.began <= attempt.ended + SIGNAL_MS
        and attempt.port not in each.spared
        for each in record.front_losses
    )


def _is_explained(url: str, began: int, ended: int, record: Record) -> bool:
    """If the faults are on record, one must have taken this front away. It may not go by itself."""
    return not record.faults or any(
        url in each.fronts and each.began <= ended and began <= each.ended for each in record.faults
    )


def _had_text_before(attempt: Attempt, later: Attempt) -> bool:
    """Then nothing can have freed its id since."""
    return 0 < attempt.first_token < later.sent


def _may_have_freed(attempt: Attempt, other: Attempt) -> bool:
    """Its id, for the other. A stream that no engine took has its refusal as its last event."""
    is_untaken = attempt.outcome == "error" and not (attempt.text or attempt.logprobs or attempt.queued)
    is_late = attempt.sent + UNANSWERED_MS <= attempt.ended <= other.ended
    return is_untaken and is_late and not _had_text_before(other, attempt)


def _was_accepted(attempt: Attempt) -> bool:
    """A stream that no engine answers opens late, and has no event until its id is bound."""
    only_waited = not attempt.versions and attempt.sent + UNANSWERED_MS <= attempt.ended
    return attempt.status == 200 and not only_waited


def _judge_retries(attempts: list[Attempt], out: Findings) -> None:
    opened = [each for each in attempts if each.status == 200]
    for first, second in itertools.combinations(opened, 2):
        is_freed = _may_have_freed(first, second) or _may_have_freed(second, first)
        is_freed = is_freed or not (_was_accepted(first) and _was_accepted(second))
        if first.content != second.content:
            if not is_freed:
                out.expect("retry: other content", False, first, second)
            continue
        same = first.seed == second.seed and (is_freed or len({*first.versions, *second.versions}) <= 1)
        if first.outcome == second.outcome == "done":
            same = same and (first.text, first.digest) == (second.text, second.digest)
        overlap = second.sent < first.ended and first.url != second.url
        out.expect("retry: during" if overlap else "retry: after", same, first, second)


def _judge_refusals(attempts: list[Attempt], record: Record, out: Findings) -> None:
    for attempt in attempts:
        if attempt.status == 409:
            rivals = [each for each in attempts if each.content != attempt.content]
            owns_id = any(
                _had_text_before(each, attempt)
                or not (
                    _may_have_freed(each, attempt)
                    or any(rival.status == 200 and _may_have_freed(rival, each) for rival in rivals)
                )
                for each in attempts
                if _was_accepted(each) and each.content == attempt.content
            )
            out.expect("retry: no false conflict", rivals and not owns_id, attempt)
            out.expect("retry: other content", True)
        finished = [each for each in attempts if each.outcome == "done" and each.ended < attempt.sent]
        if any(not _front_died_saving(each, record) for each in finished):
            out.expect("retry: answer kept", attempt.error.get("status") != 410, attempt, *finished)


def _front_died_saving(finished: Attempt, record: Record) -> bool:
    """While the store is away, a finished answer is only on its front's disk."""
    until = finished.ended + SAVING_MS
    urls = [
        each
        for each in answerers(finished, record.layout)
        if _is_explained(each, finished.ended, until, record)
    ]
    return any(
        each.failed and each.url in urls and finished.ended <= each.ended and each.began <= until
        for each in record.outages
    )


def _common_droughts(record: Record) -> list[Drought]:
    overlaps = [
        Drought(max(each.began for each in group), min(each.ended for each in group))
        for group in itertools.product(*record.droughts)
        if group
    ]
    return [each for each in overlaps if each.began < each.ended]


def _judge_drought(attempts: list[Attempt], drought: Drought, skew_ms: int, out: Findings) -> None:
    """One id's attempts. If the first came before the drought, a retry may get tokens from then."""
    # A sleeping device learns of the drought when it wakes, but answers only calls from before it.
    began, ended = drought.began + skew_ms + 500, drought.ended - skew_ms
    if attempts[0].sent <= began or attempts[0].purpose in BRIEF_PURPOSES:
        return
    for attempt in attempts:
        # A refusal for any other reason shows nothing, and must not keep the check from being idle.
        needed_slice = attempt.status == 200 or attempt.error.get("code") == "slice_uncovered"
        if attempt.sent < ended and (needed_slice or attempt.first_token):
            served_at = attempt.first_token or (attempt.ended if attempt.outcome == "done" else ended)
            out.expect("waits", served_at >= ended, attempt, drought)
