"""A deadline's error names what the request was waiting for."""

import asyncio

import pytest

from shoal.front.engines.links import RemoteEngine
from shoal.front.ids.answers import Answers
from shoal.front.ids.records import Records
from shoal.front.requests.grammars import Grammars
from tests.front.scripted import Rig, Stream, chat


def never(*arguments, **named):
    return asyncio.Event().wait()


@pytest.mark.parametrize(
    ("stage", "change"),
    [
        ("the store, to look its id up", (Records, "find", never)),
        ("its prompt to be tokenized and checked", (Grammars, "check", never)),
        ("an engine to take it", (RemoteEngine, "send", lambda engine, message: None)),
        ("the store, to bind its id", (Records, "bind", never)),
        ("its turn in an engine's line", {"automatic": False, "busy_for_s": 1}),
        ("its prompt to be read", {"automatic": False}),
        ("its next token", (Stream, "send", lambda stream, send=Stream.send: send(stream, 1))),
        ("the store, to keep its answer", (Answers, "keep", never)),
    ],
)
async def test_each_stage_is_named(rig: Rig, monkeypatch, stage, change):
    assert (await rig.ask(chat(), "loads the model"))[0] == 200
    rig.script(**change) if isinstance(change, dict) else monkeypatch.setattr(*change)
    status, body = await rig.ask(chat(), "id", X_Deadline_Seconds="3")
    assert status == 504 and body["error"]["message"].endswith(f"It was waiting for {stage}.")
