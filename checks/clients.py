"""Users who chat, retry, race, hang up and misuse ids, and write down all of it."""

import asyncio
import itertools
import random
import secrets
from collections.abc import Coroutine, Sequence
from pathlib import Path

import aiohttp

from checks import exchange
from checks.layouts import naming
from checks.prompts import WORDS, Content, Prompts
from checks.records import Attempt, Drafts, Journal, Outage, Unsought, now_ms
from checks.stalls import Stalls, from_now
from checks.web import NETWORK_ERRORS, open_session, total

PROBE_GAP_S, HEALTH_GAP_S, HEALTH_TIMEOUT_S = 0.5, 0.1, 1.5
SLOW_HEALTH_MS = 150
LINGER_S, RECOVERY_S = 5.0, 90.0
CROWD_GAP_S, CROWD_TOKENS, CROWD_SEEDS = 10.0, 48, 16
FIRST_RUSH_S, RUSH_GAP_S = 15.0, 50.0  # Every other one meets a drought, so a quick fleet has a queue too.
RUSH_PROMPTS, RUSH_DEADLINE_S = 8, 30
HOGS, HOG_WORDS, HOG_S = 24, 2000, 5.0
PRYING_WORDS = 16, 150  # Within one pass, and over two pages.
ENDLESS_WORDS = 20_000  # More than a toy's context.
IDLE_S, SECOND_DEADLINE_S, SECOND_TOKENS = 1.0, 1.0, 64
NEIGHBOUR_DEADLINE_S, VOLUNTEER_GAP_S = 12, 0.5
METRICS_GAP_S = 3.0
RETRIES, LAST_REVISITS = 5, 60


class Clients:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        journal: Journal,
        urls: list[str],
        keys: list[str],
        seed: int,
        models: Sequence[str] = (),
    ) -> None:
        self._models = models
        self._session, self._journal, self._urls, self._keys = session, journal, urls, keys
        self._revoked_key = keys[2] if len(keys) > 2 else ""
        self._rng = random.Random(seed)
        self._prompts = Prompts(self._rng)
        self._side_rng = random.Random(f"{seed} side")  # For load that must not change the others' draws.
        self._side_prompts = Prompts(self._side_rng)
        self._volunteers = False
        # A second run on one cluster must not find its ids bound.
        self._run = secrets.token_hex(4)
        self._ids = (f"{self._run}-{number}" for number in itertools.count())
        self._accepted: dict[str, Content] = {}
        self._served: set[str] = set()  # The versions that have completed a reply.
        self._stalls = Stalls()

    async def run(
        self,
        users: int,
        crowd: int,
        seconds: float,
        health: aiohttp.ClientSession,
        ca: Path | None,
        awaited: tuple[str, float] = ("", 0),
    ) -> None:
        until = now_ms() + int(seconds * 1000)
        watchers = [asyncio.create_task(self._watch(health, url)) for url in self._urls]
        watchers += [asyncio.create_task(self._count_drafts(health, url)) for url in self._urls]
        if len(self._keys) < 2:
            self._journal.add(Unsought(["accounts"]))
        watchers.append(asyncio.create_task(self._stalls.watch()))
        async with asyncio.TaskGroup() as group:
            # These may outlast the devices, so recovery does not wait for them.
            if crowd:
                group.create_task(self._throng(crowd, until))
                group.create_task(self._probe_as_neighbour(until))
            group.create_task(self._keep_alive(ca, until))
            group.create_task(self._rush(until))
            if self._revoked_key:
                group.create_task(self._return_revoked(until))
            await asyncio.gather(self._probe(until), *(self._use(until) for _ in range(users)))
            version, more_s = awaited
            rollout = asyncio.create_task(self._await_version(version, until + int(more_s * 1000)))
            await asyncio.gather(*map(self._await_recovery, self._urls))
        await asyncio.gather(rollout, *(self._revisit() for _ in range(LAST_REVISITS)))
        for watcher in watchers:
            watcher.cancel()

    async def run_as_volunteers(self, until: int) -> None:
        self._volunteers = True
        watcher = asyncio.create_task(self._stalls.watch())
        for habit in itertools.cycle([self._pry, self._pry, self._converse]):
            if now_ms() >= until:
                break
            await _cut_short(habit(), until)
            await asyncio.sleep(VOLUNTEER_GAP_S)
        watcher.cancel()

    async def _probe(self, until: int) -> None:
        async with asyncio.TaskGroup() as group:
            while now_ms() < until:
                content, deadline_s = self._prompts.probe(), self._rng.choice([3, 12])
                group.create_task(self._ask(next(self._ids), content, "probe", deadline_s=deadline_s))
                await asyncio.sleep(PROBE_GAP_S)

    async def _probe_as_neighbour(self, until: int) -> None:
        async with asyncio.TaskGroup() as group:
            while now_ms() < until:
                content, url = self._side_prompts.probe(), self._side_rng.choice(self._urls)
                group.create_task(self._ask(next(self._ids), content, "neighbour", url, NEIGHBOUR_DEADLINE_S))
                await asyncio.sleep(PROBE_GAP_S)

    async def _keep_alive(self, ca: Path | None, until: int) -> None:
        """A reply that can't be over in time, on a connection that has been used and then stood idle."""
        for url in itertools.cycle(self._urls):
            if now_ms() >= until:
                return
            content = self._side_prompts.short() | {"max_tokens": SECOND_TOKENS, "ignore_eos": True}
            async with open_session(ca, reuse=True) as session:
                is_open = await _get(session, f"{url}/healthz", HEALTH_TIMEOUT_S) is not None
                await asyncio.sleep(IDLE_S)
                if is_open:
                    await self._ask(
                        next(self._ids), content, "second", url, SECOND_DEADLINE_S, session=session
                    )

    async def _return_revoked(self, until: int) -> None:
        async with asyncio.TaskGroup() as group:
            while now_ms() < until:
                group.create_task(self._ask(next(self._ids), self._prompts.short(), "revoked", deadline_s=6))
                await asyncio.sleep(PROBE_GAP_S)

    async def _use(self, until: int) -> None:
        habits = [self._converse, self._race, self._race_contents, self._hang_up, self._hurry, self._revisit]
        habits += [self._repeat, self._pry]
        while now_ms() < until:
            habit = self._rng.choices(habits, [3, 2, 1, 1, 1, 3, 2, 1])[0]
            await _cut_short(habit(), until)
            await asyncio.sleep(self._rng.uniform(0, 0.3))

    async def _throng(self, chats: int, until: int) -> None:
        while now_ms() + CROWD_GAP_S * 1000 < until:
            await asyncio.sleep(CROWD_GAP_S)
            seeded = map(crowd_content, range(chats))
            await asyncio.gather(*(self._ask(next(self._ids), each, "crowd") for each in seeded))

    async def _rush(self, until: int) -> None:
        """Long prompts come together, and queue for admission behind longer ones whose users soon give up."""
        await asyncio.sleep(FIRST_RUSH_S)
        while now_ms() + RUSH_DEADLINE_S * 1000 < until:
            async with asyncio.TaskGroup() as group:
                group.create_task(asyncio.sleep(min(RUSH_GAP_S, (until - now_ms()) / 1000)))
                for _ in range(HOGS):
                    content = self._prompts.short(HOG_WORDS)
                    group.create_task(self._ask(next(self._ids), content, "hog", hang_up_s=HOG_S))
                await asyncio.sleep(0.5)
                for _ in range(RUSH_PROMPTS):
                    group.create_task(self._ask_at_length(until))

    async def _ask_at_length(self, until: int) -> None:
        request, content = next(self._ids), self._prompts.long()
        if self._rng.random() < 0.3:
            await self._ask(request, content, hang_up_s=self._rng.uniform(0.1, 4))
        while now_ms() < until:
            attempt = await self._ask(request, content, deadline_s=RUSH_DEADLINE_S)
            if attempt.outcome == "done" or attempt.error.get("status") == 410:
                return
            await asyncio.sleep(self._rng.uniform(0.1, 1))

    async def _repeat(self) -> None:
        await self._insist(next(self._ids), self._prompts.repetitive())

    async def _pry(self) -> None:
        """Another account sends a prompt that the first has just used, under its id, with other content."""
        request, message = next(self._ids), self._prompts.message(self._rng.choice(PRYING_WORDS))
        first = await self._ask(request, {"messages": [message], "max_tokens": 2}, "bait")
        if first.outcome == "done" and len(self._keys) > 1:
            await self._ask(request, {"messages": [message], "max_tokens": 1}, "prying", first.url)

    async def _converse(self) -> None:
        content = self._prompts.usual()
        for _ in range(self._rng.randint(1, 3)):
            attempt = await self._insist(next(self._ids), content)
            if attempt.outcome != "done":
                return
            turn = [{"role": "assistant", "content": attempt.text}, self._prompts.message()]
            content = self._prompts.usual() | {"messages": content["messages"] + turn}

    async def _race(self) -> None:
        request, content = next(self._ids), self._prompts.any()

        async def later(url: str) -> None:
            await asyncio.sleep(self._rng.choice([0, 0, self._rng.uniform(0, 1.5)]))
            await self._ask(request, content, url=url)

        await asyncio.gather(*map(later, self._urls))

    async def _race_contents(self) -> None:
        request = next(self._ids)
        await asyncio.gather(*(self._ask(request, self._prompts.short(), url=url) for url in self._urls))
        request, content = f"{request}-models", self._side_prompts.short() if self._models else {}
        await asyncio.gather(*(self._ask(request, content | {"model": name}) for name in self._models))

    async def _hang_up(self) -> None:
        request, content = next(self._ids), self._prompts.any()
        await self._ask(request, content, hang_up_s=self._rng.uniform(0.01, 1.5))
        if self._rng.random() < 0.7:
            await self._insist(request, content)

    async def _hurry(self) -> None:
        request, content = next(self._ids), self._prompts.any()
        await self._ask(request, content, deadline_s=self._rng.choice([0.5, 1, 2]))
        if self._rng.random() < 0.5:
            await self._insist(request, content)

    async def _revisit(self) -> None:
        """An id from any earlier time, which the store may have had every chance to forget."""
        if self._accepted:
            request, content = self._rng.choice(list(self._accepted.items()))
            changes: list[Content] = [{"max_tokens": 3}, {"seed": 1}, {"messages": [self._prompts.message()]}]
            if self._rng.random() < 0.5:
                await self._ask(request, content | self._rng.choice(changes), "revisit")
            for name in (each for each in self._models if each != content["model"]):
                await self._ask(request, content | {"model": name}, "revisit")
            await self._ask(request, content, "revisit")

    async def _await_version(self, version: str, until: int) -> None:
        """A rollout stands still while all devices are frozen, which a short run does at its load's end."""
        async with asyncio.TaskGroup() as group:
            while version not in self._served and now_ms() < until:
                group.create_task(self._ask(next(self._ids), self._prompts.probe(), "probe", deadline_s=12))
                await asyncio.sleep(PROBE_GAP_S)

    async def _await_recovery(self, url: str) -> None:
        until = now_ms() + RECOVERY_S * 1000
        while now_ms() < until:
            if (await self._ask(next(self._ids), self._prompts.short(), "recovery", url)).outcome == "done":
                break
            await asyncio.sleep(1)
        await self._ask(next(self._ids), self._prompts.short(ENDLESS_WORDS), "endless", url)
        if self._keys:
            await self._ask(next(self._ids), self._prompts.short(), "keyless", url)

    async def _insist(self, request: str, content: Content) -> Attempt:
        for _ in range(RETRIES):
            attempt = await self._ask(request, content)
            if attempt.outcome == "done":
                break
            await asyncio.sleep(self._rng.uniform(0.1, 1))
        return attempt

    async def _ask(
        self,
        request: str,
        content: Content,
        purpose: str = "chat",
        url: str = "",
        deadline_s: float = 15,
        hang_up_s: float | None = None,
        session: aiohttp.ClientSession | None = None,
    ) -> Attempt:
        stream = purpose in ("probe", "neighbour", "second", "herd", "long") or (
            purpose != "prying" and self._rng.random() < 0.8
        )
        url, content = url or self._rng.choice(self._urls), naming(self._models, request) | content
        attempt = Attempt(request, url, content, stream, deadline_s, now_ms(), purpose, purpose == "prying")
        attempt.volunteer = self._volunteers
        is_other = purpose in ("prying", "neighbour") and len(self._keys) > 1
        key = self._keys[is_other] if self._keys and purpose != "keyless" else ""
        key = self._revoked_key if purpose == "revoked" else key
        stalled_ms = from_now(self._stalls.count)
        try:
            await exchange.send(session or self._session, attempt, key, stalled_ms, hang_up_s)
        except asyncio.CancelledError:
            if not attempt.endings:
                attempt.outcome, attempt.ended = "hung_up", now_ms()
            raise
        finally:
            attempt.stalled_ms = stalled_ms()
            self._journal.add(attempt)
        if attempt.status == 200 and purpose not in ("prying", "neighbour", "second", "hog", "revoked"):
            self._accepted.setdefault(request, content)
        if attempt.outcome == "done":
            self._served.update(attempt.versions)
        return attempt

    async def _watch(self, session: aiohttp.ClientSession, url: str) -> None:
        while True:
            began = now_ms()
            failed = await _get(session, f"{url}/healthz", HEALTH_TIMEOUT_S) is None
            if failed or now_ms() - began > SLOW_HEALTH_MS:
                self._journal.add(Outage(url, began, now_ms(), failed))
            await asyncio.sleep(HEALTH_GAP_S)

    async def _count_drafts(self, session: aiohttp.ClientSession, url: str) -> None:
        while True:
            await asyncio.sleep(METRICS_GAP_S)
            if metrics := await _get(session, f"{url}/metrics", METRICS_GAP_S):
                self._journal.add(Drafts(url, total(metrics, "drafts"), total(metrics, "drafts_kept")))


def crowd_content(number: int) -> Content:
    """One short prompt and few seeds, so that neither the fleet nor the reference has much else to do."""
    messages = [{"role": "user", "content": WORDS[0]}]
    return {"messages": messages, "max_tokens": CROWD_TOKENS, "seed": number % CROWD_SEEDS}


async def _cut_short(load: Coroutine[None, None, None], until: int) -> None:
    """Its users hang up soon after the end, so that recovery is tried while the devices are still there."""
    task = asyncio.create_task(load)
    await asyncio.wait([task], timeout=max(0, until - now_ms()) / 1000 + LINGER_S)
    if task.done():
        task.result()
    task.cancel()


async def _get(session: aiohttp.ClientSession, url: str, timeout_s: float) -> str | None:
    try:
        async with asyncio.timeout(timeout_s), session.get(url) as response:
            return await response.text()
    except NETWORK_ERRORS:
        return None
