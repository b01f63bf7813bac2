"""Revision 9 takes only the requests whose replies it may change."""

import json

import pytest

from shoal.api.request import parse_request
from shoal.text.request import lowest_revision
from tests.promises.toys import reference, toy

TOOLS = {"tools": [{"type": "function", "function": {"name": "pay"}}]}
JSON = {"response_format": {"type": "json_object"}}


@pytest.mark.parametrize(
    ("fields", "revision"),
    [
        (TOOLS | JSON, 9),
        (TOOLS | JSON | {"temperature": 0}, 9),
        (TOOLS | {"tool_choice": "required"}, 9),
        (TOOLS | {"tool_choice": {"type": "function", "function": {"name": "pay"}}}, 9),
        (TOOLS | JSON | {"tool_choice": "required", "temperature": 0}, 9),
        (TOOLS | JSON | {"tool_choice": "none"}, 8),
        (TOOLS, 9),
        (JSON, 8),
    ],
)
def test_only_a_reply_that_may_call_a_tool_is_bound_anew(fields, revision):
    body = json.dumps({"messages": [{"role": "user", "content": "Hi"}]} | fields).encode()
    assert lowest_revision(parse_request(body, "chat"), reference(toy()).text) == revision
