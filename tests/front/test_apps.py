"""What apps ask for, through the official clients and `shoal up`, held against `shoal reference`."""

import json
import subprocess
from pathlib import Path
from typing import Literal

import anthropic
import openai
import pytest
from pydantic import BaseModel, Field

from shoal.deploy.local import SHOAL
from tests.clusters import Cluster
from tests.front.openai_types import check_whole

pytestmark = [pytest.mark.cluster, pytest.mark.xdist_group("apps")]


class Catch(BaseModel):
    fish: Literal["cod", "ling"]
    count: int = Field(ge=1, le=99)


HELLO = {"model": "toy", "messages": [{"role": "user", "content": "hello"}], "seed": 1}
TOOL = openai.pydantic_function_tool(Catch)
CALLING = {"tools": [TOOL], "tool_choice": "required", "parallel_tool_calls": False, "max_tokens": 900}
SCHEMA = {"type": "json_schema", "json_schema": {"name": "catch", "schema": Catch.model_json_schema()}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("apps"), "--workers", 2, cores=2) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with openai.OpenAI(base_url=f"{cluster.url}/v1", api_key="unused", max_retries=0) as client:
        yield client


def reference(cluster, bodies, *options):
    lines = "\n".join(map(json.dumps, bodies))
    command = [*SHOAL, "reference", cluster.model_dir, *options]
    done = subprocess.run(command, input=lines, capture_output=True, text=True, check=True)
    return [json.loads(line) for line in done.stdout.splitlines()]


def essence(completion):
    """All that does not depend on the request's id or on the engine's cache."""
    for choice in completion["choices"]:
        for call in choice.get("message", {}).get("tool_calls", []):
            del call["id"]
    usage = completion["usage"]["prompt_tokens"], completion["usage"]["completion_tokens"]
    return completion["choices"], usage, completion["shoal"] | {"request_id": None}


def test_every_option_changes_a_chat_and_equals_the_reference(cluster, client):
    options = [
        {},
        {"top_k": 2},
        {"min_p": 0.9},
        {"frequency_penalty": -2},
        {"presence_penalty": -2},
        {"repetition_penalty": 0.1},
        {"logit_bias": {"3": 100}},
        {"logprobs": True, "top_logprobs": 3},
        {"n": 3},
        {"response_format": {"type": "json_object"}},
        {"response_format": SCHEMA, "max_tokens": 900},
        CALLING,
        {"tools": [TOOL]},
    ]
    bodies = [HELLO | {"max_tokens": 40} | each for each in options]
    answers = [client.post("/chat/completions", cast_to=object, body=body) for body in bodies]
    for answer in answers:
        check_whole(json.dumps(answer))
    assert list(map(essence, answers)) == list(map(essence, reference(cluster, bodies)))
    assert len({json.dumps(answer["choices"]) for answer in answers}) == len(options)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_batch_is_scored_as_evaluations_ask(cluster, client):
    common = {"model": "toy", "seed": 1, "temperature": 0, "logprobs": 1}
    bodies = [
        common | {"prompt": [[4, 5, 6], list(range(70)), [9]], "echo": True, "max_tokens": max_tokens}
        for max_tokens in (0, 1)
    ]
    answers = [client.post("/completions", cast_to=object, body=body) for body in bodies]
    assert list(map(essence, answers)) == list(map(essence, reference(cluster, bodies, "--plain")))
    scored, continued = ([each["logprobs"]["token_logprobs"] for each in a["choices"]] for a in answers)
    assert [len(each) for each in scored] == [3, 70, 1] and scored[0][0] is None
    assert [each[:-1] for each in continued] == scored
    alone = client.completions.create(**common, prompt=[4, 5, 6], max_tokens=1)
    assert alone.choices[0].logprobs.token_logprobs == continued[0][-1:]


def test_each_of_n_streamed_choices_is_what_its_own_seed_gives(client):
    body = HELLO | {"max_tokens": 5, "logprobs": True}
    texts, logprobs = [""] * 20, [[] for _ in range(20)]
    for chunk in client.chat.completions.create(**body, n=20, stream=True):
        (choice,) = chunk.choices
        texts[choice.index] += choice.delta.content or ""
        logprobs[choice.index] += choice.logprobs.content if choice.logprobs else []
    for index in 0, 19:
        (alone,) = client.chat.completions.create(**body | {"seed": 1 + index}).choices
        assert (texts[index], logprobs[index]) == (alone.message.content, alone.logprobs.content)


def test_the_clients_helpers_parse_schemas_and_streamed_calls(client):
    parsed = client.chat.completions.parse(**HELLO, response_format=Catch, max_tokens=900)
    assert isinstance(parsed.choices[0].message.parsed, Catch)
    with client.chat.completions.stream(**HELLO | CALLING) as stream:
        (choice,) = stream.get_final_completion().choices
    (call,) = choice.message.tool_calls
    assert choice.finish_reason == "tool_calls" and isinstance(call.function.parsed_arguments, Catch)
    later = [*HELLO["messages"], choice.message, {"role": "tool", "tool_call_id": call.id, "content": "sold"}]
    assert client.chat.completions.create(**HELLO | {"messages": later}, tools=[TOOL], max_tokens=3).usage


def test_a_response_is_the_chat_that_means_the_same(cluster):
    common = {"model": "toy", "extra_body": {"seed": 1}, "max_output_tokens": 900}
    strict = openai.OpenAI(base_url=f"{cluster.url}/v1", api_key="unused", _strict_response_validation=True)
    with strict as client:
        with client.responses.stream(**common, input="hello", text_format=Catch) as stream:
            deltas = [event.delta for event in stream if event.type == "response.output_text.delta"]
            response = stream.get_final_response()
        chat = client.chat.completions.parse(**HELLO, response_format=Catch, max_tokens=900)
        assert "".join(deltas) == response.output_text == chat.choices[0].message.content
        assert response.shoal["logits_digest"] == chat.shoal["logits_digest"]

        tools = {"tools": [{"type": "function", **TOOL["function"]}], "parallel_tool_calls": False}
        events = list(
            client.responses.create(**common, **tools, input="hi", tool_choice="required", stream=True)
        )
        assert [event.sequence_number for event in events] == list(range(len(events)))
        (call,) = events[-1].response.output
        Catch.model_validate_json(call.arguments)
        result = {"type": "function_call_output", "call_id": call.call_id, "output": "sold"}
        cut = client.responses.create(
            model="toy", input=[call, result], instructions="go", max_output_tokens=2
        )
        assert (cut.status, cut.incomplete_details.reason) == ("incomplete", "max_output_tokens")
        with pytest.raises(openai.BadRequestError, match="keeps no responses"):
            client.responses.create(model="toy", input="and?", previous_response_id=cut.id)


def test_functions_are_served_beside_hosted_tools_and_in_namespaces(client):
    function = {"type": "function", "name": "log", "parameters": {"additionalProperties": False}}
    spaces = [
        {"type": "namespace", "name": name, "description": "Logs", "tools": [function]} for name in "ab"
    ]
    asked = {"model": "toy", "tools": [{"type": "web_search"}, *spaces, {"type": "custom", "name": "c"}]}
    forced = asked | {"parallel_tool_calls": False, "max_output_tokens": 300, "tool_choice": "required"}
    (call,) = client.responses.create(input="hello", **forced).output
    assert (call.name, call.namespace in ("a", "b"), json.loads(call.arguments)) == ("log", True, {})
    result = {"type": "function_call_output", "call_id": call.call_id, "output": "done"}
    chosen = {"tool_choice": {"type": "function", "name": "log", "namespace": "b"}}
    assert client.responses.create(input=[call, result], **forced | chosen).output[0].namespace == "b"
    with pytest.raises(openai.BadRequestError, match="tool_choice"):
        client.responses.create(input="hello", **asked, tool_choice={"type": "web_search"})


def test_a_final_message_is_continued(client):
    whole = client.chat.completions.create(**HELLO, max_tokens=6).choices[0].message.content
    begun = client.chat.completions.create(**HELLO, max_tokens=2).choices[0].message.content
    asked = HELLO | {
        "messages": [*HELLO["messages"], {"role": "assistant", "content": begun}],
        "max_tokens": 4,
    }
    going_on = {"continue_final_message": True, "add_generation_prompt": False}
    assert (
        begun + client.chat.completions.create(**asked, extra_body=going_on).choices[0].message.content
        == whole
    )
    with pytest.raises(openai.BadRequestError, match="the assistant's"):
        client.chat.completions.create(**HELLO, extra_body=going_on)


def test_the_javascript_client_streams_responses_and_calls(cluster, client):
    command = "node", Path(__file__).parent.parent / "js" / "apps.js", cluster.url, json.dumps([TOOL])
    got = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert got["text"] == client.chat.completions.create(**HELLO, max_tokens=5).choices[0].message.content
    (call,) = client.chat.completions.create(**HELLO | CALLING).choices[0].message.tool_calls
    assert got["call"]["function"]["arguments"] == call.function.arguments


def test_anthropics_clients_finish_a_tool_loop_that_equals_the_reference(cluster):
    tool = {"name": "Catch", "input_schema": Catch.model_json_schema(), "strict": True}
    choice = {"type": "any", "disable_parallel_tool_use": True}
    first = HELLO | {"tools": [tool], "tool_choice": choice, "max_tokens": 900}

    def arguments(body):
        return {name: value for name, value in body.items() if name != "seed"} | {"extra_body": {"seed": 1}}

    def said(message):
        return [block.get("input") or block["text"] for block in message["content"]], message["stop_reason"]

    with anthropic.Anthropic(base_url=cluster.url, api_key="unused", max_retries=0) as client:
        with client.messages.stream(**arguments(first)) as stream:
            called = stream.get_final_message().to_dict()
        result = {"type": "tool_result", "tool_use_id": called["content"][-1]["id"], "content": "7"}
        turns = [{"role": "assistant", "content": called["content"]}, {"role": "user", "content": [result]}]
        second = first | {
            "messages": first["messages"] + turns,
            "tool_choice": {"type": "none"},
            "max_tokens": 5,
        }
        answered = client.messages.create(**arguments(second)).to_dict()
    Catch(**called["content"][-1]["input"])
    expected = reference(cluster, [first, second], "--messages")
    assert [said(called), said(answered)] == list(map(said, expected))
    assert answered["shoal"]["logits_digest"] == expected[1]["shoal"]["logits_digest"]

    command = "node", Path(__file__).parent.parent / "js" / "messages.js", cluster.url, json.dumps(first)
    got = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert list(map(said, got.values())) == list(map(said, expected))
    assert got["answered"]["usage"]["cache_read_input_tokens"] > 0
