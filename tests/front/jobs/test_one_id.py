"""An id has one content, one answer and one charge, however it is sent."""

import asyncio
import itertools

import openai
import pytest

from shoal.front.accounts.quotas import Quotas
from shoal.front.engines.gossip import Gossip
from tests.front.jobs.clients import job, jsonl, line, once
from tests.front.jobs.test_passing_states import order
from tests.front.scripted import chat, events, until

WAYS = {
    "plain": {},
    "streamed": {"stream": True},
    "background": {"background": True, "stream": True},
}
NAMED = {"extra_headers": {"Idempotency-Key": "one"}}


def tools(name):
    return {"tools": [{"type": "function", "name": name}], "tool_choice": "none"}


def called(arguments):
    call = {"type": "function_call", "call_id": "1", "name": "dive", "arguments": arguments}
    output = {"type": "function_call_output", "call_id": "1", "output": "done"}
    return {"input": [{"role": "user", "content": "hello"}, call, output]}


OTHER = [
    ({}, {"input": "bye"}),
    ({}, {"instructions": "be brief"}),
    ({}, {"max_output_tokens": 5}),
    ({}, {"temperature": 0.5}),
    ({}, {"top_p": 0.5}),
    ({}, {"top_k": 5}),
    ({}, {"min_p": 0.5}),
    ({}, {"seed": 5}),
    ({}, {"stop": "never"}),
    ({}, {"frequency_penalty": 1}),
    ({}, {"presence_penalty": 1}),
    ({}, {"repetition_penalty": 2}),
    ({}, {"logit_bias": {"5": 1}}),
    ({}, {"ignore_eos": True}),
    ({}, {"reasoning": {"effort": "minimal"}}),
    ({}, {"text": {"verbosity": "low"}}),
    ({}, {"text": {"format": {"type": "json_object"}}}),
    ({}, {"model": "0123456789abcdef"}),
    ({}, tools("dive")),
    (tools("dive"), tools("rise")),
    (called('{"a":1}'), called('{"a": 1}')),
]
SAME = [{}, {"model": "another name"}, {"user": "ada"}, {"temperature": 1}, {"top_p": 1}, {"seed": None}]


@pytest.fixture
def charges(monkeypatch):
    charged = []
    monkeypatch.setattr(Quotas, "charge", lambda self, account, tokens, now_s: charged.append(tokens))
    return charged


async def send(rig, front, way, id, fields):
    """The reply's output and receipt, or the status of its refusal."""
    body = {"model": "toy", "input": "hello", "max_output_tokens": 4} | fields | WAYS[way]
    url = f"{rig.urls[front]}/v1/responses"
    async with rig.session.post(url, json=body, headers={"Idempotency-Key": id}) as response:
        if not response.ok:
            return response.status
        last = (
            [each async for each in events(response)][-1]["response"] if WAYS[way] else await response.json()
        )
    return last["output"], last["usage"], last.get("shoal")


@pytest.mark.parametrize("first_way", WAYS)
async def test_each_field_varied_under_one_id(rig, charges, first_way):
    for number, (first, second) in enumerate(OTHER + [({}, same) for same in SAME]):
        answer = await send(rig, 0, first_way, str(number), first)
        assert answer[0], first
        charged = sum(charges)
        for front, way in itertools.product((1, 0), WAYS):
            expected = 409 if number < len(OTHER) else answer
            assert await send(rig, front, way, str(number), second) == expected, (way, second)
            assert await send(rig, front, way, str(number), first) == answer, (way, first)
        assert sum(charges) == charged


async def test_a_waiting_job_keeps_its_id(rig, here):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    id = (await here.responses.create(**job(max_output_tokens=4), **NAMED)).id
    for way, (_, other) in itertools.product(WAYS, OTHER):
        assert await send(rig, 1, way, "one", other) == 409, (way, other)
    rig.script(room=10)
    done = await once(here.responses.retrieve, id, "incomplete")
    assert (await send(rig, 1, "plain", "one", {}))[2] == done.shoal


async def test_a_job_is_not_accepted_under_an_id_that_another_request_is_about_to_bind(
    rig, there, monkeypatch
):
    records, accepted = rig.fronts[0]._records, []

    async def bind_late(*arguments, bind=records.bind):
        rig.script(room=0)
        await rig.until_metric("room", 0)
        accepted.append(await there.responses.create(**job("another"), **NAMED))
        return await bind(*arguments)

    monkeypatch.setattr(records, "bind", bind_late)
    assert await send(rig, 0, "plain", "one", {}) == 409 and accepted


async def test_one_id_makes_one_batch(rig, here, there):
    file = await here.files.create(file=("a", jsonl([line("a")])), purpose="batch")
    made = await asyncio.gather(*(each.batches.create(**order(file), **NAMED) for each in (here, there) * 2))
    assert len({each.id for each in made}) == 1
    done = await once(here.batches.retrieve, made[0].id, "completed")
    with pytest.raises(openai.ConflictError):
        await here.batches.create(**order(file), metadata={"another": "order"}, **NAMED)
    assert [await send(rig, 0, way, "one", {}) for way in WAYS] == [409] * 3
    await here.files.delete(file.id)
    assert await there.batches.create(**order(file), **NAMED) == done


async def hang_up(rig):
    rig.script(automatic=False)
    asking = asyncio.create_task(rig.ask(chat()))
    await rig.next_stream()
    asking.cancel()
    await until(lambda: all(front._gossip._orphans._alike for front in rig.fronts))
    rig.script(automatic=True)


async def test_two_resent_bodies_do_not_share_the_reply_of_one_that_hung_up(rig, monkeypatch):
    await hang_up(rig)
    monkeypatch.setattr(Gossip, "_tell", lambda self, news: None)
    replies = [(await rig.ask(chat(), front=front))[1] for front in (0, 1)]
    assert len({reply["shoal"]["request_id"] for reply in replies}) == 2


async def test_a_resent_body_whose_first_version_has_retired_is_a_new_request(rig, monkeypatch):
    """A conversation may stay on an old version, and its likeness names the one that serves."""
    monkeypatch.setattr("shoal.front.requests.completions.likeness", lambda *_: b"alike")
    await hang_up(rig)
    rig.serve(rig.models[1])
    status, reply = await rig.ask(chat())
    assert status == 200 and reply["system_fingerprint"] == rig.models[1].version
