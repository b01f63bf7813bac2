"""Seeded odd schemas, and ones made to hurt, against a real cluster. No role dies or stalls."""

import asyncio
import json
import os
import random

import aiohttp
import pytest

from tests.clusters import Cluster, chat, chat_body, roles_of
from tests.model import schema_fuzzing as fuzzing

pytestmark = pytest.mark.cluster

SEED = int(os.environ.get("SHOAL_FUZZ_SEED", 0))
ODD_SCHEMAS = 100
DEADLINE = {"X-Deadline-Seconds": "10"}


def as_format(schema):
    return {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}


def as_tool(schema):
    tool = {"type": "function", "function": {"name": "f", "parameters": schema}}
    return {"tools": [tool], "tool_choice": "required"}


def hostile(rng):
    """Each request's options, and whether it has to be served."""
    for name, schema in fuzzing.monsters(2500).items():
        yield as_format(schema) | {"n": 8}, False
        if len(json.dumps(schema)) < 20_000:  # The toy's context has room for it.
            yield as_tool(schema), name != "backtracking"
    for _ in range(ODD_SCHEMAS):
        schema = fuzzing.whole_case(rng)[0]
        schema = fuzzing.damaged(
            rng, {"properties": {"a": schema}, "$defs": schema["$defs"], "required": ["a"]}
        )
        yield rng.choice([(as_format(schema), False), (as_tool(schema), True)])


async def test_no_schema_stops_a_role_or_another_chat(tmp_path):
    async def send(options, is_owed):
        body = chat_body(SEED, max_tokens=48) | options
        async with slots, session.post(f"{cluster.url}/v1/chat/completions", json=body) as response:
            answer = await response.json()
        assert response.status == 200 or (not is_owed and answer["error"]["code"] == "bad_input"), (
            answer,
            options,
        )
        return response.status

    with Cluster(tmp_path, "--workers", 2, cores=2) as cluster:
        roles, slots = (
            roles_of(cluster.coordinators[0], "front", "engine", "dispatcher"),
            asyncio.Semaphore(6),
        )
        async with aiohttp.ClientSession() as session:
            attack = asyncio.gather(*(send(*each) for each in hostile(random.Random(SEED))))
            replies = []
            while not attack.done():
                body = chat_body(len(replies)) | as_format(
                    {"maxLength": len(replies)} if len(replies) % 2 else {}
                )
                replies.append((body, await chat(cluster.url, body, DEADLINE)))
            assert set(await attack) == {200, 400}
        assert roles == roles_of(cluster.coordinators[0], "front", "engine", "dispatcher")
        assert len(replies) > 2 and all(reply == cluster.expected(body) for body, reply in replies[:20])
