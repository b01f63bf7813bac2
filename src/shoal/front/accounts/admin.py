"""The routes behind `shoal keys` and `shoal ban`."""

import hmac
import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web

from shoal.cluster import bans, trials
from shoal.cluster.admin_keys import REPLACED, is_replaced
from shoal.cluster.bans import Bans
from shoal.cluster.endings.awaited import has_closed_fleet
from shoal.cluster.endings.entries import Listed
from shoal.front.accounts.keys import Account, Accounts, Limits
from shoal.front.accounts.shares import ShareTerms
from shoal.front.accounts.usage import Usage
from shoal.front.accounts.use_records import UNUSED
from shoal.front.errors import ApiError
from shoal.front.folder_wait import FolderWait
from shoal.front.http import authorize, json_response, read_json
from shoal.front.ids.records import patiently
from shoal.process.event_log import events
from shoal.store.base import Store

log = logging.getLogger(__name__)


class _Named(msgspec.Struct, forbid_unknown_fields=True):
    subject: bans.Subject


class AdminRoutes:
    """The admin key is needed even on loopback, where any web page could otherwise call."""

    def __init__(
        self, store: Store, accounts: Accounts, usage: Usage, admin_key: Callable[[], str], folder: Path
    ) -> None:
        """The key is asked for each time, since it may be rotated."""
        self._store, self._accounts, self._usage = store, accounts, usage
        self._admin_key, self._folder, self._endings = admin_key, folder, accounts.endings
        self._folder_wait = FolderWait(store)

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/accounts", self._list),
            web.post("/v1/accounts", self._create),
            web.post("/v1/accounts/{name}/key", self._rotate),
            web.delete("/v1/accounts/{name}/key", self._revoke),
            *(web.route(method, "/v1/volunteer-terms", self._terms) for method in ("GET", "POST", "DELETE")),
            web.get("/v1/bans", self._list_bans),
            *(
                web.route(method, path, partial(self._change_bans, change))
                for method in ("POST", "DELETE")
                for path, change in (("/v1/bans", Bans.with_ban), ("/v1/bans/names", Bans.with_blank))
            ),
        ]

    def may_know(self, key: str) -> bool:
        return key.isascii() and hmac.compare_digest(key, self._admin_key())

    async def check(self, request: web.Request) -> None:
        await authorize(request, self._check_key)

    async def admit(self, request: web.Request) -> None:
        """A trial has the live admin key, and may have a live address."""
        await self.check(request)
        is_for_trial = "trial" in request.query
        if is_for_trial != await trials.is_trial(self._folder, self._store):
            raise ApiError(409, "wrong_cluster", trials.MISDIRECTED if is_for_trial else trials.NOT_LIVE)

    async def _check_key(self, key: str) -> None:
        if not self.may_know(key):
            raise ApiError(401, "invalid_admin_key", "This needs the cluster's admin key.")
        if await is_replaced(self._store, key):
            raise ApiError(401, "invalid_admin_key", REPLACED)

    async def _list(self, request: web.Request) -> web.Response:
        await self.admit(request)
        used, accounts = await self._usage.read_all(), await self._accounts.describe_all()
        listed = [{**each, **used.get(str(each["name"]), UNUSED)} for each in accounts]
        return json_response({"accounts": listed})

    async def _create(self, request: web.Request) -> web.Response:
        await self.admit(request)
        return json_response({"key": await self._accounts.create(await read_json(request, Account))})

    async def _rotate(self, request: web.Request) -> web.Response:
        await self.admit(request)
        limits = await read_json(request, Limits)
        if limits.closed_only is None and await self._may_lack_closed_only():
            message = (
                "The store has gone back in time, and an absent coordinator may know that this account is "
                "for closed fleets only. Give --closed-only or --any-fleet, or start that coordinator."
            )
            raise ApiError(409, "account_busy", message)
        return json_response({"key": await self._accounts.rotate(request.match_info["name"], limits)})

    async def _may_lack_closed_only(self) -> bool:
        is_waiting = await patiently(self._folder_wait.holds)
        return is_waiting and await has_closed_fleet(self._store, self._folder)

    async def _revoke(self, request: web.Request) -> web.Response:
        await self.admit(request)
        await self._accounts.revoke(request.match_info["name"])
        return json_response({"revoked": True})

    async def _terms(self, request: web.Request) -> web.Response:
        await self.admit(request)
        if request.method in ("POST", "DELETE"):
            terms = await read_json(request, ShareTerms) if request.method == "POST" else None
            await self._accounts.set_terms(terms)
        return json_response({"terms": await self._accounts.terms()})

    async def _list_bans(self, request: web.Request) -> web.Response:
        await self.admit(request)
        shown = msgspec.structs.asdict(await bans.read(self._store))
        del shown["stamps"]
        return json_response(shown)

    async def _change_bans(
        self, change: Callable[[Bans, str, bool], Bans], request: web.Request
    ) -> web.Response:
        await self.admit(request)
        subject, holds = (await read_json(request, _Named)).subject, request.method == "POST"
        change(await bans.read(self._store), subject, holds)  # It refuses what the list cannot take.
        [(on, entry)] = change(Bans(), subject, True).entries()
        logged = await self._endings.enforce(Listed(on, entry, holds))
        order = f"{'ban' if change is Bans.with_ban else 'blank'} {'added' if holds else 'lifted'}"
        events.add(log, logging.WARNING, order, {"subject": subject}, of_stranger=False)
        await self._endings.save(logged)
        return await self._list_bans(request)
