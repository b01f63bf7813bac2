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
    for event in events:
        # The description has one type for a plain completion and its chunks, and gives it no null
        # finish_reason, although OpenAI's own streams send that too.
        is_plain = json.loads(event)["object"] == "text_completion"
        check_whole(event.replace('"finish_reason":null', '"finish_reason":"stop"') if is_plain else event)
