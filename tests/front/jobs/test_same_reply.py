"""A job reads its request, and shows its reply, as an ordinary request does."""

import json

from msgspec.structs import replace

from shoal.front.jobs.lines import Entries, Line
from shoal.front.jobs.records import ResponseJob
from shoal.model.text.transcript import Transcript
from tests.front.jobs.clients import ended, job, take


def test_a_line_keeps_every_digit_of_a_bound():
    body = b'{"response_format":{"json_schema":{"schema":{"maximum":9999999999999999.99}}}}'
    assert Entries("/v1/chat/completions").read(Line(1, b'{"custom_id":"a","body":%s}' % body)).body == body


async def test_a_job_streams_though_tools_that_it_cannot_call_share_a_name(here):
    tools = [{"type": "function", "name": "dive"}] * 2
    events = await take(await here.responses.create(**job(tools=tools, tool_choice="none", stream=True)))
    assert events[-1]["type"] == "response.incomplete"


async def test_release_0_3_0_cannot_stream_a_job_whose_text_it_cannot_see(rig, here, monkeypatch):
    """It builds a stream from the tools in `queued`, and would end it as completed with no text."""
    answer = Transcript.answer
    monkeypatch.setattr(Transcript, "answer", lambda *given: replace(answer(*given), is_split_anew=True))
    done = await ended(here, (await here.responses.create(**job())).id)
    (head,) = await rig.fronts[0]._jobs.storage.heads(ResponseJob, "response/")
    assert head.answer is None and "tools" not in json.loads(head.queued)
    events = await take(await here.responses.retrieve(done.id, stream=True))
    assert events[0]["response"]["id"] == done.id
    assert "".join(event.get("delta", "") for event in events) == done.output_text
    assert await here.responses.cancel(done.id) == done
