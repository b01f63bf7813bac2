"""A story's users. They retry until they get an answer that a retry would not change."""

import asyncio
import contextlib
import json
import random
import secrets
from collections.abc import Callable, Iterator
from typing import Any

from checks import exchange
from checks.jobs import DAY_S, OPEN, JobClients, lines_of, response_reply
from checks.prompts import Content, Prompts
from checks.records import Attempt, Job, Look, Thing, Use, now_ms
from checks.stories.stage import LOOK_S, Stage, each_of

WORDS, TOKENS, LINES = 4, 6, 3
PAUSE_S, DEADLINE_S = 1.0, 60
AT_ONCE = 8
SLOWING_IDS = 25  # The pauses grow, or a slow run would have ever more ids to retry and to judge.
LASTING = 400, 404, 409, 410  # A key is refused only until it is reinstated.


class User(JobClients):
    """An account's chats, jobs and files. Whoever changes `urls` changes where it calls."""

    call_s = DEADLINE_S

    def __init__(self, stage: Stage, urls: list[str], account: str, key: str, model: str = "") -> None:
        super().__init__(stage.session, stage.journal, urls, [key], stage.seed)
        self._rng = random.Random(f"{stage.seed} {account} {model}")
        self._prompts = Prompts(self._rng)
        self.account, self._key, self._named = account, key, {"model": model or None}
        self._asked: dict[str, Content] = {}
        self._files: dict[str, str] = {}
        self._jobs: dict[str, dict[str, Content]] = {}

    def _content(self) -> Content:
        return self._prompts.short(WORDS) | {"max_tokens": TOKENS} | self._named

    async def ask(
        self, id: str, content: Content, purpose: str, url: str = "", stream: bool = False
    ) -> Attempt:
        url = url or self._rng.choice(self._urls)
        attempt = Attempt(id, url, content, stream, DEADLINE_S, now_ms(), purpose, account=self.account)
        try:
            await exchange.send(self._session, attempt, self._key, int)
        finally:
            attempt.ended = attempt.ended or now_ms()
            self._journal.add(attempt)
        return attempt

    async def insist(
        self, id: str, content: Content, purpose: str, url: str = "", stream: bool = False
    ) -> Attempt:
        while True:
            attempt = await self.ask(id, content, purpose, url, stream)
            if attempt.outcome == "done" or attempt.error.get("status") in LASTING:
                return attempt
            await asyncio.sleep(PAUSE_S)

    async def chat(self, url: str = "", stream: bool = False, purpose: str = "chat") -> Attempt:
        id, content = secrets.token_hex(8), self._content()
        self._asked[id] = content
        attempt = await self.insist(id, content, purpose, url, stream)
        return attempt

    async def try_once(self, url: str) -> Attempt:
        id, content = secrets.token_hex(8), self._content()
        self._asked[id] = content
        return await self.ask(id, content, "chat", url)

    @contextlib.contextmanager
    def chatting(self, streams: bool = False) -> Iterator[None]:
        async def go_on() -> None:
            while True:
                await self.chat(stream=streams)
                await asyncio.sleep(self._rng.uniform(0, 2 * PAUSE_S) * (1 + len(self._asked) / SLOWING_IDS))

        task = asyncio.create_task(go_on())
        try:
            yield
        finally:
            if task.done():
                task.result()
            task.cancel()

    async def revisit(self, one_in: int = 1) -> None:
        """Each id that it has used. Then the same with other content, of which only a bound id knows."""
        ids = iter(list(self._asked.items())[::one_in])

        async def go_on() -> None:
            for id, content in ids:
                if (await self.insist(id, content, "revisit")).outcome == "done":
                    await self.insist(id, content | {"max_tokens": 1}, "clash")

        await each_of(go_on() for _ in range(AT_ONCE))

    async def await_key(self) -> None:
        """At each front, which may have it as suspended for a moment more."""
        for url in self._urls:
            while (await self._call("GET", "files", url=url))[0] == 401:
                await asyncio.sleep(LOOK_S)

    def _made(self, path: str, kind: Any) -> Thing:
        return Thing(path, kind, self.account, now_ms())

    async def leave_file(self) -> Thing:
        text = lines_of({"0": self._content()})
        self._files[path := f"files/{await self._upload(text)}"] = text
        return self._made(path, "files")

    async def leave_response(self) -> Thing:
        content = self._content()
        body = {"input": content["messages"], "max_output_tokens": TOKENS, "background": True} | self._named
        return await self._leave("responses", body, {"": content})

    async def leave_batch(self) -> Thing:
        contents = {str(number): self._content() for number in range(LINES)}
        body = {"input_file_id": await self._upload(lines_of(contents)), "endpoint": "/v1/chat/completions"}
        return await self._leave("batches", body, contents)

    async def _leave(self, route: str, body: object, contents: dict[str, Content]) -> Thing:
        key = {"Idempotency-Key": secrets.token_hex(8)}
        self._jobs[path := await self._create(Job(False, "", DAY_S), route, body, key)] = contents
        return self._made(path, "jobs")

    async def end(self, thing: Thing, how: Any) -> None:
        """A retry of a delete gets 404."""
        method, path = ("DELETE", thing.name) if how == "deleted" else ("POST", f"{thing.name}/cancel")
        status, body = await self._call(method, path)
        if status not in (200, 404):
            raise ValueError(f"{path}: {status} {body!r}")
        if how == "deleted" or json.loads(body)["status"] == "cancelled":
            thing.ended, thing.how = now_ms(), how

    async def look(self, thing: Thing) -> Look:
        """At a job, once it has ended."""
        look = Look(thing.name, now_ms(), "")
        if thing.kind == "files":
            status, body = await self._call("GET", f"{thing.name}/content")
            look.found = "whole" if body == self._files[thing.name].encode() else str(status)
        else:
            await self._look_at_job(look)
        self._journal.add(look)
        return look

    async def _look_at_job(self, look: Look) -> None:
        while (got := await self._call("GET", look.name))[0] == 200 and json.loads(got[1])["status"] in OPEN:
            await asyncio.sleep(LOOK_S)
        if got[0] != 200:
            look.found = str(got[0])
            return
        final, contents = json.loads(got[1]), self._jobs[look.name]
        job = Job(look.name.startswith("batches"), "story", DAY_S, look.name, status=final["status"])
        job.account = self.account
        if job.is_batch:
            job.lines = list(contents)
            await self._read_results(job, final, contents)
        elif final.get("usage"):
            job.replies = [response_reply(contents[""], final)]
        self._journal.add(job)
        look.found = "whole" if len(job.replies) == len(contents) else job.status
        look.digests = sorted(each.digest for each in job.replies)
        look.tokens = sum(each.prompt_tokens + TOKENS for each in job.replies)


class Admin(JobClients):
    """The admin key's routes, which are quicker than a command for each call."""

    call_s = DEADLINE_S

    def __init__(self, stage: Stage, urls: list[str]) -> None:
        super().__init__(stage.session, stage.journal, urls, [stage.admin_key], stage.seed)
        self._keys: dict[str, str] = {}

    async def leave_key(self) -> Thing:
        """A retry finds its name taken, and so takes another."""
        while True:
            name = f"guest-{secrets.token_hex(4)}"
            status, body = await self._call("POST", "accounts", _as_json({"name": name}))
            if status < 300:
                self._keys[name] = json.loads(body)["key"]
                return Thing(name, "keys", name, now_ms())

    async def end(self, thing: Thing, how: Any) -> None:
        await self._json("POST" if how == "rotated" else "DELETE", f"accounts/{thing.name}/key", _as_json({}))
        thing.ended, thing.how = now_ms(), how

    async def look(self, thing: Thing, is_due: bool) -> None:
        """Keys are reinstated one by one, so one that `is_due` may need more tries."""
        headers, began = {"Authorization": f"Bearer {self._keys[thing.name]}"}, now_ms()
        while (status := (await self._call("GET", "files", headers=headers))[0]) == 401 and is_due:
            await asyncio.sleep(LOOK_S)
        self._journal.add(Look(thing.name, began, "whole" if status == 200 else str(status)))

    async def read_use(self) -> None:
        """A front first tells the store all that it has."""
        for url in self._urls * 2:
            began, found = now_ms(), await self._json("GET", "accounts", url=url)
        self._journal.add(Use(began, now_ms(), {each["name"]: each["tokens"] for each in found["accounts"]}))


def _as_json(body: object) -> Callable[[], str]:
    return lambda: json.dumps(body)
