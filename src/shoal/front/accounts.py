"""Accounts and their API keys. A key names its account, and the store has only the key's hash.

A key ends in a seal, made with the cluster's secret, so that a made-up one costs the store nothing.
"""

import hashlib
import hmac
import re
import secrets
from typing import Annotated

import msgspec
from msgspec import Meta

from shoal.front.cache import Cache
from shoal.front.errors import ApiError
from shoal.front.records import patiently
from shoal.store.base import Record, Store, scan_all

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
_Limit = Annotated[int, Meta(ge=0, le=1_000_000)]
_TokenLimit = Annotated[int, Meta(ge=0, le=10**9)]


class Account(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A limit of 0 is no limit."""

    name: Annotated[str, Meta(pattern=rf"^{_NAME}\Z")]
    chats: _Limit = 16
    requests_per_minute: _Limit = 120
    tokens_per_minute: _TokenLimit = 0


class Limits(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Changes to an account's limits."""

    chats: _Limit | None = None
    requests_per_minute: _Limit | None = None
    tokens_per_minute: _TokenLimit | None = None


class _Stored(msgspec.Struct, omit_defaults=True):
    account: Account
    key_hash: str | None  # None once revoked. The account stays, and so do its request ids.
    suspended_key_hash: str | None = None  # After a restore: see `shoal.store.keys`.


# Whoever needs no key. No account can be created under this name.
ANONYMOUS = Account("(anonymous)", chats=0, requests_per_minute=0)


def _hash(key: str) -> str:
    # Keys are long and random, so a fast hash is enough.
    return hashlib.sha256(key.encode()).hexdigest()


def _read(record: Record) -> _Stored:
    return msgspec.json.decode(record.value, type=_Stored)


def _describe(stored: _Stored) -> dict[str, object]:
    suspension = {"suspended": True} if stored.suspended_key_hash else {}
    return {**msgspec.structs.asdict(stored.account), "revoked": not stored.key_hash, **suspension}


class Accounts:
    def __init__(self, store: Store, needs_keys: bool, secret: bytes) -> None:
        self._store = store
        self._needs_keys = needs_keys
        self._secret = secret
        self._by_key: Cache[Account | None] = Cache(KEY_TRUSTED_S, MAX_CACHED_KEYS)

    def may_know(self, key: str) -> bool:
        """False if `authenticate` would surely refuse it."""
        return self._is_placeholder(key) or self._sealed_name(key) is not None

    async def authenticate(self, key: str) -> Account:
        if self._is_placeholder(key):
            return ANONYMOUS
        name = self._sealed_name(key)
        if name and (account := await self._by_key.get(lambda: self._look_up(name, key), key)):
            return account
        cause = "The API key is wrong or revoked." if key else "Send an API key: 'Authorization: Bearer KEY'."
        raise ApiError(401, "invalid_api_key", cause)

    async def create(self, account: Account) -> str:
        key = self._new_key(account.name)
        value = msgspec.json.encode(_Stored(account, _hash(key)))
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
        return [_describe(each) for each in stored]

    def _is_placeholder(self, key: str) -> bool:
        """OpenAI's clients insist on some key, so where none is needed, any will do."""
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

    async def _look_up(self, name: str, key: str) -> Account | None:
        if (record := await self._get(name)) is None:
            return None
        stored = _read(record)
        if hmac.compare_digest(stored.suspended_key_hash or "", _hash(key)):
            raise ApiError(401, "invalid_api_key", _SUSPENDED)
        return stored.account if hmac.compare_digest(stored.key_hash or "", _hash(key)) else None

    async def _update(self, name: str, key_hash: str | None, limits: Limits) -> None:
        for _ in range(MAX_TRIES):
            if (record := await self._get(name)) is None:
                raise ApiError(404, "no_such_account", f"There is no account '{name}'.")
            account = msgspec.structs.replace(_read(record).account, **msgspec.to_builtins(limits))
            value = msgspec.json.encode(_Stored(account, key_hash))
            if await self._store.cas(f"account/{name}", record.revision, value):
                self._by_key.clear()
                return
        raise ApiError(409, "account_busy", f"Someone else is changing the account '{name}'.")
