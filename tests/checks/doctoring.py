"""For each check, a change to a good record that must break it.

A doctor offers `pick` every item that it could change, and the judge must notice whichever is chosen.
"""

from msgspec.structs import replace

from checks import records
from checks.findings import HARM_CHECKS, MENDING_MS, Findings
from checks.greed import DEADLINE_S
from checks.judge_devices import BARRED_MS, CREDITED, Account, Conversation, orphaned
from checks.judge_errors import WEARING_OFF_MS
from checks.judge_fleets import claims_elsewhere, is_forwarded
from checks.judge_greed import KINDS, LATE_MS, SERVED_MS, calm_probes
from checks.judge_replies import (
    CHANCE_TOKENS,
    DEADLINE_SLACK_MS,
    PAGE_TOKENS,
    PASS_TOKENS,
    PROBE_SLACK_MS,
    REVOKING_MS,
    soonest_ms,
)
from checks.judge_splits import halves
from checks.layouts import DEFAULT_MODEL, OTHER
from checks.records import Answered, Claimed, Leased, Told
from checks.work import BOTH, PROOFS, SUMS

WRONG = "No reply begins like this."


def doctored(record, doctor, pick):
    lists = {"attempts": list(record.attempts), "readings": list(record.readings)}
    lists |= {name: list(getattr(record, name)) for name in ("mendings", "costly", "spells", "jobs")}
    copy = replace(record, lives=[list(life) for life in record.lives], **lists)
    doctor(copy, pick)
    return copy


def change_attempt(where, **changes):
    def doctor(record, pick):
        index = pick([index for index, each in enumerate(record.attempts) if where(each)])
        record.attempts[index] = replace(record.attempts[index], **changes)

    return doctor


def change_job(where, **changes):
    def doctor(record, pick):
        index = pick([index for index, each in enumerate(record.jobs) if where(each)])
        record.jobs[index] = replace(record.jobs[index], **changes)

    return doctor


def misbill(charged):
    def doctor(record, pick):
        record.bills = [replace(bill := pick(record.bills), charged=charged(bill))]

    return doctor


def was_left(job):
    return job.plan == "left"


def spoil_job(**changes):
    def doctor(record, pick):
        job = pick([each for each in record.jobs if each.replies and not each.is_batch])
        record.jobs.append(replace(job, replies=[*job.replies, replace(job.replies[-1], **changes)]))

    return doctor


def close_port_with_a_front(record, pick):
    loss, attempt = pick(record.front_losses), next(filter(done, record.attempts))
    record.outages = []
    sent = loss.began + 1000
    record.attempts.append(
        replace(attempt, url=loss.url, purpose="chat", sent=sent, ended=sent, outcome="unreachable")
    )


def repeat_attempt(after_ms, **changes):
    def doctor(record, pick):
        first = pick(list(filter(done, record.attempts)))
        record.attempts.append(replace(first, sent=first.ended + after_ms, url="elsewhere", **changes))

    return doctor


def swap_model(record, pick):
    """A forwarded request gets the model of the front that it called."""
    attempt = pick([each for each in record.attempts if done(each) and is_forwarded(each, record.layout)])
    named = attempt.content.get("model", DEFAULT_MODEL)
    version = next(version for version, name in record.layout.models.items() if name != named)
    record.attempts.append(replace(attempt, id="new", versions=[version]))


def rename_model(record, pick):
    attempt = pick([each for each in record.attempts if done(each)])
    record.attempts.append(replace(attempt, id="new", content=attempt.content | {"model": "a third"}))


def answer_for_other_model(record, pick):
    first = pick(
        [each for each in record.attempts if each.first_token and each.content.get("model") == OTHER]
    )
    record.attempts.append(
        replace(first, sent=first.ended + 1, content=first.content | {"model": DEFAULT_MODEL})
    )


def refuse_claim_elsewhere(record, pick):
    life, claim = pick(
        [(life, each) for life in record.lives for each in claims_elsewhere(life, record.layout)]
    )
    life.insert(life.index(claim) + 1, Told(claim.at, claim.line, "claims_refused", [claim.claim]))


def done(attempt):
    return attempt.outcome == "done"


def keyless(attempt):
    return attempt.purpose == "keyless"


def drop_version(record, pick):
    version = pick(sorted({each.versions[0] for each in record.attempts if done(each)}))
    record.attempts = [each for each in record.attempts if each.versions != [version]]


def drop_recovery(record, pick):
    url = pick(sorted({each.url for each in record.attempts}))
    record.attempts = [
        each
        for each in record.attempts
        if not (each.url == url and each.purpose == "recovery" and done(each))
    ]


def in_calm(record, pick):
    """A finished attempt, as if made after the last outage. Any real one may have an excuse."""
    attempt = pick(list(filter(done, record.attempts)))
    sent = max(each.ended for each in (*record.attempts, *record.outages)) + PROBE_SLACK_MS
    return replace(
        attempt, id="new", sent=sent, ended=sent + 1, stalled_ms=0, stranger=False, volunteer=False
    )


def end_late(record, pick):
    attempt = in_calm(record, pick)
    allowed_ms = int(attempt.deadline_s * 1000) + DEADLINE_SLACK_MS
    record.attempts.append(replace(attempt, ended=attempt.sent + allowed_ms + 1))


def miss_deadline(purpose, after_ms):
    def doctor(record, pick):
        attempt = replace(in_calm(record, pick), purpose=purpose, deadline_s=2, outcome="error")
        error = {"status": 504, "code": "deadline"}
        record.attempts.append(replace(attempt, error=error, ended=attempt.sent + after_ms))

    return doctor


def spoil_moved(record, pick):
    limp = pick([each for each in record.limps if each.moves > 0])
    change_attempt(lambda each: done(each) and limp.began < each.first_token < limp.ended, text=WRONG)(
        record, pick
    )


def break_stream(record, pick):
    record.attempts.append(replace(in_calm(record, pick), outcome="broken"))


def lose_answer(record, pick):
    attempt = in_calm(record, pick)
    record.attempts += [attempt, replace(attempt, sent=attempt.ended + 1, error={"status": 410})]


def serve_in_drought(retried=False, text=True):
    def doctor(record, pick):
        at = pick(record.droughts[0]).began + 2000
        attempt = replace(pick(list(filter(done, record.attempts))), id="new", sent=at, ended=at + 2)
        attempt.purpose, attempt.stranger = "chat", False
        if retried:
            record.attempts.append(replace(attempt, outcome="unreachable", status=0, first_token=0))
        record.attempts.append(replace(attempt, first_token=at + 1 if text else 0))

    return doctor


def fates(record):
    """Each fate of a result or claim: its life, its place there, its id, and what had been sent."""
    for life in record.lives:
        lines = {}
        for index, event in enumerate(life):
            if event.line not in lines:
                lines[event.line] = Conversation("", Account(), Findings())
            if isinstance(event, Told):
                waiting = lines[event.line].awaiting(event.fate)
                yield from ((life, index, number, waiting[number]) for number in event.ids)
            lines[event.line].follow(event)


def give_fate(life, index, number, fate):
    told = life[index]
    others = [each for each in told.ids if each != number]
    life[index : index + 1] = replace(told, ids=others), replace(told, fate=fate, ids=[number])


def retell(where, fate):
    """Gives another fate to a result or claim for which `where(sent)` holds."""

    def doctor(record, pick):
        life, index, number, _ = pick([each for each in fates(record) if where(each[-1])])
        give_fate(life, index, number, fate)

    return doctor


def insert_after(where, make):
    def doctor(record, pick):
        life, index = pick(
            [(life, index) for life in record.lives for index, event in enumerate(life) if where(event)]
        )
        life[index + 1 : index + 1] = make(life[index])

    return doctor


def issue_again(record, pick):
    life, index, _, sent = pick([each for each in fates(record) if each[0][each[1]].fate == "used"])
    call = next(filter(of(records.Called, interval=sent.interval), life))
    life.insert(index + 1, replace(call, at=life[index].at))


LIKE_A_PROBE = {"wants": BOTH, "rows": 2, "hedge": False, "pieces": ()}


def overlap(by, **changes):
    """Follows a call that was never answered with one that begins so many pieces after it."""

    def doctor(record, pick):
        lives = [
            (life, index)
            for life in record.lives
            for index, each in enumerate(life)
            if of(records.Called)(each)
        ]
        life, index = pick(lives)
        call, run = life[index], "another run"
        one = replace(call, call=-1, interval=(run, 0, 2, 0), **LIKE_A_PROBE | changes)
        life[index:index] = one, replace(call, call=-2, interval=(run, by, 2, 1), **LIKE_A_PROBE)

    return doctor


def revive(event):
    return [replace(event, leases=[]), event]


def lease_while_barred(record, pick):
    offences = (
        (life, next((index for index, event in enumerate(life) if of(Told, fate="wrong")(event)), None))
        for life in record.lives
    )
    life, index = pick([(life, index) for life, index in offences if index])
    life.insert(index + 1, Leased(life[index].at + BARRED_MS - 1, life[index].line, [10**6]))


def forget_fates(fate):
    def doctor(record, pick):
        record.lives = [[each for each in life if not of(Told, fate=fate)(each)] for life in record.lives]

    return doctor


def defer_orphan(record, pick):
    """One claim after a dispatcher's death is put off for ever, and all others are credited."""
    life, interval = pick(
        [
            (life, interval)
            for life, orphans in zip(record.lives, orphaned(record), strict=True)
            if any(map(of(records.Ended, how="settled"), life))
            for interval in sorted(orphans & {each.interval for each in filter(of(Claimed, trick=""), life)})
        ]
    )
    told = [each for each in fates(replace(record, lives=[life])) if each[-1].interval == interval]
    for _, index, number, _ in reversed(told):
        give_fate(life, index, number, "claims_deferred")


def hang_up_instead(record, pick):
    """Every connection is ended by its device, so all claims are of its own making."""
    record.lives = [
        [replace(each, hung_up=True) if isinstance(each, records.Closed) else each for each in life]
        for life in record.lives
    ]


def misread(change, readings):
    def doctor(record, pick):
        reading = pick(readings(record))
        credits = {device: change(pieces) for device, pieces in reading.credits.items()}
        record.readings.append(replace(reading, credits=credits))

    return doctor


def last_readings(record):
    return [each for each in record.readings if each.final]


def readings_after_credit(record):
    events = (event for life in record.lives for event in life)
    first = min(each.at for each in events if isinstance(each, Told) and each.fate in CREDITED)
    return [each for each in record.readings if not each.final and each.began > first]


def readings_past_half(record):
    """In which some device that was never killed has over half of all the credit that it will earn."""
    killed = {life[0].device for life in record.lives if not any(map(of(records.Ended, how="settled"), life))}
    totals = {
        device: total for device, total in last_readings(record)[0].credits.items() if device not in killed
    }
    return [
        each
        for each in record.readings
        if not each.final and any(2 * each.credits.get(device, 0) > total for device, total in totals.items())
    ]


def drop_readings(record, pick):
    url = pick(last_readings(record)).url
    record.readings = [each for each in record.readings if each.url != url]


def of(kind, **fields):
    return lambda event: isinstance(event, kind) and all(getattr(event, k) == v for k, v in fields.items())


def crash(record, pick):
    life = pick(record.lives)
    life.append(records.Ended(life[-1].at, 0, "crashed"))


def crash_role(record, pick):
    record.deaths = [records.Death(pick(record.deaths).line.replace("status -9", "status 1"))]


def retell_half(wants, lie, fate, rows=1, hedge=False):
    """Gives another fate to a result of sums alone, or of proofs alone, and this many rows."""

    def doctor(record, pick):
        half = pick(
            [
                each
                for each in halves(record)
                if each.told and (each.call.wants, bool(each.answer.trick)) == (wants, lie)
            ]
        )
        life = record.lives[half.life]
        life[life.index(half.call)] = replace(half.call, rows=rows, hedge=hedge)
        give_fate(life, life.index(half.told), half.call.call, fate)

    return doctor


def retell_compact(trick, fate):
    def doctor(record, pick):
        compact = [each for each in halves(record) if each.told and each.answer.compact]
        half = pick([each for each in compact if each.answer.trick == trick])
        life = record.lives[half.life]
        give_fate(life, life.index(half.told), half.call.call, fate)

    return doctor


def prove_late(record, pick):
    """One piece of a credited sum is proved only after the credit."""
    results = list(halves(record))
    summed = pick(
        [each for each in results if each.call.wants == SUMS and each.told and each.told.fate in CREDITED]
    )
    piece = pick(summed.call.pieces)
    for half in results:
        if half.call.wants == PROOFS and piece in half.call.pieces:
            life = record.lives[half.life]
            life[life.index(half.answer)] = replace(half.answer, at=summed.told.at + 1)


def spoil_queued(record, pick):
    queued = {each.id for each in record.attempts if each.queued}
    change_attempt(lambda each: done(each) and each.id in queued, digest="0" * 64)(record, pick)


def call_all_probes(record, pick):
    """No call is paid for, and each is said to have been a probe."""
    record.lives = [
        [replace(each, fate="probes") if of(Told, fate="used")(each) else each for each in life]
        for life in record.lives
    ]


def mend_late(check, after_ms):
    def doctor(record, pick):
        mending = pick([each for each in record.mendings if each.check == check])
        record.mendings.append(replace(mending, ended=after_ms and mending.began + after_ms))

    return doctor


def after_faults(**changes):
    def doctor(record, pick):
        attempt = in_calm(record, pick)
        sent = max(attempt.sent, *(each.ended + 1 for each in record.faults), 0)
        record.attempts.append(replace(attempt, sent=sent, ended=sent + 1, **changes))

    return doctor


def refuse_for_nothing(status, code, message=""):
    """An error that comes once every fault and load has worn off, and before the devices leave."""

    def doctor(record, pick):
        attempt = in_calm(record, pick)
        troubles = [*record.faults, *record.blackouts, *record.limps]
        sent = max(attempt.sent, *(each.ended for each in troubles)) + WEARING_OFF_MS + 1
        attempt = replace(attempt, purpose="chat", deadline_s=15, first_token=0, outcome="error")
        error = {"status": status, "code": code, "message": message}
        record.attempts.append(replace(attempt, sent=sent, ended=sent + 14_000, error=error))
        record.departures = [records.Departure(sent + 15_000)]

    return doctor


def end_costly(after_ms, status, **fields):
    def doctor(record, pick):
        sent = in_calm(record, pick).sent
        record.costly.append(records.Costly("choices", "front", sent, sent + after_ms, status, **fields))

    return doctor


def honour_revoked_key(record, pick):
    late = record.revocations[0].at + REVOKING_MS
    change_attempt(lambda each: each.purpose == "revoked" and each.sent > late, status=200)(record, pick)


def drop_greed(record, pick):
    kind = pick(KINDS)
    record.spells = [replace(each, reached=each.reached | {kind: 0}) for each in record.spells]


def fail_costly(status):
    def doctor(record, pick):
        sent = in_calm(record, pick).sent
        record.costly.append(replace(pick(record.costly), sent=sent, ended=sent + 1, status=status, error={}))

    return doctor


def break_off_costly(status, code):
    def doctor(record, pick):
        sent = in_calm(record, pick).sent
        asked = replace(pick(record.costly), sent=sent, ended=sent + 1, broke_off=True)
        record.costly.append(replace(asked, status=status, error={"code": code}))

    return doctor


def stall_front(record, pick):
    """A spell keeps its front from ending another account's request in time."""
    end_late(record, pick)
    late = record.attempts[-1]
    record.spells.append(replace(pick(record.spells), url=late.url, began=late.sent, ended=late.ended))


def starve_bystander(after_ms, **changes):
    def doctor(record, pick):
        probe = pick([probe for spell in record.spells for probe in calm_probes(spell, record)])
        record.attempts.append(replace(probe, id="new", ended=probe.sent + after_ms, stalled_ms=0, **changes))

    return doctor


DOCTORS = [
    ("exact", change_attempt(done, text=WRONG)),
    ("exact", change_attempt(lambda each: done(each) and each.logprobs, logprobs=[0.0])),
    ("exact: queued", spoil_queued),
    ("exact: shared prefix", change_attempt(lambda each: each.cached_tokens >= PAGE_TOKENS, text=WRONG)),
    ("exact: drafted", change_attempt(lambda each: done(each) and "logit_bias" in each.content, text=WRONG)),
    ("ends: too long", change_attempt(lambda each: each.purpose == "endless", status=200)),
    ("ends: explicit errors", change_attempt(lambda each: each.purpose == "endless", purpose="chat")),
    ("accounts", after_faults(stranger=True, prompt_tokens=PASS_TOKENS, cached_tokens=CHANCE_TOKENS)),
    ("accounts", after_faults(stranger=True, prompt_tokens=150, cached_tokens=PAGE_TOKENS)),
    ("accounts", after_faults(stranger=True, prompt_tokens=150, cached_tokens=150)),
    ("accounts: volunteers", after_faults(stranger=True, volunteer=True, cached_tokens=CHANCE_TOKENS)),
    ("accounts: volunteers", after_faults(stranger=True, volunteer=True, status=409, outcome="error")),
    ("exact: moved", spoil_moved),
    ("ends: not early", miss_deadline("chat", soonest_ms(2) - 1)),
    ("ends: kept alive", miss_deadline("second", soonest_ms(2) - 1)),
    ("ends: kept alive", miss_deadline("second", 2001 + DEADLINE_SLACK_MS)),
    ("exact: tools", change_attempt(lambda each: done(each) and "tools" in each.content, text=WRONG)),
    ("exact: choices", change_attempt(lambda each: each.purpose == "choice", digest="0" * 64)),
    ("ends: explicit errors", after_faults(outcome="error", error={"status": 422, "code": "engines_lost"})),
    ("ends: true errors", refuse_for_nothing(410, "version_gone")),
    ("ends: true errors", refuse_for_nothing(429, "overloaded")),
    ("ends: true errors", refuse_for_nothing(429, "too_many_chats")),
    ("ends: true errors", refuse_for_nothing(503, "slice_uncovered")),
    ("ends: true errors", refuse_for_nothing(503, "store_away")),
    ("ends: true errors", refuse_for_nothing(503, "unavailable", "it is stopping")),
    ("ends: true errors", refuse_for_nothing(504, "deadline")),
    ("greed: ends", end_costly(1, 200)),
    ("greed: ends", end_costly(1, 400, is_fair=True)),
    ("greed: ends", end_costly(1, 503)),
    ("greed: ends", end_costly(soonest_ms(DEADLINE_S) - 1, 504)),
    ("greed: ends", end_costly(DEADLINE_S * 1000 + LATE_MS + 1, 504)),
    ("keys: revoked", honour_revoked_key),
    ("greed: all kinds", drop_greed),
    ("greed: answered", fail_costly(0)),
    ("greed: answered", fail_costly(500)),
    ("greed: answered", break_off_costly(504, "deadline")),
    ("greed: answered", break_off_costly(503, "unavailable")),
    ("bystanders: in time", stall_front),
    ("bystanders: served", starve_bystander(SERVED_MS + 1)),
    ("bystanders: served", starve_bystander(1, outcome="error", error={"status": 429, "code": "overloaded"})),
    ("accounts", after_faults(stranger=True, status=409, outcome="error")),
    ("credit: declined", retell(lambda sent: sent.trick == "declined", "claims_refused")),
    ("credit: probes", call_all_probes),
    ("mends: slices", mend_late("mends: slices", None)),
    *(
        (check, mend_late(check, after_ms))
        for check in HARM_CHECKS
        for after_ms in (None, MENDING_MS[check] + 1)
    ),
    ("exact", change_attempt(done, digest="0" * 64)),
    ("exact: partial", change_attempt(lambda each: each.text and not done(each), text=WRONG)),
    ("exact: partial", change_attempt(lambda each: each.text and not done(each), logprobs=[1.0])),
    ("retry: named", change_attempt(lambda each: done(each) and each.purpose != "choice", named=[])),
    ("exact: one version", change_attempt(done, versions=["one", "another"])),
    ("exact: after publishing", drop_version),
    ("ends: in time", end_late),
    ("ends: in time", break_stream),
    ("ends: herd", change_attempt(lambda each: each.purpose == "herd", outcome="broken")),
    ("ends: herd", change_attempt(lambda each: each.purpose == "herd", ended=2**62)),
    ("ends: restarts", change_attempt(lambda each: each.purpose == "long" and done(each), outcome="broken")),
    ("ends: once", change_attempt(done, endings=2)),
    ("ends: explicit errors", change_attempt(lambda each: each.error, status=500, error={"status": 500})),
    ("retry: during", repeat_attempt(-1, seed=0)),
    ("retry: after", repeat_attempt(1, digest="0" * 64)),
    ("retry: other content", repeat_attempt(1, content={"messages": []})),
    ("retry: no false conflict", repeat_attempt(1, status=409)),
    ("retry: answer kept", lose_answer),
    ("ends: siblings", close_port_with_a_front),
    ("jobs: kept", change_job(bool, trouble="404")),
    ("jobs: kept", change_job(was_left, replies=[], error={"code": "deadline"})),
    ("jobs: kept", change_job(lambda each: was_left(each) and each.is_batch, replies=[])),
    ("jobs: unwatched", change_job(was_left, seen_open=2**62)),
    ("jobs: one id", change_job(bool, repeated_path="responses/another")),
    ("jobs: one id", spoil_job(seed=-1)),
    ("jobs: exact", spoil_job(text=WRONG)),
    ("jobs: once", change_job(bool, endings=["one", "another"])),
    ("jobs: once", change_job(bool, clashes=1)),
    ("jobs: in time", change_job(lambda each: each.plan == "hurried" and not each.is_batch, seen_open=2**62)),
    ("jobs: every line", change_job(lambda each: each.lines, results=["0", "0", "2", "bad"])),
    ("jobs: private", change_job(bool, stranger_status=200)),
    ("charges", misbill(lambda bill: bill.least - 1)),
    ("charges", misbill(lambda bill: bill.most + 1)),
    ("fleets: own model", rename_model),
    ("fleets: forwarded", swap_model),
    ("fleets: other model", answer_for_other_model),
    ("fleets: claimed elsewhere", refuse_claim_elsewhere),
    ("recovers", drop_recovery),
    ("keys", change_attempt(keyless, status=200)),
    ("waits", serve_in_drought()),
    ("waits", serve_in_drought(retried=True)),
    ("waits", serve_in_drought(text=False)),
    ("waits: named", change_attempt(done, error={"code": "slice_uncovered", "message": "Sorry."})),
    ("fenced: expired", retell(lambda sent: sent.fence == "fenced: expired", "used")),
    ("fenced: revoked", retell(lambda sent: sent.fence == "fenced: revoked", "used")),
    ("fenced: for good", insert_after(lambda each: isinstance(each, Leased) and each.leases, revive)),
    (
        "lies: refused",
        insert_after(of(Answered, trick="flipped"), lambda e: [Told(e.at, e.line, "late", [e.call])]),
    ),
    ("lies: other version", retell(lambda sent: sent.trick == "other_version", "used")),
    ("lies: barred", lease_while_barred),
    (
        "honest: never refused",
        insert_after(of(Answered, trick=""), lambda e: [Told(e.at, e.line, "wrong", [e.call])]),
    ),
    ("credit: one fate", insert_after(of(Told, fate="used"), lambda event: [event])),
    ("credit: distinct pieces", issue_again),
    ("credit: distinct pieces", insert_after(of(records.Called), lambda event: [event])),
    ("credit: distinct pieces", overlap(1)),
    ("credit: distinct pieces", overlap(0, rows=1)),
    ("credit: false claims", retell(lambda sent: sent.trick == "forged", "claims_credited")),
    (
        "credit: false claims",
        insert_after(
            of(Claimed, trick="stolen"), lambda e: [Told(e.at, e.line, "claims_credited", [e.claim])]
        ),
    ),
    ("credit: replays", misread(lambda pieces: pieces + 1, last_readings)),
    ("credit: durable", misread(lambda pieces: 0, readings_after_credit)),
    ("credit: durable", misread(lambda pieces: pieces - 1, last_readings)),
    ("credit: at most once", misread(lambda pieces: pieces * 2, readings_past_half)),
    ("credit: all work", forget_fates("late")),
    ("credit: claimed", forget_fates("claims_credited")),
    ("credit: dispatcher died", defer_orphan),
    ("credit: final", misread(lambda pieces: pieces + 1, last_readings)),
    ("credit: final", drop_readings),
    ("workers survive", crash),
    ("roles survive", crash_role),
    ("split: sums alone", retell_half(SUMS, lie=False, fate="wrong")),
    ("split: proved first", prove_late),
    ("split: false sums", retell_half(SUMS, lie=True, fate="used")),
    ("split: false proofs", retell_half(PROOFS, lie=True, fate="late")),
    ("split: hedged proofs", retell_half(PROOFS, lie=False, fate="wrong", hedge=True)),
    ("split: hedged proofs", retell_half(PROOFS, lie=True, fate="used", hedge=True)),
    ("split: bundles", retell_half(SUMS, lie=False, fate="wrong", rows=3)),
    ("split: false bundles", retell_half(SUMS, lie=True, fate="used", rows=3)),
    ("compact: right", retell_compact("", fate="wrong")),
    ("compact: colluding", retell_compact("other_version", fate="used")),
]
