"""An accepted job outlasts an upgrade and a publish, and nobody gets parts of two replies."""

import openai
import pytest

from shoal.front.requests import admission
from tests.front.jobs.clients import ended, job, once, take
from tests.front.scripted import until

NAMED = {"extra_headers": {"Idempotency-Key": "one"}}
TOOLS = [{"type": "function", "name": "f", "parameters": {"type": "object", "properties": {}}}]


async def begin_as_0_3_0(rig, create):
    rig.script(automatic=False)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(admission, "REVISION", 5)
        patch.setattr(admission, "lowest_revision", lambda *_: 5)
        made, engine = await create(), await rig.next_stream()
    engine.send(2)
    return made, engine


async def test_a_job_that_an_earlier_release_began_begins_again(rig, here, there):
    stream, first = await begin_as_0_3_0(
        rig, lambda: here.responses.create(**job(tools=TOOLS), stream=True, **NAMED)
    )
    shown = await take(stream, 6)
    id = shown[0]["response"]["id"]
    await stream.close()
    await once(there.responses.retrieve, id, "in_progress")
    rig.script(automatic=True)
    await rig.fronts[0]._jobs.runner.stop("it is upgraded")
    done = await ended(there, id)
    assert not done.error and done.shoal["request_id"] == "one"
    assert (await rig.next_stream()).start.seed == first.start.seed

    with pytest.raises(openai.APIStatusError, match="from its start"):
        await there.responses.retrieve(id, stream=True, starting_after=shown[-1]["sequence_number"])
    events = await take(await there.responses.retrieve(id, stream=True))
    assert "".join(event.get("delta", "") for event in events) == done.output_text
    rest = await there.responses.retrieve(id, stream=True, starting_after=events[5]["sequence_number"])
    assert await take(rest) == events[6:]
    assert await there.responses.create(**job(tools=TOOLS), **NAMED) == done
    with pytest.raises(openai.APIStatusError, match="another release"):
        await there.responses.create(**job(tools=TOOLS, background=False), **NAMED)


async def queue_and_leave(rig, client):
    rig.script(automatic=False, busy_for_s=1.0)
    id, _ = (await client.responses.create(**job())).id, await rig.next_stream()
    runner = rig.fronts[0]._jobs.runner
    await until(lambda: any(runner.progress(name).version for name in runner.tasks))
    return id, runner


async def test_a_job_in_an_engines_line_keeps_its_version(rig, here):
    await queue_and_leave(rig, here)
    await until(lambda: rig.roles[1].busy_versions() == [rig.models[0].version])


async def test_a_job_that_never_started_outlasts_its_version(rig, here, there):
    id, runner = await queue_and_leave(rig, here)
    rig.serve(rig.models[1])
    rig.script(automatic=True, busy_for_s=None)
    await runner.stop("it is lost")
    assert not (await ended(there, id)).error


async def test_an_answered_id_is_not_checked_against_a_later_version(rig, here):
    pinned = job(model=rig.models[0].version)
    plain = await here.responses.create(**pinned | {"background": False}, **NAMED)
    rig.serve(rig.models[1])
    assert (await ended(here, (await here.responses.create(**pinned, **NAMED)).id)).output == plain.output
