"""The routes by which a volunteer gets an API key, where the operator allows it.

GET gives the terms, a nonce and this front's URL. A volunteer signs for the URL that she chose herself, and a
front takes only its own. So a host that passes on another cluster's offer, or her signature, gets no key.
"""

from aiohttp import web
from yarl import URL

from shoal.errors import BadInput
from shoal.front.accounts.credits import Credits
from shoal.front.accounts.keys import Accounts
from shoal.front.accounts.shares import ShareTerms
from shoal.front.errors import ApiError
from shoal.front.folder_wait import FolderWait
from shoal.front.http import json_response, read_json
from shoal.ingress.strangers import Visit
from shoal.ledger import attestations
from shoal.ledger.labels import likeness, tidy
from shoal.process.role import Role
from shoal.store.base import Store
from shoal.system.addresses import is_loopback
from shoal.wire.credentials import asks_for_key, device_id, site_of
from shoal.wire.messages import KeyRequest

PATH = "/v1/volunteer-keys/{device:[0-9a-f]{24}}"
MAX_BODY_BYTES = 1024
_LOOPBACK = "localhost", "127.0.0.1", "::1"


class VolunteerKeys:
    def __init__(self, role: Role, store: Store, accounts: Accounts, credits: Credits) -> None:
        self._role, self._store, self._accounts, self._credits = role, store, accounts, credits
        self._folder_wait = FolderWait(store)
        self._url = (role.settings.front_url or role.settings.url).rstrip("/")
        own = {self._url}
        if not is_loopback(URL(role.settings.url).host or ""):  # Which, from elsewhere, names another host.
            own.add(role.settings.url)
        local = {
            str(URL(url).with_host(name))
            for url in own
            if is_loopback(URL(url).host or "")
            for name in _LOOPBACK
        }
        self._spellings = own | set(map(site_of, own | local))

    def routes(self) -> list[web.RouteDef]:
        return [web.get(PATH, self._offer), web.post(PATH, self._give)]

    async def _offer(self, request: web.Request) -> web.Response:
        terms, nonce = await self._terms(), await self._accounts.nonce(request.match_info["device"])
        return json_response({"terms": terms, "nonce": nonce, "url": self._url})

    async def _give(self, request: web.Request) -> web.Response:
        device, asked = request.match_info["device"], await read_json(request, KeyRequest, MAX_BODY_BYTES)
        await self._folder_wait.check_over()  # The device may be banned, or the terms ended.
        await self._terms()
        if not any(asks_for_key(url, device, asked) for url in self._spellings):
            raise BadInput(
                f"the signature is not this key's, for {self._url}. If you mean that cluster, ask there"
            )
        if device != device_id(asked.key) and await attestations.key_of(self._store, device) != asked.key:
            raise BadInput("this key does not hold that id. For an id from 0.1, run `shoal identity move`")
        credit = await self._credits.of(device, request)
        terms, bans = await self._terms(), self._role.bans  # As they are after the wait for the ledger.
        if device in bans.devices or bans.has_address(Visit.of(request).address):
            raise ApiError(403, "banned", "The operator has banned this device or its address.")
        if (limits := terms.limits(credit.total)) is None:
            message = f"A key needs {terms.credit:,} credit, and this device has {credit.total:,}."
            raise ApiError(403, "too_little_credit", message)
        owner = likeness(tidy(credit.owner))
        key = await self._accounts.give_volunteer(device, asked.nonce, credit.total, limits, owner)
        return json_response({"key": key, **limits})

    async def _terms(self) -> ShareTerms:
        if terms := await self._accounts.terms():
            return terms
        raise ApiError(403, "no_volunteer_keys", "This cluster gives volunteers no API keys.")
