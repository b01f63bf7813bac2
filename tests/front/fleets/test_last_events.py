"""A forwarded stream ends once, though its connection fails just after its last event."""

import pytest

from shoal.front.requests.events import EventStream
from shoal.wire.chat_messages import Failed
from tests.front.scripted import chat


@pytest.mark.parametrize("path", ["chat/completions", "responses", "messages"])
@pytest.mark.parametrize("fails", [False, True])
async def test_no_error_follows_the_far_fleets_last_event(rig, monkeypatch, path, fails):
    async def break_off(stream):
        if stream.relayed:
            await close(stream)
        else:
            stream.flush()
            stream._transport.close()

    close = EventStream.close
    monkeypatch.setattr(EventStream, "close", break_off)
    rig.script(automatic=False)
    body = (
        {"model": "far", "input": "hi", "max_output_tokens": 6} if path == "responses" else chat(model="far")
    )
    async with rig.session.post(f"{rig.urls[0]}/v1/{path}", json=body | {"stream": True}) as response:
        stream = await rig.next_stream()
        if fails:
            stream.send(2)
            stream.link.send(Failed(stream.start.stream, "grammar", refusal="too large"))
        else:
            stream.send()
        said = await response.read()
    assert (b"too large" in said) == fails and b"was lost" not in said
