"""Users who leave background responses and batches with one front, and ask any other for them."""

import asyncio
import contextlib
import hashlib
import itertools
import json
import logging
import random
import secrets
from collections.abc import Callable, Sequence
from typing import Any

import aiohttp

from checks.exchange import text_of
from checks.layouts import naming
from checks.prompts import Content, Prompts
from checks.records import Attempt, Job, Journal, Unsought, now_ms
from checks.web import NETWORK_ERRORS

log = logging.getLogger(__name__)

# Whether it is a batch, and what its user does.
PLANS = [(False, "left"), (False, "followed"), (True, "left"), (False, "cancelled"), (False, "hurried")]
PLANS += [(True, "cancelled"), (True, "hurried")]
HURRIED_S, DAY_S = 2.0, 86_400.0
GAP_S, CALL_S, RETRY_S, LINGER_S = 1.5, 6.0, 0.5, 60.0
BUSY_SHARE = 0.6  # Of the run, in which jobs are made. They have the rest to end in.
LINES, TOKENS = 3, (4, 24)
BAD_LINE = "bad"
OPEN = "queued", "in_progress", "cancelling"


async def _sleep_until(at: int) -> None:
    await asyncio.sleep((at - now_ms()) / 1000)


def _digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:16]


def _reply(content: Content, body: dict[str, Any], text: str, finish_reason: str) -> Attempt:
    reply = Attempt(body["id"], "", content, False, 0, 0, outcome="done", text=text)
    reply.versions, reply.finish_reason = [body["system_fingerprint"]], finish_reason
    reply.seed, reply.digest = body["shoal"]["seed"], body["shoal"]["logits_digest"]
    usage = body["usage"]
    reply.prompt_tokens = usage.get("prompt_tokens") or usage["input_tokens"]
    return reply


def response_reply(content: Content, body: dict[str, Any], streamed: str | None = None) -> Attempt:
    whole = "".join(part["text"] for item in body["output"] for part in item["content"])
    finish_reason = "length" if body["status"] == "incomplete" else "stop"
    return _reply(content, body, whole if streamed is None else streamed, finish_reason)


def lines_of(contents: dict[str, Content]) -> str:
    return "".join(json.dumps({"custom_id": id, "body": body}) + "\n" for id, body in contents.items())


class JobClients:
    call_s = CALL_S

    def __init__(
        self,
        session: aiohttp.ClientSession,
        journal: Journal,
        urls: list[str],
        keys: list[str],
        seed: int,
        models: Sequence[str] = (),
    ) -> None:
        self._session, self._journal, self._urls, self._models = session, journal, urls, models
        self._own, *self._others = [{"Authorization": f"Bearer {key}"} for key in keys[:2]] or [{}]
        self._rng = random.Random(f"{seed} jobs")
        self._prompts = Prompts(self._rng)

    async def run(self, seconds: float) -> None:
        until = now_ms() + int(seconds * 1000)
        if not self._others:
            self._journal.add(Unsought(["jobs: private"]))
        async with asyncio.TaskGroup() as group:
            for is_batch, plan in itertools.islice(itertools.cycle(PLANS), int(BUSY_SHARE * seconds / GAP_S)):
                job = Job(is_batch, plan, HURRIED_S if plan == "hurried" else DAY_S)
                group.create_task(self._play(job, until))
                await asyncio.sleep(GAP_S)

    async def _play(self, job: Job, until: int) -> None:
        try:
            async with asyncio.timeout((until - now_ms()) / 1000 + LINGER_S):
                await (self._batch(job, until) if job.is_batch else self._response(job, until))
                await _sleep_until(until)  # Whatever disks come back meanwhile.
                for url in self._urls:
                    job.endings.append(_digest(await self._json("GET", job.path, url=url)))
                for headers in self._others:
                    job.stranger_status, _ = await self._call("GET", job.path, headers=headers)
        except (TimeoutError, ValueError) as error:
            job.trouble = repr(error)[:300]
        self._journal.add(job)

    async def _response(self, job: Job, until: int) -> None:
        named = naming(self._models, secrets.token_hex(8))
        content = self._content() | named
        body = {"input": content["messages"], "max_output_tokens": content["max_tokens"]} | named
        key = {"Idempotency-Key": secrets.token_hex(8)}
        job.path = await self._create(job, "responses", body | {"background": True}, key)
        job.accepted = now_ms()
        events: dict[int, Any] = {}
        if job.plan == "followed":
            await self._follow(job, events, self._rng.uniform(0.3, 2))
        final = await self._ended(job, until)
        await self._follow(job, events, CALL_S)
        if final.get("usage"):
            streamed = "".join(events[number].get("delta", "") for number in sorted(events))
            plain = await self._json("POST", "responses", lambda: json.dumps(body), headers=key)
            job.replies = [
                response_reply(content, final),
                response_reply(content, final, streamed),
                response_reply(content, plain),
            ]
        await _sleep_until(until)
        job.repeated_path = await self._create(job, "responses", body | {"background": True}, key)

    async def _follow(self, job: Job, events: dict[int, Any], hang_up_s: float) -> None:
        """From its first event, at one front after another."""
        after = -1
        while True:
            url = f"{self._rng.choice(self._urls)}/v1/{job.path}?stream=true&starting_after={after}"
            with contextlib.suppress(*NETWORK_ERRORS):
                async with asyncio.timeout(hang_up_s), self._session.get(url, headers=self._own) as response:
                    async for line in response.content:
                        if not (line.startswith(b"data: ") and line.endswith(b"\n")):
                            continue
                        if (event := json.loads(line[6:]))["type"] == "error":
                            break
                        number = event["sequence_number"]
                        job.clashes += number <= after or events.setdefault(number, event) != event
                        after = number
                        if event.get("response", {}).get("status", "queued") not in OPEN:
                            return job.endings.append(_digest(event["response"]))
            hang_up_s = min(2 * hang_up_s, CALL_S)
            await asyncio.sleep(RETRY_S)

    async def _batch(self, job: Job, until: int) -> None:
        named = naming(self._models, secrets.token_hex(8))
        contents = {str(number): self._content() | named for number in range(LINES)}
        contents[BAD_LINE] = {"messages": []}
        batch = {"input_file_id": await self._upload(lines_of(contents)), "endpoint": "/v1/chat/completions"}
        job.path = await self._create(job, "batches", batch, {})
        job.accepted, job.lines = now_ms(), list(contents)
        await self._read_results(job, await self._ended(job, until), contents)

    async def _upload(self, text: str) -> str:
        def form() -> aiohttp.FormData:
            fields = aiohttp.FormData({"purpose": "batch"})
            fields.add_field("file", text.encode(), filename="requests.jsonl")
            return fields

        return str((await self._json("POST", "files", form))["id"])

    async def _read_results(self, job: Job, final: Any, contents: dict[str, Content]) -> None:
        for file_id in filter(None, [final["output_file_id"], final["error_file_id"]]):
            _, results = await self._call("GET", f"files/{file_id}/content")
            for result in map(json.loads, results.splitlines()):
                job.results.append(result.get("custom_id") or "")
                if file_id == final["output_file_id"]:
                    content, body = contents[result["custom_id"]], result["response"]["body"]
                    (choice,) = body["choices"]
                    job.replies.append(_reply(content, body, text_of(choice), choice["finish_reason"]))

    def _content(self) -> Content:
        return self._prompts.short() | {"max_tokens": self._rng.randint(*TOKENS)}

    async def _create(self, job: Job, route: str, body: object, key: dict[str, str]) -> str:
        headers = key | {"X-Deadline-Seconds": str(job.deadline_s)}
        made = await self._json("POST", route, lambda: json.dumps(body), headers=headers)
        return f"{route}/{made['id']}"

    async def _ended(self, job: Job, until: int) -> Any:
        if job.plan == "left":
            await _sleep_until(until)
        elif job.plan == "cancelled":
            await asyncio.sleep(self._rng.uniform(0, 2))
            if (found := await self._json("POST", f"{job.path}/cancel"))["status"] not in OPEN:
                job.endings.append(_digest(found))
        while True:
            asked, found = now_ms(), await self._json("GET", job.path)
            if found["status"] not in OPEN:
                job.seen_ended, job.status, job.error = now_ms(), found["status"], found.get("error") or {}
                job.endings.append(_digest(found))
                return found
            job.seen_open = asked
            await asyncio.sleep(2 * RETRY_S)

    async def _json(self, *arguments: Any, **named: Any) -> Any:
        status, body = await self._call(*arguments, **named)
        if status != 200:
            raise ValueError(f"{status} {body!r}")
        return json.loads(body)

    async def _call(
        self,
        method: str,
        path: str,
        data: Callable[[], object] = lambda: None,
        url: str = "",
        headers: dict[str, str] | None = None,
    ) -> tuple[int, bytes]:
        """Until a front gives an answer that a retry would not change."""
        while True:
            target, sent = f"{url or self._rng.choice(self._urls)}/v1/{path}", self._own | (headers or {})
            with contextlib.suppress(*NETWORK_ERRORS):
                async with (
                    asyncio.timeout(self.call_s),
                    self._session.request(method, target, data=data(), headers=sent) as response,
                ):
                    if response.status not in (429, 503, 504):
                        return response.status, await response.read()
                    log.info("%s %s: %d %s", method, target, response.status, await response.text())
            await asyncio.sleep(RETRY_S)
