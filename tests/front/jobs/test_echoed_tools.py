"""A response echoes its tools as they were sent."""

import json

from shoal.wire.chat_messages import Token
from tests.front.jobs.clients import ended, job, take
from tests.front.jobs.test_upgrades import TOOLS
from tests.model.grammars import spelled

CALL = '<tool_call>\n{"name": "f", "arguments": {"a": 1, "b": 2}}\n</tool_call>'


async def test_a_jobs_stream_shows_its_stored_call_if_a_flat_tool_has_a_namespace(rig, here):
    rig.script(automatic=False)
    tools = [TOOLS["tools"][0] | {"namespace": "sea"}]
    id = (await here.responses.create(**job(max_output_tokens=len(CALL), tools=tools))).id
    stream = await rig.next_stream()
    async with await here.responses.retrieve(id, stream=True) as events:
        for token in spelled(CALL):
            stream.link.send(Token(stream.start.stream, token, b"digest"))
        items = [each["item"] for each in await take(events) if each["type"] == "response.output_item.done"]
    assert items == (await ended(here, id)).to_dict()["output"]


async def test_a_response_echoes_a_schema_with_a_long_decimal_as_it_was_sent(rig):
    rig.script()
    schema = '{"type": "object", "properties": {"a": {"maximum": 0.12345678901234567891}}}'
    tools = f'[{{"type": "function", "name": "f", "parameters": {schema}}}]'
    body = f'{{"input": "hello", "max_output_tokens": 6, "tools": {tools}}}'
    async with rig.session.post(f"{rig.urls[0]}/v1/responses", data=body) as response:
        assert (await response.json())["tools"][0]["parameters"] == json.loads(schema)
