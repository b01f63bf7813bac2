"""Submits a scenario's batch beside its chats, and collects the results for the audit."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Callable
from typing import Any

import aiohttp
import msgspec

from shoal.errors import BadInput
from shoal.lab.clock import Clock
from shoal.lab.load.records import BatchTally, Conversation, Stream, Turn
from shoal.lab.scenario import Batch, Scenario
from shoal.lab.trust import trusted
from shoal.model.toy import toy_words

log = logging.getLogger(__name__)

ENDPOINT = "/v1/chat/completions"
POLL_S, CALL_S = 1.0, 10.0
CLOSING_S = 60.0  # After the run's end, for cancelling what is left and fetching the results.


class Api:
    def __init__(self, http: aiohttp.ClientSession, urls: list[str]) -> None:
        self._http, self._urls = http, itertools.cycle(urls)

    async def call(self, method: str, path: str, data: Callable[[], Any] = lambda: None) -> bytes:
        """At each front in turn, until one answers."""
        while True:
            url = f"{next(self._urls)}/v1/{path}"
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with asyncio.timeout(CALL_S), self._http.request(method, url, data=data()) as response:
                    if response.ok:
                        return await response.read()
                    if response.status not in (429, 503):
                        raise BadInput(f"the scenario's batch was refused: {await response.text()}")
            await asyncio.sleep(POLL_S)

    async def json(self, method: str, path: str, data: Callable[[], Any] = lambda: None) -> Any:
        return msgspec.json.decode(await self.call(method, path, data))


async def play_batch(
    scenario: Scenario, batch: Batch, urls: list[str], clock: Clock
) -> tuple[BatchTally, list[Conversation]]:
    """What has not ended when the run does is cancelled."""
    conversations, tally = draw_lines(scenario, batch), BatchTally(failed=batch.lines)
    await clock.sleep_until(batch.at_s)
    try:
        async with (
            aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trusted())) as http,
            asyncio.timeout(scenario.duration_s + CLOSING_S - clock.now_s()),
        ):
            api = Api(http, urls)
            state = await submit(api, conversations)
            while state["status"] in ("in_progress", "cancelling"):
                await asyncio.sleep(POLL_S)
                if clock.now_s() >= scenario.duration_s:
                    await api.call("POST", f"batches/{state['id']}/cancel")
                state = await api.json("GET", f"batches/{state['id']}")
            tally.took_s = clock.now_s() - batch.at_s
            for file_id in filter(None, [state["output_file_id"], state["error_file_id"]]):
                for line in (await api.call("GET", f"files/{file_id}/content")).splitlines():
                    _count(msgspec.json.decode(line), conversations, tally)
    except TimeoutError:
        log.warning("the batch did not end, so its lines count as failed")
    return tally, [each for each in conversations if each.turns[0].streams]


def draw_lines(scenario: Scenario, batch: Batch) -> list[Conversation]:
    rng, words = scenario.stream("batch"), toy_words()

    def turn(number: int) -> Turn:
        prompt = " ".join(rng.choices(words, k=batch.prompt_tokens.draw_count(rng)))
        return Turn(str(number), prompt, batch.reply_tokens.draw_count(rng), None)

    return [Conversation("", batch.temperature, [turn(number)]) for number in range(batch.lines)]


async def submit(api: Api, conversations: list[Conversation]) -> Any:
    lines = ({"custom_id": each.turns[0].request_id, "body": each.body(0)} for each in conversations)
    content = msgspec.json.Encoder().encode_lines(lines)

    def form() -> aiohttp.FormData:
        fields = aiohttp.FormData({"purpose": "batch"})
        fields.add_field("file", content, filename="batch.jsonl")
        return fields

    order = {"input_file_id": (await api.json("POST", "files", form))["id"], "endpoint": ENDPOINT}
    return await api.json("POST", "batches", lambda: msgspec.json.encode(order))


def _count(result: Any, conversations: list[Conversation], tally: BatchTally) -> None:
    if result["error"] and result["error"]["code"] == "batch_cancelled":
        tally.failed -= 1
    elif result["response"] and result["response"]["status_code"] == 200:
        body = result["response"]["body"]
        (choice,), receipt = body["choices"], body["shoal"]
        reply = choice["message"]["content"], choice["finish_reason"], receipt["logits_digest"]
        turn = conversations[int(result["custom_id"])].turns[0]
        turn.streams.append(Stream(body["system_fingerprint"], receipt["seed"], *reply))
        tally.failed -= 1
        tally.completed += 1
        tally.tokens += body["usage"]["completion_tokens"]


def batch_fields(tally: BatchTally | None) -> dict[str, float | None]:
    return {
        "batch_lines_completed": tally.completed if tally else None,
        "batch_lines_failed": tally.failed if tally else None,
        "batch_tokens_per_s": tally.tokens / tally.took_s if tally and tally.took_s else None,
    }
