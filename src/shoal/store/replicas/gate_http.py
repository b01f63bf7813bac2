"""How gates hear from each other, and from the operator: two routes behind the cluster's secret."""

import asyncio
import contextlib
import hmac
import ssl
from collections.abc import AsyncIterator, Callable, Iterable

import aiohttp
import msgspec
from aiohttp import web

from shoal.errors import BadInput
from shoal.store.replicas.gate import (
    GateReport,
    Reports,
    left_behind,
    stored_hosts,
    successors,
    were_taken_out,
)
from shoal.store.replicas.settings import MemberAddress, MemberSettings
from shoal.system.addresses import bind_host
from shoal.system.renewal import load_certificate

ANSWER_S = 1.0


@contextlib.asynccontextmanager
async def serve_gate(
    settings: MemberSettings, report: Callable[[], GateReport], force: Callable[[], None]
) -> AsyncIterator[None]:
    credentials = _credentials(settings).encode()

    async def answer(request: web.Request) -> web.Response:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(given, credentials):
            raise web.HTTPUnauthorized
        if request.method == "POST":
            force()
        return web.json_response(body=msgspec.json.encode(report()))

    app = web.Application()
    app.add_routes([web.get("/report", answer), web.post("/force-start", answer)])
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        tls = _tls(settings, ssl.Purpose.CLIENT_AUTH)
        await web.TCPSite(
            runner, bind_host(settings.listen), settings.address.gate_port, ssl_context=tls
        ).start()
        yield
    finally:
        await runner.cleanup()


class Gates:
    def __init__(self, settings: MemberSettings) -> None:
        self._settings = settings
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=_tls(settings, ssl.Purpose.SERVER_AUTH) or False),
            headers={"Authorization": _credentials(settings)},
            timeout=aiohttp.ClientTimeout(total=ANSWER_S),
            raise_for_status=True,
        )
        self.failures: dict[str, str] = {}  # Why each silent member last gave no report.

    async def aclose(self) -> None:
        await self._session.close()

    async def reports(self, names: Iterable[str]) -> Reports:
        names = list(names)
        members = self._settings.members
        answers = await asyncio.gather(*(self._ask("GET", name, members[name], "report") for name in names))
        return {name: report for name, report in zip(names, answers, strict=True) if report}

    async def with_strangers(self, reports: Reports) -> tuple[Reports, dict[str, MemberAddress]]:
        """Adds the members that the stored configuration has and the settings lack, as after `replace`.

        Returns all members too. One that gives no name of its own goes by its address. Silent ones are
        left out if the settings have a successor for each, whose disk then counts in its place.
        """
        reports, members = dict(reports), dict(self._settings.members)
        asked, vacated = {address.mongod for address in members.values()}, []
        while unknown := set(stored_hosts(reports)) - asked:
            asked.add(host := min(unknown))
            address = next(iter(members.values())).beside(host)
            report = await self._ask("GET", host, address, "report")
            if report and any(report.stop_id == known.stop_id for known in reports.values()):
                vacated.append(host)  # Another name of a member's host. Its disk must not count twice.
            elif report:
                name = report.name if report.name and report.name not in members else host
                members[name], reports[name] = address, report
            else:
                members[host] = address
                vacated.append(host)
        hosts = {name: address.mongod for name, address in self._settings.members.items()}
        silent = [host for host in vacated if host in members]
        is_meant = were_taken_out(silent, self._settings.name, reports)
        if is_meant and len(vacated) <= len(successors(reports, hosts)):
            for host in silent:
                del members[host], self.failures[host]
        for name in left_behind(self._settings.name, reports, hosts):
            del members[name]
            self.failures.pop(name, None)
            # A plan needs the same names at every gate, so one that has moved gets its own.
            for host in [
                host for host, report in reports.items() if report.name == name and host not in hosts
            ]:
                members[name], reports[name] = members.pop(host), reports.pop(host)
        return reports, members

    async def force_start(self, name: str) -> None:
        if await self._ask("POST", name, self._settings.members[name], "force-start") is None:
            raise BadInput(f"the store member {name} must be running: {self.failures[name]}")

    async def _ask(self, method: str, name: str, address: MemberAddress, route: str) -> GateReport | None:
        url = f"{'https' if self._settings.tls else 'http'}://{address.gate}/{route}"
        try:
            async with self._session.request(method, url) as response:
                report = msgspec.json.decode(await response.read(), type=GateReport)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            self.failures[name] = str(error) or "no answer"
            return None
        self.failures.pop(name, None)
        return report


def _credentials(settings: MemberSettings) -> str:
    return f"Bearer {settings.password('gate')}"


def _tls(settings: MemberSettings, purpose: ssl.Purpose) -> ssl.SSLContext | None:
    if settings.tls is None:
        return None
    context = ssl.create_default_context(purpose, cafile=settings.tls.authority)
    both = settings.tls.certificate_and_key
    host = settings.address.host if purpose is ssl.Purpose.CLIENT_AUTH else None  # Nobody checks a client's.
    load_certificate(context, both, both, settings.tls.authority, host)
    return context
