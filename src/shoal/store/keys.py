"""API keys in a store that has gone back in time.

It cannot know which keys were revoked since, so all are suspended until an operator vouches for them.
Revoking or rotating a key rewrites its record, which ends the suspension for good. So does the entry that
this left in the log of endings, if a coordinator's folder has it.
"""

from collections.abc import Collection
from functools import partial

import msgspec

from shoal.errors import BadInput
from shoal.store.base import Store, for_all, scan_all, update
from shoal.store.sound import scan_sound

PREFIX = "account/"
VOLUNTEERS = "device-"  # Begins their accounts' names.
ENDED = "ended"  # The hash of no key. Unlike a revoked one, it lets its volunteer ask again.
REPLACED = "replaced"  # Stands for a later key, which the store has lost. Its account's jobs go on.
_VALID, _SUSPENDED = "key_hash", "suspended_key_hash"
_ROLLBACK = "suspended_in"  # The identity that the store got with the rollback that suspended it.


def suspended(value: bytes, rollback: str) -> bytes:
    """An account's record, with its key suspended."""
    return _move(value, _VALID, _SUSPENDED, {_ROLLBACK: rollback})


def revoked(name: str) -> bytes:
    """The record of an account that has no key."""
    return msgspec.json.encode({"account": {"name": name}, _VALID: None})


def ended(
    value: bytes,
    stamp: int,
    by_operator: bool,
    has_successor: bool = False,
    closed_only: bool = False,
    revoked_below: int = 0,
) -> bytes:
    """An account's record, without a key from before that stamp.

    Once the operator has changed a volunteer's account, no key that the volunteer asks for counts.
    """
    fields = _fields(value)
    since = msgspec.convert(fields.get("since", 0), int)
    is_older, is_volunteers = since < stamp, fields.get("credit") is not None
    account = msgspec.convert(fields.get("account", {}), dict[str, object])
    is_chosen_later = msgspec.convert(fields.get("fleets_since", since), int) >= stamp
    if closed_only and not (is_chosen_later or account.get("closed_only")):
        fields["account"] = account | {"closed_only": True}
        value = msgspec.json.encode(fields)
    if revoked_below > (known_below := msgspec.convert(fields.get("revoked_below", 0), int)):
        fields["revoked_below"] = revoked_below
        value = msgspec.json.encode(fields)
    if by_operator and (is_older or is_volunteers):
        has_key = bool(fields.get(_VALID) or fields.get(_SUSPENDED))
        if has_successor:  # If it knows of every revocation so far, it came after them.
            goes_on = has_key or revoked_below >= max(known_below, 1)
        else:
            goes_on = has_key and stamp < known_below
        key = REPLACED if goes_on else None
        return msgspec.json.encode(fields | {_VALID: key, _SUSPENDED: None, "credit": None})
    if is_older and is_volunteers:
        names = [name for name in (_VALID, _SUSPENDED) if fields.get(name) not in (None, ENDED)]
        return msgspec.json.encode(fields | dict.fromkeys(names, REPLACED))
    return value


def volunteer_ended(value: bytes, stamp: float) -> bytes:
    """An account's record, without a key that a volunteer got before that stamp."""
    fields = _fields(value)
    if fields.get("credit") is None or msgspec.convert(fields.get("since", 0), int) >= stamp:
        return value
    ends = {name: ENDED for name in (_VALID, _SUSPENDED) if fields.get(name) not in (None, ENDED)}
    return msgspec.json.encode(fields | ends) if ends else value


async def end_volunteers(store: Store, stamp: float) -> None:
    """It passes over a damaged account, whose key its repair ends."""
    end = partial(volunteer_ended, stamp=stamp)
    found = scan_sound(store, PREFIX + VOLUNTEERS)
    due = [key async for key, record in found if end(record.value) != record.value]
    await for_all(due, lambda key: update(store, key, end))


async def revoked_accounts(store: Store) -> list[str]:
    accounts = {key: _fields(record.value) async for key, record in scan_sound(store, PREFIX)}
    return [
        key.removeprefix(PREFIX)
        for key, fields in accounts.items()
        if not (fields.get(_VALID) or fields.get(_SUSPENDED))
    ]


async def suspended_accounts(store: Store, rollback: str | None = None) -> list[str]:
    """All, or those of one rollback. That of a release before 0.2.1 has an empty name."""
    accounts = {key: _fields(record.value) async for key, record in scan_all(store, PREFIX)}
    return [
        key.removeprefix(PREFIX)
        for key, fields in accounts.items()
        if fields.get(_SUSPENDED) and rollback in (None, fields.get(_ROLLBACK, ""))
    ]


async def open_accounts(store: Store, names: Collection[str]) -> list[str]:
    """Those of them whose requests any fleet may see."""
    found = {name: _fields(record.value) for name in names if (record := await store.get(PREFIX + name))}
    accounts = {name: msgspec.convert(each["account"], dict[str, object]) for name, each in found.items()}
    return [name for name, account in accounts.items() if not account.get("closed_only")]


async def reinstate(store: Store, names: Collection[str]) -> None:
    if unknown := set(names).difference(await suspended_accounts(store)):
        raise BadInput(f"the account {min(unknown)!r} has no suspended key")
    await for_all(names, lambda name: update(store, PREFIX + name, _reinstated))


async def reinstate_all(store: Store, rollback: str) -> None:
    """Those of one rollback. Others may do so at once."""

    def change(value: bytes) -> bytes:
        return _reinstated(value) if _fields(value).get(_ROLLBACK) == rollback else value

    await for_all(
        await suspended_accounts(store, rollback), lambda name: update(store, PREFIX + name, change)
    )


def _reinstated(value: bytes) -> bytes:
    return _move(value, _SUSPENDED, _VALID, {_ROLLBACK: ""})


def _fields(value: bytes) -> dict[str, object]:
    return msgspec.json.decode(value, type=dict[str, object])


def _move(value: bytes, source: str, target: str, more: dict[str, str]) -> bytes:
    fields = _fields(value)
    return (
        msgspec.json.encode(fields | {source: None, target: fields[source]} | more)
        if fields.get(source)
        else value
    )
