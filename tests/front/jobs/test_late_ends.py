"""A job that is ended by a front that did not run it."""

import pytest

from shoal.front.ids import answers
from shoal.store.base import StoreAway
from tests.front.jobs.clients import job, once
from tests.front.jobs.test_passing_states import failing, set_clocks
from tests.front.scripted import until


async def test_an_answer_that_only_a_successor_has_is_not_failed_for_its_deadline(
    rig, here, there, monkeypatch
):
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    rig.script(automatic=False)
    owner, successor = rig.fronts
    successor._gossip.on_handoff = rig.successors[1]
    await successor._jobs.runner.stop("it runs no job")
    await until(lambda: list(owner._gossip.successors()))
    id, stream = (await here.responses.create(**job())).id, await rig.next_stream()
    await once(there.responses.retrieve, id, "in_progress")
    (name,) = successor._jobs.runner.roster.queue_entries
    with failing(rig, "put_if_absent", "answer/"), failing(rig, "cas", "jobs/head/") as refused:
        stream.send()
        await until(lambda: refused and successor._answers._safe)
        await owner._jobs.runner.stop("it is stopping")
        monkeypatch.setattr(successor._gossip, "on_jobs", lambda news: None)
        successor._jobs.runner.roster._peers.clear()
    with failing(rig, "put_if_absent", "answer/"), pytest.raises(StoreAway):
        await successor._jobs.responses._end_overdue(name)
    await rig.until_answers_kept(1)
    await successor._jobs.responses._end_overdue(name)
    assert (await there.responses.retrieve(id)).output_text


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_every_ended_job_has_its_timing(rig, here, there, monkeypatch, is_cancelled):
    rig.script(automatic=False)
    id = (await here.responses.create(**job())).id
    monkeypatch.setattr(rig.fronts[1]._jobs.runner, "review", lambda name: None)
    if is_cancelled:
        await there.responses.cancel(id)
    else:
        set_clocks(rig, monkeypatch, 1.5 * 86_400)
        await once(there.responses.retrieve, id, "failed")
    first, again = [await each.responses.with_raw_response.retrieve(id) for each in (there, here)]
    assert "total;dur=" in first.headers["Server-Timing"] == again.headers["Server-Timing"]
