"""The volunteer: it dials the dispatchers that it is assigned to, and claims what they left unsettled."""

import asyncio
import itertools
import logging
import random
import sys
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from shoal.errors import BadInput
from shoal.wire import messages
from shoal.wire.connection import Connection
from shoal.wire.credentials import Credentials, site_of
from shoal.worker.downloads import NO_ASSIGNMENT, Downloader
from shoal.worker.host import Host
from shoal.worker.line import Line
from shoal.worker.network import is_stranger, relay_url
from shoal.worker.receipts import Receipts
from shoal.worker.turns import Turns

log = logging.getLogger(__name__)

MAX_UNANSWERED_HEARTBEATS = 4
FIRST_REDIAL_S, LONGEST_REDIAL_S = 0.5, 8.0
LOOK_AROUND_S = 2.0
FIRST_RELAYED_S, LONGEST_RELAYED_S = 8.0, 600.0  # Between a relayed line's tries of the direct way.
CLAIMS_WHEN_IDLE = 16
CLAIM_BYTES_AT_ONCE = 256 << 10  # Unless one alone is larger.
CLAIM_PAUSE_S, LONGEST_CLAIM_PAUSE_S = 0.05, 3600.0
# A long list of slices is reported no more often than a tenth of an address's allowance pays for.
LONG_HOLDINGS_BYTES, HOLDINGS_BYTES_PER_S = 8 << 10, 200 << 10


class Worker:
    def __init__(
        self,
        host: Host,
        credentials: Credentials,
        budget_bytes: int,
        name: str | None = None,
        owner: str | None = None,
        rng: random.Random | None = None,
        receipts: Receipts | None = None,
        fronts: Callable[[], Sequence[str]] = tuple,
        save_up: Callable[[int], Awaitable[None]] | None = None,
        claims_in_parts: bool = True,
        cluster: Callable[[], str] = str,
        compacts: bool = True,
        given: Sequence[str] = (),
    ) -> None:
        """`fronts` relay for a device that can dial no other port, and last of all the URLs that it was
        `given`, which may be a tunnel's. `save_up` waits until a limit on the uplink lets so many bytes of
        claims through at once. Unless it `compacts` proofs, its host may."""
        self.lines: dict[str, Line] = {}
        self.assignment = NO_ASSIGNMENT
        self.receipts = receipts or Receipts()
        self._rests = False  # It leaves only to rest.
        self.claims_allowed = sys.maxsize  # It sends no more than so many from now on.
        self.trouble = ""
        self.upgrade_to = ""  # A release that some dispatcher has asked for.
        self._host, self._rng = host, rng or random.Random()
        self._given, self._alias = given, ""  # The one of them that relayed its last line, if unlisted.
        self._first_dials = Turns(self._rng.choice)
        self.downloads = Downloader(
            host, budget_bytes, self._rng, self.receipts, self._report_holdings, self._fronts_in_reach
        )
        self.receipts.on_refusal = self.downloads.suspect_damage
        self._credentials, self._fronts, self._cluster = credentials, fronts, cluster
        self._hello = partial(credentials.hello, budget_bytes, name=name, owner=owner, row_by_row=True)
        self._keepers: dict[str, asyncio.Task[None]] = {}
        self._claimer: asyncio.Task[None] | None = None
        self._save_up, self._claims_in_parts, self._compacts = save_up, claims_in_parts, compacts
        self._cut_claims = 0  # Large ones in a row whose connection ended first.
        self._reporter: asyncio.Task[None] | None = None
        self._unreported = False
        self._stirred = asyncio.Event()
        self._leaving = False

    @property
    def unsettled(self) -> int:
        return self.receipts.count

    @property
    def credited(self) -> int:
        return self.receipts.credited_pieces

    async def run(self) -> None:
        """Serves until cancelled. Raises BadInput if its identity needs a step from its volunteer."""
        try:
            async with asyncio.TaskGroup() as self._tasks:
                self._tasks.create_task(self.downloads.run())
                await self._stay_connected()
        except* BadInput as refusals:
            raise refusals.exceptions[0] from None

    def leave(self, rests: bool) -> None:
        """Takes no more calls."""
        self._leaving, self._rests = True, rests
        if self._claimer and self._cut_claims:  # Its pause may be long.
            self._claimer.cancel()
        self.downloads.follow(NO_ASSIGNMENT)
        for line in self.lines.values():
            line.say(messages.Goodbye(self._rests))
            line.heartbeat()

    async def drain(self, rests: bool = False) -> None:
        """Leaves, and returns when every answered call has its fate."""
        self.leave(rests)
        for line in list(self.lines.values()):
            await line.caught_up.wait()
        while self.unsettled > len(self.receipts.stranded):
            self._start_claiming()
            await self._host.sleep(0.1)

    def redial(self) -> None:
        """Drops every connection and volunteers again at once."""
        for line in list(self.lines.values()):
            line.close()
        for keeper in self._keepers.values():
            keeper.cancel()
        self._keepers.clear()
        self.lines.clear()
        self._dial_assigned()
        self._stirred.set()

    async def _stay_connected(self) -> None:
        """With no dispatcher at all, asks a coordinator for any one, which will tell it where to go."""
        failures = 0
        while True:
            if any(line.welcomed for line in self.lines.values()):
                failures = 0
                self._stirred.clear()
                await self._stirred.wait()
            elif not self._keepers or failures:
                await self._look_around()
            await self._host.sleep(LOOK_AROUND_S + self._backoff_s(failures))
            failures += 1

    async def _look_around(self) -> None:
        try:
            urls = await self._host.find_dispatchers()
        except OSError as error:
            self.trouble = f"no coordinator answers: {error}"
        else:
            if urls:
                self._dial(self._first_dials.next_of(urls))

    def _on_assignment(self, assignment: messages.Assignment) -> None:
        if assignment.order >= self.assignment.order or not self._is_connected_as_assigned():
            self.assignment = assignment
            self.downloads.follow(NO_ASSIGNMENT if self._leaving else assignment)
            self._dial_assigned()

    def _is_connected_as_assigned(self) -> bool:
        """If not, any word is taken: the cluster may have been rebuilt, with its epochs from zero."""
        return any(self.lines[url].leases for url in self.assignment.dispatchers if url in self.lines)

    def _dial_assigned(self) -> None:
        for url in self.assignment.dispatchers:
            self._dial(url)

    def _dial(self, url: str) -> None:
        if url not in self._keepers:
            self._keepers[url] = self._tasks.create_task(self._keep(url))

    async def _keep(self, url: str) -> None:
        """Dials once, and again for as long as the assignment names this dispatcher."""
        failures = strangers = 0

        def shuns(cluster: str) -> bool:
            nonlocal strangers
            ours = self._cluster()  # The trial of a restore has no name, but a path of its own.
            if is_other := bool(ours) and is_stranger(url, cluster, ours):
                self.trouble, strangers = f"another cluster answers at {url}", strangers + 1
            return is_other

        while True:
            line = Line(
                self._host,
                self.receipts,
                self._on_assignment,
                in_parts=self._claims_in_parts,
                is_stranger=shuns,
                compacts=self._compacts,
            )
            key = self._credentials.cluster_key
            await self._converse(url, line, strangers)
            self._stirred.set()
            failures = 0 if line.welcomed and not line.refusal else failures + 1
            await self._host.sleep(self._heed(line.refusal, key) + self._backoff_s(failures))
            if url not in self.assignment.dispatchers:
                del self._keepers[url]
                return

    async def _converse(self, url: str, line: Line, strangers: int) -> None:
        try:
            connection, relay = await self._connect(url, line, strangers)
        except OSError as error:
            self.trouble = f"cannot reach {url}: {error}"
            return
        self.trouble = ""
        alias = self._alias = relay if relay in self._aliases() else ""
        line.open(
            connection,
            self._hello(self.downloads.holdings()),
            partial(self._credentials.sign, url, relay=site_of(alias) if alias else relay),
        )
        if self._leaving:
            line.say(messages.Goodbye(self._rests))
        self.lines[url] = line
        chores = [asyncio.create_task(self._beat(url, line))]
        if relay and not strangers:
            chores.append(asyncio.create_task(self._leave_relay(url, line)))
        try:
            await line.closed.wait()
            if alias and not (line.welcomed or line.refusal or self.trouble):
                self.trouble = f"the cluster hung up. Its `allowed_origins` may lack {site_of(alias)}"
        finally:
            for chore in chores:
                chore.cancel()
            line.close()
            if self.lines.get(url) is line:
                del self.lines[url]

    async def _connect(self, url: str, line: Line, strangers: int) -> tuple[Connection, str]:
        """Also returns the front that relays it, if one does. After a stranger, the next way goes first."""
        ways = deque(filter(None, ([""], self._fronts(), self._aliases())))
        ways.rotate(-strangers)
        while True:
            relay = self._rng.choice(way) if len(way := ways.popleft()) > 1 else way[0]
            try:
                return await self._host.dial(relay_url(relay, url) if relay else url, line), relay
            except OSError:
                if not ways:
                    raise

    def _aliases(self) -> list[str]:
        return [url for url in self._given if url not in self._fronts()]

    def _fronts_in_reach(self) -> Sequence[str]:
        return [self._alias] if self._alias else self._fronts()

    async def _leave_relay(self, url: str, line: Line) -> None:
        """Ends the line once its dispatcher can be dialled, since relayed calls share a core with chats."""
        pause_s, trial = FIRST_RELAYED_S, Line(self._host, self.receipts, self._on_assignment)
        while not line.closed.is_set():
            await self._host.sleep(pause_s * self._rng.uniform(0.5, 1.0))
            try:
                connection = await self._host.dial(url, trial)
            except OSError:
                pause_s = min(2 * pause_s, LONGEST_RELAYED_S)
            else:
                # A connection that is closed before its reader has begun would stay open.
                asyncio.get_running_loop().call_soon(connection.close)
                line.close()

    async def _beat(self, url: str, line: Line) -> None:
        # A random first wait keeps devices that dialled together from beating together.
        await self._host.sleep(self._rng.uniform(0.1, 1.0))
        while line.missed_heartbeats < MAX_UNANSWERED_HEARTBEATS and not self._is_spare(url, line):
            line.heartbeat()
            self._start_claiming()
            await self._host.sleep(line.heartbeat_s * self._rng.uniform(0.8, 1.0))
        line.close()

    def _is_spare(self, url: str, line: Line) -> bool:
        if url in self.assignment.dispatchers or line.awaiting.calls or line.awaiting.claims:
            return False
        return any(self.lines[other].welcomed for other in self.assignment.dispatchers if other in self.lines)

    def _heed(self, refusal: messages.Refusal | None, cluster_key: str | None) -> float:
        if refusal is None or (
            refusal.reason == messages.KEYLESS and self._credentials.pass_over(cluster_key)
        ):
            return 0.0
        self.trouble = refusal.reason
        if refusal.upgrade_to:
            self.upgrade_to = refusal.upgrade_to
        # Other dispatchers may still take it, as in the middle of an upgrade.
        return messages.TOO_OLD_RETRY_S if refusal.retry_after_s is None else refusal.retry_after_s

    def _backoff_s(self, failures: int) -> float:
        return self._rng.uniform(0, min(LONGEST_REDIAL_S, FIRST_REDIAL_S * 2 ** min(failures, 10)))

    def _report_holdings(self) -> None:
        for line in self.lines.values():
            line.forget_slices()
        self._unreported = True
        if self._reporter is None or self._reporter.done():
            self._send_holdings()

    def _send_holdings(self) -> None:
        frame, self._unreported = messages.encode(self.downloads.holdings()), False
        for line in self.lines.values():
            line.send(frame)
        if len(frame) > LONG_HOLDINGS_BYTES:
            self._reporter = self._tasks.create_task(self._report_after(len(frame) / HOLDINGS_BYTES_PER_S))

    async def _report_after(self, pause_s: float) -> None:
        await self._host.sleep(pause_s)
        if self._unreported:
            self._send_holdings()

    def _start_claiming(self) -> None:
        if self.receipts.unclaimed and (self._claimer is None or self._claimer.done()):
            self._claimer = self._tasks.create_task(self._claim())

    async def _claim(self) -> None:
        """Claims yield to calls: while calls come, one claim at a time is on the uplink."""
        calls_seen, turns = 0, len(self.receipts.unclaimed)
        while turns > 0 and self.receipts.unclaimed and self.claims_allowed:
            most = min(CLAIMS_WHEN_IDLE if self._calls() == calls_seen else 1, self.claims_allowed)
            if self._save_up:
                await self._save_up(self._next_claims(most)[1])
            lines = [line for line in self.lines.values() if line.takes_claims]
            count, size_bytes = self._next_claims(most)
            if lines and count:
                line, calls_seen, turns = self._rng.choice(lines), self._calls(), turns - count
                self.claims_allowed -= count
                line.claim(count)
                took_s = 0.0
                while size_bytes > CLAIM_BYTES_AT_ONCE and not line.caught_up.is_set():
                    await self._host.sleep(CLAIM_PAUSE_S)
                    took_s += CLAIM_PAUSE_S
                await line.caught_up.wait()
                if took_s and not self._leaving:  # Nothing overtakes a message, so calls get their turn now.
                    self._cut_claims = min(self._cut_claims + 1, 20) if line.closed.is_set() else 0
                    await self._host.sleep(min(took_s * 2**self._cut_claims, LONGEST_CLAIM_PAUSE_S))
            await self._host.sleep(CLAIM_PAUSE_S if lines else LOOK_AROUND_S / 4)

    def _calls(self) -> int:
        return sum(line.calls for line in self.lines.values())

    def _next_claims(self, most: int) -> tuple[int, int]:
        """How many go at once, and their size."""
        count = size_bytes = 0
        for receipt in itertools.islice(self.receipts.unclaimed, most):
            if count and size_bytes + receipt.claim_bytes > CLAIM_BYTES_AT_ONCE:
                break
            count, size_bytes = count + 1, size_bytes + receipt.claim_bytes
        return count, size_bytes
