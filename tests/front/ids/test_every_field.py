"""Every field of a chat or a completion is varied under one id, whole and streamed, at two fronts."""

import itertools

from shoal.api import request
from shoal.text.chat_types import SentMessage
from tests.front.scripted import Rig, chat

USER, SAID = {"role": "user", "content": "hello"}, {"role": "assistant", "content": "so"}
TOOLS = {"tools": [{"type": "function", "function": {"name": "dive"}}]}
CALL = {"id": "1", "type": "function", "function": {"name": "dive", "arguments": "{}"}}

# Each field has what the first attempt needs, and the retry's value.
COMMON = {
    "top_k": ({}, 5),
    "min_p": ({}, 0.5),
    "frequency_penalty": ({}, 1),
    "presence_penalty": ({}, 1),
    "repetition_penalty": ({}, 2),
    "ignore_eos": ({}, True),
    "model": ({}, "0123456789abcdef"),
    "temperature": ({}, 0.5),
    "top_p": ({}, 0.5),
    "stop": ({}, "never"),
    "seed": ({}, 5),
    "n": ({}, 2),
    "logit_bias": ({}, {"5": 1}),
    "response_format": ({}, {"type": "json_object"}),
    "max_tokens": ({}, 5),
}
COMPLETION = COMMON | {"prompt": ({}, "bye"), "logprobs": ({}, 0), "echo": ({}, True)}
CHAT = COMMON | {
    "messages": ({}, [USER, SAID, USER]),
    "max_completion_tokens": ({"max_tokens": None, "max_completion_tokens": 6}, 5),
    "logprobs": ({}, True),
    "top_logprobs": ({"logprobs": True}, 1),
    "tools": ({}, TOOLS["tools"]),
    "tool_choice": (TOOLS, "required"),
    "parallel_tool_calls": (TOOLS, False),
    "reasoning_effort": ({}, "low"),
    "thinking_token_budget": ({}, 5),
    "verbosity": ({}, "low"),
    "chat_template_kwargs": ({}, {"enable_thinking": False}),
    "continue_final_message": ({"messages": [USER, SAID]}, True),
}
# The place of a message in `HISTORY`, and the retry's value.
HISTORY = [USER, SAID | {"tool_calls": [CALL]}, {"role": "tool", "content": "ok", "tool_call_id": "1"}, SAID]
MESSAGE = {
    **dict.fromkeys(("content", "name", "refusal", "reasoning_content"), (3, "hm")),
    **dict.fromkeys(("reasoning", "reasoning_text", "thinking"), (3, "hm")),
    "role": (3, "user"),
    "tool_calls": (3, [CALL]),
    "tool_call_id": (2, "2"),
    "prefix": (3, True),
    "status": (2, "error"),
}


def test_no_field_is_left_out():
    free = {"stream", "stream_options", "add_generation_prompt"}  # The last must agree with another.
    assert set(request._CHAT_TYPES) - free == set(CHAT)
    assert set(request._COMPLETION_TYPES) - free == set(COMPLETION)
    assert set(SentMessage.__struct_fields__) == set(MESSAGE)


def pairs():
    for base, fields in (chat(), CHAT), ({"prompt": "hello", "max_tokens": 6}, COMPLETION):
        for name, (needed, value) in fields.items():
            yield base | needed, base | needed | {name: value}
    for name, (place, value) in MESSAGE.items():
        other = [each | {name: value} if at == place else each for at, each in enumerate(HISTORY)]
        yield chat(messages=HISTORY), chat(messages=other)


async def test_another_value_gets_409_and_leaves_the_answer_alone(rig: Rig):
    for number, (first, other) in enumerate(pairs()):
        answer = await rig.ask(first, str(number))
        assert answer[0] == 200, answer
        for front, stream in itertools.product((0, 1), (False, True)):
            async with await rig.post(other | {"stream": stream}, str(number), front) as response:
                assert response.status == 409, other
        assert await rig.ask(first, str(number), front=1) == answer
