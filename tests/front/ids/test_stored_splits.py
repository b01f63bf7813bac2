"""A stored answer is split by the rules of the revision that made it, and by no others."""

import msgspec
import pytest
from msgspec.structs import replace

from shoal.front.ids.answers import Answers
from shoal.store.base import update
from shoal.text.body import Defaults
from shoal.text.dialect import TAGGED
from shoal.text.markup import Splitter
from shoal.text.transcript import ChoiceAnswer
from tests.front.ids.test_answers import ID_RECORD, SEAL, kept  # noqa: F401
from tests.front.scripted import TIMEOUT_S
from tests.model.grammars import generate, script
from tests.model.test_words_and_calls import CALL, offering

PAY = [("call", "pay"), ("arguments", '{"a": 1}')]


async def stored(answers: Answers, answer, revision):
    id_record = replace(ID_RECORD, defaults=Defaults(revision=revision))
    await answers.keep("key", id_record, SEAL, [answer], TIMEOUT_S)
    return await answers.find("key", id_record, SEAL)


@pytest.mark.parametrize(
    ("revision", "text", "parts"),  # As that revision's own code split them.
    [
        (5, "So <tool_call> hm", [("content", "So")]),
        (5, f"So {CALL} And", [("content", "So"), *PAY]),
        (5, "So <tool_call>[] Hm", [("content", "So")]),
        (6, "So <tool_call>[] Hm", [("content", "So"), ("content", " Hm")]),
        (6, f"So {CALL}And", [("content", "So"), *PAY, ("content", "And")]),
    ],
)
async def test_an_earlier_answer_is_split_as_it_was(kept, revision, text, parts):  # noqa: F811
    record = {
        "pieces": [text],
        "finish_reason": "length",
        "digest": b"",
        "prompt_tokens": 1,
        "cached_tokens": 0,
    }
    record["markup"] = {"openers": ["<tool_call>"], "calls_anywhere": True}
    (answer,) = await stored(kept, msgspec.convert(record, ChoiceAnswer), revision)
    splitter = Splitter(answer.markup)
    assert splitter.feed(text) + splitter.finish(is_cut=True) == parts


async def test_an_answer_whose_parts_0_3_1_hid_is_found(rig, kept, monkeypatch):  # noqa: F811
    monkeypatch.setattr("shoal.front.ids.answers.WHOLE_BYTES", 0)
    script(monkeypatch, {f"So. {CALL}Done.": 60})
    answer = generate(offering(TAGGED), 200).answer
    await stored(kept, answer, 7)
    key, record = (await rig.store.real.scan("answer/"))[0]
    head = msgspec.msgpack.decode(record.value)
    head["unseen_parts"] = head.pop("parts")
    await update(rig.store.real, key, lambda _: msgspec.msgpack.encode(head))
    assert await kept.find("key", ID_RECORD, SEAL) == [answer]
