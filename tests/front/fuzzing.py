"""Seeded requests from nearly right to senseless, and what must hold for every response.

A longer run: SHOAL_FUZZ_REQUESTS=200000 pytest tests/front/test_api.py -k any_request
"""

import json
import random
from typing import Any

from tests.front.openai_types import check_chunks, check_whole
from tests.front.scripted import Rig

PARAMETERS = [
    *("model", "messages", "prompt", "stream", "stream_options", "temperature", "top_p", "stop", "seed"),
    *("max_completion_tokens", "n", "logprobs", "tools", "user", "response_format", "logit_bias", "echo"),
    *("top_k", "min_p", "repetition_penalty", "tool_choice", "chat_template_kwargs", "reasoning_effort"),
]
NAMES = [
    *PARAMETERS,
    "role",
    "content",
    "type",
    "text",
    "include_usage",
    "tool_calls",
    "function",
    "name",
    "",
]
STRINGS = [
    "",
    "a",
    " the",
    "user",
    "assistant",
    "system",
    "text",
    "\0",
    "\ud800",
    "é🐟",
    "{{ 1 }}",
    "<|end|>",
]
NUMBERS = [0, 1, -1, 2, 7, 0.5, 1e-320, 1e308, 2**31, 2**63 - 1, -(2**63), 2**64, 10**400, float("nan")]
DEADLINES = ["60", "1e3", "86400", "0", "-1", "nan", "inf", "1e9", "soon", ""]
IDS = ["a", "b", "c", "../request", "x" * 255, "x" * 256, "é", 'a"\\u0000']


def any_value(rng: random.Random, depth: int = 0) -> Any:
    match rng.randrange(6 if depth < 3 else 4):
        case 0:
            return rng.choice([None, True, False])
        case 1:
            return rng.choice(NUMBERS)
        case 2:
            return rng.choice(STRINGS)
        case 3:
            return "".join(rng.choices(STRINGS, k=3)) * rng.choice([1, 1, 1, 500])
        case 4:
            return [any_value(rng, depth + 1) for _ in range(rng.randrange(4))]
    return {rng.choice(NAMES): any_value(rng, depth + 1) for _ in range(rng.randrange(4))}


def any_body(rng: random.Random, is_chat: bool) -> bytes:
    def message() -> dict[str, Any]:
        content = rng.choice(["hello", [{"type": "text", "text": rng.choice(STRINGS)}], any_value(rng)])
        return {"role": rng.choice(["user", "user", "assistant", "developer"]), "content": content}

    body: dict[str, Any] = {"max_tokens": rng.randint(1, 5), "stream": rng.random() < 0.5}
    if is_chat:
        body["messages"] = [message() for _ in range(rng.randint(1, 2))]
    else:
        body["prompt"] = rng.choice(["hello", [5, rng.choice(NUMBERS)], rng.choice(STRINGS), any_value(rng)])
    body |= {rng.choice(PARAMETERS): any_value(rng) for _ in range(rng.choice([0, 0, 1, 1, 3]))}
    data = bytearray(json.dumps(body).encode())
    if rng.random() < 0.2:
        at = rng.randrange(len(data))
        data[at : at + rng.randrange(4)] = rng.choice([rng.randbytes(2), b"[" * 5000, b'{"a":' * 5000, b""])
    return bytes(data)


async def send_any_request(rig: Rig, rng: random.Random) -> int:
    is_chat = rng.random() < 0.6
    body, headers = any_body(rng, is_chat), {}
    if rng.random() < 0.1:
        headers["X-Deadline-Seconds"] = rng.choice(DEADLINES)
    if rng.random() < 0.2:
        headers["Idempotency-Key"] = rng.choice(IDS)
    url = f"{rng.choice(rig.urls)}/v1/{'chat/' * is_chat}completions"
    async with rig.session.post(url, data=body, headers=headers) as response:
        text = await response.text()
    assert response.status in (200, 400, 409), (body[:500], headers, text)
    if response.status != 200:
        assert 0 < len(json.loads(text)["error"]["message"]) < 1000
    elif response.content_type == "text/event-stream":
        check_chunks(text)
    else:
        check_whole(text)
    return response.status


_FUNCTION = {"name": "f", "description": "d", "parameters": {"properties": {"a": {"type": "string"}}}}
_CALL = {"name": "f", "arguments": "{}"}
APP_BODIES = {
    "chat/completions": {
        "messages": [
            {"role": "system", "content": "a"},
            {"role": "assistant", "tool_calls": [{"id": "1", "function": _CALL}], "reasoning_content": "a"},
            {"role": "tool", "tool_call_id": "1", "content": "a"},
        ],
        "tools": [{"type": "function", "function": _FUNCTION}],
        "tool_choice": {"type": "function", "function": {"name": "f"}},
        "response_format": {"type": "json_schema", "json_schema": {"schema": {"type": "array"}}},
        "chat_template_kwargs": {"enable_thinking": False, "a": None},
        "logit_bias": {"1": 1},
    },
    "responses": {
        "instructions": "a",
        "input": [
            {"role": "user", "content": [{"type": "input_text", "text": "a"}]},
            {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "a"}]},
            {"type": "function_call", "call_id": "1", **_CALL},
            {"type": "function_call_output", "call_id": "1", "output": "a"},
        ],
        "tools": [{"type": "function", **_FUNCTION}],
        "tool_choice": {"type": "function", "name": "f"},
        "text": {"format": {"type": "json_schema", "schema": {"type": "array"}}},
        "reasoning": {"effort": "none"},
        "include": [],
    },
}


def spoil(value: Any, rng: random.Random) -> Any:
    """Replaces one value, at any depth."""
    if not value or not isinstance(value, dict | list) or rng.random() < 0.15:
        return any_value(rng)
    spoiled = value.copy()
    at = rng.choice(list(value)) if isinstance(value, dict) else rng.randrange(len(value))
    spoiled[at] = spoil(value[at], rng)
    return spoiled


async def send_spoiled_app_request(rig: Rig, rng: random.Random) -> int:
    route = rng.choice(list(APP_BODIES))
    body = spoil(APP_BODIES[route] | {"max_tokens": 3, "stream": rng.random() < 0.5}, rng)
    async with rig.session.post(f"{rig.urls[0]}/v1/{route}", json=body) as response:
        text = await response.text()
    assert response.status in (200, 400) and '"internal"' not in text, (body, text)
    return response.status
