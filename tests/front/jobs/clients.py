"""OpenAI's client, and plain reading of streams, for tests of jobs."""

import asyncio
import json
import time

import openai

from shoal.front.jobs.storage import SWEPT, Storage
from tests.front.scripted import TIMEOUT_S


def sdk(url, key="unused"):
    return openai.AsyncOpenAI(base_url=f"{url}/v1", api_key=key, max_retries=0)


def job(text="hello", **more):
    return {"model": "toy", "input": text, "max_output_tokens": 6, "background": True, **more}


async def once(fetch, id, holds, timeout_s=TIMEOUT_S):
    """`holds` is a status, or says whether the object is the one that is waited for."""
    async with asyncio.timeout(timeout_s):
        while True:
            found = await fetch(id)
            if holds(found) if callable(holds) else found.status == holds:
                return found
            await asyncio.sleep(0.05)


async def ended(client, id):
    return await once(client.responses.retrieve, id, lambda found: found.error or found.usage)


async def take(stream, count=None):
    taken = []
    while len(taken) != count and (event := await anext(stream, None)):
        taken.append(event.to_dict(warnings=False))
    return taken


async def sweep_after(rig, passed_s):
    await rig.store.delete(SWEPT)
    secrets = rig.roles[0].secrets.derive_all("jobs")
    await Storage(rig.store, secrets, now=lambda: time.time() + passed_s).sweep(time.time() + passed_s)


def line(custom_id, text="hello", **more):
    body = {"model": "toy", "messages": [{"role": "user", "content": text}], "max_tokens": 4, **more}
    return {"custom_id": custom_id, "method": "POST", "url": "/v1/chat/completions", "body": body}


def jsonl(lines):
    return b"".join(
        (each if isinstance(each, bytes) else json.dumps(each).encode()) + b"\n" for each in lines
    )


async def submit(client, content, endpoint="/v1/chat/completions", **more):
    file = await client.files.create(file=("requests.jsonl", content), purpose="batch")
    return await client.batches.create(
        input_file_id=file.id, endpoint=endpoint, completion_window="24h", **more
    )


async def results(client, file_id):
    content = (await client.files.content(file_id)).content if file_id else b""
    return [json.loads(each) for each in content.splitlines()]
