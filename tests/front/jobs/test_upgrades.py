"""Jobs across an upgrade that may change their replies: those that are named fail, and no others."""

import asyncio

import pytest

from shoal.front.jobs import unfinishable
from shoal.front.requests import admission
from tests.front.jobs.clients import ended, job, jsonl, line, once, submit
from tests.front.scripted import until

PAIR = {"type": "object", "properties": {key: {"type": "integer"} for key in "ab"}, "required": ["a", "b"]}
TOOLS = {"tools": [{"type": "function", "name": "f", "parameters": PAIR}]}
SCHEMA = {"text": {"format": {"type": "json_schema", "name": "pair", "schema": PAIR}}}
SAID = [("user", "Add 1 and 2."), ("assistant", "Three."), ("user", "Show it.")]
FOLLOW_UP = {"input": [{"role": role, "content": content} for role, content in SAID]}
NAMED = {"extra_headers": {"Idempotency-Key": "one"}}


def bind_under(monkeypatch, revision):
    lowest = admission.lowest_revision
    monkeypatch.setattr(admission, "REPLY_REVISION", revision)
    monkeypatch.setattr(admission, "lowest_revision", lambda *given: min(lowest(*given), revision))


async def named_ids(rig):
    return [each.id for each in await unfinishable.find(rig.store, rig.roles[0].secrets)]


@pytest.mark.parametrize(
    ("revision", "fields", "fails"),
    [
        (5, {}, False),
        (5, TOOLS, True),
        (5, SCHEMA, True),
        (8, TOOLS, True),
        (8, TOOLS | {"tool_choice": "none"}, False),
        (8, SCHEMA, False),
        (8, TOOLS | SCHEMA, True),
        (8, TOOLS | {"tool_choice": "required"}, True),
        (10, TOOLS | SCHEMA, False),
        (9, SCHEMA, False),
        (9, TOOLS | {"tool_choice": "none"}, False),
        (8, FOLLOW_UP, False),
        (8, FOLLOW_UP | SCHEMA, True),
    ],
)
async def test_a_begun_job_is_named_just_if_it_would_fail(
    rig, here, there, monkeypatch, revision, fields, fails
):
    rig.script(automatic=False)
    await until(lambda: rig.fronts[0]._jobs.runner.roster._is_fit)
    with monkeypatch.context() as patch:
        bind_under(patch, revision)
        id = (await here.responses.create(**job() | fields)).id
        await once(there.responses.retrieve, id, "in_progress")
    assert await named_ids(rig) == [id] * fails
    rig.script(automatic=True)
    await rig.fronts[0]._jobs.runner.stop("it is upgraded")
    error = (await ended(there, id)).error
    assert (error and error.code) == ("version_gone" if fails else None)
    assert not await named_ids(rig)


@pytest.mark.parametrize("revision", [5, 8])
async def test_jobs_that_no_engine_has_taken_just_run(rig, here, monkeypatch, revision):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    with monkeypatch.context() as patch:
        bind_under(patch, revision)
        ids = [(await here.responses.create(**job(), **TOOLS, **SCHEMA, **id)).id for id in ({}, NAMED)]
        batch = await submit(here, jsonl([line("a", response_format={"type": "json_object"})]))
    assert not await named_ids(rig)
    rig.script(room=10)
    assert not any([(await ended(here, id)).error for id in ids])
    assert (await once(here.batches.retrieve, batch.id, "completed")).request_counts.completed == 1


@pytest.mark.parametrize(
    "fields", [TOOLS, {"reasoning": {"effort": "none"}}, {"input": FOLLOW_UP["input"][:2]}]
)
async def test_a_job_of_revision_9_is_named_if_some_model_would_answer_otherwise(
    rig, here, monkeypatch, fields
):
    rig.script(automatic=False)
    bind_under(monkeypatch, 9)
    id = (await here.responses.create(**job() | fields)).id
    await once(here.responses.retrieve, id, "in_progress")
    assert await named_ids(rig) == [id]


@pytest.mark.parametrize(("revision", "is_named"), [(5, True), (8, False)])
async def test_text_that_may_be_a_special_token_counts_before_revision_6(
    rig, here, monkeypatch, revision, is_named
):
    rig.script(automatic=False)
    bind_under(monkeypatch, revision)
    id = (await here.responses.create(**job("Say <|user|>"))).id
    await once(here.responses.retrieve, id, "in_progress")
    assert await named_ids(rig) == [id] * is_named


@pytest.mark.parametrize(
    ("is_of_0_3_0", "fields", "is_named"),
    [
        (True, {"max_completion_tokens": 9}, True),
        (True, {"temperature": "no release took this"}, False),
        (True, {}, False),
        (False, {"max_completion_tokens": 9}, False),
        (False, {"prompt_cache_options": {"prewarm": True}}, True),
    ],
)
async def test_a_batch_is_named_if_only_its_own_release_takes_one_of_its_lines(
    rig, here, monkeypatch, is_of_0_3_0, fields, is_named
):
    monkeypatch.setattr("shoal.front.jobs.batch_runs._Run._run_lines", lambda _: asyncio.Event().wait())
    if is_of_0_3_0:
        of_upload = (clock := rig.fronts[0]._jobs.clock).uptime_in(0)
        monkeypatch.setattr(clock, "uptime_in", lambda wait_s: None if wait_s else of_upload)
    batch = await submit(here, jsonl([line("a"), b"no JSON", line("b", **fields)]))
    assert await named_ids(rig) == [batch.id] * is_named
