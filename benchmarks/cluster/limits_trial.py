"""What the cases of `limits.py` share: a real cluster, requests at a given rate, and readings of its load."""

import asyncio
import contextlib
import itertools
import math
import os
import random
import re
import time
import uuid
from collections import defaultdict
from dataclasses import dataclass, field
from statistics import fmean, median

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from shoal.client import Attempt, Client, RequestFailed
from shoal.lab.bench.usage import Meter
from shoal.lab.load.records import Conversation, Stream, Turn
from shoal.model.toy import toy_words

CALM_LOAD, PATIENCE, RECOVERY_S, WATCH_S = 0.5, 3.0, 10.0, 6.0
PATIENT_S = 300.0  # The family's own deadline.
WORDS = toy_words()


@dataclass(eq=False)
class Request:
    conversation: Conversation
    came_at: float
    heard_at: list[float] = field(default_factory=list)
    ended_at: float = math.inf
    is_done: bool = False
    status: int | None = None  # Of its error.

    @property
    def gaps_s(self):
        """With the one that its end cut short."""
        return [later - at for at, later in itertools.pairwise([*self.heard_at, min(self.ended_at, now())])]


now = time.monotonic


class Trial:
    def __init__(self, ready, clock, http, lengths):
        self.ready, self.clock, self.lengths, self._tasks = ready, clock, lengths, set()
        self.requests, self.readings = [], defaultdict(list)
        self.best_per_s = self.deadline_s = self.gap_s = self.calm_s = 0.0
        self.load, self.insists = 0.0, False  # Of the requests that keep coming.
        self.http, self._client = http, Client(http, ready.run.urls)

    async def calibrate(self):
        """The best rate is that of twice as many patient clients as the reported capacity could serve."""
        self._start(self._read())
        alone = await asyncio.gather(*(self.ask(*self.lengths) for _ in range(3)))
        alone_s = median(each.ended_at - each.came_at for each in alone)
        self.deadline_s = PATIENCE * alone_s
        self.gap_s = median(gap for each in alone for gap in each.gaps_s)
        reported_per_s = self.readings["chats_capacity_tokens_per_s"][-1][1] / sum(self.lengths)
        async with self.clients(2 * reported_per_s * alone_s, *self.lengths, ramp_s=5):
            await asyncio.sleep(13)
            span = await self.span(12)
        self.best_per_s = self.heard_per_s(span) / self.lengths[1]
        self.load = CALM_LOAD
        self._start(self._offer())
        await asyncio.sleep(RECOVERY_S)
        self.calm_s = median(each.ended_at - each.came_at for each in await self.watch())
        found = {"best/s": self.best_per_s, "reported": reported_per_s, "deadline": self.deadline_s}
        return found | self.accounts(span)

    async def span(self, seconds):
        began = now()
        await asyncio.sleep(seconds)
        return began, now()

    async def watch(self):
        """The requests that come next, once they have ended."""
        came = self.came(await self.span(WATCH_S))
        while any(each.ended_at == math.inf for each in came):
            await asyncio.sleep(0.1)
        return came

    async def recovery(self):
        """Ten seconds on: the share that fails, and the median one's time over that of a calm fleet."""
        self.load, self.insists = CALM_LOAD, False
        await asyncio.sleep(RECOVERY_S)
        came = await self.watch()
        took_s = median(each.ended_at - each.came_at for each in came)
        return {"then_fail": fmean(not each.is_done for each in came), "then_time": took_s / self.calm_s}

    def came(self, span):
        return [each for each in self.requests if span[0] <= each.came_at < span[1]]

    def done(self, span):
        return [each for each in self.requests if each.is_done and span[0] <= each.ended_at < span[1]]

    def heard_per_s(self, span):
        heard = sum(span[0] <= at < span[1] for each in self.requests for at in each.heard_at)
        return heard / (span[1] - span[0])

    def accounts(self, span):
        """The busy share of its cores, that of fronts, store and clients, and that of the fullest uplinks."""
        names = {"cpu": "cpu", "door": "door", "up": "chats_fullest_layer_share"}
        return {
            short: fmean([value for at, value in self.readings[name] if span[0] <= at < span[1]] or [0])
            for short, name in names.items()
        }

    @contextlib.asynccontextmanager
    async def clients(self, count, prompt_tokens, reply_tokens, ramp_s):
        """Each asks again as soon as it is answered."""

        async def keep_asking():
            await asyncio.sleep(random.uniform(0, ramp_s))
            while True:
                await self.ask(prompt_tokens, reply_tokens)

        tasks = [self._start(keep_asking()) for _ in range(math.ceil(count))]
        yield
        for task in tasks:
            task.cancel()

    async def ask(self, prompt_tokens, reply_tokens, deadline_s=None):
        """With a deadline it has one try. Without, it is sent again until it is answered."""
        turn = Turn(uuid.uuid4().hex, " ".join(random.choices(WORDS, k=prompt_tokens)), reply_tokens, None)
        self.requests.append(request := Request(Conversation("", 0.7, [turn]), now()))
        client, body = self._client, request.conversation.body(0)
        attempt = Attempt(client.urls[front := random.randrange(len(client.urls))])

        def hear(text):
            request.heard_at += [now()] * len(text.split())

        try:
            if deadline_s:
                await client.attempt(attempt, body, turn.request_id, deadline_s, hear)
            else:
                attempt = await client.complete(body, hear, deadline_s=PATIENT_S, first=front)
        except RequestFailed as error:
            attempt.error = error
        finally:
            request.ended_at, request.status = now(), attempt.error and attempt.error.status
        if receipt := attempt.receipt:
            request.is_done, ending = True, (attempt.finish_reason, receipt.logits_digest)
            turn.streams.append(Stream(attempt.version, receipt.seed, attempt.text, *ending))
        return request

    def add(self, usage):
        """As the meter's journal."""
        cores_s = len(os.sched_getaffinity(0)) * (usage.until_s - usage.from_s)
        door_s = sum(
            spent_s for name, spent_s in usage.cpu_s.items() if re.search("front|mongod|bench", name)
        )
        self.readings["cpu"].append((now(), sum(usage.cpu_s.values()) / cores_s))
        self.readings["door"].append((now(), door_s / cores_s))

    async def stop(self):
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)

    def _start(self, work):
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task

    async def _offer(self):
        at = now()
        while True:
            at += random.expovariate(self.load * self.best_per_s) if self.load else 0.1
            await asyncio.sleep(at - now())
            if self.load:
                self._start(self.ask(*self.lengths, None if self.insists else self.deadline_s))

    async def _read(self):
        self._start(Meter(self.ready.run.plan).run(self.clock, self))
        for url in itertools.cycle(self.ready.run.urls):
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with asyncio.timeout(2), self.http.get(f"{url}/metrics") as reply:
                    for family in text_string_to_metric_families(await reply.text()):
                        for name, _, value, *_ in family.samples:
                            self.readings[name.removeprefix("shoal_")].append((now(), value))
            await asyncio.sleep(0.5)
