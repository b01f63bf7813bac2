"""Plays one shard of a scenario's chats against the fronts, and records all that comes back."""

import asyncio
import contextlib
import gc
import itertools
import math
import random
from array import array
from collections.abc import Callable
from typing import NamedTuple

import aiohttp
import uvloop

from shoal.client import FINAL_STATUSES, Attempt, Client, FellSilent
from shoal.lab.clock import Clock
from shoal.lab.load.records import Conversation, Outcome, Reading, Stream, Timing, Try, Turn
from shoal.lab.scenario import ChatKind, Scenario
from shoal.model.toy import toy_words

GC_THRESHOLDS = 2000, 2, 1000
FIRST_BACKOFF_S = 0.25
MAX_BACKOFF_S = 4.0
DUPLICATE_AFTER_SHARE = 0.3  # The other duplicates go out while the first is streaming.
DUPLICATE_DELAY_S = 2.0
TEMPLATE_TOKENS = 16  # More than the toy's chat template adds to a turn.
GIVE_UP_STATUSES = FINAL_STATUSES - {504}  # Each try has a deadline of its own.


class LoadPlan(NamedTuple):
    scenario: Scenario
    urls: list[str]
    context_tokens: int
    time_zero: float
    shard: int
    shards: int


def play_shard(plan: LoadPlan) -> tuple[list[Timing], list[Conversation]]:
    gc.freeze()  # A collection holds up every chat of the shard, and would count in their gaps.
    gc.set_threshold(*GC_THRESHOLDS)
    return uvloop.run(_play(plan))


async def _play(plan: LoadPlan) -> tuple[list[Timing], list[Conversation]]:
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, force_close=True)) as http:
        load = LoadPlayer(plan, Client(http, plan.urls))
        slots = [(kind, slot) for kind in plan.scenario.chats for slot in range(kind.sessions)]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(plan.scenario.duration_s - load.clock.now_s()), load.tasks:
                for kind, slot in slots[plan.shard :: plan.shards]:
                    load.tasks.create_task(load.keep_slot(kind, slot))
    return load.timings, load.conversations


class LoadPlayer:
    def __init__(self, plan: LoadPlan, client: Client) -> None:
        self.plan, self.client, self.clock = plan, client, Clock(plan.time_zero)
        self.tasks = asyncio.TaskGroup()
        self.timings: list[Timing] = []
        self.conversations: list[Conversation] = []
        self._words = toy_words()

    async def keep_slot(self, kind: ChatKind, slot: int) -> None:
        """One of a kind's `sessions`: a finished chat is replaced."""
        scenario = self.plan.scenario
        ramped_s = scenario.ramp_s * (slot / kind.sessions - 1)
        await self.clock.sleep_until(ramped_s if kind.start_s is None else kind.start_s)
        system = self._say(scenario.stream("system", kind.name), kind.system_tokens)
        for number in itertools.count():
            if self._has_stopped(kind):
                return
            rng = scenario.stream("chat", kind.name, slot, number)
            await self._converse(kind, system, rng, is_first=slot == number == 0)

    async def _converse(self, kind: ChatKind, system: str, rng: random.Random, is_first: bool) -> None:
        """The first of a kind has to read its system prompt, whatever the cache."""
        conversation = Conversation(system, kind.temperature)
        self.conversations.append(conversation)
        room = self.plan.context_tokens - kind.system_tokens - kind.passing_tokens - TEMPLATE_TOKENS
        version = None
        for number in range(kind.turns.draw_count(rng)):
            prompt_tokens, max_tokens = kind.prompt_tokens.draw_count(rng), kind.reply_tokens.draw_count(rng)
            room -= prompt_tokens + max_tokens + TEMPLATE_TOKENS
            if number and (room < 0 or self._has_stopped(kind)):
                return
            # A first turn is cut to fit the model's context.
            max_tokens, excess = max(1, max_tokens + min(0, room)), max(0, 1 - room - max_tokens)
            prompt_tokens = max(1, prompt_tokens - excess)
            turn = Turn(rng.randbytes(16).hex(), self._say(rng, prompt_tokens), max_tokens, None)
            # Half of the requests leave it to the cluster to draw a seed and bind it to the id.
            turn.seed = rng.choice([None, rng.getrandbits(62)])
            if kind.passing_tokens:  # From a stream of its own, so that a twin's chats stay the same.
                passing_rng = self.plan.scenario.stream("passing", turn.request_id)
                turn.passing = " " + self._say(passing_rng, kind.passing_tokens)
            conversation.turns.append(turn)
            timing = Timing(prompt_tokens + kind.passing_tokens, kind.deadline_s)
            self.timings.append(timing)
            body = conversation.body(number) | {"stream_options": {"include_usage": True}}
            if attempt := await TurnRequest(self, kind, body, turn, timing).play():
                # No cache outlives its version, so after a change only the system prompt counts.
                keepable = conversation.keepable_tokens(number if attempt.version == version else 0)
                timing.reading = _record_reading(attempt, 0 if is_first and not number else keepable)
                version = attempt.version
            await asyncio.sleep(kind.think_s.draw(rng))
            if not timing.finished:
                return

    def _has_stopped(self, kind: ChatKind) -> bool:
        return kind.stop_s is not None and self.clock.now_s() >= kind.stop_s

    def _say(self, rng: random.Random, tokens: int) -> str:
        return " ".join(rng.choices(self._words, k=tokens))


class _HangUp(Exception):
    """The user has lost interest."""


class TurnRequest:
    """One turn, with its retries and the duplicate that `retry_rate` may add."""

    def __init__(
        self, load: LoadPlayer, kind: ChatKind, body: dict[str, object], turn: Turn, timing: Timing
    ) -> None:
        self._load, self._body, self._turn, self._timing = load, body, turn, timing
        self._rng = rng = load.plan.scenario.stream("request", turn.request_id)
        self._front = rng.randrange(len(load.plan.urls))
        self._times_s = array("f")
        cancels = rng.random() < kind.cancel_rate and turn.max_tokens > 1
        self._hang_up_at = rng.randrange(1, turn.max_tokens) if cancels else math.inf
        self._duplicate_at: float | None = None  # In tokens; infinite for after the end.
        if rng.random() < kind.retry_rate:
            late = rng.random() < DUPLICATE_AFTER_SHARE
            self._duplicate_at = math.inf if late else rng.randrange(turn.max_tokens)

    async def play(self) -> Attempt | None:
        """Returns the attempt that finished it."""
        timing, attempt = self._timing, None
        try:
            self._send_duplicate_if_due(0)
            if attempt := await self._insist(self._front, timing.tries, self._note_tokens):
                timing.finished, self._turn.answer = True, attempt.text
        except _HangUp:
            pass
        finally:
            timing.ended_s, timing.token_times = self._load.clock.now_s(), self._times_s.tobytes()
        self._send_duplicate_if_due(math.inf, self._rng.uniform(0, DUPLICATE_DELAY_S))
        return attempt

    def _note_tokens(self, streamed: int) -> None:
        """A retry starts from the first token again, and only those beyond the last try's are new."""
        self._times_s.extend([self._load.clock.now_s()] * (streamed - len(self._times_s)))
        self._send_duplicate_if_due(streamed)
        if streamed >= self._hang_up_at:
            raise _HangUp

    def _send_duplicate_if_due(self, tokens: float, delay_s: float = 0.0) -> None:
        async def send() -> None:
            await asyncio.sleep(delay_s)
            await self._insist(self._another(self._front), self._timing.duplicates, lambda streamed: None)

        if self._duplicate_at is not None and tokens >= self._duplicate_at:
            self._duplicate_at = None
            self._load.tasks.create_task(send())

    def _another(self, front: int) -> int:
        fronts = len(self._load.plan.urls)
        return (front + self._rng.randrange(1, max(2, fronts))) % fronts

    async def _insist(self, front: int, tries: list[Try], on_tokens: Callable[[int], None]) -> Attempt | None:
        """Until the reply is finished, or an error says that it never can be."""
        backoff_s = FIRST_BACKOFF_S
        while True:
            attempt = await self._try(front, tries, on_tokens)
            if attempt.finish_reason:
                return attempt
            if attempt.error and attempt.error.status in GIVE_UP_STATUSES:
                return None
            asked_s = attempt.error.retry_after_s if attempt.error else 0.0
            await asyncio.sleep(asked_s + self._rng.uniform(0, backoff_s))
            front, backoff_s = self._another(front), min(2 * backoff_s, MAX_BACKOFF_S)

    async def _try(self, front: int, tries: list[Try], on_tokens: Callable[[int], None]) -> Attempt:
        load, deadline_s = self._load, self._timing.deadline_s
        attempt, streamed = Attempt(load.plan.urls[front]), 0

        def count(text: str) -> None:
            nonlocal streamed
            streamed += len(text.split())  # A toy token is a word.
            on_tokens(streamed)

        deadline = asyncio.timeout(deadline_s)
        try:
            with contextlib.suppress(TimeoutError):
                async with deadline:
                    await load.client.attempt(attempt, self._body, self._turn.request_id, deadline_s, count)
        finally:
            tries.append(_record_try(attempt, front, deadline.expired(), load.clock))
            if attempt.version:
                self._turn.streams.append(_record_stream(attempt, attempt.version))
        return attempt


def _record_try(attempt: Attempt, front: int, overdue: bool, clock: Clock) -> Try:
    accepted_s = None if attempt.accepted_s is None else clock.at_s(attempt.accepted_s)
    status = attempt.error.status if attempt.error else None
    outcome = "overdue" if overdue else _outcome(attempt)
    return Try(front, clock.at_s(attempt.started_s), accepted_s, clock.now_s(), outcome, status)


def _outcome(attempt: Attempt) -> Outcome:
    if attempt.finish_reason:
        return "finished"
    if attempt.error is None:
        return "hung_up"
    if attempt.error.status:
        return "error"
    if isinstance(attempt.error, FellSilent):
        return "silent"
    return "unreached" if attempt.accepted_s is None else "cut"


def _record_reading(attempt: Attempt, keepable_tokens: int) -> Reading | None:
    if attempt.usage is None or (cached := attempt.usage.prompt_tokens_details.cached_tokens) is None:
        return None
    return Reading(attempt.usage.prompt_tokens, cached, keepable_tokens)


def _record_stream(attempt: Attempt, version: str) -> Stream:
    if receipt := attempt.receipt:
        return Stream(version, receipt.seed, attempt.text, attempt.finish_reason, receipt.logits_digest)
    return Stream(version, attempt.seed, attempt.text, attempt.finish_reason)
