"""The routes behind `shoal keys`."""

import hmac
from collections.abc import Callable
from typing import TypeVar

import msgspec
from aiohttp import web

from shoal.errors import BadInput
from shoal.front.accounts import Account, Accounts, Limits
from shoal.front.errors import ApiError
from shoal.front.http import bearer_key, json_response, read_body

T = TypeVar("T")


async def _read(request: web.Request, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(await read_body(request) or b"{}", type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise BadInput(f"bad account: {str(error)[:300]}") from None


class AdminRoutes:
    """The admin key is needed even on loopback, where any web page could otherwise call."""

    def __init__(self, accounts: Accounts, admin_key: Callable[[], str]) -> None:
        """The key is asked for each time, since it may be rotated."""
        self._accounts = accounts
        self._admin_key = admin_key

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/accounts", self._list),
            web.post("/v1/accounts", self._create),
            web.post("/v1/accounts/{name}/key", self._rotate),
            web.delete("/v1/accounts/{name}/key", self._revoke),
        ]

    def _check(self, request: web.Request) -> None:
        key = bearer_key(request)
        if not key.isascii() or not hmac.compare_digest(key, self._admin_key()):
            raise ApiError(401, "invalid_admin_key", "This needs the cluster's admin key.")

    async def _list(self, request: web.Request) -> web.Response:
        self._check(request)
        return json_response({"accounts": await self._accounts.describe_all()})

    async def _create(self, request: web.Request) -> web.Response:
        self._check(request)
        return json_response({"key": await self._accounts.create(await _read(request, Account))})

    async def _rotate(self, request: web.Request) -> web.Response:
        self._check(request)
        limits = await _read(request, Limits)
        return json_response({"key": await self._accounts.rotate(request.match_info["name"], limits)})

    async def _revoke(self, request: web.Request) -> web.Response:
        self._check(request)
        await self._accounts.revoke(request.match_info["name"])
        return json_response({"revoked": True})
