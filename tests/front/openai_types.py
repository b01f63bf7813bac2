"""Holds responses against the types that OpenAI generates from its API description, strictly."""

import json

from openai.types import Completion
from openai.types.chat import ChatCompletion, ChatCompletionChunk

TYPES = {
    "chat.completion": ChatCompletion,
    "chat.completion.chunk": ChatCompletionChunk,
    "text_completion": Completion,
}


def check_whole(text: str) -> None:
    parsed = TYPES[json.loads(text)["object"]].model_validate_json(text, strict=True)
    assert set(parsed.model_extra) <= {"shoal"}


def check_chunks(stream: str) -> None:
    *events, done = [line.removeprefix("data: ") for line in stream.split("\n\n") if line.startswith("data")]
    assert done == "[DONE]"
    chunks = [json.loads(event) for event in events]
    with_choices = [chunk for chunk in chunks if chunk["choices"]]
    lasts = {chunk["choices"][0]["index"]: chunk for chunk in with_choices}
    going_on = [chunk for chunk in with_choices if chunk is not lasts[chunk["choices"][0]["index"]]]
    last = with_choices[-1]
    assert all(chunk["choices"][0]["finish_reason"] for chunk in lasts.values())
    assert all(chunk["choices"][0]["finish_reason"] is None for chunk in going_on)
    if chunks[-1] is last:
        assert not any("usage" in chunk for chunk in chunks)
    else:
        assert chunks[-1]["usage"] and all(chunk["usage"] is None for chunk in chunks[:-1])
    if last["object"] == "text_completion":
        # The description has one type for a plain completion and its chunks, and gives it no null
        # finish_reason, although OpenAI's own streams send that until the last.
        for chunk in going_on:
            chunk["choices"][0]["finish_reason"] = "stop"
    for chunk in chunks:
        check_whole(json.dumps(chunk))
