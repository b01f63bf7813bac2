"""A job reads its request, and shows its reply, as an ordinary request does."""

from msgspec.structs import replace

from shoal.front.jobs.lines import Entries, Line
from shoal.front.jobs.records import ResponseJob
from shoal.front.jobs.storage import HEADS
from shoal.store.base import update
from tests.front.jobs.clients import ended, job, take


def test_a_line_keeps_every_digit_of_a_bound():
    body = b'{"response_format":{"json_schema":{"schema":{"maximum":9999999999999999.99}}}}'
    assert Entries("/v1/chat/completions").read(Line(1, b'{"custom_id":"a","body":%s}' % body)).body == body


async def test_a_job_streams_though_tools_that_it_cannot_call_share_a_name(here):
    tools = [{"type": "function", "name": "dive"}] * 2
    events = await take(await here.responses.create(**job(tools=tools, tool_choice="none", stream=True)))
    assert events[-1]["type"] == "response.incomplete"


async def test_a_job_streams_whole_from_the_fields_that_0_3_1_hid_its_answer_in(rig, here):
    done = await ended(here, (await here.responses.create(**job())).id)
    storage = rig.fronts[0]._jobs.storage
    (head,) = await storage.heads(ResponseJob, "response/")
    hidden = replace(head, answer=None, unseen_answer=head.answer, queued=b"{}", unseen_queued=head.queued)
    await update(rig.store.real, HEADS + head.name.key, lambda _: storage._close(hidden, ()))
    events = await take(await here.responses.retrieve(done.id, stream=True))
    assert events[0]["response"]["id"] == done.id
    assert "".join(event.get("delta", "") for event in events) == done.output_text
    assert await here.responses.cancel(done.id) == done
