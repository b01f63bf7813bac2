"""What accounts pay when a cluster is upgraded from 0.3.1 under load. The new release must lose none of it.

    python -m benchmarks.cluster.upgrade_charges OLD_PYTHON sqlite|members|uri SEED

Streams, streams that hang up, jobs and batches are retried under their ids until they end. Each has an
account of its own, so a charge belongs to one request. What the old release had counted is read from the
upgrade's backup and its fronts' files, with its own code. journal/bugs/an-upgrade-was-short.md has the runs.
"""

import asyncio
import contextlib
import itertools
import json
import random
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from benchmarks.cluster.upgrade import HOSTS, TIMEOUT_S, Story, _run
from shoal.deploy.local import SHOAL, ProcessGroup
from shoal.front.accounts import legacy, use_records
from shoal.front.charges import Cost, Page
from shoal.front.ids import checkpoints, records
from shoal.front.ids.answers import _answer_key
from shoal.front.ids.legacy import PAID_PROMPT
from shoal.front.ids.records import request_key
from shoal.front.requests.admission import _chat_key
from shoal.store import backup
from shoal.store.base import prefix_end
from shoal.wire.bearer import bearer
from shoal.wire.tls import client_context

CLIENTS, LOAD_S, STOPPED_WITHIN_S, SETTLING_S = 16, 10.0, 5.0, 15.0
COUNTED = """
import json, pathlib, sys
from shoal.front.accounts.usage import Usage
records, files = json.load(sys.stdin)
for front, folder in files:
    usage = Usage(None, front, pathlib.Path(folder))
    for account, batches in usage._batches.items():
        records[account] = usage._added(batches, records.get(account, "").encode()).decode()
print(json.dumps({account: json.loads(value or "{}").get("tokens", 0) for account, value in records.items()}))
"""


def _records(file: Path, prefix: str) -> dict[str, bytes]:
    found = backup.records_in(file, prefix, prefix_end(prefix))
    return {key.removeprefix(prefix): record.value for key, record in found}


def _left_of(account: str, file: Path) -> str:
    """What that backup has of the account's request."""
    key = request_key(account, "id")
    value = backup.read(file, records.PREFIX + key)
    if not value or not (bound := records.decode(value)).version:
        return "no bound id"
    if backup.read(file, _answer_key(key, bound.created_s)):
        return "an answer"
    kept = (msgspec.msgpack.decode(each) for each in _records(file, checkpoints.PREFIX).values())
    has_checkpoint = any(_chat_key(key, bound, 0) in each["replies"] for each in kept)
    return "a checkpoint" if has_checkpoint else "no checkpoint"


class Payers(Story):
    async def pay(self, seed: int) -> None:
        await self.found()
        self._rng, self._admin = random.Random(seed), self._ca.with_name("admin.key").read_text().strip()
        self._phase, self._is_loaded = "before", True
        self._bills: dict[str, tuple[str, int, int]] = {}  # By account: when it ran, its price, its prompt.
        connector = aiohttp.TCPConnector(ssl=client_context(self._ca), force_close=True)
        async with aiohttp.ClientSession(connector=connector, raise_for_status=True) as self._session:
            async with asyncio.TaskGroup() as tasks:
                for client in range(CLIENTS):
                    tasks.create_task(self._buy_forever(client))
                await asyncio.sleep(LOAD_S)
                self._phase = "after"
                await asyncio.gather(*map(self._stop_soon, self._running))
                for path in self._root.glob(f"site/*/data/*{legacy.SUFFIX}"):
                    (kept := self._root / "files" / path.parts[-3]).mkdir(parents=True, exist_ok=True)
                    (kept / path.name).write_bytes(path.read_bytes())
                await self._finish_upgrade()
                await self._until_answered(self._urls[0], next(self._ids))
                self._is_loaded = False
            await asyncio.sleep(SETTLING_S)
            listed = (await self._insist("GET", "/v1/accounts", self._admin))["accounts"]
        self._judge({each["name"]: each["tokens"] for each in listed})

    async def _stop_soon(self, coordinator: ProcessGroup) -> None:
        """The last may have no store by then, and leaves its use in files."""
        await asyncio.sleep(self._rng.uniform(0, STOPPED_WITHIN_S))
        await coordinator.stop(TIMEOUT_S)

    async def _buy_forever(self, client: int) -> None:
        kind = ("stream", "hang-up", "job", "batch")[client % 4]
        for number in itertools.count():
            if not self._is_loaded:
                return
            name = f"{kind}-{client}-{number}"
            try:
                key = (await self._once("POST", "/v1/accounts", self._admin, json={"name": name}))["key"]
            except (aiohttp.ClientError, TimeoutError):
                await asyncio.sleep(0.5)
                continue
            began, text = self._phase, "the deep blue sea " * self._rng.randint(1, 12)
            price, prompt = await self._buy(kind, key, text, self._rng.randint(8, 100))
            self._bills[name] = began if began == self._phase else "across", price, prompt

    async def _buy(self, kind: str, key: str, text: str, tokens: int) -> tuple[int, int]:
        body: dict[str, Any] = {"model": "shoal", "prompt": text, "max_tokens": tokens}
        if kind == "job":
            body = {"model": "shoal", "input": text, "max_output_tokens": max(tokens, 16), "background": True}
            job = await self._insist("POST", "/v1/responses", key, json=body)
            usage = (await self._until_ended(f"/v1/responses/{job['id']}", key))["usage"]
            return usage["total_tokens"], usage["input_tokens"]
        if kind == "batch":
            line = json.dumps({"custom_id": "line", "method": "POST", "url": "/v1/completions", "body": body})
            file = await self._insist("POST", "/v1/files", key, upload=line)
            order = {"input_file_id": file["id"], "endpoint": "/v1/completions", "completion_window": "24h"}
            batch = await self._insist("POST", "/v1/batches", key, json=order)
            output = (await self._until_ended(f"/v1/batches/{batch['id']}", key))["output_file_id"]
            usage = (await self._insist("GET", f"/v1/files/{output}/content", key))["response"]["body"][
                "usage"
            ]
            cached = usage["prompt_tokens_details"].get("cached_tokens", 0)
            return usage["total_tokens"] - cached, usage["prompt_tokens"]
        body |= {"stream": True, "stream_options": {"include_usage": True}}
        if kind == "hang-up":
            with contextlib.suppress(aiohttp.ClientError, TimeoutError, ValueError):
                async with asyncio.timeout(self._rng.uniform(0.01, 1.5)):
                    await self._once("POST", "/v1/completions", key, json=body)
        usage = (await self._insist("POST", "/v1/completions", key, json=body))["usage"]
        return usage["total_tokens"], usage["prompt_tokens"]

    async def _until_ended(self, path: str, key: str) -> dict[str, Any]:
        while (found := await self._insist("GET", path, key))["status"] in (
            "queued",
            "validating",
            "in_progress",
        ):
            await asyncio.sleep(0.3)
        return found

    async def _insist(self, method: str, path: str, key: str, **more: Any) -> dict[str, Any]:
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                with contextlib.suppress(aiohttp.ClientError, TimeoutError, ValueError):
                    if not (answer := await self._once(method, path, key, **more)).get("error"):
                        return answer
                await asyncio.sleep(0.3)

    async def _once(self, method: str, path: str, key: str, upload: str = "", **more: Any) -> dict[str, Any]:
        """Of a stream, its last event."""
        if upload:
            more["data"] = aiohttp.FormData({"purpose": "batch"})
            more["data"].add_field("file", upload.encode(), filename="lines.jsonl")
        url, headers = self._rng.choice(self._urls) + path, bearer(key) | {"Idempotency-Key": "id"}
        async with (
            asyncio.timeout(60),
            self._session.request(method, url, headers=headers, **more) as response,
        ):
            text = await response.text()
        return dict(json.loads(text.removesuffix("data: [DONE]\n\n").rpartition("data: ")[2]))

    def _judge(self, charged: dict[str, int]) -> None:
        before = max(self._configs[0].with_name("data").glob("before-upgrade.backup*"))
        totals = {account: value.decode() for account, value in _records(before, legacy.PREFIX).items()}
        files = [
            (f"{each.parent.name}/{each.stem}", str(each.parent)) for each in self._root.glob("files/*/*")
        ]
        given = json.dumps([totals, files])
        counted = json.loads(subprocess.check_output([self._old[0], "-c", COUNTED], input=given, text=True))
        stored = sum(json.loads(value or "{}").get("tokens", 0) for value in totals.values())
        print(
            f"0.3.1 counted {sum(counted.values())} tokens, {sum(counted.values()) - stored} of them in files"
        )
        _run(SHOAL, "store", "backup", after := self._root / "after.backup", "--config", self._configs[0])
        costs: dict[str, Cost] = {}
        for key, value in _records(after, use_records.PAGES).items():
            page = msgspec.msgpack.decode(value, type=Page)
            costs |= {key.partition("/")[2]: page.charge_of(each).costs[0] for each in page.charges}
        wrong = 0
        for name, (when, price, prompt) in self._bills.items():
            old, cost = counted.get(name, 0), costs.get(name, Cost())
            claimed = cost.prepaid + prompt * (cost.prompt == PAID_PROMPT)
            # The new release owes all that the old one had neither finished nor called paid.
            wrong += charged[name] != old + cost.price or (cost.tokens > 0 and claimed + cost.price < price)
            left = _left_of(name, before)
            wrong += left != "no bound id" and cost.price > 0
            wrong += name.startswith(("job", "batch")) and charged[name] > price
            if charged[name] != price:
                print(f"{name}, {when}: {charged[name] - price:+} of {price}; 0.3.1 counted {old}", end=" ")
                print(f"and left {left}; since then {cost.price}")
        print(dict(Counter(when for when, *_ in self._bills.values())), f"{wrong} miscounted since")
        assert not wrong


if __name__ == "__main__":
    _, old_python, kind, seed = sys.argv
    assert kind in HOSTS
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        asyncio.run(Payers(Path(scratch), old_python, kind, 0, stack).pay(int(seed)))
