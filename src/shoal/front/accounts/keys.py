"""Accounts and their API keys. A key names its account, and the store has only the key's hash.

A key ends in a seal, made with the cluster's secret, so that a made-up one costs the store nothing.
"""

import asyncio
import hashlib
import hmac
import math
import re
import secrets
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Annotated

import msgspec
from msgspec import Meta

from shoal.cluster.bans import Bans
from shoal.cluster.endings.effects import note_keys_ended
from shoal.cluster.endings.entries import KeyEnded, TermsEnded
from shoal.cluster.endings.writer import Endings
from shoal.front.accounts import shares
from shoal.front.accounts.shares import Limit, ShareTerms, TokenLimit
from shoal.front.cache import Cache
from shoal.front.errors import ApiError
from shoal.front.ids.records import patiently
from shoal.store.base import Record, Store, scan_all, upsert
from shoal.store.keys import ENDED, REPLACED, end_volunteers

KEY_PREFIX = "shoal_"
KEY_TRUSTED_S = 5.0  # So a revoked key works on other fronts for at most this long.
MAX_CACHED_KEYS = 50_000
MAX_TRIES = 5

_NAME = r"[a-z0-9][a-z0-9.-]{0,47}"
_KEY = re.compile(rf"(?P<body>{KEY_PREFIX}(?P<name>{_NAME})_[0-9a-f]{{48}})(?P<seal>[0-9a-f]{{16}})")
_SUSPENDED = (
    "The API key is suspended, since the store was restored and it may have been revoked. "
    "An operator can reinstate it with `shoal store reinstate`, or replace it."
)


class Account(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A limit of 0 is no limit."""

    name: Annotated[str, Meta(pattern=rf"^{_NAME}\Z")]
    chats: Limit = 16
    requests_per_minute: Limit = 120
    tokens_per_minute: TokenLimit = 0
    closed_only: bool = False  # Only closed fleets may see its requests.


class VolunteerAccount(Account, frozen=True):
    """Under the operator's present terms. It is never stored."""

    owner: str = ""


class KeyedAccount(Account, frozen=True):
    """With the stamps of its record, as they were when that was read. It is never stored."""

    since: int = 0
    revoked_below: int = 0


def key_stamp_of(account: Account) -> int:
    """For a job, which must not start once the key that it came with is revoked."""
    return account.since if isinstance(account, KeyedAccount) else 0


def owner_of(account: Account) -> str:
    return account.owner if isinstance(account, VolunteerAccount) else ""


class Limits(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Changes to an account's limits."""

    chats: Limit | None = None
    requests_per_minute: Limit | None = None
    tokens_per_minute: TokenLimit | None = None
    closed_only: bool | None = None


class _Stored(msgspec.Struct, omit_defaults=True):
    account: Account
    key_hash: str | None  # None once revoked. The account stays, and so do its request ids.
    suspended_key_hash: str | None = None  # After a restore: see `shoal.store.keys`.
    credit: int | None = None  # A volunteer's, when it got its key. Its limits follow the operator's terms.
    owner: str = ""  # Its device's at that time, in one spelling.
    since: int = 0  # No entry in the log of endings up to this stamp is about its key.
    fleets_since: int | None = None  # The same for `closed_only`, unless that is `since` too.
    revoked_below: int = 0  # Its keys with a lower `since` were revoked, or replaced by one that was.

    def under(self, terms: ShareTerms | None) -> Account | None:
        if self.credit is None:
            return self.account
        limits = terms.limits(self.credit) if terms else None
        return (
            msgspec.structs.replace(VolunteerAccount(self.account.name, owner=self.owner), **limits)
            if limits
            else None
        )


# Whoever needs no key, or has a private cluster's. No account can be created under this name.
ANONYMOUS = Account("(anonymous)", chats=0, requests_per_minute=0)


def _hash(key: str) -> str:
    # Keys are long and random, so a fast hash is enough.
    return hashlib.sha256(key.encode()).hexdigest()


def _read(record: Record) -> _Stored:
    return msgspec.json.decode(record.value, type=_Stored)


def _nonce(record: Record | None) -> str:
    return hashlib.sha256(b"nonce" + (record.value if record else b"")).hexdigest()


def _describe(stored: _Stored, terms: ShareTerms | None) -> dict[str, object]:
    account = stored.under(terms)
    suspension = {"suspended": True} if stored.suspended_key_hash else {}
    is_revoked = stored.key_hash in (None, ENDED, REPLACED) or not account
    return {**msgspec.structs.asdict(account or stored.account), "revoked": is_revoked, **suspension}


class Accounts:
    def __init__(
        self,
        store: Store,
        needs_keys: bool,
        secret: bytes,
        bans: Callable[[], Bans],
        endings: Endings,
        cluster_key: str | None = None,
        with_look_up: Callable[[], Awaitable[object]] = lambda: asyncio.sleep(0),
    ) -> None:
        self._store, self._bans, self.endings = store, bans, endings
        self._terms: Cache[ShareTerms | None] = Cache(1.0, is_strict=True)
        self._needs_keys, self._cluster_key = needs_keys, cluster_key
        self._secret, self._with_look_up = secret, with_look_up
        self._by_key: Cache[Account | None] = Cache(
            KEY_TRUSTED_S, MAX_CACHED_KEYS, ahead_s=KEY_TRUSTED_S / 2, is_strict=True
        )

    def may_know(self, key: str) -> bool:
        """False if `authenticate` would surely refuse it."""
        return self._is_anonymous(key) or self._sealed_name(key) is not None

    async def authenticate(self, key: str) -> Account:
        if self._is_anonymous(key):
            return ANONYMOUS
        name = self._sealed_name(key)
        # Each caller has its own timeout, though it may join a look-up that began long ago.
        if name and (
            account := await patiently(lambda: self._by_key.get(lambda: self._look_up(name, key), key))
        ):
            return account
        cause = "The API key is wrong or revoked." if key else "Send an API key: 'Authorization: Bearer KEY'."
        if name and name.startswith(shares.ACCOUNT_PREFIX) and self._is_banned(name):
            cause = "The operator has banned this key's device."
        raise ApiError(401, "invalid_api_key", cause)

    async def named(self, name: str, key_stamp: int) -> Account:
        """For a job, which outlives its key's replacement and suspension, but no revocation.

        It is never older than that key, since each stamp has its own place in the cache.
        """
        if name == ANONYMOUS.name:
            return ANONYMOUS
        read = partial(self._by_key.get, partial(self._look_up_name, name), (name, key_stamp))
        account = await patiently(read)
        if not account or (isinstance(account, KeyedAccount) and key_stamp < account.revoked_below):
            raise ApiError(401, "invalid_api_key", "The account's API key has been revoked.")
        return account

    async def is_closed_only(self, name: str) -> bool:
        """Whatever has become of its keys, since what has started outlives them."""

        async def look_up() -> Account | None:
            record = await self._store.get(f"account/{name}")
            return _read(record).account if record else None

        account = await patiently(partial(self._by_key.get, look_up, (name, None)))
        return bool(account and account.closed_only)

    async def create(self, account: Account) -> str:
        key = self._new_key(account.name)
        since = await self.endings.last_stamp()
        value = msgspec.json.encode(_Stored(account, _hash(key), since=since))
        record = await patiently(lambda: self._store.put_if_absent(f"account/{account.name}", value))
        if record.value != value:
            raise ApiError(409, "account_exists", f"The account '{account.name}' exists. Rotate its key.")
        return key

    async def rotate(self, name: str, limits: Limits) -> str:
        key = self._new_key(name)
        await self._update(name, _hash(key), limits)
        return key

    async def revoke(self, name: str) -> None:
        await self._update(name, None, Limits())

    async def describe_all(self) -> list[dict[str, object]]:
        stored = [_read(record) async for _, record in scan_all(self._store, "account/")]
        terms = await self.terms()
        return [_describe(each, terms) for each in stored]

    async def terms(self) -> ShareTerms | None:
        return await patiently(lambda: self._terms.get(self._read_terms))

    async def set_terms(self, terms: ShareTerms | None) -> None:
        """Without terms no volunteer's key works. Those keys end for good before there are new terms."""
        record = await patiently(lambda: self._store.get(shares.KEY))
        ended = None
        if terms and not (record and record.value):
            await end_volunteers(self._store, math.inf)
            if record:  # A backup may have read the accounts before that, and the terms after.
                ended = await self.endings.append(TermsEnded())
                await note_keys_ended(self._store, ended.stamp)
        if terms:
            await upsert(self._store, shares.KEY, lambda _: msgspec.json.encode(terms))
        else:
            ended = await self.endings.append(TermsEnded())
            await upsert(self._store, shares.KEY, lambda _: b"")
            await note_keys_ended(self._store, ended.stamp)
        self._terms.clear()
        self._by_key.clear()
        if ended:
            await self.endings.save(ended)

    async def nonce(self, device: str) -> str:
        """For a volunteer to sign. It changes with the key, so a signature is good once."""
        return _nonce(await self._get(shares.ACCOUNT_PREFIX + device))

    async def give_volunteer(
        self, device: str, nonce: str, credit: int, limits: dict[str, int], owner: str = ""
    ) -> str:
        """Its earlier key ends. It cannot undo what the operator did to its account."""
        name = shares.ACCOUNT_PREFIX + device
        record, key = await self._get(name), self._new_key(name)
        if record and not (_read(record).key_hash and _read(record).credit):
            raise ApiError(403, "key_withheld", "The operator has revoked, suspended or taken over this key.")
        if nonce == _nonce(record):
            if record:
                ended = await self.endings.append(KeyEnded(name, by_operator=False, has_successor=True))
                await self.endings.save(ended, everywhere=False)
            since = await self.endings.last_stamp()
            stored = _Stored(
                msgspec.structs.replace(Account(name), **limits),
                _hash(key),
                credit=credit,
                owner=owner,
                since=since,
            )
            value = msgspec.json.encode(stored)
            if (
                await self._store.cas(f"account/{name}", record.edition, value)
                if record
                else (await self._store.put_if_absent(f"account/{name}", value)).value == value
            ):
                return key
        raise ApiError(409, "account_busy", "This identity has got a key meanwhile. Ask again.")

    def _is_anonymous(self, key: str) -> bool:
        """OpenAI's clients insist on some key, so where none is needed, any will do."""
        if self._cluster_key:
            return key.isascii() and hmac.compare_digest(key, self._cluster_key)
        return not self._needs_keys and not key.startswith(KEY_PREFIX)

    def _sealed_name(self, key: str) -> str | None:
        match = _KEY.fullmatch(key)
        return (
            match["name"] if match and hmac.compare_digest(match["seal"], self._seal(match["body"])) else None
        )

    def _new_key(self, name: str) -> str:
        body = f"{KEY_PREFIX}{name}_{secrets.token_hex(24)}"
        return body + self._seal(body)

    def _seal(self, body: str) -> str:
        return hmac.digest(self._secret, body.encode(), "sha256")[:8].hex()

    async def _get(self, name: str) -> Record | None:
        return await patiently(lambda: self._store.get(f"account/{name}"))

    async def _read_terms(self) -> ShareTerms | None:
        record = await self._store.get(shares.KEY)
        return msgspec.json.decode(record.value, type=ShareTerms) if record and record.value else None

    async def _for_use(self, name: str) -> Record | None:
        reads = self._store.get(f"account/{name}"), self._with_look_up()
        return (await asyncio.gather(*reads))[0]

    async def _look_up(self, name: str, key: str) -> Account | None:
        if (record := await self._for_use(name)) is None:
            return None
        stored = _read(record)
        if hmac.compare_digest(stored.suspended_key_hash or "", _hash(key)):
            raise ApiError(401, "invalid_api_key", _SUSPENDED)
        if not hmac.compare_digest(stored.key_hash or "", _hash(key)):
            return None
        return await self._in_force(stored)

    async def _look_up_name(self, name: str) -> Account | None:
        record = await self._for_use(name)
        if record and ((stored := _read(record)).key_hash or stored.suspended_key_hash) not in (None, ENDED):
            return await self._in_force(stored)
        return None

    async def _in_force(self, stored: _Stored) -> Account | None:
        if stored.credit is None:
            fields = msgspec.structs.asdict(stored.account)
            return KeyedAccount(**fields, since=stored.since, revoked_below=stored.revoked_below)
        if self._is_banned(stored.account.name):
            return None
        return stored.under(await self._terms.get(self._read_terms))

    def _is_banned(self, name: str) -> bool:
        return name.removeprefix(shares.ACCOUNT_PREFIX) in self._bans().devices

    async def _update(self, name: str, key_hash: str | None, limits: Limits) -> None:
        for _ in range(MAX_TRIES):
            if (record := await self._get(name)) is None:
                raise ApiError(404, "no_such_account", f"There is no account '{name}'.")
            old = _read(record)
            account = msgspec.structs.replace(old.account, **msgspec.to_builtins(limits))
            is_replacement = key_hash and (old.key_hash or old.suspended_key_hash)
            revoked_below = old.revoked_below
            if not is_replacement:  # A repaired record may not know the stamp of the last key.
                revoked_below = max(old.since, await self.endings.last_stamp()) + 1
            ended = await self.endings.append(
                KeyEnded(name, True, bool(key_hash), account.closed_only, revoked_below)
            )
            if key_hash:  # Once the old key has ended, nothing may keep the new one from the caller.
                await self.endings.save(ended)
            new = _Stored(account, key_hash, since=ended.stamp, revoked_below=revoked_below)
            if limits.closed_only is None:
                new.fleets_since = old.since if old.fleets_since is None else old.fleets_since
            swap = partial(self._store.cas, f"account/{name}", record.edition, msgspec.json.encode(new))
            if await patiently(swap):
                self._by_key.clear()
                if not key_hash:
                    await self.endings.save(ended)
                return
        raise ApiError(409, "account_busy", f"Someone else is changing the account '{name}'.")
