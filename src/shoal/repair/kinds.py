"""What takes the place of each kind of record, when there is no sure copy of it.

An older copy is used only where it is still true, or where it can do no harm and the report says so.
"""

import contextlib
import re
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import msgspec

from shoal.cluster import admin_keys, bans, contexts, publication, state
from shoal.cluster.endings import pages
from shoal.cluster.endings.entries import FIRST_STAMP
from shoal.cluster.fleets import CARDS_PREFIX
from shoal.config.secrets import in_use
from shoal.front.accounts import use_records
from shoal.front.accounts.legacy import PREFIX as OLD_TOTALS
from shoal.front.charges import Page, Total
from shoal.front.ids import answers, checkpoints, orphans
from shoal.front.ids import records as ids
from shoal.front.jobs import pausing
from shoal.front.jobs import storage as jobs
from shoal.ledger import attestations
from shoal.ledger import records as ledger
from shoal.market import detour
from shoal.repair.mending import Mending
from shoal.store import backup, election, fleets, formats, holds, identity, keys, lineage, watermark
from shoal.upgrade.procedure import BEGUN

ANSWERS = "answer/"
NOBODYS_KEY = "0" * 64  # The hash of no API key, and no device's public key.
_RESUMED = "jobs are no longer paused"

Mend = Callable[[Mending, str], Awaitable[bytes | None]]  # None leaves the record out.


class Kind(NamedTuple):
    prefix: str
    mend: Mend | None  # None for those that are mended together, afterwards.
    lasts: bool = False  # It is never deleted, so one that only a backup has is lost.
    is_logged: bool = False  # The log of endings has changed it, and must do so again.
    is_passing: bool = False  # It says what holds just now, so an old one is of no use.


def _dropped(outcome: str = "") -> Mend:
    async def mend(mending: Mending, key: str) -> None:
        if outcome:
            mending.tell(key, outcome)

    return mend


def _from_backup(outcome: str) -> Mend:
    async def mend(mending: Mending, key: str) -> bytes | None:
        earlier = mending.earlier(key)
        mending.tell(key, f"{outcome}{' since the backup' if earlier else ''}")
        return earlier

    return mend


async def _id(mending: Mending, key: str) -> bytes:
    if (earlier := mending.earlier(key)) and ids.is_final(earlier):
        return earlier
    mending.tell(key, "a request under that id gets 410")
    return ids.LOST


async def _account(mending: Mending, key: str) -> bytes:
    """Unlike a revoked one, it keeps its jobs."""
    name = key.removeprefix(keys.PREFIX)
    earlier = mending.earlier(key)
    # No log says which keys an earlier release has revoked since its backup.
    if earlier and mending.history and backup.format_of(mending.history) > formats.FIRST:
        mending.tell(key, "it is as in the backup, and suspended: reinstate it, or rotate its key")
        return keys.suspended(earlier, "repair")
    lost = "its key is" if earlier else "its key and limits are"
    mending.tell(key, f"{lost} lost: run `shoal keys rotate {name}`, unless you had revoked it")
    account = msgspec.json.decode(earlier)["account"] if earlier else {"name": name}
    saved = state.read_saved(mending.settings.dir)
    if not earlier and saved and any(fleet.is_closed for fleet in saved.fleets):
        mending.tell(key, "it may have been for closed fleets only, and now is: `--any-fleet` undoes that")
        account["closed_only"] = True
    return keys.suspended(msgspec.json.encode({"account": account, "key_hash": NOBODYS_KEY}), "repair")


async def end_hidden_keys(mending: Mending) -> None:
    """The end of the volunteers' terms has passed over every account that it could not read."""
    if (stamp := int(await mending.get(state.KEYS_ENDED_KEY) or 0)) < FIRST_STAMP:
        return
    async for key, value in mending.items(keys.PREFIX + keys.VOLUNTEERS):
        if mending.damage.may_have_hidden(key) and (ended := keys.volunteer_ended(value, stamp)) != value:
            mending.changes[key] = ended
            mending.tell(key, "its key has ended with the volunteers' terms")


async def _deed(mending: Mending, key: str) -> bytes:
    mending.tell(key, "no key holds that id until you run `shoal store rebind`")
    return NOBODYS_KEY.encode()


async def _bans(mending: Mending, key: str) -> bytes | None:
    mending.tell(key, "the coordinators' folders give the bans back. Check `shoal ban list`")
    return mending.earlier(key)


async def _answer(mending: Mending, key: str) -> bytes | None:
    if not (earlier := mending.earlier(key)):
        mending.tell(key, "a retry is computed again, or gets 410 if its version has retired")
    return earlier


async def _total(mending: Mending, key: str) -> bytes:
    """`count_pages` then adds the last two days."""
    earlier = mending.earlier(key)
    mending.tell(key, f"it may lack use from over two days ago{' since the backup' if earlier else ''}")
    return earlier or msgspec.msgpack.encode(Total())


async def count_pages(mending: Mending) -> None:
    """Into the totals that are lost, or that may lack a page which the backup gave."""
    totals = {
        key: msgspec.msgpack.decode(value, type=Total)
        async for key, value in mending.items(use_records.TOTALS)
    }
    changed = set()
    async for key, value in mending.items(use_records.PAGES):
        minute, _, account = key.removeprefix(use_records.PAGES).partition("/")
        if (own := use_records.TOTALS + account) in mending.lost or mending.damage.voids_promises:
            totals.setdefault(own, Total()).count(int(minute), msgspec.msgpack.decode(value, type=Page))
            changed.add(own)
    mending.changes |= {key: msgspec.msgpack.encode(totals[key]) for key in changed}


async def end_pause(mending: Mending) -> None:
    """As in a restore: its end may be among the writes that are lost."""
    if mending.damage.voids_promises and await mending.get(pausing.KEY) is not None:
        mending.changes[pausing.KEY] = None
        mending.tell(pausing.KEY, _RESUMED)


async def _head(mending: Mending, key: str) -> bytes | None:
    """A job may have shown its end since the backup, and must not get another unless the operator agreed."""
    is_file = key.startswith(f"{jobs.HEADS}file/")
    if (earlier := mending.earlier(key)) and (is_file or mending.damage.voids_promises):
        mending.tell(key, "that job or file is as in the backup")
        mending.needs_log = True
        return earlier
    mending.tell(key, "that job or file is lost, and gets 404")
    return None


async def _part(mending: Mending, key: str) -> bytes | None:
    _, _, part, owner = key.removeprefix(jobs.PARTS).split("/", 3)
    if not part:  # By this one a sweep finds its owner.
        return b""
    if not (earlier := mending.earlier(key)):
        mending.tell(key, f"some content of {owner} is lost, and reading it gets 410")
    return earlier


class _Dated(msgspec.Struct):
    clock_s: float = 0.0


async def _answers_clock(mending: Mending, key: str) -> bytes:
    """At the last answer, so that none goes early."""
    last_s = 0.0
    async for _, value in mending.items(ANSWERS):
        with contextlib.suppress(msgspec.DecodeError):
            last_s = max(last_s, msgspec.msgpack.decode(value, type=_Dated).clock_s - answers.CLOCK_LAG_S)
    return b"%f" % last_s


async def _leader(mending: Mending, key: str) -> bytes:
    return election.leapt(election.VACANT)


async def _state(mending: Mending, key: str) -> bytes | None:
    saved = state.saved_of(fleets.split(key)[0], state.read_saved(mending.settings.dir))
    return msgspec.msgpack.encode(saved) if saved else None


async def _choice(mending: Mending, key: str) -> bytes | None:
    mending.tell(key, "if `shoal status` shows another version than you want, publish that again")
    fleet, own = fleets.split(key)
    if (
        value := await mending.get(fleets.prefix_of(fleet) + state.STATE_KEY) or await _state(mending, key)
    ) is None:
        return None
    last = msgspec.msgpack.decode(value, type=state.State)
    beside = last.map.serving if last.is_staged else None
    return publication.choice_records(last.wanted, beside)[own] if last.wanted else None


async def _publication(mending: Mending, key: str) -> bytes:
    """A version that was staged must not begin to serve."""
    fleet, own = fleets.split(key)
    staged = await mending.get(staged_key := fleets.prefix_of(fleet) + publication.STAGED_KEY)
    if staged_key in mending.lost:
        staged = await _choice(mending, staged_key)
    version, earlier = own.removeprefix(publication.PUBLICATIONS_PREFIX), mending.earlier(key)
    picks = msgspec.msgpack.decode(earlier, type=publication.Publication).picks if earlier else []
    return msgspec.msgpack.encode(publication.Publication(version.encode() in (staged or b""), picks))


async def _present(mending: Mending, key: str) -> bytes:
    return mending.earlier(key) or b""


async def _lineage(mending: Mending, key: str) -> bytes:
    mending.tell(key, f"the store now takes only {mending.settings.secret_file} and its successors")
    return " ".join(in_use(mending.settings.secret_file).traces).encode()


async def _count(mending: Mending, key: str) -> bytes:
    return b"%d" % time.time_ns()  # More than any folder has counted.


KINDS = (
    Kind(ids.PREFIX, _id, lasts=True),
    Kind(ANSWERS, _answer),
    Kind(answers.CLOCK_KEY, _answers_clock),
    Kind(keys.PREFIX, _account, lasts=True, is_logged=True),
    Kind(state.TERMS_KEY, _dropped("set the terms again with `shoal keys volunteers`"), lasts=True),
    Kind(state.KEYS_ENDED_KEY, _dropped("check `shoal keys volunteers`"), lasts=True, is_logged=True),
    Kind(bans.KEY, _bans, lasts=True, is_logged=True),
    Kind(pages.HEAD, _dropped(), lasts=True, is_logged=True),
    Kind(pages.PREFIX, _dropped(), is_logged=True),
    Kind(admin_keys.PREFIX, _present, lasts=True),
    Kind(lineage.PREFIX, _lineage, lasts=True),
    Kind(use_records.TOTALS, _total, lasts=True),
    Kind(OLD_TOTALS, _from_backup("it lacks the use that releases before 0.4 counted"), lasts=True),
    Kind(use_records.PAGES, _from_backup("that minute's use may be too low, and its retries pay again")),
    Kind(jobs.HEADS, _head),
    Kind(jobs.PARTS, _part),
    Kind(
        jobs.QUEUE_ENTRIES, _dropped("if that job has not ended, it goes on when its owner next asks for it")
    ),
    Kind(pausing.KEY, _dropped(_RESUMED), is_passing=True),
    Kind(attestations.PREFIX, _deed, is_logged=True),
    *(Kind(key, None, lasts=True) for key in (ledger.HEAD, ledger.CLOCK, ledger.SHARDS, ledger.DATES)),
    *(Kind(prefix, None) for prefix in (ledger.BATCHES, ledger.RUNS, ledger.DAYS, ledger.TWINS)),
    Kind(identity.KEY, None, lasts=True),
    Kind(election.KEY, _leader, lasts=True),
    Kind(watermark.PREFIX, _count, is_passing=True),
    Kind(state.STATE_KEY, _state, lasts=True),
    *(Kind(key, _choice, lasts=True) for key in (publication.WANTED_KEY, publication.STAGED_KEY)),
    Kind(publication.PUBLICATIONS_PREFIX, _publication),
    *(Kind(key, _present, is_passing=True) for key in (identity.RESTORING, BEGUN)),
    # The cluster makes these again, or can do without them.
    *(Kind(key, _dropped()) for key in (use_records.RUNNING_KEY, use_records.SETTLED_KEY)),
    *(
        Kind(prefix, _dropped(), is_passing=True)
        for prefix in (
            *(checkpoints.PREFIX, orphans.CLAIMS, contexts.KEY, use_records.COPIES),
            *(jobs.CLAIMS, jobs.SWEPT, attestations.UNEARNED),
            *(state.MEMBERS_PREFIX, CARDS_PREFIX, detour.PREFIX, holds.PREFIX),
        )
    ),
)
_OF_EACH_FLEET = [
    kind
    for kind in KINDS
    if kind.mend in (_leader, _state, _choice, _publication)
    or kind.prefix in (state.MEMBERS_PREFIX, detour.PREFIX, contexts.KEY)
]
_FORMS = {
    **dict.fromkeys((ledger.RUNS, ledger.DATES), "([0-9a-f]{2}){16,21}"),
    ledger.SHARDS: "[0-9]{3}",
    use_records.PAGES: "[0-9]+/.+",
    jobs.PARTS: "[0-9]+/[^/]*/[^/]*/.+",
}
UNKNOWN = Kind("", None)


def kind_of(key: str) -> Kind:
    """A key may itself be damaged, so it must have the form that its mending relies on."""
    fleet, key = fleets.split(key)
    for kind in KINDS if fleet == fleets.MAIN else _OF_EACH_FLEET:
        rest = _FORMS.get(kind.prefix, ".+" if kind.prefix.endswith("/") else "")
        if key.startswith(kind.prefix) and re.fullmatch(rest, key.removeprefix(kind.prefix)):
            return kind
    return UNKNOWN
