"""For each check, a change to a good record that must break it."""

from msgspec.structs import replace

from checks import records
from checks.findings import Findings
from checks.judge_devices import Account, Conversation
from checks.records import Answered, Claimed, Leased, Told


def change_attempt(where, **changes):
    def doctor(record):
        index = next(index for index, each in enumerate(record.attempts) if where(each))
        record.attempts[index] = replace(record.attempts[index], **changes)

    return doctor


def repeat_attempt(where, after_ms, **changes):
    def doctor(record):
        first = next(filter(where, record.attempts))
        record.attempts.append(replace(first, sent=first.ended + after_ms, url="elsewhere", **changes))

    return doctor


def drop_attempts(where):
    def doctor(record):
        doomed = where(record)
        record.attempts = [each for each in record.attempts if not doomed(each)]

    return doctor


def done(attempt):
    return attempt.outcome == "done"


def recovered(attempt):
    return attempt.purpose == "recovery" and done(attempt)


def code(name):
    return lambda attempt: attempt.error.get("code") == name


def last_version(record):
    version = [each for each in record.attempts if each.purpose == "recovery" and done(each)][-1].versions
    return lambda attempt: attempt.versions == version


def late_on_a_healthy_front(record):
    first = next(each for each in record.attempts if each.purpose == "keyless")
    record.attempts.append(replace(first, ended=first.sent + int(first.deadline_s * 1000) + 300))


def token_in_drought(record):
    at = record.droughts[0][0].began + 2000
    record.attempts.append(
        replace(next(filter(done, record.attempts)), id="new", sent=at, first_token=at + 1)
    )


def retell(where, fate):
    """Gives another fate to the first result or claim for which `where(sent)` holds."""

    def doctor(record):
        for life in record.lives:
            lines = {}
            for index, event in enumerate(life):
                if event.line not in lines:
                    lines[event.line] = Conversation("", Account(), Findings())
                line = lines[event.line]
                if isinstance(event, Told):
                    waiting = line.awaiting(event.fate)
                    if found := [each for each in event.ids if where(waiting[each])][:1]:
                        others = [each for each in event.ids if each not in found]
                        life[index : index + 1] = (
                            replace(event, ids=others),
                            replace(event, fate=fate, ids=found),
                        )
                        return
                line.follow(event)
        raise LookupError(fate)

    return doctor


def insert_after(where, make):
    def doctor(record):
        life, index = next(
            (life, index) for life in record.lives for index, event in enumerate(life) if where(event)
        )
        life[index + 1 : index + 1] = make(life[index])

    return doctor


def revive(event):
    return [replace(event, leases=[]), event]


def forget_fates(fates):
    def doctor(record):
        record.lives = [
            [each for each in life if not (isinstance(each, Told) and each.fate in fates)]
            for life in record.lives
        ]

    return doctor


def misread(change, final):
    def doctor(record):
        readings = [each for each in record.readings if each.final == final]
        reading = readings[len(readings) // 2]
        credits = {device: change(pieces) for device, pieces in reading.credits.items()}
        record.readings.append(replace(reading, credits=credits))

    return doctor


def of(kind, **fields):
    return lambda event: isinstance(event, kind) and all(getattr(event, k) == v for k, v in fields.items())


def crash(record):
    record.lives[0].append(records.Ended(record.lives[0][-1].at, 0, "crashed"))


DOCTORS = [
    ("exact", change_attempt(done, text="other")),
    ("exact", change_attempt(done, digest="0" * 64)),
    ("exact: partial", change_attempt(lambda each: each.text and not done(each), text="other")),
    ("exact: one version", change_attempt(done, versions=["one", "another"])),
    ("exact: after publishing", drop_attempts(last_version)),
    ("ends: in time", late_on_a_healthy_front),
    ("ends: in time", change_attempt(lambda each: each.purpose == "keyless", outcome="broken")),
    ("ends: once", change_attempt(done, endings=2)),
    ("ends: explicit errors", change_attempt(code("id_reused"), status=500, error={"status": 500})),
    ("retry: during", repeat_attempt(done, -1, seed=0)),
    ("retry: after", repeat_attempt(done, 1, digest="0" * 64)),
    ("retry: other content", repeat_attempt(done, 1, content={"messages": []})),
    ("retry: no false conflict", repeat_attempt(done, 1, status=409)),
    ("retry: answer kept", repeat_attempt(recovered, 1, error={"status": 410})),
    ("recovers", drop_attempts(lambda _: lambda each: each.purpose == "recovery" and done(each))),
    ("keys", change_attempt(lambda each: each.purpose == "keyless", status=200)),
    ("waits", token_in_drought),
    ("waits: named", change_attempt(done, error={"code": "slice_uncovered", "message": "Sorry."})),
    ("fenced: expired", retell(lambda sent: sent.fence == "fenced: expired", "used")),
    ("fenced: revoked", retell(lambda sent: sent.fence == "fenced: revoked", "used")),
    ("fenced: for good", insert_after(lambda each: isinstance(each, Leased) and each.leases, revive)),
    (
        "lies: refused",
        insert_after(of(Answered, trick="flipped"), lambda e: [Told(e.at, e.line, "late", [e.call])]),
    ),
    ("lies: other version", retell(lambda sent: sent.trick == "other_version", "used")),
    ("lies: barred", insert_after(of(Told, fate="wrong"), lambda e: [Leased(e.at, e.line, [10**6])])),
    (
        "honest: never refused",
        insert_after(of(Answered, trick=""), lambda e: [Told(e.at, e.line, "wrong", [e.call])]),
    ),
    ("credit: one fate", insert_after(of(Told, fate="used"), lambda event: [event])),
    ("credit: distinct pieces", insert_after(of(records.Called), lambda event: [event])),
    ("credit: false claims", retell(lambda sent: sent.trick == "forged", "claims_credited")),
    (
        "credit: false claims",
        insert_after(
            of(Claimed, trick="stolen"), lambda e: [Told(e.at, e.line, "claims_credited", [e.claim])]
        ),
    ),
    ("credit: replays", misread(lambda pieces: pieces + 1, final=True)),
    ("credit: durable", misread(lambda pieces: 0, final=False)),
    ("credit: durable", misread(lambda pieces: pieces - 1, final=True)),
    ("credit: at most once", misread(lambda pieces: pieces * 2, final=False)),
    ("credit: all work", forget_fates({"late"})),
    ("credit: claimed", forget_fates({"claims_credited"})),
    ("credit: final", misread(lambda pieces: pieces + 1, final=True)),
    ("workers survive", crash),
]
