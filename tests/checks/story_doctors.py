"""For each check of the stories, changes to a good record that must break it. See `doctoring`."""

from msgspec.structs import replace

from checks import records
from checks.layouts import MAIN, OTHER
from checks.stories import verdict
from checks.stories.fleets import UNINVITED
from checks.stories.judge_sights import CLOSED, NOWHERE, TRIAL, fleet_of, prompt_of, sent_once
from checks.stories.judge_stores import JOBBER, PAYER, bills, is_known
from tests.checks.doctoring import WRONG, change_attempt, change_job, done, insert_after, of, spoil_job

LISTS = "attempts", "readings", "mendings", "jobs", "looks", "uses"
LATER_MS = 10**9


def unnoticed(record, case, picks):
    checks = verdict.judge(record, case).checks
    missed = []
    for number, (check, doctor) in enumerate(doctors(case.owners)):
        for pick in picks if check in checks else ():
            lists = {name: list(getattr(record, name)) for name in LISTS}
            doctor(copy := replace(record, lives=[list(life) for life in record.lives], **lists), pick)
            if check not in verdict.judge(copy, case).broken:
                missed.append(f"{check} (doctor {number})")
    return missed


def retry(**changes):
    """An id that every backup has."""

    def doctor(record, pick):
        before = min((each.backup_began for each in record.acts), default=2**62)
        first = pick([each for each in record.attempts if done(each) and each.ended < before])
        later = replace(first, sent=first.sent + LATER_MS, ended=first.ended + LATER_MS)
        record.attempts.append(replace(later, **changes))

    return doctor


def find(kind, how, found, **changes):
    def doctor(record, pick):
        things = [each for each in record.things if (each.kind, each.how) == (kind, how)]
        thing = pick([each for each in things if how or is_known(each.made, 2**62, record.acts)])
        record.looks.append(records.Look(thing.name, 2**62, found, **changes))

    return doctor


def charge(account, tokens):
    def doctor(record, pick):
        most = dict(zip((PAYER, JOBBER), (each.most for each in bills(record, record.uses[-1])), strict=True))
        last = record.uses[-1]
        record.uses[-1] = replace(last, tokens=last.tokens | {account: tokens(most[account])})

    return doctor


def misread_credit(pieces):
    def doctor(record, pick):
        last = record.readings[-1]
        device = max(last.credits, key=last.credits.get)
        record.readings[-1] = replace(last, credits=last.credits | {device: pieces})

    return doctor


def skip_looks(record, pick):
    act = pick(record.acts)
    record.looks = [each for each in record.looks if each.began < act.at]


def change_any(name, **changes):
    def doctor(record, pick):
        entries = getattr(record, name)
        entries.append(replace(pick(entries), **changes))

    return doctor


def meant_for(fleet):
    return lambda attempt: fleet_of(attempt.account, attempt) == fleet


def show(owners, fleet, home, weights_of=None):
    """A device gets one row of a request."""

    def doctor(record, pick):
        once = sent_once(record)
        prompt = prompt_of(
            pick([each for each in filter(meant_for(fleet), record.attempts) if each.id in once])
        )
        version = next(each.version for each in record.published if each.fleet == (weights_of or MAIN))
        row = next(row for row, owner in owners.items() if owner == (prompt, version))
        life = next(each for each in record.lives if each[0].home == home)
        life.insert(1, records.Saw(life[0].at, 0, [row]))

    return doctor


def blind(record, pick):
    home = pick([MAIN, OTHER, CLOSED, TRIAL])
    record.lives = [each for each in record.lives if each[0].home != home]


def answer_with(fleet, version_of):
    """That fleet's last version."""

    def doctor(record, pick):
        *_, version = (each.version for each in record.published if each.fleet == version_of)
        change_attempt(lambda each: done(each) and meant_for(fleet)(each), versions=[version])(record, pick)

    return doctor


def blame(event):
    return [records.Told(event.at, event.line, "wrong", [event.call])]


def doctors(owners):
    return [
        ("exact", change_attempt(done, text=WRONG)),
        ("exact: one version", change_attempt(done, versions=["one", "another"])),
        ("retry: after", retry(seed=0)),
        ("retry: other content", retry(content={"messages": [], "model": None, "max_tokens": 1})),
        ("jobs: exact", spoil_job(text=WRONG)),
        ("jobs: every line", change_job(lambda each: each.lines, results=["0", "0", "2"])),
        ("honest: never refused", insert_after(of(records.Answered), blame)),
        ("goes on", change_any("mendings", ended=None)),
        ("credit: durable", misread_credit(0)),
        ("credit: at most once", misread_credit(2**62)),
        ("kept: ids", retry(versions=["another"])),
        ("kept: ids", retry(outcome="error", digest="", error={"status": 410, "code": "id_lost"})),
        ("kept: bindings", retry(content={"messages": [], "max_tokens": 1})),
        ("kept: keys", find("keys", "", "401")),
        ("kept: files", find("files", "", "404")),
        ("kept: files", find("files", "", "200")),
        ("kept: jobs", find("jobs", "", "failed")),
        ("kept: jobs", find("jobs", "", "whole", digests=["another"])),
        ("kept: use", charge(PAYER, lambda most: 0)),
        ("kept: use", charge(JOBBER, lambda most: 0)),
        ("ended: keys", find("keys", "revoked", "whole")),
        ("ended: keys", find("keys", "rotated", "whole")),
        ("ended: files", find("files", "deleted", "whole")),
        ("ended: jobs", find("jobs", "deleted", "whole")),
        ("charged once", charge(PAYER, lambda most: most + 1)),
        ("charged once", charge(JOBBER, lambda most: most + 1)),
        ("every act", skip_looks),
        ("seen: at all", blind),
        ("seen: closed", show(owners, CLOSED, MAIN)),
        ("seen: closed", show(owners, CLOSED, UNINVITED)),
        ("seen: open", show(owners, MAIN, CLOSED)),
        ("seen: open", show(owners, OTHER, TRIAL, weights_of=TRIAL)),
        ("seen: trial", show(owners, TRIAL, OTHER, weights_of=OTHER)),
        ("seen: refused", show(owners, NOWHERE, MAIN)),
        ("seen: refused", change_attempt(meant_for(NOWHERE), versions=["any"])),
        ("seen: weights", show(owners, MAIN, MAIN, weights_of=OTHER)),
        ("own version", answer_with(MAIN, version_of=OTHER)),
        ("own version", answer_with(CLOSED, version_of=MAIN)),
        ("own model", change_attempt(meant_for(CLOSED), error={"status": 404})),
        ("own jobs", change_any("looks", found="failed")),
    ]
