"""Jobs with tools or a schema, across an upgrade that may change their replies."""

import pytest

from shoal.front.requests import admission
from shoal.model.text.options import Options
from shoal.wire.chat_messages import Token
from tests.front.jobs.clients import ended, job, jsonl, line, once, sdk, submit, take
from tests.front.scripted import until
from tests.model.grammars import spelled

PAIR = {"type": "object", "properties": {key: {"type": "integer"} for key in "ab"}, "required": ["a", "b"]}
TOOLS = {"tools": [{"type": "function", "name": "f", "parameters": PAIR}]}
SCHEMA = {"text": {"format": {"type": "json_schema", "name": "pair", "schema": PAIR}}}
CALL = '<tool_call>\n{"name": "f", "arguments": {"a": 1, "b": 2}}\n</tool_call>'


def write(stream, text):
    for token in spelled(text):
        stream.link.send(Token(stream.start.stream, token, b"digest"))


async def after_upgrade(rig, monkeypatch, revision, fields, text, begun=""):
    """The job and its events, if that revision began it and the model would write this text by itself."""
    rig.script(automatic=False)
    async with sdk(rig.urls[0]) as old, sdk(rig.urls[1]) as new:
        await until(lambda: rig.fronts[0]._jobs.runner.roster._is_fit)
        await until(lambda: any(peer.is_fit for peer in rig.fronts[1]._jobs.runner.roster._peers.values()))
        with monkeypatch.context() as patch:
            patch.setattr(admission, "REVISION", revision)
            patch.setattr(admission, "lowest_revision", lambda *_: revision)
            id = (await old.responses.create(**job(max_output_tokens=len(text)), **fields)).id
            await once(new.responses.retrieve, id, "in_progress")
        write(await rig.next_stream(), begun)
        await until(lambda: rig.fronts[0]._traffic.tokens == len(begun))
        await rig.fronts[0]._checkpoints.write()
        await rig.fronts[0]._jobs.runner.stop("it is upgraded")
        while Options.unpack((stream := await rig.next_stream()).start.options).grammar:
            pass
        async with await new.responses.retrieve(id, stream=True) as events:
            write(stream, text)
            shown = await take(events)
        return await ended(new, id), [each["delta"] for each in shown if "delta" in each]


@pytest.mark.parametrize("revision", [5, 6, 7])
@pytest.mark.parametrize(
    ("fields", "text", "output"),
    [(TOOLS, "In words.", "In words."), (TOOLS, CALL, '{"a": 1, "b": 2}'), (SCHEMA, *['{"a":1,"b":2}'] * 2)],
    ids=["words", "a call", "JSON"],
)
async def test_a_job_that_an_earlier_release_began_is_answered(
    rig, monkeypatch, revision, fields, text, output
):
    done, deltas = await after_upgrade(rig, monkeypatch, revision, fields, text)
    assert not done.error and "".join(deltas) == output
    assert ("," in deltas) == (revision == 5 and "," in output)


async def test_nothing_is_shown_of_a_reply_that_the_earlier_release_may_not_have_given(rig, monkeypatch):
    done, deltas = await after_upgrade(rig, monkeypatch, 5, SCHEMA, '{"a":1,"b":2,}')
    assert done.error.code == "version_gone" and not deltas
    assert not await rig.store.real.scan("answer/")


async def test_a_batchs_line_with_a_schema_does_not_wait_for_the_upgrades_end(rig, here):
    rig.roles[0].map.revisions["c1"] = rig.engines[1].load["revision"] = 5
    rig.script()
    await until(lambda: any(each.load.revision == 5 for each in rig.fronts[0]._engines.reached))
    batch = await submit(here, jsonl([line("a", response_format={"type": "json_object"})]))
    assert (await once(here.batches.retrieve, batch.id, "completed")).request_counts.completed == 1


@pytest.mark.parametrize("begun", ["In w", "In o"])
async def test_a_reply_must_begin_as_the_earlier_releases_checkpoint_does(rig, monkeypatch, begun):
    _, deltas = await after_upgrade(rig, monkeypatch, 5, TOOLS, "In words.", begun)
    assert "".join(deltas) == ("In words." if begun == "In w" else "")
